package window

import (
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
)

// sheet holds one second, for all of a range's cells. What is appended to it is soon sealed into a layer,
// of about a byte for each cell and kind. After that a sheet is mostly read just three times, in order.
type sheet struct {
	loose  arena.List[tally]
	blocks arena.Shelf // the layers' bytes
	chunks []chunk     // their skip table
	used   uint32      // bytes of the blocks

	merged   uint32 // used, when the layers were last made one
	searched int    // tallies and bytes gone through since then, to find one cell's
	stirred  bool   // it is in live.stirred
}

// chunk is a stretch of a layer that lies in one block.
type chunk struct {
	first, last uint32 // places
	start       uint32 // among the sheet's bytes
	size        uint16
	family      family
}

func (s *sheet) bytes() int64 {
	return s.loose.Bytes() + s.blocks.Bytes() + int64(cap(s.chunks))*int64(unsafe.Sizeof(chunk{}))
}

// warm starts loading the way to the first block.
func (s *sheet) warm() {
	arena.PrefetchAll(s.chunks[:min(len(s.chunks), 4)])
	s.blocks.Warm()
}

func (s *sheet) free() {
	s.loose.Free()
	s.blocks.Free()
	*s = sheet{}
}

// write adds a layer. Its tallies are in order of place.
func (s *sheet) write(f family, tallies []layer.Tally) {
	for len(tallies) > 0 {
		end := uint32(s.blocks.Bytes())
		if end-s.used < layer.MinRoom {
			s.blocks.Add()
			s.used = end
		}
		room := s.blocks.At(s.blocks.Len() - 1)[s.used%arena.BlockBytes:]
		bytes, n := layer.AppendStretch(room[:0], tallies, tallies[0].Place, len(room))
		if len(s.chunks) == cap(s.chunks) { // by less than append would, as it is seldom outgrown again
			s.chunks = append(make([]chunk, 0, len(s.chunks)*9/8+len(tallies)/160+3), s.chunks...)
		}
		s.chunks = append(s.chunks, chunk{tallies[0].Place, tallies[n-1].Place, s.used, uint16(len(bytes)), f})
		s.used += uint32(len(bytes))
		tallies = tallies[n:]
	}
}

func (s *sheet) bytesOf(c *chunk) []byte {
	return s.blocks.At(int(c.start / arena.BlockBytes))[c.start%arena.BlockBytes:][:c.size]
}

// decode appends a chunk's tallies.
func (s *sheet) decode(dst []layer.Tally, c *chunk) []layer.Tally {
	dst, sound := layer.Decode(dst, s.bytesOf(c), c.first)
	if !sound || dst[len(dst)-1].Place != c.last {
		panic("window: a layer in memory has been overwritten")
	}
	return dst
}

// eachChunk passes fn the layers, a chunk at a time.
func (s *sheet) eachChunk(fn func(family, []layer.Tally)) {
	if len(s.chunks) == 0 {
		return
	}
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	arena.PrefetchAll(s.chunks[:min(len(s.chunks), 64)])
	block := -1
	for i := range s.chunks {
		if next := int(s.chunks[i].start / arena.BlockBytes); next != block {
			block = next
			s.blocks.Read(block)
		}
		c.tallies[0] = s.decode(c.tallies[0][:0], &s.chunks[i])
		fn(s.chunks[i].family, c.tallies[0])
	}
}

// scratch is the space in which layers are made and read. It is shared by the ranges, and so stays in the cache.
type scratch struct {
	tallies [families][]layer.Tally
	events  layer.Histogram[uint16]
	amounts layer.Adder
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// pack seals the loose tallies, and with merge makes one layer of all. No slot is as great as slots.
func (s *sheet) pack(slots int, merge bool) {
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	for f := range c.tallies {
		c.tallies[f] = c.tallies[f][:0]
	}
	for tallies := range s.loose.All {
		for _, t := range tallies {
			f := t.field().family()
			c.tallies[f] = append(c.tallies[f], layer.Tally{Place: t.field().place(t.slot()), Amount: t.amount()})
		}
	}
	s.loose.Free()
	if merge {
		for i := range s.chunks {
			f := s.chunks[i].family
			c.tallies[f] = s.decode(c.tallies[f], &s.chunks[i])
		}
		s.blocks.Free()
		s.chunks, s.used = nil, 0
	}
	for f := range family(families) {
		s.write(f, c.amounts.Sum(c.tallies[f], f.places(slots)))
	}
	if merge {
		s.merged, s.searched = s.used, 0
	}
}

// find returns what a cell has in the layers and the loose tallies, and notes how much more work that was than a merged sheet would need.
func (s *sheet) find(slot Slot) (found sums) {
	var seen [families]bool
	for i := range s.chunks {
		c := &s.chunks[i]
		shift := c.family.shift()
		if Slot(c.first>>shift) > slot || Slot(c.last>>shift) < slot {
			continue
		}
		s.searched += int(c.size) * oneIf[int](seen[c.family])
		seen[c.family] = true
		layer.Find(found[c.family.field(0):][:1<<shift], uint32(slot)<<shift, s.bytesOf(c), c.first)
	}
	s.searched += s.loose.Len()
	for tallies := range s.loose.All {
		for _, t := range tallies {
			if t.slot() == slot {
				found[t.field()] += uint64(t.amount())
			}
		}
	}
	return found
}
