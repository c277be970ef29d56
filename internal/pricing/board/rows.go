package board

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board/boardpb"
)

// The packed form of quotes, in steps and in checkpoints. docs/formats/prices.md describes it.

var errMalformed = errors.New("malformed prices")

// group is what the quotes of one boardpb.Quotes have in common.
type group struct {
	zoneTerm zone.Term
	Basis
	receipts bool
}

// pack encodes n quotes, and has receipt end the rows of those that have one. Within a group they keep their order.
func pack(n int, quote func(i int) (*numbers, group), receipt func(row []byte, i int) []byte) (packed []*boardpb.Quotes) {
	type writer struct {
		*boardpb.Quotes
		cell event.Cell // of the last row
	}
	var differing uint64
	for i := 1; i < n; i++ {
		a, _ := quote(i - 1)
		b, _ := quote(i)
		differing |= uint64(a.Cell ^ b.Cell)
	}
	shift := uint32(bits.TrailingZeros64(differing)) % 64
	writers := map[group]*writer{}
	var w *writer
	var current group
	for i := range n {
		q, g := quote(i)
		if w == nil || g != current {
			if w, current = writers[g], g; w == nil {
				w = &writer{&boardpb.Quotes{ZoneTerm: uint32(g.zoneTerm), PolicyVersion: g.Policy, Cap: g.Cap, Label: g.Label,
					FirstCell: uint64(q.Cell), FirstPublishedMs: int64(q.Published), Shift: shift, Receipts: g.receipts}, q.Cell}
				if writers[g], packed = w, append(packed, w.Quotes); i == 0 {
					const usualRowBytes = 14
					w.Rows = make([]byte, 0, n*usualRowBytes)
				}
			}
		}
		w.Rows, w.cell = appendRow(w.Rows, q, int64(q.Cell-w.cell)>>shift, event.Millis(w.FirstPublishedMs)), q.Cell
		if g.receipts {
			w.Rows = receipt(w.Rows, i)
		}
	}
	return packed
}

func appendRow(row []byte, q *numbers, gap int64, first event.Millis) []byte {
	ticks, busy := int64((q.Published-first)/Tick)<<1, q.earlier != 0
	if busy {
		ticks |= 1
	}
	row = binary.AppendVarint(binary.AppendVarint(row, gap), ticks)
	for _, v := range [...]uint64{uint64(q.Value.Code()), uint64(q.Previous.Code()), q.Demand, q.Supply, q.Version} {
		row = binary.AppendUvarint(row, v)
	}
	if busy {
		for i := range earlierTicks {
			row = binary.AppendUvarint(row, uint64(q.earlier.at(i).Code()))
		}
	}
	return row
}

// unpack passes fn each quote, which it may not keep.
func unpack(packed []*boardpb.Quotes, fn func(*Dated)) error {
	var q Dated
	for _, g := range packed {
		for in := rowsOf(g); in.left() > 0; fn(&q) {
			if in.read(&q); in.short {
				return errMalformed
			}
		}
	}
	return nil
}

// unpackList fills an empty list.
func unpackList(packed []*boardpb.Quotes, list *Quotes) error {
	for _, g := range packed {
		in, quotes := rowsOf(g), *list
		for in.left() > 0 && !in.short {
			quotes = slices.Grow(quotes, 1)[:len(quotes)+1]
			in.read(&quotes[len(quotes)-1])
		}
		if in.short {
			return errMalformed
		}
		*list = quotes
	}
	list.Order()
	return nil
}

type rowReader struct {
	reader
	group *boardpb.Quotes
	cell  event.Cell   // of the last row
	label string       // a copy, since the group may point into a step
	rows  rule.Receipt // for all the receipts to share
}

func rowsOf(g *boardpb.Quotes) rowReader {
	in := rowReader{reader: reader{bytes: g.Rows}, group: g, cell: event.Cell(g.FirstCell), label: strings.Clone(g.Label)}
	in.short = !utf8.ValidString(in.label) // the generated decoder doesn't check, and a snapshot's encoder does
	if g.Receipts {
		in.rows = rule.Receipt(g.Rows)
	}
	return in
}

// read sets every field of q.
func (in *rowReader) read(q *Dated) {
	g := in.group
	in.cell += event.Cell(in.signed() << (g.Shift % 64))
	q.Cell = in.cell
	q.Basis = Basis{g.PolicyVersion, g.Cap, in.label}
	q.ZoneTerm = zone.Term(g.ZoneTerm)
	ticks := in.signed()
	q.Published = event.Millis(g.FirstPublishedMs) + event.Millis(ticks>>1)*Tick
	q.Value, q.Previous = rule.Code(in.unsigned()).Price(), rule.Code(in.unsigned()).Price()
	q.Demand, q.Supply, q.Version = in.unsigned(), in.unsigned(), in.unsigned()
	if q.earlier = 0; ticks&1 != 0 {
		for i := range earlierTicks {
			q.earlier = q.earlier.with(i, rule.Code(in.unsigned()).Price())
		}
	}
	if q.Receipt = ""; g.Receipts {
		q.Receipt = in.receipt(in.rows)
	}
}

type reader struct {
	bytes []byte
	at    int
	short bool
}

func (r *reader) left() int { return len(r.bytes) - r.at }

// unsigned reads a varint. Unlike binary.Uvarint it is inlined, which halves the cost of a row.
func (r *reader) unsigned() (v uint64) {
	for shift := 0; r.at < len(r.bytes); shift += 7 {
		b := r.bytes[r.at]
		r.at++
		if v |= uint64(b&0x7f) << (shift & 63); b < 0x80 {
			return v
		}
	}
	r.short = true
	return 0
}

// receipt reads one from rows, which is a copy of r's bytes.
func (r *reader) receipt(rows rule.Receipt) rule.Receipt {
	n := r.unsigned()
	if n > uint64(r.left()) {
		r.short = true
		return ""
	}
	r.at += int(n)
	return rows[r.at-int(n) : r.at]
}

func appendReceipt[R rule.Receipt | []byte](row []byte, r R) []byte {
	return append(binary.AppendUvarint(row, uint64(len(r))), r...)
}

func (r *reader) signed() int64 {
	v := r.unsigned()
	return int64(v>>1) ^ -int64(v&1)
}
