package kafka

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// Nothing shows that one topic mirrors another, or will. So every connector registers its scheme in the cluster, and a topic
// is admitted only if each registered scheme agrees with its own, or the user has stated that the two share no records.
// A newcomer registers, waits for the twin, and then lists the schemes, so of two newcomers at least one sees the other.
// The later topic answers for the pair: an admitted topic stays admitted for as long as its connectors renew that.
// See journal/mirrors.md.

const (
	// registrySource is the same under every --source-prefix.
	registrySource = stored.RegistrySource
	// registerEvery is half the time for which a claim covers what is sent.
	registerEvery = 10 * time.Second
	// Connectors that have waited out a cut would all register at once, and refuse each other. One that reads by offset goes so much later:
	// beside another identity it is the likelier mistake.
	giveWayFor = 10 * time.Second
)

var registeredSchemes = stored.Schemes

// registration is a session's state in the registry.
type registration struct {
	renewedAt   time.Time
	provisional bool // the topic was checked in a cut, against one region's schemes
	replaced    bool // at the last renewal, the scheme was marked as replaced
}

// standing says how far a topic has been read under its connector's scheme.
type standing int

const (
	unread    standing = iota
	inherited          // last by version 4, which checked it in another way and registered nothing
	resumed            // by an earlier connector of the group
	running            // by this one
)

// findStanding is for a topic whose stored scheme is this connector's. Version 4 stored that before its check,
// and committed past dead letters without one, so only its claim shows that it passed.
func (s *session) findStanding(ctx context.Context) error {
	offsets, err := s.checkOffsets(ctx)
	if err != nil {
		return err
	}
	for _, offset := range offsets {
		if stamp, _ := stampOf(offset); s.isOwn(stamp) && stamp.Scheme != "" {
			s.standing = resumed
			return nil
		}
	}
	if vetted, err := s.vettedByVersion4(ctx); !vetted {
		return err
	}
	for partition, offset := range offsets {
		if refused, err := s.refusedByVersion4(ctx, partition, offset.At); refused || err != nil {
			return err
		}
	}
	s.standing = inherited
	return nil
}

// namedScheme is a scheme with the name that its user knows it by: the mapping's identity.name, or "offsets".
type namedScheme struct {
	name string
	scheme
}

func (n namedScheme) encode() string { return n.name + "#" + n.String() }

func decodeNamedScheme(text string) namedScheme {
	name, rest, _ := strings.Cut(text, "#")
	return namedScheme{name, parseScheme(rest)}
}

// ownScheme is the same for all readers by offset, whatever their events: their records carry no identity that they could share.
func (s *session) ownScheme() namedScheme {
	if s.decoder.Identity == nil {
		return namedScheme{byOffsets, scheme{By: byOffsets}}
	}
	return namedScheme{s.decoder.Identity.Name, s.scheme}
}

// schemeClaims register the scheme.
func (s *session) schemeClaims() []stored.Claim {
	return registeredSchemes.Member(s.ownScheme().encode())
}

// admittedClaim says that the topic has been checked against the schemes of both regions.
func (s *session) admittedClaim() stored.Claim {
	return stored.Claim{Source: registrySource, Content: fmt.Sprintf("admitted %q %q %q", s.ownScheme().encode(), s.life.kafka, s.Topic)}
}

// runningClaims are made once the topic's scheme is stored, and for as long as it is read.
func (s *session) runningClaims() []stored.Claim {
	if s.reading != mendedReading && s.decoder.Identity != nil {
		return append(s.readClaims(), stored.Version4Claim(s.decoder.Identity))
	}
	return s.readClaims()
}

// sharedClaim says that both regions have had the scheme, so that either refuses its rivals in a cut.
func (s *session) sharedClaim() stored.Claim {
	return stored.Claim{Source: registrySource, Content: fmt.Sprintf("shared %q", s.ownScheme().encode())}
}

// offsetsReplaced has every reader by offset checked again at its next start, since its topic may mirror one that now has an identity.
var offsetsReplaced = stored.Claim{Source: registrySource, Content: "replaced offsets"}

// replacedClaim has a scheme's topics checked again. Unrelated topics are read by offset, so there it is for this topic alone.
func (s *session) replacedClaim(old namedScheme) stored.Claim {
	content := fmt.Sprintf("replaced %q", old.encode())
	if old.By == byOffsets {
		content += fmt.Sprintf(" %q %q", s.life.kafka, s.Topic)
	}
	return stored.Claim{Source: registrySource, Content: content}
}

// register must succeed before any of a poll's records is sent. It is for empty polls too, so that a quiet topic stays admitted.
func (s *session) register(ctx context.Context) error {
	due := time.Since(s.registration.renewedAt) >= registerEvery
	if s.registration.provisional {
		cutOff, err := s.hearTwin(ctx)
		if err != nil || cutOff && !due {
			return err
		} else if cutOff {
			return s.renewRegistration(ctx, s.registration)
		}
	} else if !due {
		return nil
	}
	made, err := stored.WhichMade(ctx, s.Cluster, s.admittedClaim(), s.replacedClaim(s.ownScheme()), offsetsReplaced, s.secondNamesClaim())
	if err != nil {
		return err
	}
	admitted := made[0] || s.standing == inherited
	s.admitted = admitted
	s.hasSecondNames.Store(made[3])
	if made[2] && s.scheme.By == byOffsets && s.standing != running {
		admitted = false
	}
	next := registration{replaced: made[1]}
	if !admitted || next.replaced && !s.registration.replaced {
		if next.provisional, err = s.admit(ctx); err != nil {
			return err
		}
	}
	return s.renewRegistration(ctx, next)
}

