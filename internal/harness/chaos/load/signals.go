package load

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// maxSignalSends bounds each signal's sends in flight, apart from the other senders'.
const maxSignalSends = 16

// startSignals adds to the traffic with randomness and sources of its own, so as to shift no other draw. The first
// two signals are declared at once, one in each region. The last, and a product, are declared among the faults.
func (l *Load) startSignals(ctx, working context.Context) {
	for i, signal := range record.DeclaredSignals {
		random := rand.New(rand.NewPCG(l.Seed, 900+uint64(i)))
		l.work.Go(func() {
			late := i == len(record.DeclaredSignals)-1
			if late && Sleep(working, 5*time.Second+upTo(random, 20*time.Second)) {
				l.declare(working, random, 1, "/v1/products", map[string]string{"name": "moto"})
			}
			if l.declare(working, random, i%2, "/v1/signals/"+signal.Name, verb{http.MethodPut, signal}) {
				l.declared[i].Store(true)
				l.sendSignal(ctx, working, random, signal.Name)
			}
		})
	}
}

// declare repeats a declaration until it is answered. Half of its callers hang up early.
func (l *Load) declare(ctx context.Context, random *rand.Rand, region int, path string, body any) bool {
	for ; ctx.Err() == nil; region = random.IntN(2) {
		calling, hangUp := context.WithTimeout(ctx, pick(random, []time.Duration{upTo(random, 500*time.Millisecond), callTimeout}))
		err := l.Ask(calling, l.pickNode(random, region).URL+path, body, nil)
		if hangUp(); err == nil {
			return true
		}
		Sleep(ctx, retryPause)
	}
	return false
}

func (l *Load) sendSignal(ctx, working context.Context, random *rand.Rand, signal string) {
	sources, sends := newSources(random), make(slots, maxSignalSends)
	for Sleep(working, upTo(random, 400*time.Millisecond)) {
		l.start(sends, random, func(random *rand.Rand) {
			items, region := sources.name(random, l.measurements(random, signal)), random.IntN(2)
			var other sync.WaitGroup
			if own := rand.New(rand.NewPCG(random.Uint64(), 0)); own.IntN(5) == 0 {
				other.Go(func() { l.deliver(ctx, own, items[own.IntN(len(items)):], 1-region) })
			}
			l.deliver(ctx, random, items, region)
			other.Wait()
		})
	}
}

// measurements makes a batch of a signal's events, some of them late or early.
func (l *Load) measurements(random *rand.Rand, signal string) []record.Event {
	events := make([]record.Event, 1+random.IntN(40))
	for i := range events {
		offset := pick(random, []time.Duration{0, 0, 0, 0, 0, 0, -upTo(random, min(l.MaxAge/2, latest)), upTo(random, 50*time.Second)})
		like := l.city.popular(random).event(random, record.Now().Add(offset))
		events[i] = record.Event{TimeMS: like.TimeMS, Cell: like.Cell, Actor: like.Actor, Signal: signal, Value: random.Int32N(1000) - 200}
		if random.IntN(20) == 0 {
			events[i].Value = pick(random, []int32{0, math.MinInt32, math.MaxInt32})
		}
	}
	return events
}

// addSignalRule has half of all policies price some areas by a signal, once that is declared.
func (l *Load) addSignalRule(policy *record.Policy, holds map[string][]string) {
	if random := rand.New(rand.NewPCG(policy.RequestID, 2)); l.declared[0].Load() && random.IntN(2) == 0 {
		// The first rule stays first: see addSmoothing.
		policy.Rules = slices.Insert(policy.Rules, 1, record.Rule{Areas: l.drawAreas(random, holds), Target: record.SignalTarget})
	}
}
