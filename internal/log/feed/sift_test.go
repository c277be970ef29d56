package feed

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// mixedLog is a ticker whose entries all differ, and hold a batch of the twin's too.
type mixedLog struct{ ticker }

func (l *mixedLog) Read(closed event.Millis) ([]Batch, []*leasepb.Step, error) {
	rng, batches := rand.New(rand.NewPCG(uint64(closed), 0)), []Batch{{}, {Origin: 1, TwinClosed: closed}}
	for b := range batches {
		events := make([]event.Event, 1+rng.IntN(100))
		for i := range events {
			events[i] = event.Event{Time: closed, Cell: event.Cell(rng.Uint32()), Actor: rng.Uint64(), FareCents: rng.Uint32N(3) * 450}
		}
		batches[b].Block = event.AppendBlock(nil, events)
	}
	return batches, nil, nil
}

// after returns the events that a range at some position has yet to see.
func (l *mixedLog) after(at Position, r event.Range, of int) (events []event.Event) {
	for closed := at.Closed + entryEvery; closed <= l.Now(); closed += entryEvery {
		batches, _, _ := l.Read(closed)
		for _, b := range batches {
			all, _ := event.DecodeBlock(nil, b.Block)
			for _, e := range all {
				if e.Origin = b.Origin; event.Range(e.Cell.Bucket(of)) == r && (b.TwinClosed == 0 || b.TwinClosed > at.TwinClosed) {
					events = append(events, e)
				}
			}
		}
	}
	return events
}

// Pulls for few ranges are sifted and those for many are split, with one cache among them.
func TestAPullForAnyRangesGetsAllOfTheirEvents(t *testing.T) {
	const of, entries = 32, 60
	log := &mixedLog{ticker{World: actortest.NewWorld(1)}}
	log.Run(entries * entryEvery * time.Millisecond)
	someTime := func() event.Millis { return actortest.Epoch + event.Millis(log.Rand.IntN(entries))*entryEvery }
	for range 20 {
		server := NewServer(new(actortest.Env), &settings.Cluster{Ranges: of}, log, HotPart, nil)
		for range 5 {
			var list cursors
			want := map[event.Range][]event.Event{}
			for _, r := range log.Rand.Perm(of)[:1+log.Rand.IntN(of/3)] {
				at := Position{Incarnation: incarnation, Closed: someTime(), TwinClosed: someTime()}
				list.add(event.Range(r), at)
				want[event.Range(r)] = log.after(at, event.Range(r), of)
			}
			answer := server.answer(&feedpb.Pull{Cursors: list}, log.Rand.IntN(2) == 0)
			if len(answer.parts) != len(want) {
				t.Fatalf("%d of %d ranges were answered", len(answer.parts), len(want))
			}
			for _, part := range answer.parts {
				if got := slices.Concat(part.Events...); !slices.Equal(got, want[part.Range]) {
					t.Fatalf("of %d ranges, %d got %d events; want these %d: %v", len(want), part.Range, len(got), len(want[part.Range]), want[part.Range])
				}
			}
			answer.release()
		}
	}
}
