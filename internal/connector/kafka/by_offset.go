package kafka

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// A record that is read by offset is named for its topic and the --source-prefix. So it counts
// twice if a mirror of the topic is read too, or if the topic is read under two prefixes. This file
// refuses both. See journal/topics-by-offset.md.

// topicsByOffset lists the topics that are read by offset. It is apart from registeredSchemes, where
// a source of version 5 would take every other member for a rival.
var topicsByOffset = stored.Set{Source: registrySource + "/topics"}

// topicMember is the topic's entry in topicsByOffset. It is kept short, since listing a set takes
// four calls in a row for each byte.
func (s *session) topicMember() string {
	const shownBytes = 32
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", s.life.kafka, s.Topic))
	return fmt.Sprintf("%.*s %.4x", shownBytes, s.Topic, sum)
}

// registerTopic must come before the scheme is registered: see checkOtherTopics.
func (s *session) registerTopic(ctx context.Context) error {
	if s.scheme.By != byOffsets {
		return nil
	}
	return stored.Store(ctx, s.Cluster, topicsByOffset.Member(s.topicMember())...)
}

// checkOtherTopics fails if this topic and another are both read by offset, unless the user has
// stated that they share no records. schemes is registeredSchemes, as it was listed just before.
func (s *session) checkOtherTopics(ctx context.Context, schemes []string) error {
	if s.scheme.By != byOffsets || s.admitted || slices.Contains(s.DistinctFrom, byOffsets) {
		return nil
	}
	members, err := topicsByOffset.List(ctx, s.Cluster)
	if err != nil {
		return err
	}
	var others []string
	for _, member := range members {
		if name, _, _ := strings.Cut(member, " "); member != s.topicMember() {
			others = append(others, name)
		}
	}
	if len(members) == 0 && slices.Contains(schemes, s.ownScheme().encode()) { // version 5 registers only the scheme
		others = []string{"one whose source is of an earlier release"}
	}
	if len(others) == 0 {
		return nil
	}
	return fmt.Errorf("%w: this cluster reads other topics by their offsets (%s), and can't tell whether %s mirrors one of them. "+
		"If the topics share no records and never will, state that with --distinct-from offsets. "+
		"If one is a mirror, read only one, or give both a --mapping with an identity; see 'Mirrors' in docs/guides/kafka.md",
		errOtherScheme, strings.Join(others, ", "), s.Topic)
}

// prefixClaim says that a source is about to read this life of the topic under a prefix.
func (s *session) prefixClaim(prefix string) stored.Claim {
	return stored.Claim{Source: registrySource, Content: "about to " + s.readClaimsOf(prefix)[1].Content}
}

// prefixInUse reports whether records that were sent under a prefix may still be young enough to
// count again.
func (s *session) prefixInUse(ctx context.Context, prefix string) (bool, error) {
	made, err := stored.WhichMade(ctx, s.Cluster, s.prefixClaim(prefix), s.readClaimsOf(prefix)[1])
	return slices.Contains(made, true), explainForbidden(err)
}

// checkOtherPrefixes fails if the topic is read by offset under another prefix. Sources add their
// prefixes to byPrefix under a lock in Kafka, so of two that start together, exactly one is refused.
func (s *session) checkOtherPrefixes(ctx context.Context, byPrefix map[string]storedScheme) error {
	mayBeAnotherTopic := s.life.lacksTopicID() && slices.Contains(s.DistinctFrom, byOffsets)
	if s.scheme.By != byOffsets || s.standing == running || mayBeAnotherTopic {
		return nil
	}
	isNew := byPrefix[s.Prefix].By == ""
	for _, prefix := range slices.Sorted(maps.Keys(byPrefix)) {
		if prefix == s.Prefix || byPrefix[prefix].By != byOffsets {
			continue
		}
		cutOff, err := s.hearTwin(ctx)
		if err != nil {
			return explainForbidden(err)
		}
		refused, err := s.prefixInUse(ctx, prefix)
		if isNew { // neither version 4, which lists no groups, nor a region that is cut off shows its claims
			refused = refused || cutOff || len(byPrefix[prefix].Groups) == 0
		} else if refused && s.Prefix < prefix { // an earlier release may have let both run, and one must go on
			var ownInUse bool
			ownInUse, err = s.prefixInUse(ctx, s.Prefix)
			refused = !ownInUse
		}
		if err != nil {
			return err
		} else if refused {
			return fmt.Errorf("%w: this topic is read under another prefix. Give this source --source-prefix %q too", errOtherScheme, prefix)
		}
	}
	return nil
}
