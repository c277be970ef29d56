package demo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/operator"
)

const (
	tick          = 100 * time.Millisecond
	eventsPerTick = 500 // in each city
	resendOneIn   = 10  // batches that go to the other region as well
)

// traffic sends the cities' events, and keeps its own count of them.
type traffic struct {
	cities  [2]*city
	clients [2]*client.Client // each pinned to its region
	source  string
	eta     event.Kind

	sending sync.Mutex // held for a tick, or to hold the traffic still
	nextSeq uint64

	concertEnds atomic.Int64 // in Unix milliseconds
	unanswered  atomic.Int64 // batches

	mu         sync.Mutex
	sent       map[event.Cell]uint64
	total      uint64
	lastCommit event.Millis
	refused    error
}

func (t *traffic) run(ctx context.Context) {
	for ticks := time.Tick(tick); ctx.Err() == nil; <-ticks {
		t.sending.Lock()
		now := event.Millis(time.Now().UnixMilli())
		for _, c := range t.cities {
			events := c.everyday(now, eventsPerTick)
			if c.home == event.East && t.concertIsOn() {
				events = append(events, c.crowd(now)...)
			}
			t.send(ctx, c.home, append(events, quotes(events, t.eta)...))
		}
		t.sending.Unlock()
	}
}

func (t *traffic) concertIsOn() bool { return time.Now().UnixMilli() < t.concertEnds.Load() }

func (t *traffic) send(ctx context.Context, region event.Region, events []event.Event) {
	t.mu.Lock()
	for _, e := range events {
		t.sent[e.Cell]++
	}
	t.total += uint64(len(events))
	t.mu.Unlock()

	batch := client.Batch{Source: t.source, FirstSeq: t.nextSeq, Events: events}
	t.nextSeq += uint64(len(events))
	t.post(ctx, region, batch)
	if rand.IntN(resendOneIn) == 0 {
		t.post(ctx, region.Twin(), batch)
	}
}

func (t *traffic) post(ctx context.Context, region event.Region, batch client.Batch) {
	t.unanswered.Add(1)
	if err := t.clients[region].SendAsync(ctx, batch, t.answered); err != nil {
		t.answered(client.Ack{}, err)
	}
}

func (t *traffic) answered(ack client.Ack, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastCommit = max(t.lastCommit, ack.Commit)
	if t.refused == nil {
		t.refused = err
	}
	t.unanswered.Add(-1)
}

func (t *traffic) totalSent() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.total
}

// audit holds the traffic still, and checks that each region's count for each
// cell is exactly what was sent. It returns the number of events.
func (t *traffic) audit(ctx context.Context, cells []event.Cell) (uint64, error) {
	t.sending.Lock()
	defer t.sending.Unlock()
	err := until(ctx, "every batch is acknowledged", func() bool { return t.unanswered.Load() == 0 })
	t.mu.Lock()
	sent, total, commit, refused := maps.Clone(t.sent), t.total, t.lastCommit, t.refused
	t.mu.Unlock()
	if err := errors.Join(err, refused); err != nil {
		return 0, err
	}
	for r, c := range t.clients {
		err := operator.Poll(ctx, nil, func() (string, error) {
			readings, err := c.Cells(ctx, cells, client.ReadOptions{MinWatermark: commit})
			for i, reading := range readings {
				if reading.WatermarkMs < int64(commit) {
					return "it is still catching up", nil
				}
				if counted := eventsIn(reading); counted != sent[cells[i]] {
					return "", fmt.Errorf("cell %s was sent %d events, but counts %d", cells[i], sent[cells[i]], counted)
				}
			}
			return "", err
		})
		if err != nil {
			return 0, fmt.Errorf("%s: %w", event.Region(r), err)
		}
	}
	return total, nil
}

// until polls for a condition, which is given in words too.
func until(ctx context.Context, words string, holds func() bool) error {
	return operator.Poll(ctx, nil, func() (string, error) {
		if holds() {
			return "", nil
		}
		return "waiting until " + words, nil
	})
}
