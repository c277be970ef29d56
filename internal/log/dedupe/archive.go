package dedupe

import (
	"iter"
	"math"
	"runtime"

	"github.com/twinsurge/twinsurge/internal/event"
)

// archive is a list of blocks in log order. It grows at one end and expires at
// the other, and each run in it is linked to the one before it of the same page.
type archive struct {
	blocks  []*block
	dropped uint32 // blocks that have expired
	bytes   int
	pages   int
	heads   [headParts]index[head]
}

// headParts divides the index of pages, so that no step has to grow all of it.
const headParts = 64

// head is a page's entry in that index. Its key is in the run that it leads to.
type head struct {
	link
	run uint32
}

// link leads to a page's latest run, and through that to all before it.
type link struct {
	block   uint32 // counted from 1, so that 0 is none; a process would need years to seal them all
	top     uint16 // no record in those runs goes past it
	records uint16 // in those runs, expired or not, up to the most that fits
}

// place is where the index has a page, or would have.
type place struct {
	part *index[head]
	hash uint32
}

func (a *archive) placeOf(key Key) place {
	hash := hashOf(key)
	return place{&a.heads[hash>>32%headParts], uint32(hash)}
}

// places yields the place of each of a block's runs. It reads ahead in the index, so that the cache's misses overlap.
func (a *archive) places(b *block) iter.Seq2[int, place] {
	return func(yield func(int, place) bool) {
		var room [64]place
		for from := 0; from < len(b.runs); from += len(room) {
			some := room[:min(len(room), len(b.runs)-from)]
			for i := range some {
				some[i] = a.placeOf(b.key(b.runs[from+i]))
			}
			readAhead(some)
			for i, p := range some {
				if !yield(from+i, p) {
					return
				}
			}
		}
	}
}

func readAhead(places []place) {
	var read uint32
	for _, p := range places {
		if p.part.used > 0 {
			read |= p.part.slots[p.part.home(p.hash)].hash
		}
	}
	runtime.KeepAlive(read)
}

func (a *archive) block(number uint32) *block { return a.blocks[number-a.dropped-1] }

// find returns nil if the archive has no run of that page.
func (a *archive) find(p place, key Key) *head {
	i := p.part.find(p.hash, func(h head) bool {
		b := a.block(h.block)
		return b.key(b.runs[h.run]) == key
	})
	if i < 0 {
		return nil
	}
	return &p.part.slots[i].value
}

// head returns zero if the archive has no run of that page.
func (a *archive) head(key Key) head {
	if a.pages > 0 {
		if h := a.find(a.placeOf(key), key); h != nil {
			return *h
		}
	}
	return head{}
}

// unlist removes a page from the index, if its latest run is that one.
func (a *archive) unlist(p place, block uint32, run int) {
	if i := p.part.find(p.hash, func(h head) bool { return h.block == block && h.run == uint32(run) }); i >= 0 {
		p.part.remove(i)
		a.pages--
	}
}

func (a *archive) push(b *block) {
	a.blocks, a.bytes = append(a.blocks, b), a.bytes+b.bytes()
	for i, p := range a.places(b) {
		r := &b.runs[i]
		known := a.find(p, b.key(*r))
		if r.before = (link{}); known != nil {
			r.before = known.link
		}
		records := min(uint64(r.before.records)+b.count(*r), math.MaxUint16)
		if h := (head{link{a.dropped + uint32(len(a.blocks)), max(r.before.top, r.high), uint16(records)}, uint32(i)}); known != nil {
			*known = h
		} else {
			p.part.add(p.hash, h)
			a.pages++
		}
	}
}

// passes reports whether any record has a stamp after t.
func (a *archive) passes(t event.Millis) bool {
	return len(a.blocks) > 0 && a.blocks[len(a.blocks)-1].newest > t
}

// pop undoes the last push.
func (a *archive) pop() *block {
	b := a.blocks[len(a.blocks)-1]
	for i, p := range a.places(b) {
		if key, before := b.key(b.runs[i]), b.runs[i].before; before.block > a.dropped {
			*a.find(p, key) = head{before, uint32(a.block(before.block).find(key))}
		} else {
			a.unlist(p, a.dropped+uint32(len(a.blocks)), i)
		}
	}
	a.blocks, a.bytes = a.blocks[:len(a.blocks)-1], a.bytes-b.bytes()
	return b
}

// forget calls shortened for each page that loses a run, and returns the blocks.
func (a *archive) forget(horizon event.Millis, shortened func(Key)) (expired []*block) {
	for len(a.blocks) > 0 && a.blocks[0].latest < horizon {
		b := a.blocks[0]
		a.blocks[0] = nil
		a.blocks, a.dropped, a.bytes = a.blocks[1:], a.dropped+1, a.bytes-b.bytes()
		for i, p := range a.places(b) {
			a.unlist(p, a.dropped, i)
			shortened(b.key(b.runs[i]))
		}
		expired = append(expired, b)
	}
	return expired
}

// search passes fn the records of each of a page's runs that reaches into
// [first, last]. It returns how many runs and records it read.
func (a *archive) search(key Key, first, last uint16, fn func(Record)) (work int) {
	for at := a.head(key).link; at.block > a.dropped && first <= at.top; work++ {
		b := a.block(at.block)
		run := b.runs[b.find(key)]
		if at = run.before; run.low > last || run.high < first {
			continue
		}
		for r := range b.records(run) {
			fn(r)
			work++
		}
	}
	return work
}
