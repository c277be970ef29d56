package test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

// sighting is one read of a multiplier that was answered.
type sighting struct {
	multiplier
	at              string
	asked, answered time.Time
}

func (m multiplier) compare(other multiplier) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.Version, other.Version))
}

// history is what readers saw while they hopped between all nodes of both regions.
type history struct {
	c       *cluster
	cancel  context.CancelFunc
	readers sync.WaitGroup

	mu        sync.Mutex
	sightings []sighting
}

func (c *cluster) startReaders() *history {
	ctx, cancel := context.WithCancel(c.t.Context())
	h := &history{c: c, cancel: cancel}
	c.t.Cleanup(h.stop)
	// Each read has a goroutine, so that those stuck at a frozen node don't hold up the rest.
	h.readers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			h.readers.Go(func() { h.read(c.any(regions[seeded.Rand.IntN(2)]), pricedCells[seeded.Rand.IntN(len(pricedCells))]) })
		}
	})
	return h
}

func (h *history) stop() {
	h.cancel()
	h.readers.Wait()
}

func (h *history) read(url, cell string) (multiplier, error) {
	s := sighting{at: url, asked: time.Now()}
	if err := get(url+"/v1/cells/"+cell+"/multiplier", &s.multiplier); err != nil {
		if !worthRetrying(err) {
			h.c.t.Errorf("reading a multiplier at %s: %v", url, err)
		}
		return multiplier{}, err
	}
	s.answered = time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sightings = append(h.sightings, s)
	return s.multiplier, nil
}

// await returns a cell's multiplier, once a region gives one as wanted.
func (h *history) await(region, cell, what string, wanted func(multiplier) bool) (m multiplier) {
	h.c.t.Helper()
	eventually(h.c.t, what, func() (err error) {
		if m, err = h.read(h.c.any(region), cell); err != nil {
			return err
		}
		return unless(wanted(m), "%s says %+v", region, m)
	})
	return m
}

// awaitOwner returns once each of the regions says who prices every cell.
func (h *history) awaitOwner(owner string, regions ...string) {
	h.c.t.Helper()
	for _, region := range regions {
		for _, cell := range pricedCells {
			h.await(region, cell, owner+" prices "+cell, func(m multiplier) bool { return m.OwnerRegion == owner })
		}
	}
}

// check stops the readers, and holds what they saw against the promise.
func (h *history) check() {
	h.c.t.Helper()
	h.stop()
	for _, cell := range pricedCells {
		ofCell := slices.DeleteFunc(slices.Clone(h.sightings), func(s sighting) bool { return s.Cell != cell })
		must(h.c.t, unless(len(ofCell) > 0, "no read of %s was answered", cell))
		must(h.c.t, checkSightings(ofCell))
	}
}

// checkSightings requires one owner for each epoch of a cell, one value for each
// version, and no read lower than one that was answered before it was asked.
func checkSightings(sightings []sighting) error {
	slices.SortFunc(sightings, func(a, b sighting) int { return a.compare(b.multiplier) })
	var lastAsked sighting // among those up to the one in hand
	lower := lastAsked     // and among those strictly lower
	for i, s := range sightings {
		if i > 0 {
			before := sightings[i-1]
			switch {
			case before.Epoch == s.Epoch && before.OwnerNode != s.OwnerNode:
				return fmt.Errorf("an epoch has two owners:\n%+v\n%+v", before, s)
			case before.compare(s.multiplier) < 0:
				lower = lastAsked
			case before.Multiplier != s.Multiplier:
				return fmt.Errorf("a version has two values:\n%+v\n%+v", before, s)
			}
		}
		if lower.asked.After(s.answered) {
			return fmt.Errorf("a read stepped back:\nfirst %+v\nthen  %+v", s, lower)
		}
		if s.asked.After(lastAsked.asked) {
			lastAsked = s
		}
	}
	return nil
}

func TestCheckOfSightingsCanFail(t *testing.T) {
	seen := func(asked, answered int64, epoch, version uint64, owner string, value float64) sighting {
		return sighting{multiplier: multiplier{Epoch: epoch, Version: version, OwnerNode: owner, Multiplier: value},
			asked: time.Unix(asked, 0), answered: time.Unix(answered, 0)}
	}
	first := seen(10, 20, 5, 5, "a", 1.5)
	must(t, checkSightings([]sighting{first, seen(15, 30, 4, 9, "b", 1), seen(21, 22, 5, 5, "a", 1.5), seen(25, 26, 6, 1, "b", 2)}))
	for name, second := range map[string]sighting{
		"two owners":    seen(21, 22, 5, 6, "b", 1.5),
		"two values":    seen(21, 22, 5, 5, "a", 1.6),
		"lower epoch":   seen(21, 22, 4, 9, "b", 1.5),
		"lower version": seen(21, 22, 5, 4, "a", 1.5),
	} {
		if checkSightings([]sighting{first, second}) == nil {
			t.Errorf("%s passed", name)
		}
	}
}
