package history

import (
	"cmp"
	"encoding/binary"

	"github.com/klauspost/compress/huff0"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/history/historypb"
)

// blockReader passes fn the records in a segment's blocks that are of one cell, or of anyCell.
type blockReader struct {
	index   *historypb.Index
	origins []origin
	only    event.Cell
	fn      func(*Record)
	record  Record
	emitted identity // of the last record

	columns columns
	offsets [len(columns{})]int
	err     error
	scratch huff0.Scratch
}

// identity tells a segment's records apart.
type identity struct {
	cell    event.Cell
	origin  *origin
	version uint64
}

func (in *blockReader) read(block []byte, first event.Cell) error {
	r := &in.record
	if r.Cell = first; !in.index.Columnar {
		return in.readPlain(block)
	}
	clear(in.offsets[:])
	in.err = in.columns.fill(block, &in.scratch)
	for in.err == nil && in.offsets[2*fieldCellGap] < len(in.columns[2*fieldCellGap]) {
		r.Cell += event.Cell(in.next(fieldCellGap) << (in.index.Shift % 64))
		if in.only != anyCell && r.Cell > in.only {
			break
		}
		in.readCell(in.only == anyCell || r.Cell == in.only)
	}
	return in.err
}

func (in *blockReader) readCell(wanted bool) {
	r := &in.record
	r.Value, r.Demand, r.Supply, r.Version = 0, 0, 0, 0
	var place int64
	demand, supply := fieldFirstDemand, fieldFirstSupply
	for range in.next(fieldRows) {
		place += unzigzag(in.next(fieldOrigin))
		move := in.next(fieldMove)
		r.Demand += uint64(unzigzag(in.next(demand)))
		r.Supply += uint64(unzigzag(in.next(supply)))
		demand, supply = fieldDemand, fieldSupply
		r.Previous = r.Value
		r.Version++
		if move&flagBreak != 0 {
			r.Previous = rule.Code(in.next(fieldPrevious)).Price()
			r.Version = in.next(fieldVersion)
		}
		r.Value = (r.Previous.Code() + rule.Code(unzigzag(move>>flagBits))).Price()
		var late event.Millis
		if move&flagTime != 0 {
			late = event.Millis(unzigzag(in.next(fieldTime)))
		}
		var receipt []byte
		if uint64(place) >= uint64(len(in.origins)) {
			in.err = errMalformed
		} else if in.origins[place].receipts {
			receipt = in.nextReceipt()
		}
		if in.err != nil {
			return
		}
		if wanted {
			in.emit(&in.origins[place], late, receipt)
		}
	}
}

func (in *blockReader) next(f field) uint64 {
	first, at := in.columns[2*f], in.offsets[2*f]
	if at >= len(first) {
		in.err = errMalformed
		return 0
	}
	if in.offsets[2*f]++; first[at] < 0x80 {
		return uint64(first[at])
	}
	high, n := binary.Uvarint(in.columns[2*f+1][in.offsets[2*f+1]:])
	if n <= 0 {
		in.err = errMalformed
		return 0
	}
	in.offsets[2*f+1] += n
	return high<<7 | uint64(first[at]&0x7f)
}

func (in *blockReader) nextReceipt() []byte {
	n, rest := in.next(fieldReceiptLength), in.columns[receiptColumn][in.offsets[receiptColumn]:]
	if n > uint64(len(rest)) {
		in.err = errMalformed
		return nil
	}
	in.offsets[receiptColumn] += int(n)
	return rest[:n]
}

// emit completes the record, and passes it to fn. Before version 5 a step could hold a quote twice.
func (in *blockReader) emit(o *origin, late event.Millis, receipt []byte) {
	r := &in.record
	id := identity{r.Cell, o, r.Version}
	if id == in.emitted {
		return
	}
	in.emitted = id
	r.Basis, r.Epoch = o.Basis, o.epoch
	r.Commit, r.Watermark, r.Published = o.commit, o.watermark, o.published+late
	r.Region, r.Node = o.region, in.index.Nodes[o.node]
	r.Restated, r.Reaffirmed = o.restated, o.reaffirmed
	r.Receipt = rule.Receipt(receipt)
	in.fn(r)
}

// readPlain reads a block from before version 4. Such blocks can't all be migrated, since a log's entries hold returned pages.
func (in *blockReader) readPlain(block []byte) error {
	cells := reader{rest: block}
	for len(cells.rest) > 0 && cells.err == nil {
		in.record.Cell += event.Cell(cells.unsigned() << (in.index.Shift % 64))
		if rows := cells.bytes(); in.only == anyCell || in.record.Cell == in.only {
			cells.err = cmp.Or(cells.err, in.readPlainCell(reader{rest: rows}))
		}
	}
	return cells.err
}

func (in *blockReader) readPlainCell(rows reader) error {
	r := &in.record
	r.Value, r.Demand, r.Supply, r.Version = 0, 0, 0, 0
	for place := int64(0); len(rows.rest) > 0; {
		head := rows.signed()
		if place += head >> flagBits; uint64(place) >= uint64(len(in.origins)) {
			return errMalformed
		}
		r.Previous, r.Value, r.Version = r.Value, rule.Code(rows.unsigned()).Price(), r.Version+1
		r.Demand, r.Supply = r.Demand+uint64(rows.signed()), r.Supply+uint64(rows.signed())
		if head&flagBreak != 0 {
			r.Previous, r.Version = rule.Code(rows.unsigned()).Price(), rows.unsigned()
		}
		var late event.Millis
		if head&flagTime != 0 {
			late = event.Millis(rows.signed())
		}
		var receipt []byte
		if in.origins[place].receipts {
			receipt = rows.bytes()
		}
		if rows.err != nil {
			return rows.err
		}
		in.emit(&in.origins[place], late, receipt)
	}
	return nil
}
