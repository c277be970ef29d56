package event

import (
	"encoding/binary"
	"math"
)

// Records that have an identity by id come in blocks of one event each. For those, setting up the columns costs several times what
// reading them does, so they are read directly.

// readSingle reports whether a block is one sound event, as AppendBlock writes that. If not, only the general readers can say what the block is.
func readSingle(block []byte, e *Event) bool {
	if len(block) == 0 || block[0] != 1 {
		return false
	}
	var values [5]uint64 // time, cell, tag, actor and fare
	rest := block[1:]
	for i := 0; i < 4 || i == 4 && values[2]&tagHasFare != 0; i++ {
		base, size := Uvarint(rest)
		if size <= 0 || len(rest) < size+2 || rest[size]|rest[size+1] != 0 { // the shift and the width
			return false
		}
		values[i], rest = base, rest[size+2:]
	}
	tag, signal := values[2], values[2]>>tagSignalShift
	if len(rest) > 0 || values[4] > math.MaxUint32 || signal > MaxSignals || signal != 0 && tag&tagKind != 0 {
		return false
	}
	e.Time, e.Cell, e.Actor, e.FareCents = Millis(values[0]), Cell(values[1]), values[3], uint32(values[4])
	e.Kind, e.Origin = Kind(tag&tagKind)|kindOfSignal[uint8(signal)], Origin(tag&tagOrigin>>tagOriginShift)
	return true
}

// appendSingle is AppendBlock for one event.
func appendSingle(dst []byte, e *Event) []byte {
	values := []uint64{uint64(e.Time), uint64(e.Cell), uint64(tagOfKind[e.Kind]) | uint64(e.Origin)<<tagOriginShift&tagOrigin, e.Actor, uint64(e.FareCents)}
	if e.FareCents != 0 {
		values[2] |= tagHasFare
	} else {
		values = values[:4]
	}
	dst = append(dst, 1)
	for _, v := range values {
		dst = append(binary.AppendUvarint(dst, v), 0, 0)
	}
	return dst
}
