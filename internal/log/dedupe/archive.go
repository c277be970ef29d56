package dedupe

import "github.com/twinsurge/twinsurge/internal/event"

const (
	// Resends are nearly always recent, and end a search early. A page in which
	// one reads more records than this gets a directory.
	longSearch = 512
	// maxListed bounds the records in all directories. An empty one is as large as emptyDirectory of them.
	maxListed, emptyDirectory = 1 << 20, 160
)

// archive is a list of blocks in log order. It grows at one end and expires at
// the other, and each run in it is linked to the one before it of the same page.
type archive struct {
	blocks  []*block
	dropped uint32 // blocks that have expired
	bytes   int
	heads   map[Key]link

	crowded map[Key]*directory
	listed  int // since crowded was last emptied
}

// link leads to a page's latest run, and through that to all before it.
type link struct {
	block uint32 // counted from 1, so that 0 is none; a process would need years to seal them all
	top   uint16 // no record in those runs goes past it
}

func newArchive() archive { return archive{heads: map[Key]link{}, crowded: map[Key]*directory{}} }

func (a *archive) push(b *block) {
	a.blocks, a.bytes = append(a.blocks, b), a.bytes+b.bytes()
	for i := range b.runs {
		r := &b.runs[i]
		key := b.key(*r)
		r.before = a.heads[key]
		a.heads[key] = link{a.dropped + uint32(len(a.blocks)), max(r.before.top, r.high)}
		delete(a.crowded, key)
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

func (a *archive) forget(horizon event.Millis) {
	for len(a.blocks) > 0 && a.blocks[0].latest < horizon {
		b := a.blocks[0]
		a.blocks[0] = nil
		a.blocks, a.dropped, a.bytes = a.blocks[1:], a.dropped+1, a.bytes-b.bytes()
		for _, r := range b.runs {
			a.tidy(b.key(r))
		}
	}
}

// tidy follows the loss of one of a page's runs.
func (a *archive) tidy(key Key) {
	if delete(a.crowded, key); a.heads[key].block <= a.dropped {
		delete(a.heads, key)
	}
}

func (a *archive) overlaps(key Key, first, last uint16) (found []Record) {
	if d := a.crowded[key]; d != nil {
		return d.overlaps(first, last)
	}
	work := a.search(key, first, last, func(r Record) {
		if r.overlaps(first, last) {
			found = append(found, r)
		}
	})
	if work > longSearch {
		a.list(key)
	}
	return found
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

// directory lists one page's records by the places that they touch. It is a
// cache, built when a sender's seqs come far out of order.
type directory [256][]Record

func (a *archive) list(key Key) {
	if a.listed > maxListed {
		clear(a.crowded)
		a.listed = 0
	}
	d := new(directory)
	a.crowded[key], a.listed = d, a.listed+emptyDirectory
	a.search(key, 0, 1<<event.PageBits-1, func(r Record) {
		for part := int(r.First >> 8); part <= int(r.Last>>8); part++ {
			d[part], a.listed = append(d[part], r), a.listed+1
		}
	})
}

func (d *directory) overlaps(first, last uint16) (found []Record) {
	for part := int(first >> 8); part <= int(last>>8); part++ {
		for _, r := range d[part] {
			if r.overlaps(first, last) && int(max(r.First, first)>>8) == part { // so that it is found once
				found = append(found, r)
			}
		}
	}
	return found
}
