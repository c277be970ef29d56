package window

import (
	"encoding/binary"
	"math/bits"
	"sort"
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

// sheet holds one second, for all of a range's cells. Tallies are appended, one or
// two for each event. Later they are combined into a row for each cell, and packed.
// After that a sheet is mostly read just three times, in order.
type sheet struct {
	loose    arena.List[tally]
	packed   arena.Shelf
	searched int  // loose tallies gone through one by one since it was last combined
	stirred  bool // it is in live.stirred
}

func (s *sheet) bytes() int64 { return s.loose.Bytes() + s.packed.Bytes() }

func (s *sheet) free() {
	s.loose.Free()
	s.packed.Free()
}

// A packed block starts with its first row's slot, in four bytes. Rows follow in order
// of slot, each with its gap from the one before. Most cells have little in any one
// second, so a row has two forms:
//
//	short: 0 gap (7 bits)       a byte with the fields in shortBits
//	long:  1 a bit for each field that is not 0      varints: the gap, and those fields
//
// A long row with no fields ends the block.
const (
	blockHead = 4
	longRow   = 0x80
	maxRow    = 1 + (1+int(fields))*binary.MaxVarintLen64
	blockRows = (arena.BlockBytes - blockHead) / 2
)

// shortBits is the width of each field in a short row. A trip has a fare, and so a long row.
var shortBits = [fields]int{3, 2, 1, 0, 0, 1, 1}

// shortRows holds what each second byte of a short row stands for.
var shortRows = func() (all [256]sums) {
	for code := range all {
		rest := uint64(code)
		for f, width := range shortBits {
			all[code][f], rest = rest&(1<<width-1), rest>>width
		}
	}
	return all
}()

// shorten is the inverse of shortRows.
func shorten(s *sums) (code byte, ok bool) {
	return byte(s[0] | s[1]<<3 | s[2]<<5 | s[5]<<6 | s[6]<<7), s[0]>>3|s[1]>>2|(s[2]|s[5]|s[6])>>1|s[3]|s[4] == 0
}

// rows is one block, unpacked.
type rows struct {
	n       int
	slots   [blockRows]Slot
	sums    [blockRows]*sums // into shortRows or long
	long    [blockRows]sums
	targets [blockRows]unsafe.Pointer // for the reader's use
}

func firstSlot(block *arena.Block) Slot { return Slot(binary.LittleEndian.Uint32(block[:])) }

func (r *rows) unpack(block *arena.Block) {
	slot, n, long := firstSlot(block), 0, 0
	for at := blockHead; block[at] != longRow; n++ {
		head := block[at]
		if head < longRow {
			slot, at = slot+Slot(head), at+2
			r.slots[n], r.sums[n] = slot, &shortRows[block[at-1]]
			continue
		}
		gap, next := varintAt(block, at+1)
		slot, r.long[long] = slot+Slot(gap), sums{}
		for set := head &^ longRow; set != 0; set &= set - 1 {
			r.long[long][bits.TrailingZeros8(set)%8], next = varintAt(block, next)
		}
		r.slots[n], r.sums[n], at, long = slot, &r.long[long], next, long+1
	}
	r.n = n
}

func varintAt(block *arena.Block, at int) (v uint64, next int) {
	for shift := 0; ; shift, at = shift+7, at+1 {
		if v |= uint64(block[at]&0x7f) << (shift & 63); block[at] < 0x80 {
			return v, at + 1
		}
	}
}

// packer writes rows, in order of slot, to a shelf.
type packer struct {
	block []byte // in buffer
	slot  Slot   // of its last row

	buffer [arena.BlockBytes + maxRow]byte
}

func (p *packer) add(to *arena.Shelf, slot Slot, s *sums) {
	if len(p.block) == 0 {
		p.block, p.slot = binary.LittleEndian.AppendUint32(p.buffer[:0], uint32(slot)), slot
	}
	block := p.block
	if code, ok := shorten(s); ok && slot-p.slot < longRow {
		block = append(block, byte(slot-p.slot), code)
	} else if block = appendLongRow(block, slot-p.slot, s); block[len(p.block)] == longRow {
		return // its tallies have cancelled out
	}
	if len(block) >= arena.BlockBytes {
		p.flush(to)
		p.add(to, slot, s)
		return
	}
	p.block, p.slot = block, slot
}

func appendLongRow(block []byte, gap Slot, s *sums) []byte {
	var set byte
	for f, n := range s[:fields] {
		set |= byte(oneIf[int](n != 0) << f)
	}
	block = binary.AppendUvarint(append(block, longRow|set), uint64(gap))
	for ; set != 0; set &= set - 1 {
		block = binary.AppendUvarint(block, s[bits.TrailingZeros8(set)%8])
	}
	return block
}

func (p *packer) flush(to *arena.Shelf) {
	if len(p.block) > blockHead {
		copy(to.Add()[:], append(p.block, longRow))
	}
	p.block = p.block[:0]
}

// scratch is the space in which sheets are combined and read.
type scratch struct {
	touched slotSet  // empty between uses
	before  []uint32 // for each word of touched, the members in earlier words
	sums    []sums   // of the members of touched, in order
	rows    [2]rows
	packer  packer
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// combine adds the loose tallies to the rows. No slot is as great as slots.
func (s *sheet) combine(slots int) {
	if s.loose.Len() == 0 {
		return
	}
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	touched := c.addUp(&s.loose, slots)
	s.loose.Free()
	old, next := s.packed, 0
	s.packed, s.searched = arena.Shelf{}, 0
	rows, blocks, sums := &c.rows[0], 0, c.sums
	rows.n = 0
	// carryOver packs the old rows before a slot again, and adds that slot's own to sums[0].
	carryOver := func(slot Slot) {
		for ; next < rows.n || blocks < old.Len(); next++ {
			if next == rows.n {
				rows.unpack(old.Read(blocks))
				next, blocks = 0, blocks+1
			}
			switch {
			case rows.slots[next] > slot:
				return
			case rows.slots[next] == slot:
				sums[0].addAll(rows.sums[next], fields, 1)
			default:
				c.packer.add(&s.packed, rows.slots[next], rows.sums[next])
			}
		}
	}
	touched.each(func(slot Slot) {
		if old.Len() > 0 {
			carryOver(slot)
		}
		c.packer.add(&s.packed, slot, &sums[0])
		sums = sums[1:]
	})
	carryOver(1 << slotBits)
	c.packer.flush(&s.packed)
	old.Free()
	clear(touched)
}

// addUp fills in c.sums, and returns whose they are. They lie close together,
// and so in the cache, however many cells the range has.
func (c *scratch) addUp(loose *arena.List[tally], slots int) slotSet {
	c.touched.grow(slots)
	touched := c.touched[:(slots+63)/64]
	for tallies := range loose.All {
		for _, t := range tallies {
			touched.add(t.slot())
		}
	}
	c.before = resized(c.before, len(touched))
	before, n := c.before, 0
	for i, word := range touched {
		before[i], n = uint32(n), n+bits.OnesCount64(word)
	}
	c.sums = resized(c.sums, n)
	clear(c.sums) // only now, so that they are in the cache
	sums := c.sums
	for tallies := range loose.All {
		for _, t := range tallies {
			word, bit := t.slot()/64, t.slot()%64
			sums[int(before[word])+bits.OnesCount64(touched[word]&(1<<bit-1))].add(t)
		}
	}
	return touched
}

// find returns what a cell had in the second.
func (s *sheet) find(slot Slot) (found sums) {
	if i := sort.Search(s.packed.Len(), func(i int) bool { return firstSlot(s.packed.At(i)) > slot }); i > 0 {
		c := scratches.Get().(*scratch)
		rows := &c.rows[0]
		rows.unpack(s.packed.At(i - 1))
		for i, has := range rows.slots[:rows.n] {
			if has == slot {
				found = *rows.sums[i]
			}
		}
		scratches.Put(c)
	}
	for tallies := range s.loose.All {
		for _, t := range tallies {
			if t.slot() == slot {
				found.add(t)
			}
		}
	}
	return found
}
