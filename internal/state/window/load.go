package window

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// Load restores the range that a checkpoint describes; no pieces make an empty
// one. It calls giveWay between any two short steps of the work.
func Load(checkpoint []Piece, disk Disk, spans Spans, giveWay func()) (*Range, error) {
	r := newRange(disk, spans)
	if err := r.restore(checkpoint, giveWay); err != nil {
		r.Close()
		return nil, fmt.Errorf("loading a checkpoint: %w", err)
	}
	return r, nil
}

// Loaded returns the digest of the totals that Load found.
func (r *Range) Loaded() digest.Sum { return r.loaded }

func (r *Range) restore(checkpoint []Piece, giveWay func()) (err error) {
	if r.pieces, err = parseCheckpoint(checkpoint); err != nil || len(r.pieces) == 0 {
		return err
	}
	if r.live.fleet != nil && slices.ContainsFunc(r.pieces, func(p stored) bool { return !p.meta.Pings && p.meta.Overlaps(0, math.MaxInt64) }) {
		return errors.New("it was made without a life for pings, so its free drivers can't be counted")
	}
	// The present starts at the closed time, so no other node's clock is inherited.
	last := r.pieces[len(r.pieces)-1].meta
	r.floor = last.Floor
	r.Advance(last.Closed, last.Closed)
	r.catchUp()

	// Newest first: an actor's older sightings then change nothing.
	uncovered := afterBase(r.pieces)
	l := loader{live: r.live, giveWay: giveWay, sum: &r.loaded}
	for i := range slices.Backward(r.pieces) {
		if p := &r.pieces[i]; i >= uncovered || p.meta.Overlaps(r.live.present-kept+1, math.MaxInt64) {
			if err := l.load(p.open(r.disk), i >= uncovered); err != nil {
				return err
			}
		}
	}
	r.live.tidyInSteps(giveWay) // only now, so that each sheet is combined once
	if uncovered == 0 {
		return nil
	}
	r.base.stored = &r.pieces[uncovered-1]
	r.base.cells, err = l.loadBase(r.base.stored.open(r.disk))
	return err
}

func parseCheckpoint(checkpoint []Piece) ([]stored, error) {
	pieces := make([]stored, len(checkpoint))
	hasBase := false
	for i, p := range checkpoint {
		meta, err := piece.ParseMeta(p.Meta)
		if err != nil {
			return nil, err
		}
		if i > 0 && meta.Sequence <= pieces[i-1].meta.Sequence || meta.Base && hasBase {
			return nil, fmt.Errorf("piece %d is out of place: %w", meta.Sequence, piece.ErrMalformed)
		}
		pieces[i], hasBase = stored{p, meta}, hasBase || meta.Base
	}
	return pieces, nil
}

// loadRecords is how many records are put back together, so that their cache
// misses overlap.
const loadRecords = 32

// loader puts pieces back into memory.
type loader struct {
	live      *live
	giveWay   func()
	sum       *digest.Sum
	records   [loadRecords]piece.Record
	slots     [loadRecords]Slot
	sightings [piece.Roles]sightBatches
}

// load counts a piece in the windows, and if the base lacks it, in the totals.
func (l *loader) load(reader *piece.Reader, withTotals bool) error {
	for n := loadRecords; n == loadRecords; {
		for n = 0; n < loadRecords && reader.Next() && reader.Decode(&l.records[n]); {
			n++
		}
		for i, slot := range l.findSlots(l.records[:n], withTotals) {
			l.put(slot, &l.records[i], withTotals)
		}
		l.giveWay()
	}
	l.flush(drivers)
	l.flush(riders)
	if l.live.fleet != nil {
		l.live.fleet.flush()
	}
	return reader.Err()
}

func (l *loader) findSlots(records []piece.Record, withTotals bool) []Slot {
	cells, slots := &l.live.cells, l.slots[:len(records)]
	cells.index.Grow(1)
	for i := range records {
		arena.PrefetchLines(unsafe.Pointer(cells.index.At(cells.home(records[i].Cell))), 1)
	}
	for i := range records {
		if slots[i] = cells.find(records[i].Cell); slots[i] == 0 {
			slots[i] = l.live.admit(records[i].Cell)
		}
		arena.PrefetchLines(unsafe.Pointer(cells.state(slots[i])), 2)
		if withTotals {
			arena.PrefetchLines(unsafe.Pointer(cells.wide.At(uint32(slots[i]))), 2)
		}
	}
	return slots
}

func (l *loader) put(slot Slot, record *piece.Record, withTotals bool) {
	if withTotals {
		l.live.cells.wide.At(uint32(slot)).Add(&record.Totals)
		l.live.cells.state(slot).cut = 1
		l.digest(record.Cell, &record.Totals)
	}
	for i := range record.Seconds {
		l.count(slot, &record.Seconds[i])
	}
	for role, runs := range record.Runs {
		l.sight(slot, role, runs)
	}
	for i := 0; i < len(record.Pings) && l.live.fleet != nil; i++ {
		l.live.fleet.enqueue(slot, record.Pings[i])
	}
}

func (l *loader) digest(cell event.Cell, totals *piece.Totals) {
	for shard, counts := range totals {
		l.sum.AddCounts(shard, cell, [event.Kinds]uint64(counts[:]), counts[piece.Fare])
	}
}

func (l *loader) count(slot Slot, second *piece.Second) {
	state := l.live.cells.state(slot)
	state.latest = max(state.latest, uint32(second.At))
	for f, rest := range second.Counts {
		for ; rest > 0; rest -= min(rest, maxAmount) {
			l.live.count(second.At, makeTally(slot, field(f), int64(min(rest, maxAmount))))
		}
	}
}

func (l *loader) sight(slot Slot, role int, runs []piece.Run) {
	batch := &l.sightings[role]
	for _, run := range runs {
		batch.add(sighting{run.Actor, slot, uint32(run.Last)})
		if run.Last > l.live.present-near {
			batch.add(sighting{run.Actor, slot, uint32(run.First)})
		}
		if batch[0].n+batch[1].n >= batchEvents-1 {
			l.flush(role)
		}
	}
}

func (l *loader) flush(role int) {
	batch := &l.sightings[role]
	for width := range batch {
		for _, s := range batch[width].sightings[:batch[width].n] {
			l.live.count(event.Second(s.at), actorTally(s.slot, role, 1))
		}
	}
	l.live.sight(role, batch)
	l.giveWay()
}

// loadBase adds the base's totals to the cells that are in memory.
func (l *loader) loadBase(reader *piece.Reader) (cellFilter, error) {
	var all []event.Cell
	for reader.Next() {
		all = append(all, reader.Cell())
		totals := reader.Totals()
		l.digest(reader.Cell(), &totals)
		if slot := l.live.cells.find(reader.Cell()); slot != 0 {
			l.live.cells.wide.At(uint32(slot)).Add(&totals)
		}
	}
	return newCellFilter(all), reader.Err()
}
