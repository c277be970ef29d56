package feed

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
)

// hotEvents are nearly all alike, and differ in every way that events can.
func hotEvents(n int) []event.Event {
	rng, events := rand.New(rand.NewPCG(uint64(n), 0)), make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{Time: 1_000_000 + event.Millis(rng.IntN(2000)), Cell: event.Cell(rng.IntN(3)), Actor: rng.Uint64N(30),
			FareCents: rng.Uint32N(20) / 19 * 450, Kind: event.Kind(rng.IntN(event.Kinds)), Origin: event.Origin(rng.IntN(4))}
	}
	return events
}

// gist is all that the state keeps of like events.
type gist struct {
	count  uint32
	latest event.Millis
}

func gistOf(p Part) map[event.Event]gist {
	all := map[event.Event]gist{}
	add := func(e event.Event, times uint32) {
		at := e.Time
		e.Time = at.Second().Millis()
		all[e] = gist{all[e].count + times, max(all[e].latest, at)}
	}
	for _, run := range p.Events {
		for _, e := range run {
			add(e, 1)
		}
	}
	for _, r := range p.Repeats {
		add(r.Of, r.Times)
	}
	return all
}

func TestOnlyHotPartsAreCombinedAndNothingIsLost(t *testing.T) {
	hot := hotEvents(10 * HotPart)
	sent := &response{parts: []Part{{Range: 1, Events: [][]event.Event{hotEvents(HotPart - 1)}},
		{Range: 2, Events: [][]event.Event{hot[:777], hot[777:]}}, {Range: 3, Events: [][]event.Event{hotEvents(HotPart)}}}}
	got, _, err := unmarshalResponse(sent.marshal(HotPart), nil)
	if err != nil {
		t.Fatal(err)
	}
	for i, part := range got.parts {
		want := sent.parts[i]
		if !maps.Equal(gistOf(part), gistOf(want)) || part.Len() != want.Len() || part.Step(0, 0, Position{}, Position{}).All != digest.Of(want.Events...) {
			t.Errorf("range %d arrived with other events", part.Range)
		}
		if combined := len(part.Repeats) > 0; combined != (i > 0) {
			t.Errorf("range %d has %d repeats", part.Range, len(part.Repeats))
		}
	}
	if left := len(got.parts[1].Events[0]); left > len(hot)/3 {
		t.Errorf("%d of %d events were left", left, len(hot))
	}
}

func BenchmarkMarshalHotPart(b *testing.B) {
	s := &response{parts: []Part{{Events: [][]event.Event{hotEvents(10 * HotPart)}}}}
	for name, hotPart := range map[string]int{"plain": math.MaxInt, "combined": HotPart} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s.marshal(hotPart)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.parts[0].Len()), "ns/event")
		})
	}
}
