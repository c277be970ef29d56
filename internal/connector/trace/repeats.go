package trace

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A file that has changed has another digest, and so another source, under which its old records
// would count again. To find that, each file leaves claims on some of its events.
// See journal/repeated-records.md.

const (
	// pickSource has those claims. A token that admits files' own sources admits this one.
	pickSource = DigestSource + "records"
	// byDigest is the scheme of every file whose source the user did not choose.
	byDigest = "a digest"
)

// Repeated is the error for a file that shares a record with one that was sent under another source.
type Repeated struct {
	Line int
	// Source is the other file's, if that is a digest and this file has the other's first record.
	Source string
}

func (r *Repeated) Error() string {
	under := "another source"
	if r.Source != "" {
		under = "the source " + r.Source
	}
	return fmt.Sprintf("line %d has already been sent, in a file under %s, and would count twice", r.Line, under)
}

// repeats finds whether one run's file shares records with others.
type repeats struct {
	Load
	file  string // its source
	picks *picks
}

// hasDigest reports whether the events' identities come from a digest. A --source or an identity
// is the user's own word on which events are the same, so two such files are never compared.
func (r repeats) hasDigest() bool { return !r.byFields() && ofWholeFile.MatchString(r.file) }

// name may never change, since senders of different releases must find each other's claims.
func (r repeats) name(p pick) string {
	text := fmt.Appendln(nil, int64(p.Time), uint64(p.Cell), uint8(p.Kind), p.Actor, p.FareCents)
	if r.Replay {
		text = fmt.Appendln(text, r.Start.UnixMilli(), r.Speed)
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(text))
}

// claimsOn returns a claim on each event. With no schemes, it asks for a claim by any file.
func (r repeats) claimsOn(events []pick, schemes ...string) (claims []stored.Claim) {
	for _, p := range events {
		claims = append(claims, stored.Claim{Source: pickSource, Content: r.name(p), Schemes: schemes})
	}
	return claims
}

func (r repeats) ownScheme() string { return "the source " + r.file }

// digestsBeginningWith has the digests of the files whose first event this is.
func (r repeats) digestsBeginningWith(first pick) stored.Set {
	return stored.Set{Source: DigestSource + "first-" + r.name(first)}
}

// claim lets later files find this one.
func (r repeats) claim(ctx context.Context, c stored.Cluster) error {
	claimed := r.picks.claimed()
	if !r.hasDigest() || len(claimed) == 0 {
		return stored.Store(ctx, c, r.claimsOn(claimed, r.ownScheme())...)
	}
	digest := r.digestsBeginningWith(claimed[0]).Member(strings.TrimPrefix(r.file, DigestSource))
	return stored.Store(ctx, c, append(digest, r.claimsOn(claimed, r.ownScheme(), byDigest)...)...)
}

// find returns a *Repeated if another file has claimed one of this one's events, and this one has not.
func (r repeats) find(ctx context.Context, c stored.Reservations) error {
	var rivals []string
	if !r.hasDigest() {
		rivals = []string{byDigest}
	}
	shared, err := r.keep(ctx, c, r.picks.asked(), true, rivals...)
	if err == nil {
		shared, err = r.keep(ctx, c, shared, false, r.ownScheme())
	}
	if err != nil || len(shared) == 0 {
		return err
	}
	repeated := &Repeated{Line: shared[0].line}
	digests, err := r.digestsBeginningWith(shared[0]).List(ctx, c)
	if len(digests) > 0 {
		repeated.Source = DigestSource + digests[0]
	}
	if err != nil {
		return err
	}
	return repeated
}

// keep returns the events that are claimed under a scheme, or those that are not.
func (r repeats) keep(ctx context.Context, c stored.Reservations, events []pick, claimed bool, schemes ...string) (kept []pick, _ error) {
	held, err := stored.WhichHeld(ctx, c, r.claimsOn(events, schemes...)...)
	for i, p := range events {
		if held[i] == claimed {
			kept = append(kept, p)
		}
	}
	return kept, err
}

// refuse is find for a run that may have to be refused. begun says that the source has batches.
func (r repeats) refuse(ctx context.Context, c *client.Client, begun bool) error {
	sameFileAgain := begun && r.Source == ""
	if r.AllowRepeats || sameFileAgain || r.Replay && !r.StartGiven {
		return nil
	}
	lister := stored.Lister{Client: c}
	if _, err := lister.Page(ctx, pickSource, 0); err != nil { // which waits for the other region's claims
		return r.unlessBarred(err)
	} else if err := r.find(ctx, c); err != nil || !lister.CutOff {
		return err
	}
	// A sender often reaches both sides of a cut. A region that is out of reach holds up no file.
	for _, region := range []event.Region{event.East, event.West} {
		if side, err := r.reach(ctx, region, pickSource, timing.Fresh); err == nil {
			defer side.Close()
			if err := r.find(ctx, side); err != nil {
				return err
			}
		}
	}
	return nil
}

// unlessBarred lets a token that admits only the user's own --source do without these claims.
func (r repeats) unlessBarred(err error) error {
	if client.ReasonOf(err) == client.Forbidden && r.Source != "" {
		return nil
	}
	return err
}
