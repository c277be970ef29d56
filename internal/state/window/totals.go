package window

import (
	"math"
	"math/bits"
	"runtime"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// base is the piece that holds every cell's totals as of some Cut. A cell that
// is not in memory has had no event since.
type base struct {
	stored *stored // nil until there is one
	cells  cellFilter
	cut    uint32 // the number of that Cut
}

// cellFilter is a Bloom filter with all of a cell's bits in one word. It saves
// all but about one in 200 reads of unknown cells a trip to the disk.
type cellFilter []uint64

const cellsPerFilterWord = 4

func newCellFilter(cells []event.Cell) cellFilter {
	f := make(cellFilter, (len(cells)+cellsPerFilterWord-1)/cellsPerFilterWord)
	for _, cell := range cells {
		word, mask := f.locate(cell)
		*word |= mask
	}
	return f
}

func (f cellFilter) locate(cell event.Cell) (word *uint64, mask uint64) {
	hash := spread(uint64(cell))
	bits := spread(hash) >> 34
	for range 5 {
		mask |= 1 << (bits % 64)
		bits /= 64
	}
	return &f[hash>>32*uint64(len(f))>>32], mask
}

func (f cellFilter) mayHold(cell event.Cell) bool {
	if len(f) == 0 {
		return false
	}
	word, mask := f.locate(cell)
	return *word&mask == mask
}

// lowCounts is one shard of a cell's totals less indexEntry.taken, as far as each fits in 32 bits.
type lowCounts [len(piece.Counts{})]int32

// restOfTotals has those of each region.
type restOfTotals struct{ low [piece.Both]lowCounts }

// address returns where a total is, for a prefetch. Indexing would check r for nil, and so wait for the line.
func (r *restOfTotals) address(region event.Region, f field) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(r), uintptr(region)*unsafe.Sizeof(lowCounts{})+uintptr(f)*unsafe.Sizeof(int32(0)))
}

// low returns where one shard of a cell's totals is kept. Most ranges never see an echo, so room for those is made only now.
func (t *cellTable) low(s Slot, shard int) *lowCounts {
	if shard != piece.Both {
		return &t.rests.At(uint32(s)).low[shard]
	}
	t.echoes.Grow(uint32(s) + 1)
	return t.echoes.At(uint32(s))
}

// flatTotals is a piece.Totals by piece.TotalsPlace, and a spare number.
type flatTotals [16]uint64

func (t *flatTotals) shaped() *piece.Totals { return (*piece.Totals)(unsafe.Pointer(t)) }

// addTotal adds to one of a cell's totals, which wrap at 64 bits.
func (t *cellTable) addTotal(s Slot, shard, field int, amount uint64) {
	low := &t.low(s, shard)[field]
	sum := int64(*low) + int64(amount)
	if *low = int32(sum); sum != int64(*low) {
		t.excessOf(s)[shard][field] += uint64(sum - int64(*low))
	}
}

func (t *cellTable) addTotals(s Slot, totals *piece.Totals) {
	rest := t.rests.At(uint32(s))
	for field, amount := range &totals[piece.Both] {
		if amount != 0 {
			t.addTotal(s, piece.Both, field, amount)
		}
	}
	for shard := range rest.low {
		for field, amount := range &totals[shard] {
			low := &rest.low[shard][field]
			if sum := int64(*low) + int64(amount); sum == int64(int32(sum)) {
				*low = int32(sum)
			} else {
				t.addTotal(s, shard, field, amount)
			}
		}
	}
}

func (t *cellTable) excessOf(s Slot) *piece.Totals {
	if t.excess == nil {
		t.excess = map[Slot]*piece.Totals{}
	}
	if t.excess[s] == nil {
		t.excess[s] = new(piece.Totals)
	}
	return t.excess[s]
}

// clearTotals forgets all of a cell's but indexEntry.taken.
func (t *cellTable) clearTotals(s Slot) {
	*t.rests.At(uint32(s)) = restOfTotals{}
	if uint32(s) < t.echoes.Len() {
		*t.echoes.At(uint32(s)) = lowCounts{}
	}
	delete(t.excess, s)
}

// totals returns the part of a cell's totals that is in memory.
func (t *cellTable) totals(s Slot) (totals piece.Totals) {
	if excess := t.excess[s]; excess != nil {
		totals = *excess
	}
	for shard, counts := range &t.rests.At(uint32(s)).low {
		for field, n := range counts {
			totals[shard][field] += uint64(n)
		}
	}
	if uint32(s) < t.echoes.Len() {
		for field, n := range t.echoes.At(uint32(s)) {
			totals[piece.Both][field] += uint64(n)
		}
	}
	for region, counts := range t.entry(s).taken {
		for kind, n := range counts {
			totals[region][kind] += uint64(n)
		}
	}
	return totals
}

