package bench

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/harness/bench/plain"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// The rush adds the reads of a ride platform to the standard events: a quote for each request, maps and mirrors.
const (
	mapRate  = 2000 // at scale 1
	mapCells = 300

	rushMirrors = 20 // at any scale, over all parts
	mirrorPoll  = 100 * time.Millisecond
)

// quoters is what one region's quotes are asked by.
type quoters struct {
	anyone func() way
	open   chan struct{} // holds a token for each quote that is unanswered
}

// rush is the state of that scenario. A region's quoters are nil until its readers have started.
type rush [2]atomic.Pointer[quoters]

// startRush starts a region's share of the maps, and has its sources ask for quotes.
func (r *run) startRush(ctx context.Context, here event.Region, share float64, anyone func() way) {
	r.rush[here].Store(&quoters{anyone, make(chan struct{}, 4*maxOpenRead)})
	r.arrive(ctx, mapReadTime, share*mapRate, func(ctx context.Context) (int, plain.Answer, error) {
		answer, err := anyone().ReadMultipliers(ctx, adjacent(r.popular(here), mapCells))
		return mapCells, answer, err
	})
}

// askQuotes reads the multiplier of each ride request's cell, spread over the tick that follows the events' own.
func (s *sender) askQuotes(ctx context.Context, tickDue time.Time) {
	here := s.source.Region
	q := s.rush[here].Load()
	if q == nil {
		return
	}
	var cells []event.Cell
	for _, e := range s.events {
		if e.Kind == event.RideRequest {
			for range int(s.Reads + rand.Float64()) {
				cells = append(cells, e.Cell)
			}
		}
	}
	s.tasks.Go(func() {
		for i, cell := range cells {
			due := tickDue.Add(traffic.Tick * time.Duration(i) / time.Duration(len(cells)))
			time.Sleep(time.Until(due)) // so that 200 sources don't take the lock of ctx's channel for each quote
			if !s.awaitTurn(ctx, due) {
				return
			}
			timing := readTime
			if new(settings.Cluster).Home(cell.Zone()) != here {
				timing = strayReadTime
			}
			s.launch(ctx, q.open, timing, due, func(ctx context.Context) (int, plain.Answer, error) {
				answer, err := q.anyone().ReadMultiplier(ctx, cell)
				return 1, answer, err
			})
		}
	})
}

// adjacent returns the n cells nearest to centre in its zone, which so have one owner.
func adjacent(centre event.Cell, n int) []event.Cell {
	cells := append(make([]event.Cell, 0, n+grid.Sides), centre)
	seen := make(map[event.Cell]bool, n+grid.Sides)
	seen[centre] = true
	for i := 0; len(cells) < n; i++ {
		for _, cell := range grid.Around(cells[i]) {
			if cell != 0 && !seen[cell] && cell.Zone() == centre.Zone() {
				seen[cell] = true
				cells = append(cells, cell)
			}
		}
	}
	return cells[:n]
}

// startMirrors keeps this part's share of the mirrors, each of a zone drawn by popularity, in the region that owns it.
func (r *run) startMirrors(ctx context.Context) {
	probers := r.traffic.ProbersOf(r.Part)
	for i := r.Part; i < rushMirrors; i += r.Parts {
		here := probers[i%len(probers)].Region
		r.tasks.Go(func() { r.mirror(ctx, r.pinned[here], r.popular(here)) })
	}
}

// mirror times the age of what a mirror of a cell's zone knows. A look-up that fails counts as infinitely old.
func (r *run) mirror(ctx context.Context, c *client.Client, cell event.Cell) {
	opening, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	m, err := c.Mirror(opening, []client.Area{cell.Zone().String()}, client.MirrorOptions{Product: cell.Product()})
	if err != nil {
		r.fail("a mirror didn't open: %v", err)
		return
	}
	defer m.Close()
	for r.awaitTurn(ctx, time.Now().Add(mirrorPoll)) {
		age := forever
		if _, err := m.Multiplier(cell); err == nil {
			age = time.Since(traffic.Time(m.Watermark()))
		}
		r.meter.record(mirrorAge, time.Now(), age)
	}
}

func rushGates(f Figures) []Gate {
	return append(steadyGates(f), under("map_read_p99_ms", f.MapReadP99, 100), under("max_mirror_age_ms", f.MaxMirrorAge, partialAfterMs))
}
