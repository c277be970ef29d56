package quick

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// JSON is Proto for JSON. It also takes a ReadCellsRequest or a ReadMultipliersRequest that has nothing but its cells.
func JSON(data []byte, grid event.Grid, maxEvents int, m proto.Message) bool {
	s := &scanner{data: data}
	switch req := m.(type) {
	case *apiv1.SendRequest:
		p := newPacker(grid, maxEvents)
		defer packers.Put(p)
		var batches []*apiv1.Batch
		if s.soleList(`"batches"`, func() bool {
			batches = append(batches, new(apiv1.Batch))
			return len(batches) <= maxEvents && s.batch(p, batches[len(batches)-1])
		}) {
			req.Batches = batches
			return true
		}
	case *apiv1.ReadCellsRequest:
		return s.cells(&req.Cells)
	case *apiv1.ReadMultipliersRequest:
		return s.cells(&req.Cells)
	}
	return false
}

// cells reads a request that has nothing else. The names are parts of one copy of it.
func (s *scanner) cells(into *[]string) bool {
	const bytesPerName = 18
	whole, cells := string(s.data), make([]string, 0, len(s.data)/bytesPerName)
	ok := s.soleList(`"cells"`, func() bool {
		cell, ok := s.text()
		if ok {
			cells = append(cells, whole[s.at-1-len(cell):s.at-1])
		}
		return ok
	})
	if ok {
		*into = cells
	}
	return ok
}

// scanner reads JSON that has no escapes. Each method skips the spaces before what it reads.
type scanner struct {
	data []byte
	at   int
}

// peek returns the next byte that is not a space, or zero at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.data); s.at++ {
		if c := s.data[s.at]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

func (s *scanner) take(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.at++
	return true
}

// word takes exactly that text, if it is next. It alone skips no spaces.
func (s *scanner) word(text string) bool {
	if len(s.data)-s.at < len(text) || string(s.data[s.at:s.at+len(text)]) != text {
		return false
	}
	s.at += len(text)
	return true
}

func (s *scanner) text() ([]byte, bool) {
	if !s.take('"') {
		return nil, false
	}
	value, _, closed := bytes.Cut(s.data[s.at:], []byte{'"'})
	if !closed {
		return nil, false
	}
	s.at += len(value) + 1
	return value, utf8.Valid(value) && !slices.ContainsFunc(value, func(c byte) bool { return c < ' ' || c == '\\' })
}

// whole reads digits, in quotes or not. If a fraction follows them, the caller finds no comma.
func (s *scanner) whole() (n uint64, ok bool) {
	return s.digits(s.take('"'))
}

// signed is whole for a number of 32 bits that may be negative.
func (s *scanner) signed() (int32, bool) {
	quoted := s.take('"')
	if s.word("-") {
		n, ok := s.digits(quoted)
		return int32(-n), ok && n <= -math.MinInt32
	}
	n, ok := s.digits(quoted)
	return int32(n), ok && n <= math.MaxInt32
}

// digits also takes the closing quote of a number that is in quotes.
func (s *scanner) digits(quoted bool) (n uint64, ok bool) {
	digits := s.data[s.at:]
	for i, c := range digits {
		if c -= '0'; c > 9 {
			digits = digits[:i]
			break
		}
		n = n*10 + uint64(c)
	}
	s.at += len(digits)
	const greatest = "18446744073709551615"
	fits := len(digits) < len(greatest) || len(digits) == len(greatest) && string(digits) <= greatest
	return n, fits && (len(digits) == 1 || len(digits) > 1 && digits[0] != '0') && (!quoted || s.word(`"`))
}

func (s *scanner) real() (float64, bool) {
	s.peek()
	number := s.data[s.at:]
	number = number[:max(bytes.IndexAny(number, ",} \n\t\r"), 0)]
	s.at += len(number)
	x, err := strconv.ParseFloat(string(number), 64)
	return x, err == nil && json.Valid(number)
}

func (s *scanner) list(element func() bool) bool {
	if !s.take('[') {
		return false
	}
	for more := s.peek() != ']'; more; more = s.take(',') {
		if !element() {
			return false
		}
	}
	return s.take(']')
}

