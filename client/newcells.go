package client

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// deferred holds the events that were refused because this client has no room for their cells, until they are sent again.
//
// That can last for as long as a window. If their batches waited whole, those would
// fill the lanes' windows and then the buffer, and no event for a known cell could be sent.
type deferred struct {
	mu     sync.Mutex
	pieces []piece
	weight int
	why    error // the last refusal

	blocked atomic.Int32 // batches that wait for room in the buffer
}

// refusedCells returns the new cells that a refusal lists, if it is of that kind.
func refusedCells(err error) (cells map[Cell]bool) {
	e, ok := errors.AsType[*Error](err)
	if !ok || e.Reason != Overloaded {
		return nil
	}
	at := strings.LastIndex(e.Message, refusal.CellsFollow)
	if at < 0 {
		return nil
	}
	cells = map[Cell]bool{}
	for name := range strings.FieldsSeq(e.Message[at+len(refusal.CellsFollow):]) {
		if cell, err := event.ParseCell(name); err == nil {
			cells[cell] = true
		}
	}
	return cells
}

// deferNewCells sets aside the events for the cells that a refusal lists, and queues the
// others again. It reports false, and does nothing, if the pieces have no such event.
func (c *Client) deferNewCells(pieces []piece, err error) bool {
	cells := refusedCells(err)
	if len(cells) == 0 {
		return false
	}
	var known, refused []piece
	for _, p := range pieces {
		for _, run := range p.splitBy(cells) {
			if run.deferred {
				refused = append(refused, run)
			} else {
				known = append(known, run)
			}
		}
	}
	if len(refused) == 0 {
		return false
	}
	for _, run := range slices.Concat(known, refused) {
		run.expect([]piece{run}, nil)
	}
	c.enqueueAll(known)
	c.sendLater(refused, err)
	c.settle(pieces, make([]Ack, len(pieces)), nil)
	return true
}

// splitBy cuts a piece into runs of events that are for the cells, which are deferred, and runs that are not.
func (p piece) splitBy(cells map[Cell]bool) (runs []piece) {
	events := p.unpack()
	listed := func(i int) bool { return p.deferred || cells[events[i].Cell.For(0)] }
	for from, to := 0, 1; from < len(events); to++ {
		if to == len(events) || listed(to) != listed(from) {
			run := p.newPiece(p.packed.Source, p.packed.FirstSeq+uint64(from), events[from:to], p.first+from, p.shard)
			run.inDoubt = true
			run.deferred = listed(from)
			runs = append(runs, run)
			from = to
		}
	}
	return runs
}

// sendLater queues pieces again after a second, and later still if those that wait fill several requests.
func (c *Client) sendLater(pieces []piece, why error) {
	d := &c.deferred
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.pieces) == 0 {
		pause := time.Second + timing.Poll*time.Duration(d.weight/maxRequestEvents)
		d.weight = 0
		go func() {
			c.sleep(c.life, pause) // once the Client is closed, sending settles them
			d.mu.Lock()
			due, why := d.pieces, d.why
			d.pieces = nil
			d.mu.Unlock()
			c.resendOrFail(due, why)
		}()
	}
	d.pieces, d.why = append(d.pieces, pieces...), why
	for _, p := range pieces {
		d.weight += p.weight()
	}
}

// resendOrFail fails the deferred pieces if they hold over half of the buffer and keep another batch out of it.
// Nothing else can make room, and the events for known cells would otherwise wait until they too were refused, for their age.
func (c *Client) resendOrFail(pieces []piece, why error) {
	var held int64
	for _, p := range pieces {
		held += p.size()
	}
	if c.deferred.blocked.Load() == 0 || held <= int64(c.cfg.MaxBufferedEvents/2) {
		c.enqueueAll(pieces)
		return
	}
	for _, p := range pieces {
		p.settle(Ack{}, why)
	}
}
