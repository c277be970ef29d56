package migrate

import (
	"encoding/binary"
	"math/bits"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// A piece of version 1 is records in order of cell, in blocks of about 4 KiB, and then a footer. All of these are uvarints:
//
//	note    1, sequence, kind (0 change, 1 base, 2 change with pings), closed, floor, earliest, latest, where the footer starts
//	footer  the note; the cells' shift; the least actor and the actors' bits, of each role, and with pings of those;
//	        for each block, its first cell and its start, as steps from the block before
//	record  its cell's step from the one before in the block, less the shift; the size of its body, which is bits: see readRecord

type piece1 struct {
	meta      piece.Meta
	records   []byte
	cellShift uint64
	actors    [piece.Roles + 1]struct{ least, bits uint64 }
	blocks    uvarints
}

// record1 is what a piece adds to one cell.
type record1 struct {
	cell    event.Cell
	totals  piece.Totals
	seconds []second1
	items   [piece.Sets][]item1
}

type second1 struct {
	at     event.Second
	counts piece.Counts
}

// item1 is as in piece.Items.
type item1 struct{ value, time, tag uint64 }

// uvarints gives zeros after a bad one.
type uvarints struct {
	rest []byte
	bad  bool
}

func (u *uvarints) next() uint64 {
	v, n := binary.Uvarint(u.rest)
	if u.bad = u.bad || n <= 0; u.bad {
		return 0
	}
	u.rest = u.rest[n:]
	return v
}

func openPiece1(data, note []byte) (*piece1, error) {
	in := uvarints{rest: note}
	_, sequence, kind, closed, floor := in.next(), in.next(), in.next(), in.next(), in.next()
	_, _, footer := in.next(), in.next(), in.next()
	if in.bad || kind > 2 || footer > uint64(len(data)) || len(data)-int(footer) < len(note) || string(data[footer:][:len(note)]) != string(note) {
		return nil, piece.ErrMalformed
	}
	p := &piece1{records: data[:footer], blocks: uvarints{rest: data[int(footer)+len(note):]},
		meta: piece.Meta{Sequence: sequence, Base: kind == 1, Pings: kind == 2, Closed: event.Second(closed), Floor: event.Second(floor)}}
	p.cellShift = p.blocks.next()
	for set := range p.actors {
		if set < piece.Roles || p.meta.Pings {
			p.actors[set].least, p.actors[set].bits = p.blocks.next(), min(p.blocks.next(), 64)
		}
	}
	return p, nil
}

// each passes fn the records, in order.
func (p *piece1) each(fn func(*record1)) error {
	var r record1
	records := uvarints{rest: p.records}
	for first := event.Cell(0); len(p.blocks.rest) > 0 && !p.blocks.bad && !records.bad; {
		first += event.Cell(p.blocks.next())
		p.blocks.next()
		size := uint64(len(records.rest))
		if ahead := p.blocks; len(ahead.rest) > 0 {
			_, size = ahead.next(), min(ahead.next(), size)
		}
		r.cell = first
		for end := len(records.rest) - int(size); len(records.rest) > end; {
			r.cell += event.Cell(records.next() << p.cellShift)
			size := records.next()
			if records.bad || size > uint64(len(records.rest)) || !p.readRecord(&bitReader{bytes: records.rest[:size]}, &r) {
				return piece.ErrMalformed
			}
			records.rest = records.rest[size:]
			fn(&r)
		}
	}
	if p.blocks.bad || len(records.rest) > 0 {
		return piece.ErrMalformed
	}
	return nil
}

func (p *piece1) readRecord(in *bitReader, r *record1) (sound bool) {
	for shard := range r.totals {
		in.counts(&r.totals[shard])
	}
	r.seconds = r.seconds[:0]
	var s second1
	for i := range in.length() {
		if step := in.number(); i == 0 {
			s.at = p.meta.Closed + (event.Second(step>>1) ^ -event.Second(step&1))
		} else {
			s.at += 1 + event.Second(step)
		}
		in.counts(&s.counts)
		r.seconds = append(r.seconds, s)
	}
	for set := range r.items {
		if r.items[set] = r.items[set][:0]; len(r.seconds) > 0 && (set < piece.Roles || set == piece.Pings && p.meta.Pings) {
			r.items[set] = p.readItems(in, set, r.seconds[0].at, s.at, r.items[set])
		}
	}
	return !in.bad && in.at <= 8*uint64(len(in.bytes))
}

func (p *piece1) readItems(in *bitReader, set int, earliest, latest event.Second, items []item1) []item1 {
	width := func(greatest uint64) uint64 { return uint64(bits.Len64(greatest)) }
	span := uint64(latest - earliest)
	for range in.length() {
		item := item1{value: p.actors[set].least + in.take(p.actors[set].bits)}
		if set == piece.Pings {
			item.time = uint64(piece.Start(earliest)) + in.take(width(uint64(piece.Start(event.Second(span+1)))-1))
		} else {
			item.time = uint64(earliest) + in.take(width(span))
			item.tag = in.take(in.take(1) * width(min(span, piece.MaxRun)))
		}
		items = append(items, item)
	}
	return items
}

// bitReader reads the lowest bit first, and zeros past the end.
type bitReader struct {
	bytes []byte
	at    uint64
	bad   bool
}

func (r *bitReader) peek() uint64 {
	var word [16]byte
	copy(word[:], r.bytes[min(r.at/8, uint64(len(r.bytes))):])
	return binary.LittleEndian.Uint64(word[:])>>(r.at%8) | uint64(word[8])<<(64-r.at%8)
}

func (r *bitReader) take(width uint64) uint64 {
	v := r.peek() & (1<<width - 1)
	r.at += width
	return v
}

// number reads an Elias gamma code: for v+1 of n+1 bits, n zeros, a one, and its low n bits. After 28 zeros and a one, v comes in full.
func (r *bitReader) number() uint64 {
	const escapeZeros = 28
	n := uint64(bits.TrailingZeros64(r.peek()))
	r.at += n + 1
	if r.bad = r.bad || n > escapeZeros; n >= escapeZeros {
		return r.take(64)
	}
	return r.take(n) + 1<<n - 1
}

func (r *bitReader) counts(c *piece.Counts) {
	for i := range c {
		c[i] = r.number()
	}
}

// length reads the number of things that follow, each of at least one bit.
func (r *bitReader) length() uint64 {
	n := r.number()
	if r.bad = r.bad || n > 8*uint64(len(r.bytes)); r.bad {
		return 0
	}
	return n
}
