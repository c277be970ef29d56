package watch

import (
	"context"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A log says what was published, and not whether that may still be given: the node may have been frozen or cut off since.
// So a publication is sent only under a warrant that was asked for after it came here. The range's holder gives
// one under the confirmation of a read, and all of a node's streams share it. See journal/streams-are-confirmed.md.

// warrantKept is how long after its coming a warrant is used.
const warrantKept = timing.Poll + timing.Beat

// callSpacing is how long the next round waits for each holder that a round asks. A node whose streams
// cover a large region so makes 1,000 calls a second at most, and one that asks 50 holders or fewer never waits.
const callSpacing = time.Millisecond

// round numbers a hub's requests for warrants, from one.
type round uint64

// warrants is guarded by the hub's lock.
type warrants struct {
	byRange [][2]warrant // and by region
	started round
	restEnd time.Time // see callSpacing
	asking  bool
	news    [2]uint64 // by region, counts the answers and the failures
	heard   chan struct{}
}

// warrant is the latest that has come, and the state of the request for another.
type warrant struct {
	board.Warrant
	round           round
	asked, answered time.Time

	wanted bool
	out    round // the latest that is asking, or zero
}

// next returns the first round that may speak for what has come by now.
func (ws *warrants) next() round { return ws.started + 1 }

// age goes by whichever clock has moved further, since the monotonic one stands still while a machine is suspended.
func age(t, now time.Time) time.Duration { return max(now.Sub(t), now.Round(0).Sub(t).Abs()) }

func (w *warrant) holds(now time.Time) bool {
	return age(w.answered, now) < warrantKept && age(w.asked, now).Milliseconds() < int64(w.Until-w.Now)
}

// timeAt returns about the latest that the holder's time can have been at an earlier moment here.
func (w *warrant) timeAt(t time.Time) event.Millis {
	wayBack := min(w.answered.Sub(w.asked), timing.Poll)
	return w.Now + event.Millis((wayBack - w.answered.Sub(t)).Milliseconds())
}

// warrant returns one from no earlier round than since, or else nil, and has one asked for. It is called with the hub's lock held.
func (h *Hub) warrant(r event.Range, region event.Region, since round, now time.Time) *warrant {
	w := &h.warrants.byRange[r][region]
	valid := w.round >= since && w.holds(now)
	if w.out < since && (!valid || now.Sub(w.answered) > timing.Beat) { // a stream with much to send has the next one in time
		w.wanted = true
		if !h.warrants.asking {
			h.warrants.asking = true
			go h.askForWarrants()
		}
	}
	if !valid {
		return nil
	}
	return w
}

// outdated reports whether a table has a later term for a cell's zone.
func (h *Hub) outdated(zones zone.Table, cell event.Cell, term zone.Term) bool {
	return len(zones) > 0 && zones.Term(cell.Zone(), h.cluster.Home(cell.Zone())) > term
}

// askForWarrants starts a round in each beat, and tells the streams of the answers, for as long as any is wanted or awaited.
func (h *Hub) askForWarrants() {
	beat := time.NewTicker(timing.Beat)
	defer beat.Stop()
	for busy := h.startRound(); busy; h.wakeWaiting() {
		select {
		case <-beat.C:
			busy = h.startRound()
		case <-h.warrants.heard:
		case <-h.Life.Done():
			return
		}
	}
}

func (h *Hub) startRound() (busy bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ws := &h.warrants
	now := time.Now()
	if now.Before(ws.restEnd) {
		return true
	}
	ws.started++
	holders := map[string]bool{} // as last heard
	for region := range event.Region(2) {
		var due []event.Range
		for r := range ws.byRange {
			w := &ws.byRange[r][region]
			if w.wanted {
				w.wanted, w.out = false, ws.started
				due = append(due, event.Range(r))
				holders[w.Node] = true
			}
			busy = busy || w.out != 0
		}
		if len(due) > 0 {
			go h.runRound(ws.started, region, due)
		}
	}
	ws.restEnd = now.Add(time.Duration(len(holders)) * callSpacing)
	ws.asking = busy
	return busy
}

// runRound ends once its warrants have run out. A stream that still waits then asks again, so failures are tried at that pace.
func (h *Hub) runRound(n round, region event.Region, due []event.Range) {
	ws, asked := &h.warrants, time.Now()
	ctx, cancel := context.WithTimeout(h.Life, timing.Silence)
	defer cancel()
	h.Holders.Warrants(ctx, region, due, func(r event.Range, given board.Warrant) {
		h.mu.Lock()
		defer h.mu.Unlock()
		w := &ws.byRange[r][region]
		if n > w.round {
			w.Warrant, w.round, w.asked, w.answered = given, n, asked, time.Now()
		}
		w.settle(n)
		ws.news[region]++
		signal(ws.heard)
	})
	select {
	case <-time.After(warrantKept):
	case <-h.Life.Done():
	}
	defer h.wakeWaiting()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range due {
		ws.byRange[r][region].settle(n)
	}
	ws.news[region]++
}

func (w *warrant) settle(n round) {
	if w.out == n {
		w.out = 0
	}
}

// wakeWaiting wakes the streams that hold publications back.
func (h *Hub) wakeWaiting() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.subscribers {
		if len(s.parked) > 0 && s.news != h.warrants.news {
			signal(s.wake)
		}
	}
	for _, f := range h.backlog.followers {
		if f.waiting {
			signal(f.wake)
		}
	}
}
