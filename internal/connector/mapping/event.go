package mapping

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// Event returns the event that the shape makes of a record, also with a Doubt. An error starts with the place to blame.
// written is when the record was written, or zero. It only decides a local time in the hour that repeats.
func (s *Shape) Event(record Record, g *event.Grid, written time.Time) (e event.Event, err error) {
	err = s.Fill(&e, record, g, written)
	return e, err
}

// Fill is Event in place. To copy an event just after its fields were stored stalls the CPU.
func (s *Shape) Fill(e *event.Event, record Record, g *event.Grid, written time.Time) error {
	*e = event.Event{}
	err := s.fill(e, record, g, written)
	if err != nil && err != ErrSkipped && s.name != "" {
		err = fmt.Errorf("%w (in events.%s)", err, s.name)
	}
	return err
}

func (s *Shape) fill(e *event.Event, record Record, g *event.Grid, written time.Time) (err error) {
	// These come first, since a record to be skipped may lack the rest.
	unmet := meets(record, s.Where)
	if unmet == ErrSkipped {
		return unmet
	}
	if s.isSignal(record) {
		e.Kind, err = s.signal(record, g.Signals)
	} else {
		e.Kind, err = s.kind(record)
	}
	if err != nil {
		return err
	}
	product, err := s.product(record, g.Products)
	if err != nil {
		return err
	}
	var badTime, badPlace, badActor error
	e.Time, badTime = s.time(record, written)
	e.Cell, badPlace = s.place(record, g.Resolution)
	e.Cell = e.Cell.For(product)
	e.Actor, badActor = s.actor(record, e.Kind)
	badAmount := s.setAmount(record, e)
	if unmet == nil && badTime == nil && badPlace == nil && badActor == nil {
		return badAmount
	}
	return Gravest(unmet, badTime, badPlace, badActor, badAmount)
}

func parse[T any](place *Place, value *Value, read func(string) (T, error)) (parsed T, err error) {
	if value.Missing() {
		return parsed, errMissing(place)
	}
	text := value.String()
	if parsed, err = read(text); err != nil && err != ErrSkipped {
		err = blame(place, text, err)
	}
	return parsed, err
}

func errMissing(place *Place) error { return fmt.Errorf("%s: it is missing", place) }

func blame(place *Place, text string, err error) error {
	if !IsDoubt(err) && !utf8.ValidString(text) {
		err = textfile.ErrEncoding
	}
	return fmt.Errorf("%s: %.64q %w", place, text, err)
}

func (s *Shape) time(record Record, written time.Time) (t event.Millis, err error) {
	place, read := &s.Time.From, s.readTime
	if s.native && place.in(record).Missing() && !s.writtenTime.in(record).Missing() {
		place, read = &s.writtenTime, rfc3339
	}
	value := place.in(record)
	switch {
	case value.Missing():
		return 0, errMissing(place)
	case value.kind == timestampKind && Credible(event.Millis(value.number)),
		value.kind == wholeKind && place == &s.Time.From && s.Time.Format == "unix_ms" && Credible(event.Millis(value.number)):
		return event.Millis(value.number), nil
	case value.kind == timestampKind:
		t, err = writtenTime(value.time())
	case value.kind == localTimestampKind && s.zone == nil:
		err = errNoZone
	case value.kind == localTimestampKind:
		t, err = inZone(value.time(), s.zone)
	default:
		t, err = read(value.String())
	}
	if err != nil {
		if !s.isPrompt() {
			written = time.Time{}
		}
		if t, err = nearWriting(t, err, written); err != nil {
			err = blame(place, value.String(), err)
		}
	}
	return t, err
}

