package digest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
)

func TestEventsAndTotalsGiveOneDigest(t *testing.T) {
	events := []event.Event{
		{Cell: 7, Kind: event.RideRequest, Origin: event.From(event.East)},
		{Cell: 7, Kind: event.TripCompleted, FareCents: 900, Origin: event.From(event.East)},
		{Cell: 7, Kind: event.TripCompleted, FareCents: 900, Origin: event.EchoFrom(event.West)},
	}
	var want Sum
	want.AddCounts(int(event.East), 7, [event.Kinds]uint64{event.RideRequest: 1, event.TripCompleted: 1}, 900)
	want.AddCounts(int(event.West), 7, [event.Kinds]uint64{event.TripCompleted: 1}, 900)
	want.AddCounts(Both, 7, [event.Kinds]uint64{event.TripCompleted: 1}, 900)
	if got := Of(events[2:], events[:2]); got != want {
		t.Fatalf("the events give %x, and their totals %x", got, want)
	}
	for i, change := range []func(*event.Event){
		func(e *event.Event) { e.Cell++ },
		func(e *event.Event) { e.Kind = event.DriverBusy },
		func(e *event.Event) { e.FareCents++ },
		func(e *event.Event) { e.Origin = event.From(event.West) },
	} {
		other := slices.Clone(events)
		if change(&other[2]); Of(other) == want {
			t.Errorf("change %d makes no difference", i)
		}
	}
}

// stamped is a region's copy of an event, and its commit time there.
type stamped struct {
	event.Event
	at event.Millis
}

// compare feeds two copies in each region in steps of their own, and returns the last verdict.
func compare(random *rand.Rand, until event.Millis, held [2][]stamped) (v *digestpb.Verdict, everDiffered bool) {
	var samples [4][]*digestpb.Sample
	for i := range samples {
		here := event.Region(i % 2)
		m := NewMeter(0, here, 1, Sum{})
		for at := [2]event.Millis{}; at[here] < until; {
			s := Step{From: at}
			at[here] += 1 + event.Millis(random.IntN(700))
			at[here.Twin()] = max(at[here.Twin()], at[here]-300)
			s.To = at
			for _, e := range held[here] {
				if origin := e.Origin.Region(); s.From[origin] < e.at && e.at <= s.To[origin] {
					if s.All.Add(Of([]event.Event{e.Event})); e.at >= MarkAfter(s.From[origin]) {
						s.Late.Add(Of([]event.Event{e.Event}))
					}
				}
			}
			if sample := m.Take(s); sample != nil {
				samples[i] = append(samples[i], sample)
			}
		}
	}
	j := NewJudge(0, 1, 1, nil)
	for mark := range samples[0] {
		for _, i := range random.Perm(len(samples)) {
			j.Hear(event.Region(i%2), &digestpb.Samples{Node: string(rune('a' + i)), Samples: samples[i][mark : mark+1]}, 0)
			v = j.Verdict()
			everDiffered = everDiffered || len(v.Differing) > 0
		}
	}
	return v, everDiffered
}

func TestOnlyRegionsThatDifferAreSaidTo(t *testing.T) {
	const busyUntil, until = 6 * Period, 9*Period + Period/2
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var held [2][]stamped
		for range 200 { // each taken by both regions, now and then on either side of a mark
			e, at := event.Event{Cell: event.Cell(random.IntN(3))}, 1+event.Millis(random.IntN(int(busyUntil)))
			stamps := [2]event.Millis{at + event.Millis(random.IntN(250)), at + event.Millis(random.IntN(250))}
			for here := range event.Region(2) {
				own, echo := e, e
				own.Origin, echo.Origin = event.From(here), event.EchoFrom(here.Twin())
				held[here] = append(held[here], stamped{own, stamps[here]}, stamped{echo, stamps[here.Twin()]})
			}
		}
		if v, ever := compare(random, until, held); ever || v.ComparedMs != int64(8*Period) {
			t.Fatalf("seed %d: equal regions: %v, and an alarm: %t", seed, v, ever)
		}
		if v, _ := compare(random, until, [2][]stamped{held[0][1:], held[1]}); len(v.Differing) == 0 {
			t.Fatalf("seed %d: a lost event went unnoticed", seed)
		}
		held[event.East][1].Origin = event.From(event.West)
		if v, _ := compare(random, until, held); len(v.Differing) == 0 {
			t.Fatalf("seed %d: an event that counts twice went unnoticed", seed)
		}
	}
}

func TestOnlyEveryCopyClearsARange(t *testing.T) {
	j := NewJudge(0, 1, 1, &digestpb.Verdict{Differing: []uint32{0}})
	for i, node := range []string{"a", "b", "a", "b", "c", "d"} {
		j.Hear(event.Region(i%2), &digestpb.Samples{Node: node, Samples: []*digestpb.Sample{{MarkMs: int64(2 * Period)}}}, 0)
		if v := j.Verdict(); (len(v.Differing) == 0) != (node == "d") {
			t.Fatalf("after %d samples: %v", i+1, v)
		}
	}
}

func TestACopyWithAPassiveStandbySpeaksForItsRegionAlone(t *testing.T) {
	j := NewJudge(0, 1, 1, &digestpb.Verdict{Differing: []uint32{0}})
	for i, region := range []event.Region{event.East, event.West, event.West} {
		sample := &digestpb.Sample{MarkMs: int64(2 * Period), Alone: region == event.East}
		j.Hear(region, &digestpb.Samples{Node: string(rune('a' + i)), Samples: []*digestpb.Sample{sample}}, 0)
		if v := j.Verdict(); (len(v.Differing) == 0) != (i == 2) {
			t.Fatalf("after %d samples: %v", i+1, v)
		}
	}
}

func BenchmarkOf(b *testing.B) {
	events := make([]event.Event, 1024)
	for i := range events {
		events[i] = event.Event{Cell: event.Cell(rand.Uint64()), Kind: event.Kind(rand.IntN(4)), Origin: event.Origin(i / 64 % 2)}
	}
	for b.Loop() {
		Of(events)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(events)), "ns/event")
}
