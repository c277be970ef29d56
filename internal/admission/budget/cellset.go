package budget

import "github.com/twinsurge/twinsurge/internal/event"

// CellSet is a hash table of cells' fingerprints, with linear probing, in a form that
// can be sent as it is. It takes about one in a billion other cells for its own. A
// Bloom filter would be a third the size, but a flood would get through by its errors.
type CellSet struct {
	Salt  uint64   // random, so that a sender can't aim cells at one place
	Slots []uint32 // zero is empty; at least one is
}

// CellSetBytes is what a CellSet takes for each cell.
const CellSetBytes = 6

// NewCellSet returns an empty set with room for that many cells.
func NewCellSet(cells int, salt uint64) CellSet {
	return CellSet{salt, make([]uint32, 1+cells*CellSetBytes/4)}
}

// locate returns where the search for a cell starts, and what it looks for.
func (s *CellSet) locate(c event.Cell) (home uint64, fingerprint uint32) {
	hash := (uint64(c) ^ s.Salt) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xd6e8feb86659fd93
	return hash >> 32 * uint64(len(s.Slots)) >> 32, uint32(hash^hash>>32) | 1
}

// Glimpse returns zero for most cells that were added, and for no more of the others than Has takes for its own.
// Nothing in it waits for memory, so the cache misses of many calls overlap.
func (s *CellSet) Glimpse(c event.Cell) uint32 {
	if len(s.Slots) == 0 {
		return 1
	}
	home, fingerprint := s.locate(c)
	return s.Slots[home] ^ fingerprint
}

// find returns the slot that has a cell's fingerprint, or else the empty one where it belongs.
func (s CellSet) find(c event.Cell) (slot *uint32, fingerprint uint32) {
	i, fingerprint := s.locate(c)
	for ; ; i++ {
		if i == uint64(len(s.Slots)) {
			i = 0
		}
		if slot = &s.Slots[i]; *slot == fingerprint || *slot == 0 {
			return slot, fingerprint
		}
	}
}

// Add puts a cell in a set that has room for it.
func (s CellSet) Add(c event.Cell) {
	slot, fingerprint := s.find(c)
	*slot = fingerprint
}

// Has reports whether a cell was added. The zero CellSet has none.
func (s CellSet) Has(c event.Cell) bool {
	if len(s.Slots) == 0 {
		return false
	}
	slot, _ := s.find(c)
	return *slot != 0
}