func (s *Shape) actor(record Record, kind event.Kind) (uint64, error) {
	place := &s.actors[min(kind, event.Kinds)]
	switch value := place.in(record); {
	case !place.given(): // a signal that keeps no actors
		return 0, nil
	case value.kind == wholeKind && s.Actor.Format == "number":
		return value.number, nil
	case value.kind == bytesKind && len(value.text) == 16 && s.Actor.Format == "uuid":
		return digest([]byte(value.text)), nil
	case value.kind == compoundKind:
		return 0, blame(place, value.text, errCompound)
	case value.lostDigits():
		return 0, blame(place, value.String(), errRounded)
	case value.marked && s.Actor.Format == "string":
		return digest([]byte(value.text)), blame(place, value.text, errNullMark)
	default:
		return parse(place, value, s.readActor)
	}
}

func (s *Shape) hasFare(kind event.Kind) bool {
	if s.Fare.For != nil {
		return slices.Contains(s.Fare.For, kindNames[kind])
	}
	return !s.fareOnlyAtEnd || s.version4 || kind == event.TripCompleted
}

func (s *Shape) fare(record Record, kind event.Kind) (uint32, error) {
	value := s.amount(s.Fare.From.in(record))
	// If no record had to have a fare, a misspelt place would make them all zero.
	if needed := kind == event.TripCompleted && !s.native && s.Fare.From.given(); value.Missing() && !needed {
		return 0, nil
	}
	if value.kind == wholeKind && value.number <= math.MaxUint32 && s.Fare.Unit == "cents" {
		return uint32(value.number), nil
	}
	return parse(&s.Fare.From, value, s.readFare)
}

func (s *Shape) kind(record Record) (event.Kind, error) {
	if s.Kind.Always != "" {
		return event.Kind(slices.Index(kindNames, s.Kind.Always)), nil
	}
	return parse(&s.Kind.From, s.Kind.From.in(record), func(text string) (event.Kind, error) {
		name := text
		if s.Kind.Values != nil {
			var known bool
			if name, known = lookUp(s.Kind.Values, s.Kind.From.in(record)); !known {
				return 0, errors.New("is not among the mapping's kind.values")
			} else if name == skip {
				return 0, ErrSkipped
			}
		}
		kind := slices.Index(kindNames, name)
		if kind < 0 {
			kind = slices.Index(kindNames, strings.ToUpper(name))
		}
		if kind < 0 {
			return 0, fmt.Errorf("is not one of %s", strings.Join(kindNames, ", "))
		}
		return event.Kind(kind), nil
	})
}

func (s *Shape) product(record Record, products event.Products) (event.Product, error) {
	place := &s.Product.From
	// If no record had to have one, a misspelt place would make them all the default.
	if !place.given() || s.native && place.in(record).Missing() {
		return products.Find(s.Product.Always)
	}
	name, err := s.Product.nameIn(record, "product")
	if err != nil {
		return 0, err
	}
	product, err := products.Find(name)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", place, err)
	}
	return product, nil
}

func (s *Shape) place(record Record, resolution int) (event.Cell, error) {
	if s.Cell.given() {
		if value := s.Cell.in(record); !value.Missing() {
			return s.cell(value, resolution)
		} else if s.Lat.in(record).Missing() && s.Lng.in(record).Missing() {
			return 0, errMissing(&s.Cell)
		}
	}
	lat, err := degreesIn(record, &s.Lat, 90)
	if err != nil {
		return 0, err
	}
	lng, err := degreesIn(record, &s.Lng, 180)
	if err == nil && lat == 0 && lng == 0 {
		err = Doubt{fmt.Errorf("%s, %s: 0,0 stands for no position, as from a device without a GPS fix", s.Lat, s.Lng)}
	}
	if s.checking {
		return 0, err
	}
	return grid.CellAt(lat, lng, resolution), err
}

// cell reads an H3 index in hex, or one that a schema gives as an integer.
func (s *Shape) cell(value *Value, resolution int) (event.Cell, error) {
	if cell := event.Cell(value.number); value.kind == wholeKind && cell.Valid() {
		if cell.Resolution() == resolution {
			return cell, nil
		}
		value = new(Text(cell.String()))
	}
	cell, refused := schema.Cell(s.Cell.paths[0], value.String(), resolution)
	if refused != nil {
		return 0, refused
	}
	return cell, nil
}
