package piece

import (
	"math"
	"math/bits"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Writer builds one piece.
type Writer struct {
	meta    Meta
	packing Packing
	bytes   []byte
	record  bitWriter

	index     []byte
	block     int        // where the open block starts
	blockCell event.Cell // its first cell
	cell      event.Cell // the last one added
}

// NewWriter starts a piece of about size bytes. Of meta it takes the sequence,
// kind, the closed time and the floor.
func NewWriter(meta Meta, packing Packing, size int) *Writer {
	meta.Earliest, meta.Latest = math.MaxUint32, 0
	return &Writer{meta: meta, packing: packing, bytes: make([]byte, 0, size)}
}

// Add writes the record of a cell greater than all before it.
func (w *Writer) Add(r *Record) {
	if len(w.bytes) == 0 || len(w.bytes)-w.block >= blockBytes {
		w.index = appendUvarints(w.index, uint64(r.Cell-w.blockCell), uint64(len(w.bytes)-w.block))
		w.block, w.blockCell, w.cell = len(w.bytes), r.Cell, r.Cell
	}
	for i := range r.Totals {
		w.record.counts(&r.Totals[i])
	}
	if w.record.number(uint64(len(r.Seconds))); len(r.Seconds) > 0 {
		earliest, latest := r.Seconds[0].At, r.Seconds[len(r.Seconds)-1].At
		w.meta.Earliest, w.meta.Latest = min(w.meta.Earliest, earliest), max(w.meta.Latest, latest)
		w.writeSeconds(r.Seconds)
		for role, runs := range r.Runs {
			w.writeRuns(role, runs, earliest, latest)
		}
		if w.meta.Pings {
			w.writePings(r)
		}
	}
	body := w.record.finish()
	w.bytes = appendUvarints(w.bytes, uint64(r.Cell-w.cell)>>w.packing.CellShift, uint64(len(body)))
	w.bytes, w.cell = append(w.bytes, body...), r.Cell
}

func (w *Writer) writeSeconds(seconds []Second) {
	distance := int64(seconds[0].At - w.meta.Closed)
	w.record.number(uint64(distance<<1 ^ distance>>63))
	w.record.counts(&seconds[0].Counts)
	for i := 1; i < len(seconds); i++ {
		w.record.number(uint64(seconds[i].At - seconds[i-1].At - 1))
		w.record.counts(&seconds[i].Counts)
	}
}

// runWidths returns the bits that a run's last second and its length take.
func runWidths(earliest, latest event.Second) (last, length uint) {
	span := uint64(latest - earliest)
	return uint(bits.Len64(span)), uint(bits.Len64(min(span, MaxRun)))
}

func (w *Writer) writeRuns(role int, runs []Run, earliest, latest event.Second) {
	w.record.number(uint64(len(runs)))
	lastBits, lengthBits := runWidths(earliest, latest)
	least, actorBits := w.packing.LeastActor[role], w.packing.ActorBits[role]
	for _, run := range runs {
		w.record.put(run.Actor-least, actorBits)
		length := uint64(run.Last - run.First)
		long := min(length, 1)
		w.record.put(uint64(run.Last-earliest)|(long|length<<1)<<lastBits, lastBits+1+uint(long)*lengthBits)
	}
}

// Finish returns the piece, and what Open needs to know of it.
func (w *Writer) Finish() (data []byte, meta Meta) {
	w.meta.footer = int64(len(w.bytes))
	data = appendUvarints(append(w.bytes, w.meta.Note()...), uint64(w.packing.CellShift))
	for role := range Roles {
		data = appendUvarints(data, w.packing.LeastActor[role], uint64(w.packing.ActorBits[role]))
	}
	if w.meta.Pings {
		data = appendUvarints(data, w.packing.LeastPinger, uint64(w.packing.PingerBits))
	}
	return append(data, w.index...), w.meta
}
