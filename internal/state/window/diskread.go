package window

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// diskKey is a cell, or a signal in one, whose reading needs the disk.
type diskKey struct {
	cell event.Cell
	slot Slot // zero if the key is not in memory
	into *Reading

	totals    piece.Totals // from memory
	needsBase bool         // the base has the rest of the totals
	past      bool         // the windows have to be recounted
}

// diskRead is the part of a ReadAll that runs without the lock.
type diskRead struct {
	disk    Disk
	end     event.Second
	keys    []diskKey
	signals []signalsRead
	base    *stored

	// Past windows are recounted from these.
	pieces   []stored
	unsaved  excerpt
	pingLife event.Second
	space    *RecountSpace
}

func (r *Range) beginDiskRead(end event.Second, keys []diskKey, signals []signalsRead) *diskRead {
	d := &diskRead{disk: r.disk, end: end, keys: keys, signals: signals}
	if slices.ContainsFunc(keys, func(k diskKey) bool { return k.needsBase }) {
		d.base = r.base.stored
	}
	if !slices.ContainsFunc(keys, func(k diskKey) bool { return k.past }) {
		return d
	}
	r.live.logAll()
	if end > r.live.regulars.floor {
		r.live.logRegularsOf(indexSlots(keys))
	}
	d.pieces, d.unsaved, d.space = r.pieces, r.live.unsaved.excerpt(), r.recounts
	if r.live.fleet != nil {
		d.pingLife = r.live.fleet.life
	}
	return d
}

func (d *diskRead) finish() error {
	defer d.unsaved.release()
	slices.SortFunc(d.keys, func(a, b diskKey) int { return cmp.Compare(a.cell, b.cell) })
	if err := d.addOlderTotals(); err != nil {
		return err
	}
	sameCell := func(a, b diskKey) bool { return a.cell == b.cell }
	past := slices.DeleteFunc(d.keys, func(k diskKey) bool { return !k.past })
	distinct := slices.CompactFunc(slices.Clone(past), sameCell)
	for keys := range slices.Chunk(distinct, maxRecountKeys) {
		if err := newRecount(keys, d.end, d.pingLife).run(d); err != nil {
			return err
		}
	}
	for i := 1; i < len(past); i++ {
		if sameCell(past[i], past[i-1]) { // it was asked for twice
			*past[i].into = *past[i-1].into
		}
	}
	packSignals(d.signals)
	return nil
}

func (d *diskRead) addOlderTotals() error {
	base := d.base.cursor(d.disk)
	for i := range d.keys {
		if k := &d.keys[i]; k.needsBase && base.Find(k.cell) {
			older := base.Totals()
			older.Add(&k.totals)
			k.into.Shards = shardsOf(&older)
		}
	}
	return base.Err()
}

// slotIndex finds a key's place in a list by its slot.
type slotIndex struct {
	first  Slot
	places []int32 // from first on: one more than the place, or zero
}

func indexSlots(keys []diskKey) slotIndex {
	first, last := ^Slot(0), Slot(0)
	for i := range keys {
		if slot := keys[i].slot; slot != 0 {
			first, last = min(first, slot), max(last, slot)
		}
	}
	if last == 0 {
		return slotIndex{}
	}
	x := slotIndex{first, make([]int32, last-first+1)}
	for i := range keys {
		if slot := keys[i].slot; slot != 0 {
			x.places[slot-first] = int32(i + 1)
		}
	}
	return x
}

// find returns -1 for a slot that no key has.
func (x slotIndex) find(slot Slot) int {
	if at := uint(slot - x.first); at < uint(len(x.places)) {
		return int(x.places[at]) - 1
	}
	return -1
}