// renewRegistration begins again if the cluster takes long, since the admission that it would renew may lapse meanwhile.
func (s *session) renewRegistration(ctx context.Context, next registration) error {
	claims := s.schemeClaims()
	if !next.provisional {
		claims = append(claims, s.admittedClaim(), s.sharedClaim())
	}
	if s.standing == running {
		claims = append(claims, s.runningClaims()...)
	}
	next.renewedAt = time.Now()
	brief, cancel := context.WithTimeout(ctx, 2*registerEvery)
	defer cancel()
	err := s.registerTopic(brief)
	if err == nil {
		err = stored.Store(brief, s.Cluster, claims...)
	}
	if err == nil {
		s.registration = next
	} else if brief.Err() != nil && ctx.Err() == nil {
		return s.register(ctx)
	}
	return err
}

// admit checks the topic before it registers as well as after, so that a refused connector normally leaves nothing that refuses others.
// A new scheme waits out a cut, in which the other region might take up a rival.
func (s *session) admit(ctx context.Context) (cutOff bool, _ error) {
	for waited := false; ; waited = true {
		shared, err := s.sharedClaim().Made(ctx, s.Cluster)
		if err != nil {
			return false, err
		}
		alone := shared || s.standing != unread || s.WithoutTwin
		replaced, cutOff, err := s.checkSchemes(ctx)
		if err == nil && !cutOff && waited && s.scheme.By == byOffsets {
			if err = pause(ctx, giveWayFor); err == nil {
				_, cutOff, err = s.checkSchemes(ctx)
			}
		}
		if err == nil && (!cutOff || alone) {
			err = s.registerTopic(ctx)
		}
		if err == nil && (!cutOff || alone) {
			if err = stored.Store(ctx, s.Cluster, s.schemeClaims()...); err == nil {
				replaced, cutOff, err = s.checkSchemes(ctx)
			}
		}
		if err != nil {
			return false, err
		} else if !cutOff || alone {
			return cutOff, stored.Store(ctx, s.Cluster, replaced...)
		}
		s.Logger.Warn("waiting for the other region, which must know a new identity before it is used; " +
			"if that region reads none of these records under another, start this connector with --without-other-region")
		if err := pause(ctx, startRetryEvery); err != nil {
			return false, err
		}
	}
}

// checkSchemes fails if a registered scheme may give other identities to this topic's records.
// It returns the claims that mark the schemes which this connector replaces.
func (s *session) checkSchemes(ctx context.Context) (replaced []stored.Claim, cutOff bool, err error) {
	if cutOff, err = s.hearTwin(ctx); err != nil {
		return nil, false, err
	}
	registered, err := registeredSchemes.List(ctx, s.Cluster)
	if err != nil {
		return nil, false, err
	}
	own := s.ownScheme()
	var rivals, flags []string
	known := []scheme{s.scheme}
	for _, text := range registered {
		other := decodeNamedScheme(text)
		known = append(known, other.scheme)
		label := other.name
		if other.name == own.name {
			label = other.String()
		}
		switch {
		case own.includes(other.scheme), other.includes(own.scheme):
		case other.By == byOffsets && parseScheme(s.ReplacesIdentity).By == byOffsets:
			if replaced = append(replaced, s.replacedClaim(other)); !slices.Contains(s.DistinctFrom, byOffsets) {
				replaced = append(replaced, offsetsReplaced)
			}
		case parseScheme(s.ReplacesIdentity).includes(other.scheme):
			replaced = append(replaced, s.replacedClaim(other))
		case !slices.Contains(s.DistinctFrom, label):
			rivals = append(rivals, other.describe())
			flags = append(flags, fmt.Sprintf("--distinct-from %q", label))
		}
	}
	if s.standing == unread && !slices.Contains(s.DistinctFrom, unregistered) {
		if found, err := s.anyUnregistered(ctx, known); err != nil {
			return nil, false, err
		} else if found {
			rivals = append(rivals, "another identity, in version 4")
			flags = append(flags, fmt.Sprintf("--distinct-from %q", unregistered))
		}
	}
	if len(rivals) > 0 {
		slices.Sort(flags)
		return nil, false, fmt.Errorf("%w: this connector names records by %s, and others of this cluster have named theirs by %s. "+
			"If this topic mirrors theirs, or the reverse, give it the same --mapping. If the topics share no records and never will, state that with %s. "+
			"To change a topic's identities, see docs/guides/kafka.md",
			errOtherScheme, own.describe(), strings.Join(rivals, " and by "), strings.Join(slices.Compact(flags), " "))
	}
	return replaced, cutOff, s.checkOtherTopics(ctx, registered)
}

func (n namedScheme) describe() string {
	if n.By == byOffsets {
		return byOffsets
	}
	return fmt.Sprintf("the identity %q (%s)", n.name, n.scheme)
}

// hearTwin waits for all that the other region has registered so far, unless that region is cut off.
func (s *session) hearTwin(ctx context.Context) (cutOff bool, _ error) {
	lister := stored.Lister{Client: s.Cluster, Reserved: true}
	if _, err := lister.Page(ctx, registrySource, 0); err != nil && client.ReasonOf(err) != client.Conflict {
		return false, err
	}
	return lister.CutOff, nil
}
