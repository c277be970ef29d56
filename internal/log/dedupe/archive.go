package dedupe

import (
	"math"

	"github.com/twinsurge/twinsurge/internal/event"
)

// archive is a list of blocks in log order. It grows at one end and expires at
// the other, and each run in it is linked to the one before it of the same page.
type archive struct {
	blocks  []*block
	dropped uint32 // blocks that have expired
	bytes   int
	heads   map[Key]link
}

// link leads to a page's latest run, and through that to all before it.
type link struct {
	block   uint32 // counted from 1, so that 0 is none; a process would need years to seal them all
	top     uint16 // no record in those runs goes past it
	records uint16 // in those runs, expired or not, up to the most that fits
}

func newArchive() archive { return archive{heads: map[Key]link{}} }

func (a *archive) push(b *block) {
	a.blocks, a.bytes = append(a.blocks, b), a.bytes+b.bytes()
	for i := range b.runs {
		r := &b.runs[i]
		key := b.key(*r)
		r.before = a.heads[key]
		a.heads[key] = link{a.dropped + uint32(len(a.blocks)), max(r.before.top, r.high), uint16(min(uint64(r.before.records)+b.count(*r), math.MaxUint16))}
	}
}

// passes reports whether any record has a stamp after t.
func (a *archive) passes(t event.Millis) bool {
	return len(a.blocks) > 0 && a.blocks[len(a.blocks)-1].newest > t
}

// pop undoes the last push.
func (a *archive) pop() *block {
	b := a.blocks[len(a.blocks)-1]
	a.blocks, a.bytes = a.blocks[:len(a.blocks)-1], a.bytes-b.bytes()
	for _, r := range b.runs {
		a.heads[b.key(r)] = r.before
		a.tidy(b.key(r))
	}
	return b
}

// forget calls shortened for each page that loses a run, and returns the blocks.
func (a *archive) forget(horizon event.Millis, shortened func(Key)) (expired []*block) {
	for len(a.blocks) > 0 && a.blocks[0].latest < horizon {
		b := a.blocks[0]
		a.blocks[0] = nil
		a.blocks, a.dropped, a.bytes = a.blocks[1:], a.dropped+1, a.bytes-b.bytes()
		for _, r := range b.runs {
			a.tidy(b.key(r))
			shortened(b.key(r))
		}
		expired = append(expired, b)
	}
	return expired
}

// tidy follows the loss of one of a page's runs.
func (a *archive) tidy(key Key) {
	if a.heads[key].block <= a.dropped {
		delete(a.heads, key)
	}
}

// search passes fn the records of each of a page's runs that reaches into
// [first, last]. It returns how many runs and records it read.
func (a *archive) search(key Key, first, last uint16, fn func(Record)) (work int) {
	for at := a.heads[key]; at.block > a.dropped && first <= at.top; work++ {
		b := a.blocks[at.block-a.dropped-1]
		run := b.find(key)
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
