package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// The stragglers scenario takes time from nodes as the hosts of 96 rented machines were measured
// to: a quarter or more in 9% of all seconds, and half or more in 2%. It stops and continues the
// processes, so unlike slow-hosts it needs no core for each node, and suits large regions.
const (
	// A node is slowed for spells of shortestSpell to longestSpell, during slowedShare of the run.
	shortestSpell, longestSpell = 2 * time.Second, 8 * time.Second
	slowedShare                 = 0.087
	// A spell takes leastTaken to mostTaken of the node's time. One in four takes over half.
	leastTaken, mostTaken = 0.25, 0.7
	// A slowed node runs for about turnLength at a time.
	turnLength = 20 * time.Millisecond
	// A node that is stopped outright stays so for shortestStop to ten times as long.
	shortestStop = 200 * time.Millisecond
)

// spell is a stretch of a run in which a node loses some share of its time. A share of 1 is a stop.
type spell struct {
	from, to time.Duration
	taken    float64
}

// spellsOf draws one node's spells. They depend only on the seed, so two builds meet the same ones.
func (l *Load) spellsOf(node int) (spells []spell) {
	draw := rand.New(rand.NewPCG(l.Seed, uint64(node)))
	const meanSpell = float64(shortestSpell+longestSpell) / 2
	for at := time.Duration(0); at < l.Duration; at += time.Second {
		if l.StopEvery > 0 && draw.Float64()*l.StopEvery.Seconds() < 1 {
			from := at + time.Duration(draw.Int64N(int64(time.Second)))
			length := time.Duration(float64(shortestStop) * math.Pow(10, draw.Float64()))
			spells = append(spells, spell{from, from + length, 1})
		}
		if draw.Float64() < slowedShare*float64(time.Second)/meanSpell {
			length := shortestSpell + time.Duration(draw.Int64N(int64(longestSpell-shortestSpell)))
			spells = append(spells, spell{at, at + length, leastTaken + (mostTaken-leastTaken)*math.Pow(draw.Float64(), 2)})
		}
	}
	return spells
}

// pauseAt returns for how long a node is stopped next, at some time into the run.
func pauseAt(spells []spell, at time.Duration) (pause time.Duration) {
	for _, s := range spells {
		switch {
		case at < s.from || at >= s.to:
		case s.taken == 1:
			return s.to - at
		default:
			pause = max(pause, time.Duration(float64(turnLength)*s.taken/(1-s.taken)))
		}
	}
	return pause
}

// playStragglers disturbs every node until the end of the run. The node that prices the hottest
// cell, which every wide read needs, also has a spell of the worst kind for FaultFor.
func (r *run) playStragglers(ctx context.Context) {
	hottest, err := r.publisher(ctx, r.traffic.Hottest())
	if err != nil {
		r.fail("the publisher of the hottest cell wasn't found: %v", err)
	}
	r.say("%s has the hottest cell", hottest)
	var hosts sync.WaitGroup
	for i, n := range r.cluster.Nodes() {
		spells := r.spellsOf(i)
		if n.Name == hottest {
			spells = append(spells, spell{r.FaultAt, r.FaultAt + r.FaultFor, mostTaken})
		}
		hosts.Go(func() {
			if err := r.disturb(ctx, n, spells); err != nil {
				r.fail("%s couldn't be slowed: %v", n.Name, err)
			}
		})
	}
	r.countRefusedReads(ctx)
	hosts.Wait()
}

// disturb takes a node's spells from it, and leaves it running.
func (r *run) disturb(ctx context.Context, n local.Node, spells []spell) error {
	for r.awaitTurn(ctx, time.Now().Add(turnLength/2+rand.N(turnLength))) {
		pause := pauseAt(spells, time.Since(r.start()))
		if pause == 0 {
			continue
		}
		if pause >= shortestStop/2 {
			r.say("stopping %s for %v", n.Name, pause.Round(time.Millisecond))
		}
		if err := r.cluster.Stop(n.Name); err != nil {
			return err
		}
		sleepUntil(ctx, time.Now().Add(pause))
		if err := r.cluster.Continue(n.Name); err != nil {
			return err
		}
		r.note(func(record *Record) { record.Stolen += pause })
	}
	return nil
}

func stragglerGates(r *Report) []Gate {
	return append(largeGates(r.Figures), happened("hosts_not_slowed", r.StolenS > 0))
}
