package test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

var kinds = []string{"DRIVER_AVAILABLE", "DRIVER_BUSY", "RIDE_REQUEST", "TRIP_COMPLETED"}

// randomBatch returns events from a fresh source. They reach back past the
// longest window, their actors repeat, and the seqs often span two log shards.
func randomBatch(n int, cells ...string) batch {
	b := batch{Source: seeded.Text(), FirstSeq: (1+seeded.Rand.Uint64N(1<<40))<<16 - seeded.Rand.Uint64N(uint64(2*n))}
	for range n {
		reach := []int64{1000, 70_000, 1_000_000}[seeded.Rand.IntN(3)]
		e := event{TimeMs: time.Now().UnixMilli() - seeded.Rand.Int64N(reach), Cell: cells[seeded.Rand.IntN(len(cells))],
			Kind: kinds[seeded.Rand.IntN(len(kinds))], Actor: seeded.Rand.Uint64N(200)}
		if seeded.Rand.IntN(4) == 0 {
			e.TimeMs -= e.TimeMs%1000 + seeded.Rand.Int64N(2) // on either side of a window's edge
		}
		if e.Kind == "TRIP_COMPLETED" {
			e.FareCents = seeded.Rand.Uint32()
		}
		b.Events = append(b.Events, e)
	}
	return b
}

func (b batch) slice(from, to int) batch {
	return batch{Source: b.Source, FirstSeq: b.FirstSeq + uint64(from), Events: b.Events[from:to]}
}

// rebatched returns the same events in other batches, in another order.
func (b batch) rebatched() (parts []batch) {
	for from := 0; from < len(b.Events); {
		to := min(from+1+seeded.Rand.IntN(len(b.Events)/3+1), len(b.Events))
		parts, from = append(parts, b.slice(from, to)), to
	}
	seeded.Rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	return parts
}

// ledger is every event that was acknowledged, once each.
type ledger struct {
	mu     sync.Mutex
	events map[identity]event
	commit int64 // the latest
}

type identity struct {
	source string
	seq    uint64
}

func (l *ledger) record(a ack, batches ...batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.events == nil {
		l.events = make(map[identity]event)
	}
	for _, b := range batches {
		for i, e := range b.Events {
			l.events[identity{b.Source, b.FirstSeq + uint64(i)}] = e
		}
	}
	l.commit = max(l.commit, a.CommitMs)
}

func (l *ledger) byCell() (events map[string][]event, commit int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	events = make(map[string][]event)
	for _, e := range l.events {
		events[e.Cell] = append(events[e.Cell], e)
	}
	return events, l.commit
}

func total(events ...event) (c counts) {
	for _, e := range events {
		*[]*uint64{&c.DriverAvailable, &c.DriverBusy, &c.RideRequest, &c.TripCompleted}[slices.Index(kinds, e.Kind)]++
		c.FareCents += uint64(e.FareCents)
	}
	return c
}

func recountWindows(events []event, endMs int64) (windows [3]window) {
	for i, seconds := range []int64{60, 300, 900} {
		var inside []event
		actors := map[string]map[uint64]bool{"DRIVER_AVAILABLE": {}, "DRIVER_BUSY": {}, "RIDE_REQUEST": {}, "TRIP_COMPLETED": {}}
		for _, e := range events {
			if endMs-1000*seconds <= e.TimeMs && e.TimeMs < endMs {
				inside, actors[e.Kind][e.Actor] = append(inside, e), true
			}
		}
		windows[i] = window{seconds, total(inside...), len(actors["DRIVER_AVAILABLE"]), len(actors["RIDE_REQUEST"])}
	}
	return windows
}

func (r reading) check(events []event) error {
	wantTotals, wantWindows := total(events...), recountWindows(events, r.WindowEndMs)
	return errors.Join(
		unless(r.Totals == wantTotals, "totals are %+v; the recount gives %+v", r.Totals, wantTotals),
		unless(r.Windows == wantWindows, "windows to %d are\n%+v; the recount gives\n%+v", r.WindowEndMs, r.Windows, wantWindows))
}

