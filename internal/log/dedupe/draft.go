package dedupe

import (
	"encoding/binary"
	"iter"

	"github.com/twinsurge/twinsurge/internal/event"
)

// draft holds the records that are in no block yet. It keeps its memory from one block to the next.
type draft struct {
	records []drafted // as they were added
	pages   []page
	index   index[int32] // of pages
	digests int          // bytes
	latest  event.Millis // no event of theirs is later
}

type drafted struct {
	Record
	next int32 // of the same page; zero after its last
}

// page is a list of a draft's records, in log order.
type page struct {
	key         Key
	first, last int32
	records     int32
	top         uint16 // none goes past it
}

// page returns nil if the draft has no record of that page.
func (d *draft) page(key Key) *page { return d.find(key, uint32(hashOf(key))) }

func (d *draft) find(key Key, hash uint32) *page {
	if i := d.index.find(hash, func(p int32) bool { return d.pages[p].key == key }); i >= 0 {
		return &d.pages[d.index.slots[i].value]
	}
	return nil
}

func (d *draft) add(key Key, r Record) {
	at, hash := int32(len(d.records)), uint32(hashOf(key))
	d.records = append(d.records, drafted{Record: r})
	if p := d.find(key, hash); p != nil {
		d.records[p.last].next = at
		p.last, p.records, p.top = at, p.records+1, max(p.top, r.Last)
	} else {
		d.index.add(hash, int32(len(d.pages)))
		d.pages = append(d.pages, page{key, at, at, 1, r.Last})
	}
	d.latest = max(d.latest, r.Latest)
	d.digests += len(r.Digests)
}

func (d *draft) recordsOf(p *page) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for at := p.first; yield(&d.records[at].Record) && at != p.last; {
			at = d.records[at].next
		}
	}
}

func (d *draft) pagesByKey() []page {
	return sortedByHash(d.pages, func(p page) uint64 { return binary.BigEndian.Uint64(p.key[:]) }, func(a, b page) int { return compareKeys(a.key, b.key) })
}

func (d *draft) clear() {
	clear(d.records) // or they would keep their digests in memory
	d.records, d.pages = d.records[:0], d.pages[:0]
	d.index.clear()
	d.latest, d.digests = 0, 0
}

// through returns a draft of the records with stamps up to keep.
func (d *draft) through(keep event.Millis) (kept draft) {
	for i := range d.pages {
		for r := range d.recordsOf(&d.pages[i]) {
			if r.Stamp <= keep {
				kept.add(d.pages[i].key, *r)
			}
		}
	}
	return kept
}

// addBlock adds the records with stamps in (after, through].
func (d *draft) addBlock(b *block, after, through event.Millis) {
	resolve := b.resolver()
	for key, r := range b.all {
		if after < r.Stamp && r.Stamp <= through {
			d.add(key, resolve(r))
		}
	}
}
