package test

import (
	"net/http"
	"slices"
	"sync"
	"testing"
)

func TestResendsAcrossACutCountOnce(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	cell, others := cells[0], cells[1:] // which region first takes each event of cell is known

	before := randomBatch(500, cell)
	c.send(l, east, before)
	c.resend(east, before)
	c.verify(l)
	c.resend(west, before)
	c.race(l, randomBatch(3000, others...))

	c.Cut()
	during := randomBatch(900, cell)
	eastOnly, shared, westOnly := during.slice(0, 300), during.slice(300, 700), during.slice(700, 900)
	inEast := c.send(l, east, during.slice(0, 700).rebatched()...)
	c.send(l, west, during.slice(300, 900).rebatched()...)
	for _, region := range regions {
		c.resend(region, before)
		c.resend(region, shared)
	}
	c.race(l, randomBatch(3000, others...))
	c.waitUntilCutShows()
	c.expectInEast(cell, inEast, slices.Concat(before.Events, eastOnly.Events, shared.Events))

	c.Heal()
	c.race(l, randomBatch(3000, others...))
	c.verify(l)
	for _, region := range regions {
		c.resend(region, before)
		c.resend(region, during)
	}
	c.send(l, east, randomBatch(1, others...)) // so that verify waits for the resends too
	want := shards{
		East: total(slices.Concat(before.Events, eastOnly.Events, shared.Events)...),
		West: total(slices.Concat(westOnly.Events, shared.Events)...),
		Both: total(shared.Events...),
	}
	if got := c.verify(l)[cell]; got != want {
		t.Fatalf("shards are %+v; want %+v", got, want)
	}
	contains(t, c.run("compare"), "The regions agree.")
}

// race sends a batch to both regions at once, twice to each, in many pieces.
func (c *cluster) race(l *ledger, b batch) {
	var senders sync.WaitGroup
	for _, region := range slices.Repeat(regions, 2) {
		senders.Go(func() {
			for _, part := range b.rebatched() {
				a, err := c.deliver(region, part)
				if err != nil {
					c.t.Error(err)
				}
				l.record(a, part)
			}
		})
	}
	senders.Wait()
}

// expectInEast requires east to hold exactly these events, once its own
// watermark has passed an acknowledgement.
func (c *cluster) expectInEast(cell string, a ack, events []event) {
	c.t.Helper()
	var got reading
	eventually(c.t, "east's own watermark moves", func() error {
		if err := get(c.any(east)+"/v1/cells/"+cell, &got); err != nil {
			return err
		}
		return unless(got.Watermarks.East >= a.CommitMs, "it is at %d", got.Watermarks.East)
	})
	must(c.t, got.check(events))
}

func TestAnotherEventUnderAPartOfABatchIsRefusedByDefault(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	first := randomBatch(10, cells...)
	c.send(l, east, first)
	c.verify(l)
	part := first
	part.Events = slices.Clone(first.Events[:3])
	part.Events[1].Actor += 1000
	for _, region := range regions {
		if _, err := c.deliver(region, part); refusalIn(err).Reason != "identity_reused" {
			t.Fatalf("%s answered other content with %v", region, err)
		}
	}
}

func TestReusedIdentityNeverPassesSilently(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	altered := func(b batch) batch {
		b.Events = slices.Clone(b.Events)
		b.Events[len(b.Events)/2].Actor += 1000
		return b
	}

	first := randomBatch(10, cells...)
	c.send(l, east, first)
	c.verify(l)
	for _, region := range regions {
		_, err := c.deliver(region, altered(first))
		if r := refusalIn(err); r.Status != http.StatusConflict || r.Reason != "identity_reused" {
			t.Fatalf("%s answered other content with %v; want 409 identity_reused", region, err)
		}
	}

	// In a cut each region acknowledges its own version, so both must count.
	c.Cut()
	ours := randomBatch(10, cells...)
	theirs := altered(ours)
	c.send(l, east, ours)
	a, err := c.deliver(west, theirs)
	must(t, err)
	l.record(a, batch{Source: "the one event that differs", Events: theirs.Events[5:6]})
	c.Heal()
	c.verify(l)
	for _, region := range regions {
		c.waitForStatus(region, "the clash is reported", func(s status) bool { return s.IdentityClashes > 0 })
	}
}