// deliver sends until it is acknowledged, to another node of the region each time.
func (c *cluster) deliver(region string, batches ...batch) (ack, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		a, err := postEvents(c.any(region), batches...)
		if !worthRetrying(err) || time.Now().After(deadline) || c.t.Context().Err() != nil {
			return a, err
		}
	}
}

// send delivers batches, and enters them in the ledger.
func (c *cluster) send(l *ledger, region string, batches ...batch) ack {
	c.t.Helper()
	a, err := c.deliver(region, batches...)
	must(c.t, err)
	l.record(a, batches...)
	return a
}

// resend sends what the region must know already, batched differently.
func (c *cluster) resend(region string, b batch) {
	c.t.Helper()
	a, err := c.deliver(region, b.rebatched()...)
	if err != nil || a.Accepted != 0 || a.Duplicates != len(b.Events) {
		c.t.Fatalf("a resend of %d events to %s got %+v, %v; want only duplicates", len(b.Events), region, a, err)
	}
}

// readAll reads all the cells at one node, once its watermark has reached a
// commit time. An endMs of zero means now.
func (c *cluster) readAll(url string, commit, endMs int64) []reading {
	c.t.Helper()
	for _, n := range c.Nodes() {
		if n.URL == url { // or the twin could answer for a region that is behind
			url += "/regions/" + n.Region
		}
	}
	var answer struct{ Cells []reading }
	eventually(c.t, url+" has caught up", func() error {
		err := post(url+"/v1/cells:read", map[string]any{"cells": cells, "min_watermark_ms": commit, "window_end_ms": endMs}, &answer)
		if err != nil && !worthRetrying(err) {
			c.t.Fatal(err)
		}
		return errors.Join(err, unless(!slices.ContainsFunc(answer.Cells, func(r reading) bool { return r.WatermarkMs < commit }),
			"a watermark is short of %d", commit))
	})
	if len(answer.Cells) != len(cells) {
		c.t.Fatalf("asked for %d cells and got %d", len(cells), len(answer.Cells))
	}
	return answer.Cells
}

// verify requires every running node of both regions to give the recount, for
// the windows of now and of the past, and the same shards, which it returns.
func (c *cluster) verify(l *ledger) map[string]shards {
	c.t.Helper()
	events, commit := l.byCell()
	agreed := make(map[string]shards)
	for _, node := range c.Nodes() {
		if !node.Running {
			continue
		}
		for _, endMs := range []int64{0, (time.Now().Unix() - 1 - seeded.Rand.Int64N(120)) * 1000} {
			for i, got := range c.readAll(node.URL, commit, endMs) {
				if _, seen := agreed[cells[i]]; !seen {
					agreed[cells[i]] = got.Shards
				}
				err := errors.Join(got.check(events[cells[i]]), got.Shards.check(got.Totals),
					unless(endMs == 0 || got.WindowEndMs == endMs, "the windows end at %d, not %d", got.WindowEndMs, endMs),
					unless(got.Shards == agreed[cells[i]], "shards are %+v, but elsewhere %+v", got.Shards, agreed[cells[i]]))
				if err != nil {
					c.t.Fatalf("%s, cell %s: %v", node.Name, cells[i], err)
				}
			}
		}
	}
	return agreed
}

func (s shards) check(totals counts) error {
	if s.East.plus(s.West) != totals.plus(s.Both) {
		return fmt.Errorf("totals %+v are not east + west - both of %+v", totals, s)
	}
	return nil
}

func (c counts) plus(d counts) counts {
	return counts{c.DriverAvailable + d.DriverAvailable, c.DriverBusy + d.DriverBusy,
		c.RideRequest + d.RideRequest, c.TripCompleted + d.TripCompleted, c.FareCents + d.FareCents}
}
