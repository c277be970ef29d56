package window

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
)

// STATE-103.
func TestACrowdOfDriversTakesMemoryInSmallSteps(t *testing.T) {
	const life, crowd = 900, 1_500_000
	r := mustLoadWith(t, nil, newMemoryDisk(), life)
	r.Advance(testStart-life, testStart-life)
	r.Apply([]event.Event{{Time: (testStart - life).Millis(), Cell: testCell(0)}})
	r.catchUp()
	var held int64
	measure := func(when event.Second) {
		r.Advance(when, when)
		r.catchUp()
		now := r.live.fleet.bytes()
		if now-held > max(held/8, 4<<20) {
			t.Errorf("the drivers' memory leapt from %d to %d bytes", held, now)
		}
		held = now
	}
	batch := make([]event.Event, 20_000)
	for from := 0; from < crowd; from += len(batch) {
		for i := range batch {
			batch[i] = event.Event{Time: testStart.Millis(), Cell: testCell(0), Kind: event.Kind(i % 2), Actor: uint64(from + i)}
		}
		measure(testStart)
		r.Apply(batch)
	}
	measure(testStart + 2) // all is rebuilt once in each life
	if free := mustRead(t, r, testCell(0), testStart+3).FreeDrivers; free != crowd/2 {
		t.Errorf("%d drivers are free, want %d", free, crowd/2)
	}
}

// STATE-105, PROM-203.
func TestRepeatsAreChargedForWhatTheyTake(t *testing.T) {
	for name, c := range map[string]struct {
		kind    event.Kind
		seconds []event.Second // from the present, in turn
	}{
		"back and forth":     {event.RideRequest, []event.Second{-100, -200}},
		"among many minutes": {event.DriverAvailable, []event.Second{-100, -800, -159, -300, -41, -500, -230}},
		"pings":              {event.DriverBusy, []event.Second{0, -1}},
		"a little ahead":     {event.RideRequest, []event.Second{45}},
		"far ahead":          {event.RideRequest, []event.Second{500}},
		"pings far ahead":    {event.DriverBusy, []event.Second{500}},
	} {
		t.Run(name, func(t *testing.T) {
			var life event.Second
			if c.kind == event.DriverBusy {
				life = 60
			}
			random, events := rand.New(rand.NewPCG(1, 2)), make([]event.Event, 300_000)
			for i := range events {
				at := testStart + c.seconds[i/100%len(c.seconds)]
				events[i] = event.Event{Time: at.Millis() + event.Millis(random.IntN(1000)), Cell: testCell(0), Kind: c.kind, Actor: spread(uint64(i % 100))}
			}
			charged := budget.NewSurvey(1, time.Duration(life)*time.Second, 10*time.Minute).Take(events, testStart.Millis(), new(budget.Findings))
			charged[budget.Unsaved] = 0
			disk := newMemoryDisk()
			r := mustLoadWith(t, nil, disk, life)
			r.Advance(testStart, testStart)
			r.Apply(events)
			mustSave(t, r, disk)
			var saved int64
			for _, data := range disk.pieces {
				saved += int64(len(data))
			}
			if paid := charged.In(budget.Checkpoints); saved > 2*paid {
				t.Errorf("%d bytes of checkpoints are charged as %d", saved, paid)
			}
			if paid := charged.In(budget.Windows); r.MemoryBytes() > 2*paid+1<<20 {
				t.Errorf("%d bytes of memory are charged as %d", r.MemoryBytes(), paid)
			}
		})
	}
}
