package quick

import (
	"bytes"
	"encoding/binary"
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// A tag is a field's number and one of these, in one byte.
const (
	varint    = byte(protowire.VarintType)
	fixed64   = byte(protowire.Fixed64Type)
	delimited = byte(protowire.BytesType)
)

// Proto fills req, with every batch packed, unless it has over maxEvents events or batches.
// It keeps no part of data.
func Proto(data []byte, grid event.Grid, maxEvents int, req *apiv1.SendRequest) bool {
	p := newPacker(grid, maxEvents)
	defer packers.Put(p)
	var batches []*apiv1.Batch
	for len(data) > 0 {
		value, size := protowire.ConsumeBytes(data[1:])
		batch := new(apiv1.Batch)
		if data[0] != 1<<3|delimited || size < 0 || len(batches) == maxEvents || !p.protoBatch(value, batch) {
			return false
		}
		batches, data = append(batches, batch), data[1+size:]
	}
	req.Batches = batches
	return true
}

// Unmarshal is proto.Unmarshal for a blank message. The names that a read of many cells begins with are parts of one copy.
func Unmarshal(data []byte, m proto.Message) error {
	switch req := m.(type) {
	case *apiv1.ReadCellsRequest:
		req.Cells, data = cutNames(data)
	case *apiv1.ReadMultipliersRequest:
		req.Cells, data = cutNames(data)
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(data, m)
}

// cutNames takes strings of field 1 for as long as they have the length of a cell.
func cutNames(data []byte) (names []string, rest []byte) {
	const size = 2 + cellDigits
	for rest = data; len(rest) >= size && rest[0] == 1<<3|delimited && rest[1] == cellDigits; {
		rest = rest[size:]
	}
	fields := string(data[:len(data)-len(rest)])
	if fields == "" || !utf8.ValidString(fields) { // tags and lengths are ASCII, so no character spans two names
		return nil, data
	}
	names = make([]string, len(fields)/size)
	for i := range names {
		names[i] = fields[i*size+2 : (i+1)*size]
	}
	return names, rest
}

func (p *packer) protoBatch(data []byte, batch *apiv1.Batch) bool {
	for len(data) > 0 {
		var value []byte
		size, ok := -1, true
		switch data[0] {
		case 1<<3 | delimited:
			value, size = protowire.ConsumeBytes(data[1:])
			batch.Source, ok = string(value), utf8.Valid(value)
		case 2<<3 | varint:
			batch.FirstSeq, size = protowire.ConsumeVarint(data[1:])
		case 3<<3 | delimited:
			value, size = protowire.ConsumeBytes(data[1:])
			ok = p.protoEvent(value)
		case 4<<3 | delimited:
			value, size = protowire.ConsumeBytes(data[1:])
			batch.Packed = bytes.Clone(value)
		case 6<<3 | fixed64:
			batch.Numbering = new(uint64)
			*batch.Numbering, size = protowire.ConsumeFixed64(data[1:])
		case 7<<3 | varint:
			var each uint64
			each, size = protowire.ConsumeVarint(data[1:])
			batch.DigestEach = new(each != 0)
		}
		if size < 0 || !ok {
			return false
		}
		data = data[1+size:]
	}
	return p.seal(batch)
}

// takeUsualStart reads the fields with which generated code begins nearly every event: a time of this century, a cell, a kind and an actor.
// It returns the rest, which is all of data if the event begins otherwise.
func (d *draft) takeUsualStart(data []byte) (rest []byte) {
	const cellAt, kindAt, actorAt = 9, 9 + cellDigits + 1, 9 + cellDigits + 3
	const timeMask, timeStart = 0xff_808080808080_ff, uint64(cellField<<3|delimited)<<56 | 0x008080808080<<8 | uint64(timeField<<3|varint)
	if len(data) <= actorAt {
		return data
	}
	head := binary.LittleEndian.Uint64(data) // the time's tag, its six bytes, and the cell's tag
	actor, size := protowire.ConsumeVarint(data[actorAt:])
	if head&timeMask != timeStart || data[cellAt-1] != cellDigits || data[kindAt-1] != kindField<<3|varint || data[actorAt-1] != actorField<<3|varint ||
		size < 0 || !d.setCell((*[cellDigits]byte)(data[cellAt:])) || !d.setKind(uint64(data[kindAt])) {
		*d = draft{}
		return data
	}
	d.Time = event.Millis(head>>8&0x7f | head>>9&(0x7f<<7) | head>>10&(0x7f<<14) | head>>11&(0x7f<<21) | head>>12&(0x7f<<28) | head>>13&(0x7f<<35))
	d.Actor = actor
	d.seen = 1<<timeField | 1<<cellField | 1<<kindField | 1<<actorField
	return data[actorAt+size:]
}

func (p *packer) protoEvent(data []byte) bool {
	var d draft
	data = d.takeUsualStart(data)
	for len(data) > 1 {
		tag, rest := data[0], data[1:]
		var value uint64
		size := -1
		if tag&7 == varint {
			value, size = protowire.ConsumeVarint(rest)
		} else if tag&7 == fixed64 && len(rest) >= 8 {
			value, size = binary.LittleEndian.Uint64(rest), 8
		}
		ok := true
		switch tag {
		case timeField<<3 | varint:
			d.Time = event.Millis(value)
		case cellField<<3 | delimited:
			size = 1 + cellDigits
			ok = len(rest) >= size && rest[0] == cellDigits && d.setCell((*[cellDigits]byte)(rest[1:]))
		case kindField<<3 | varint:
			ok = d.setKind(value)
		case actorField<<3 | varint:
			d.Actor = value
		case fareField<<3 | varint:
			d.FareCents, ok = uint32(value), value <= math.MaxUint32
		case latField<<3 | fixed64:
			d.lat = math.Float64frombits(value)
		case lngField<<3 | fixed64:
			d.lng = math.Float64frombits(value)
		case productField<<3 | delimited:
			var name []byte
			name, size = protowire.ConsumeBytes(rest)
			ok = d.setProduct(name, p.grid.Products)
		case signalField<<3 | delimited:
			var name []byte
			name, size = protowire.ConsumeBytes(rest)
			ok = d.setSignal(name, p.grid.Signals)
		case valueField<<3 | varint:
			d.value, ok = int32(protowire.DecodeZigZag(value)), value <= math.MaxUint32
		default:
			ok = false
		}
		if !ok || size < 0 || !d.seen.add(int(tag>>3)) {
			return false
		}
		data = rest[size:]
	}
	return len(data) == 0 && p.add(&d)
}
