package window

import (
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// The budgets see a range's memory only once it is taken, so no ping may add much to it. A table of crowdedFleet
// entries is therefore split. Its parts are rebuilt one at a time, and each to another fullness, so that they don't grow together.
const (
	crowdedFleet, crowdParts = 64 << 10, 64

	fleetFullPercent                        = 80
	leastRebuiltPercent, mostRebuiltPercent = 50, 70
)

// fleetPart has the drivers of some hashes.
type fleetPart struct {
	table          arena.Array[driver] // with linear probing; entries expire by being left out of a rebuild
	room           int                 // entries that can be added before one
	rebuiltPercent int
}

func newFleetParts(n int) []fleetPart {
	parts := make([]fleetPart, n)
	for i := range parts {
		parts[i].rebuiltPercent = leastRebuiltPercent + (mostRebuiltPercent-leastRebuiltPercent)*i/n
	}
	return parts
}

func driverHash(slot Slot, actor uint64) uint64 {
	return spread(actor + uint64(slot)*0xbf58476d1ce4e5b9)
}

func (f *fleet) part(hash uint64) *fleetPart {
	return &f.parts[place(spread(hash), uint32(len(f.parts)))]
}

func (p *fleetPart) home(hash uint64) uint32 { return place(hash, p.table.Len()) }

// probe returns a driver's entry, or the empty one where it belongs.
func (p *fleetPart) probe(i uint32, slot Slot, actor uint64) *driver {
	for {
		run := p.table.Run(i)
		for j := range run {
			if d := &run[j]; d.actor == actor && d.slot == slot || d.slot == 0 {
				return d
			}
		}
		i = (i + uint32(len(run))) % p.table.Len()
	}
}

// expiredMark returns the latest that a driver can be left out with.
func (f *fleet) expiredMark() mark { return mark(min(piece.Start(f.expired()-f.origin), 1<<31)) }

// makeRoom sees that the part of a hash can take a whole queue. The queue must be empty.
func (f *fleet) makeRoom(hash uint64) {
	if len(f.parts) == 1 && f.parts[0].table.Len() >= crowdedFleet {
		f.split()
	}
	if p := f.part(hash); p.room < batchEvents {
		p.rebuild(f.expiredMark(), 0, batchEvents)
	}
}

func (f *fleet) split() {
	whole := f.parts[0].table
	defer whole.Free()
	f.parts = newFleetParts(crowdParts)
	for page := range whole.Pages() {
		for _, d := range page {
			if hash := driverHash(d.slot, d.actor); d.slot != 0 {
				f.makeRoom(hash)
				f.part(hash).insert(d)
			}
		}
	}
}

func (p *fleetPart) insert(d driver) {
	*p.probe(p.home(driverHash(d.slot, d.actor)), d.slot, d.actor) = d
	p.room--
}

// moveOrigin leaves out what has expired. The queue must be empty.
func (f *fleet) moveOrigin() {
	shift := f.expiredMark()
	for i := range f.parts {
		f.parts[i].rebuild(shift, shift, 0)
	}
	f.origin, f.censuses = f.expired(), nil
}

// rebuild leaves out the drivers with no ping after expired, takes shift off all marks, and makes room for so many more. It grows only for those.
func (p *fleetPart) rebuild(expired, shift mark, more int) {
	old := p.table
	defer old.Free()
	var left uint32
	for page := range old.Pages() {
		for _, d := range page {
			*old.At(left) = d
			left += oneIf[uint32](d.upTo[0] > expired)
		}
	}
	size := uint32((int(left) + more) * 100 / p.rebuiltPercent)
	if more == 0 {
		size = min(size, old.Len())
	}
	p.table = arena.Array[driver]{}
	p.table.Grow(size)
	p.room = int(p.table.Len()) * fleetFullPercent / 100
	for i := range left {
		d := *old.At(i)
		for j, m := range d.upTo {
			d.upTo[j] = m - min(m, shift)
		}
		p.insert(d)
	}
}

func (f *fleet) close() {
	for i := range f.parts {
		f.parts[i].table.Free()
	}
}