// heldTotals is a copy of the totals that memory has of a cell.
type heldTotals struct {
	cell    event.Cell
	partial bool
	totals  piece.Totals
}

func (t *cellTable) held(s Slot) heldTotals {
	return heldTotals{cell: t.ids[s], partial: t.aside(s).partial, totals: t.totals(s)}
}

// mergeTotals passes yield the whole totals of the cells from first on, in
// order, until it returns false. held has no cell before first; base may be nil.
func mergeTotals(held []heldTotals, base *stored, disk Disk, first event.Cell, yield func(event.Cell, *piece.Totals) bool) error {
	order := make([]CellKey, len(held))
	for i := range held {
		order[i] = CellKey{held[i].cell, uint32(i)}
	}
	SortCells(order)
	older := base.cursor(disk)
	var totals piece.Totals
	for more := older.Seek(first); more || len(order) > 0; {
		var cell event.Cell
		if totals = (piece.Totals{}); more && (len(order) == 0 || older.Cell() <= order[0].Cell) {
			cell, totals = older.Cell(), older.Totals()
			more = older.Next()
		} else {
			cell = order[0].Cell
		}
		if len(order) > 0 && order[0].Cell == cell {
			if h := &held[order[0].Index]; h.partial {
				totals.Add(&h.totals)
			} else {
				totals = h.totals
			}
			order = order[1:]
		}
		if !yield(cell, &totals) {
			break
		}
	}
	return older.Err()
}

// CellKey stands for something large while it is sorted by cell.
type CellKey struct {
	Cell  event.Cell
	Index uint32
}

// SortCells is a radix sort that skips the bits in which all cells agree,
// which in nearby cells is most of them.
func SortCells(keys []CellKey) {
	from, to := keys, make([]CellKey, len(keys))
	for differ := differingBits(keys); differ != 0; from, to = to, from {
		shift := uint(bits.TrailingZeros64(differ)) % 64
		differ &^= math.MaxUint8 << shift
		var next [256]uint32
		for _, key := range from {
			next[uint8(key.Cell>>shift)]++
		}
		total := uint32(0)
		for digit, n := range &next {
			next[digit], total = total, total+n
		}
		for _, key := range from {
			to[next[uint8(key.Cell>>shift)]] = key
			next[uint8(key.Cell>>shift)]++
		}
	}
	copy(keys, from)
}

func differingBits(keys []CellKey) (differ uint64) {
	for _, key := range keys {
		differ |= uint64(key.Cell ^ keys[0].Cell)
	}
	return differ
}

// Scan returns, through a function that reads the disk, the totals as of now
// of up to limit cells greater than after, in order.
func (r *Range) Scan(after event.Cell, limit int) func() ([]Row, error) {
	defer runtime.KeepAlive(r)
	if limit <= 0 || after == math.MaxUint64 {
		return func() ([]Row, error) { return nil, nil }
	}
	r.catchUp()
	held, base, disk := r.live.cells.firstAfter(after, limit), r.base.stored, r.disk
	return func() (rows []Row, err error) {
		err = mergeTotals(held, base, disk, after+1, func(cell event.Cell, totals *piece.Totals) bool {
			if *totals != (piece.Totals{}) { // else it was admitted only to be priced
				rows = append(rows, Row{Cell: cell, Shards: shardsOf(totals)})
			}
			return len(rows) < limit
		})
		if err != nil {
			return nil, err
		}
		return rows, nil
	}
}

// firstAfter copies the totals of at least the limit least cells after one. It leaves out those that were only admitted:
// they give no row, so a scan would run on past the last cell copied.
func (t *cellTable) firstAfter(after event.Cell, limit int) []heldTotals {
	var keys []CellKey
	greatest := event.Cell(math.MaxUint64)
	t.used.each(func(s Slot) {
		if cell := t.ids[s]; cell > after && cell <= greatest && t.totals(s) != (piece.Totals{}) {
			if keys = append(keys, CellKey{cell, uint32(s)}); len(keys)/2 >= max(limit, 128) {
				SortCells(keys)
				keys, greatest = keys[:limit], keys[limit-1].Cell
			}
		}
	})
	held := make([]heldTotals, len(keys))
	for i, key := range keys {
		held[i] = t.held(Slot(key.Index))
	}
	return held
}
