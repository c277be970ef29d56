package trace

import (
	"context"
	"errors"
	"fmt"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// unlessRepeated calls agree, and fails if the file shares a record with another. A file that an earlier one bars leaves no claim.
func (l Load) unlessRepeated(ctx context.Context, c *client.Client, source string, survey Survey, agree func() error) error {
	cluster := &liveRegions{Client: c, load: l, needsBoth: l.namedByDigest(source) && l.looksForRepeats() && !l.WithoutTwin}
	defer cluster.closeSides()
	now, err := cluster.now(ctx)
	if client.ReasonOf(err) == client.Forbidden && l.Source != "" { // the token admits only the user's own --source
		return agree()
	} else if err != nil {
		return err
	}
	maxAge, _, err := c.AgeLimits(ctx)
	if err != nil {
		return err
	}
	r := l.newRepeats(cluster, source, survey, now-event.Millis(maxAge.Milliseconds())-arrivalPeriod)
	if len(r.spots) == 0 && survey.Events > 0 { // the cluster will refuse every event as too old, so the file can yet be sent in any way
		return nil
	} else if cleared, err := r.clearance().Made(ctx, c); err != nil {
		return err
	} else if cleared || survey.Events == 0 {
		return agree()
	}
	if err := r.look(ctx); err != nil {
		return err
	} else if err := l.checkNoTopics(ctx, c, source); err != nil {
		return err
	} else if err := agree(); err != nil {
		return err
	}
	return r.claim(ctx)
}

var errMayCopyTopic = errors.New("this cluster reads a Kafka topic by offset, and can't tell whether the file copies its records, which would count twice: " +
	"if it copies none, state that with --distinct-from offsets; otherwise send only what the topic lacks, or give both a --mapping with an identity")

// checkNoTopics asks for the statement that a second topic needs too. See journal/repeated-records.md.
func (l Load) checkNoTopics(ctx context.Context, c *client.Client, source string) error {
	if l.CopiesNoTopic || l.AllowRepeats || l.Replay || !l.namedByDigest(source) {
		return nil
	}
	found, err := stored.Schemes.Has(ctx, c, stored.ByOffsets)
	if found {
		return errMayCopyTopic
	} else if client.ReasonOf(err) == client.Forbidden { // the token is not one for topics
		return nil
	}
	return err
}

// liveRegions is regions on a real cluster.
type liveRegions struct {
	*client.Client
	load Load
	// needsBoth is false for a named file, since any file that it is compared with has been to both regions.
	needsBoth bool

	cutOff bool
	sides  []*client.Client // those that were in reach then
}

func (c *liveRegions) now(ctx context.Context) (event.Millis, error) {
	listed, err := c.ListBatchesAt(ctx, markSource, 0, 1)
	return event.Millis(max(listed.GetWatermarks().GetEast(), listed.GetWatermarks().GetWest())), err
}

func (c *liveRegions) meet(ctx context.Context) (sides []stored.Cluster, inCut bool, _ error) {
	if c.load.Replay && !c.load.StartGiven { // its first events are due
		return []stored.Cluster{c}, false, nil
	}
	if !c.cutOff {
		lister := stored.Lister{Client: c.Client, Reserved: true}
		if _, err := lister.Page(ctx, markSource, 0); err != nil || !lister.CutOff {
			return []stored.Cluster{c}, false, err
		}
		c.cutOff = true
		c.reachSides(ctx)
	}
	if len(c.sides) < 2 && c.needsBoth {
		return nil, true, fmt.Errorf("%w, and would count twice any records that it has from another file: run this again once that region is back, "+
			"or with --without-other-region if it gets no other file with these records", errUnheard)
	} else if len(c.sides) < 2 {
		return []stored.Cluster{c}, false, nil
	}
	return []stored.Cluster{c.sides[0], c.sides[1]}, true, nil
}

// reachSides is for a cut, of which a sender often reaches both sides.
func (c *liveRegions) reachSides(ctx context.Context) {
	patience := timing.Fresh
	if c.needsBoth {
		patience = timing.Stuck
	}
	for _, region := range []event.Region{event.East, event.West} {
		if side, err := c.load.reach(ctx, region, markSource, patience); err == nil {
			c.sides = append(c.sides, side)
		}
	}
}

func (c *liveRegions) closeSides() {
	for _, side := range c.sides {
		side.Close()
	}
}
