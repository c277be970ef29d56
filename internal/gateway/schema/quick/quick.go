// Package quick is a short cut through the encodings of the busiest messages.
//
// The protobuf library defines those, but it makes a message of each event, which
// costs more than all else that is done with it. Here events go straight into a
// packed block, so what follows is the same as for a sender that packed them itself.
//
// A decoder takes only what is valid and ordinary. On anything else, such as a field
// that it doesn't know, it reports false, and leaves the request to the library, which
// has the last word and the error messages. Fuzz tests hold the two to the same results.
package quick

import (
	"sync"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
)

// The numbers of an Event's fields.
const (
	timeField = iota + 1
	cellField
	kindField
	actorField
	fareField
	latField
	lngField
	productField
	signalField
	valueField
)

// fieldSet notices a field that is missing or given twice.
type fieldSet uint32

func (s *fieldSet) add(field int) (fresh bool) {
	fresh = *s&(1<<field) == 0
	*s |= 1 << field
	return fresh
}

// draft is an event whose fields are being read.
type draft struct {
	event.Event
	lat, lng float64
	product  event.Product
	signal   event.Signal
	value    int32
	seen     fieldSet
}

func (d *draft) setKind(kind uint64) bool {
	d.Kind = event.Kind(kind - uint64(apiv1.Kind_DRIVER_AVAILABLE))
	return kind >= uint64(apiv1.Kind_DRIVER_AVAILABLE) && kind <= uint64(apiv1.Kind_TRIP_COMPLETED)
}

func (d *draft) setProduct(name []byte, products event.Products) bool {
	for i := range products {
		if products[i] == string(name) {
			d.product = event.Product(i + 1)
			return true
		}
	}
	return len(name) == 0
}

func (d *draft) setSignal(name []byte, signals event.Signals) bool {
	for i := range signals {
		if signals[i].Name == string(name) {
			d.signal = event.Signal(i + 1)
			return true
		}
	}
	return len(name) == 0
}

// cellDigits is the length of every H3 cell in hex.
const cellDigits = 15

var hexValues = func() (values [256]byte) {
	for c := range values {
		values[c] = 0xff
	}
	for v := range byte(16) {
		values["0123456789abcdef"[v]], values["0123456789ABCDEF"[v]] = v, v
	}
	return values
}()

func (d *draft) setCell(hex *[cellDigits]byte) bool {
	var cell event.Cell
	var all byte
	for _, c := range hex {
		cell, all = cell<<4|event.Cell(hexValues[c]), all|hexValues[c]
	}
	d.Cell = cell
	return all < 16
}

// packer collects the events of one request, a batch at a time.
type packer struct {
	grid   event.Grid
	room   int // for events
	events []event.Event
}

var packers = sync.Pool{New: func() any { return new(packer) }}

func newPacker(grid event.Grid, maxEvents int) *packer {
	p := packers.Get().(*packer)
	p.grid, p.room, p.events = grid, maxEvents, p.events[:0]
	return p
}

// add leaves the resolution and the age to whoever unpacks the block.
func (p *packer) add(d *draft) bool {
	const required, byCell, byPlace = 1<<timeField | 1<<actorField, 1 << cellField, 1<<latField | 1<<lngField
	switch hasKind := d.seen&(1<<kindField) != 0; {
	case hasKind && d.signal == 0 && d.value == 0:
	case !hasKind && d.signal != 0 && d.FareCents == 0:
		d.Kind = d.signal.Kind()
		d.SetValue(d.value)
	default:
		return false
	}
	switch d.seen &^ (1<<kindField | 1<<fareField | 1<<productField | 1<<signalField | 1<<valueField) {
	case required | byCell:
		if !d.Cell.Valid() {
			return false
		}
	case required | byPlace:
		cell, refused := schema.Place(d.lat, d.lng, p.grid.Resolution)
		if d.Cell = cell; refused != nil {
			return false
		}
	default:
		return false
	}
	if d.product != 0 {
		d.Cell = d.Cell.For(d.product)
	}
	p.events, p.room = append(p.events, d.Event), p.room-1
	return d.Time > 0 && p.room >= 0
}

// seal moves the events that have been added into their batch.
func (p *packer) seal(batch *apiv1.Batch) bool {
	if len(p.events) == 0 {
		return true
	}
	const usualBytesPerEvent = 16
	both := len(batch.Packed) > 0
	batch.Packed = event.AppendBlock(make([]byte, 0, (len(p.events)+4)*usualBytesPerEvent), p.events)
	p.events = p.events[:0]
	return !both
}