// soleList reads a whole document that is an object with one field.
func (s *scanner) soleList(key string, element func() bool) bool {
	return s.take('{') && s.peek() == '"' && s.word(key) && s.take(':') && s.list(element) && s.take('}') && s.peek() == 0 && s.at == len(s.data)
}

func (s *scanner) batch(p *packer, batch *apiv1.Batch) bool {
	if !s.take('{') {
		return false
	}
	var seen fieldSet
	for more := true; more; more = s.take(',') {
		key, ok := s.text()
		if !ok || !s.take(':') {
			return false
		}
		var field int
		var text []byte
		switch string(key) {
		case "source":
			text, ok = s.text()
			field, batch.Source = 1, string(text)
		case "first_seq", "firstSeq":
			field = 2
			batch.FirstSeq, ok = s.whole()
		case "events":
			field, ok = 3, s.list(func() bool { return s.event(p) })
		case "packed": // as written by encoders that keep zero values
			text, ok = s.text()
			field, ok = 4, ok && len(text) == 0
		case "digest_each", "digestEach":
			field, batch.DigestEach = 7, new(s.peek() == 't')
			ok = s.word(strconv.FormatBool(*batch.DigestEach))
		}
		if !ok || field == 0 || !seen.add(field) {
			return false
		}
	}
	return s.take('}') && p.seal(batch)
}

func (s *scanner) event(p *packer) bool {
	if !s.take('{') {
		return false
	}
	var d draft
	for more := true; more; more = s.take(',') {
		field := s.eventKey()
		if !s.take(':') || !d.seen.add(field) {
			return false
		}
		var n uint64
		var ok bool
		switch field {
		case timeField:
			n, ok = s.whole()
			d.Time = event.Millis(n)
		case cellField:
			ok = s.cell(&d)
		case kindField:
			ok = d.setKind(uint64(s.kind()))
		case actorField:
			d.Actor, ok = s.whole()
		case fareField:
			n, ok = s.whole()
			d.FareCents, ok = uint32(n), ok && n <= math.MaxUint32
		case latField:
			d.lat, ok = s.real()
		case lngField:
			d.lng, ok = s.real()
		case productField:
			name, closed := s.text()
			ok = closed && d.setProduct(name, p.grid.Products)
		case signalField:
			name, closed := s.text()
			ok = closed && d.setSignal(name, p.grid.Signals)
		case valueField:
			d.value, ok = s.signed()
		}
		if !ok {
			return false
		}
	}
	return s.take('}') && p.add(&d)
}

// eventKey returns the number of the field that is named next, or zero.
func (s *scanner) eventKey() int {
	switch s.peek(); {
	case s.word(`"time_ms"`):
		return timeField
	case s.word(`"cell"`):
		return cellField
	case s.word(`"kind"`):
		return kindField
	case s.word(`"actor"`):
		return actorField
	case s.word(`"fare_cents"`), s.word(`"fareCents"`):
		return fareField
	case s.word(`"timeMs"`):
		return timeField
	case s.word(`"lat"`):
		return latField
	case s.word(`"lng"`):
		return lngField
	case s.word(`"product"`):
		return productField
	case s.word(`"signal"`):
		return signalField
	case s.word(`"value"`):
		return valueField
	}
	return 0
}

func (s *scanner) cell(d *draft) bool {
	if !s.take('"') || len(s.data)-s.at < cellDigits || !d.setCell((*[cellDigits]byte)(s.data[s.at:])) {
		return false
	}
	s.at += cellDigits
	return s.word(`"`)
}

func (s *scanner) kind() apiv1.Kind {
	switch s.peek(); {
	case s.word(`"DRIVER_AVAILABLE"`):
		return apiv1.Kind_DRIVER_AVAILABLE
	case s.word(`"DRIVER_BUSY"`):
		return apiv1.Kind_DRIVER_BUSY
	case s.word(`"RIDE_REQUEST"`):
		return apiv1.Kind_RIDE_REQUEST
	case s.word(`"TRIP_COMPLETED"`):
		return apiv1.Kind_TRIP_COMPLETED
	}
	return apiv1.Kind_KIND_UNSPECIFIED
}
