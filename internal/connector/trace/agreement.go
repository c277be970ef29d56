package trace

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// agree sees to it that both regions get a file in one way. They can't tell each other in a cut, so only the plain way
// needs no word from the other region. Any other is begun only once both have its claims, and neither has a rival's.
func (w way) agree(ctx context.Context, c *client.Client) error {
	if w.isNewReplay() && w.oddity() == "" {
		return nil
	}
	if renewed, err := w.renew(ctx, c); renewed || err != nil {
		return err
	}
	err := w.propose(ctx, func() error { return w.hearTwin(ctx, c) }, c)
	if err == errUnheard {
		err = w.proposeToEach(ctx)
	}
	if err == errUnheard {
		return fmt.Errorf("%w, and the file would count twice if that got it in another way, since %s: run this again once that region is back, "+
			"or with --without-other-region if every run has this very file, mapping and program", err, w.oddity())
	}
	return err
}

// isNewReplay reports whether no other run can have the file's source yet.
func (w way) isNewReplay() bool { return w.Replay && !w.StartGiven }

func (w way) agreedClaim() stored.Claim {
	return stored.Claim{Source: w.file, Content: "agreed", Schemes: []string{w.name()}}
}

// renew stores the claims of a way that needs no proposal, and reports whether this is one.
func (w way) renew(ctx context.Context, c stored.Cluster) (bool, error) {
	state, err := w.agreedClaim().State(ctx, c)
	if err != nil {
		return false, err
	}
	claims, err := w.claims(ctx, c, state == stored.Ours)
	if err != nil || w.survey.Events == 0 {
		return true, err
	} else if state != stored.Ours && !w.isNewReplay() {
		return false, nil
	}
	return true, stored.Store(ctx, c, append(claims, w.agreedClaim())...)
}

var errUnheard = errors.New("the other region is cut off and out of reach")

// hearTwin waits until each region has the other's claims so far, if the way needs that.
func (w way) hearTwin(ctx context.Context, c *client.Client) error {
	if w.oddity() == "" || w.WithoutTwin {
		return nil
	}
	lister := stored.Lister{Client: c, Reserved: true}
	if _, err := lister.Page(ctx, w.file, 0); err != nil || !lister.CutOff {
		return err
	}
	return errUnheard
}

// propose stores the claims through each client, and then looks for those of a run at the same time.
// It looks beforehand too, so that a refusal seldom leaves a claim.
func (w way) propose(ctx context.Context, hearTwin func() error, clients ...stored.Cluster) error {
	look := func(c stored.Cluster) error {
		if err := hearTwin(); err != nil {
			return err
		}
		return w.refuseRivals(ctx, c)
	}
	claim := func(c stored.Cluster) error {
		claims, err := w.claims(ctx, c, false)
		if err != nil {
			return err
		}
		return stored.Store(ctx, c, claims...)
	}
	settle := func(c stored.Cluster) error { return stored.Store(ctx, c, w.agreedClaim()) }
	for _, step := range []func(stored.Cluster) error{look, claim, look, settle} {
		for _, c := range clients {
			if err := step(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// proposeToEach is for a sender that reaches both sides of a cut.
func (w way) proposeToEach(ctx context.Context) error {
	var clients []stored.Cluster
	for _, region := range []event.Region{event.East, event.West} {
		c, err := w.reach(ctx, region, w.file, timing.Stuck)
		if err != nil {
			return err
		}
		defer c.Close()
		if fits, err := w.fits(ctx, c); err != nil {
			return err
		} else if !fits {
			return errBegunElsewhere
		}
		clients = append(clients, c)
	}
	return w.propose(ctx, func() error { return nil }, clients...)
}

// reach returns a client that keeps to one region, or errUnheard if a source's log there doesn't answer in time.
func (l Load) reach(ctx context.Context, region event.Region, source string, within time.Duration) (*client.Client, error) {
	if l.Dial == nil {
		return nil, errUnheard
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	c, err := l.Dial(ctx, region)
	if err != nil {
		return nil, errUnheard
	}
	if _, err := c.ListBatchesAt(ctx, source, 0, 1); err != nil {
		c.Close()
		return nil, errUnheard
	}
	return c, nil
}

var errBegunElsewhere = errors.New("the regions are cut off, and the other has begun the file, or its copies, in another way, so it could count twice: " +
	"finish it there, or once the regions hear each other")

// fits reports whether what a region has of the file was sent in this way.
func (w way) fits(ctx context.Context, c *client.Client) (bool, error) {
	if _, err := w.claims(ctx, c, false); err != nil {
		return false, err
	}
	found, err := storedBatches(ctx, &stored.Lister{Client: c}, w.file, w.survey.Places*mapping.MaxShapes)
	switch {
	case err != nil, w.byFields() && len(found) > 0:
		return false, err
	case len(found) > 0:
		matching, _, err := found.compare(w.records(w.inFile(w.survey), w.numbering, w.survey.origin))
		return matching == len(found), err
	case w.byFields() && (w.twoSpellings || w.survey.twoContents):
		kept, err := w.keepsVersion4(ctx, c, w.file)
		return kept == w.kept, err
	}
	return true, nil
}
