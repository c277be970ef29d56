package window

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// drain passes some seconds in which several shards replay a few drivers' pings, each from its own point in the past.
func (m *model) drain() {
	cell, fleet, every := m.cell(), 1+m.random.IntN(m.pick(3, 12)), m.pick(1, 2, 10)
	shards := make([]event.Second, m.pick(1, 1, 3, maxBands+2))
	for i := range shards {
		shards[i] = m.present - event.Second(m.pick(0, 60, 300, 900, m.random.IntN(900))+m.random.IntN(80))
	}
	for range m.random.IntN(40 / len(shards)) {
		var batch []event.Event
		for i := range shards {
			for range m.pick(0, 1, 3, 10, 25) {
				shards[i] = min(shards[i]+1, m.present)
				for actor := range fleet {
					if m.random.IntN(every) == 0 {
						at := shards[i] - event.Second(m.pick(0, 0, 0, 0, 0, 1, m.random.IntN(70)))
						batch = append(batch, event.Event{Time: at.Millis(), Cell: cell, Actor: uint64(actor) << (actor % 2 * 40)})
					}
				}
			}
		}
		if m.random.IntN(4) == 0 {
			batch = append(batch, event.Event{Time: m.present.Millis(), Cell: cell})
		}
		m.makeSomeSignals(batch)
		m.r.Apply(batch)
		m.events = append(m.events, batch...)
		m.readAt(cell, m.present+1+event.Second(m.random.IntN(2*near+1)-near))
		m.reached["band"] += len(m.r.live.bands)
		switch m.random.IntN(16) {
		case 0:
			m.checkpointStep()
		case 1:
			m.readAt(cell, shards[0]+event.Second(m.random.IntN(120)-60))
		case 2, 3:
			m.readAt(cell, m.present+event.Second(m.random.IntN(maxAhead)))
		}
		m.present += event.Second(m.pick(0, 1, 1, 1, 1, 1, 2, 9))
		m.closed = max(m.closed, m.present-1)
		m.r.Advance(m.present, m.closed)
	}
}

func TestABacklogEqualsBruteForce(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(*modelSeeds / 4) {
		actions := []func(*model){(*model).drain, (*model).drain}
		switch seed % 4 {
		case 1:
			actions = append(actions, (*model).checkSignals)
		case 2:
			actions = append(actions, func(m *model) { m.passive = true; m.restart() })
		case 3:
			actions = append(actions, (*model).pingSteadily)
		}
		runModel(t, seed, reached, actions...)
	}
	if reached["band"] == 0 {
		t.Error("no backlog opened a band")
	}
}

func TestABacklogsRepeatedPingsAreLoggedAsOneInterval(t *testing.T) {
	const fleet, pings = 1000, 30
	r := mustLoad(t, nil, newMemoryDisk())
	r.Advance(testStart, testStart)
	for ping := range event.Second(pings) {
		batch := make([]event.Event, fleet)
		for actor := range batch {
			batch[actor] = event.Event{Time: (testStart - 200 + ping).Millis(), Cell: testCell(actor % 50), Actor: uint64(actor)}
		}
		r.Apply(batch)
	}
	cut := r.Cut()
	defer r.Abandon(cut)
	logged := 0
	for _, chunk := range cut.log.chunks[drivers] {
		logged += len(chunk)
	}
	if logged < 2*fleet || logged > 4*fleet {
		t.Errorf("%d pings of %d drivers took %d entries", fleet*pings, fleet, logged)
	}
}
