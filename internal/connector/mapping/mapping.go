// Package mapping makes events of records in a user's own shape, for the Kafka
// source and for files. docs/guides/mapping.md is the guide.
//
// The event depends on nothing but the record and the mapping, so every reader
// of a record gives its identity the same content. That holds across releases too:
// one may read more records than the last, or fewer (see Doubt), but never makes
// another event of a record.
package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// ErrSkipped is returned for a record of a kind or product that the mapping says to pass over.
var ErrSkipped = errors.New("the mapping skips this record")

// Doubt is the error for a record that spells an event which is probably not what happened. Such a record doesn't fit.
// The event is returned all the same, because an earlier release may have stored it, and a sender has to recognise that batch.
type Doubt struct{ error }

func (d Doubt) Unwrap() error { return d.error }

// IsDoubt reports whether err is a Doubt, or wraps one.
func IsDoubt(err error) bool {
	_, ok := errors.AsType[Doubt](err)
	return ok
}

// Mapping says where in a record each field of an event is, and how it is written.
// A place is a path in JSON, or the heading of a column in CSV.
type Mapping struct {
	// Columns are the headings of CSV that has none.
	Columns []string

	Time struct{ From, Format, Zone string }

	Cell, Lat, Lng string

	Kind struct {
		From   string
		Values map[string]string // to a kind's name, or to "skip"
		Always string
	}
	Actor struct {
		From   string
		For    map[string]string // by a kind's name, in place of From
		Format string
	}
	Fare    struct{ From, Unit string }
	Product struct {
		From   string
		Values map[string]string // to a product's name, to "default" or to "skip"
		Always string
	}

	readTime  func(string) (event.Millis, error)
	readActor func(string) (uint64, error)
	readFare  func(string) (uint32, error)
	keys      keys
	native    bool
	checking  bool
}

const skip = "skip"

var (
	kindNames = []string{
		event.DriverAvailable: "DRIVER_AVAILABLE", event.DriverBusy: "DRIVER_BUSY",
		event.RideRequest: "RIDE_REQUEST", event.TripCompleted: "TRIP_COMPLETED",
	}
	nativeNames = []string{"time_ms", "time", "cell", "lat", "lng", "kind", "actor", "fare_cents", "product"}
)

// Native returns the mapping of records that have the API's own fields, or
// "time" in RFC 3339 in place of time_ms.
func Native() *Mapping {
	m := &Mapping{Cell: "cell", Lat: "lat", Lng: "lng", native: true,
		readTime: timeFormats["unix_ms"], readActor: actorFormats["number"], readFare: fareUnits["cents"]}
	m.Time.From, m.Kind.From, m.Actor.From, m.Fare.From, m.Product.From = "time_ms", "kind", "actor", "fare_cents", "product"
	m.keys = keysOf(m.places())
	return m
}

// Load reads a mapping from a YAML file.
func Load(path string) (*Mapping, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	m, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Parse reads a mapping in YAML, and refuses one that leaves anything to be guessed.
func Parse(text []byte) (m *Mapping, err error) {
	m = new(Mapping)
	if err := textfile.DecodeYAML(text, m); err != nil {
		return nil, fmt.Errorf("not a mapping: %w", err)
	}
	switch {
	case m.Time.From == "":
		return nil, errors.New("time.from is missing")
	case (m.Lat == "") != (m.Lng == "") || m.Cell == "" && m.Lat == "":
		return nil, errors.New("give cell, or lat and lng")
	case (m.Kind.From == "") == (m.Kind.Always == "") || m.Kind.Always != "" && m.Kind.Values != nil:
		return nil, errors.New("give either kind.from, with its values, or kind.always")
	case m.Product.From != "" && m.Product.Always != "" || m.Product.From == "" && m.Product.Values != nil:
		return nil, errors.New("give either product.from, with its values, or product.always")
	case slices.Contains(slices.Collect(maps.Values(m.Product.Values)), ""):
		return nil, errors.New("a name under product.values is empty or null: give it a product, default or skip")
	case m.Fare.From == "" && m.Fare.Unit != "":
		return nil, errors.New("fare.from is missing")
	}
	if m.readTime, err = timeReader(m.Time.Format, m.Time.Zone); err != nil {
		return nil, err
	}
	if m.readActor, err = choose("actor.format", cmp.Or(m.Actor.Format, "number"), actorFormats); err != nil {
		return nil, err
	}
	if m.Fare.From != "" {
		if m.readFare, err = choose("fare.unit", m.Fare.Unit, fareUnits); err != nil {
			return nil, err
		}
	}
	if err := m.checkKinds(); err != nil {
		return nil, err
	}
	m.keys = keysOf(m.places())
	return m, nil
}

func (m *Mapping) checkKinds() error {
	given := slices.DeleteFunc(slices.Sorted(maps.Values(m.Kind.Values)), func(name string) bool { return name == skip })
	if m.Kind.Always != "" {
		given = []string{m.Kind.Always}
	} else if m.Kind.Values == nil {
		given = kindNames
	}
	for _, name := range slices.AppendSeq(slices.Clone(given), maps.Keys(m.Actor.For)) {
		if !slices.Contains(kindNames, name) {
			return fmt.Errorf("%q is not a kind: use %s", name, strings.Join(kindNames, ", "))
		}
	}
	for _, name := range given {
		if m.actorOf(name) == "" {
			return fmt.Errorf("give actor.from, or %s under actor.for", name)
		}
	}
	return nil
}

func (m *Mapping) actorOf(kind string) string { return cmp.Or(m.Actor.For[kind], m.Actor.From) }

func choose[T any](setting, name string, choices map[string]T) (choice T, _ error) {
	choice, ok := choices[name]
	if !ok {
		return choice, fmt.Errorf("%s is %q: use one of %s", setting, name, strings.Join(slices.Sorted(maps.Keys(choices)), ", "))
	}
	return choice, nil
}

// Event returns a record's event, also with a Doubt. An error starts with the place to blame.
func (m *Mapping) Event(record Record, grid event.Grid) (e event.Event, err error) {
	if e.Kind, err = m.kind(record); err != nil { // first, since a record to be skipped may lack the rest
		return e, err
	}
	product, err := m.product(record, grid.Products)
	if err != nil {
		return e, err
	}
	var errs [4]error
	e.Time, errs[0] = m.time(record)
	e.Cell, errs[1] = m.place(record, grid.Resolution)
	e.Cell = e.Cell.For(product)
	e.Actor, errs[2] = read(record, m.actorOf(kindNames[e.Kind]), m.readActor)
	e.FareCents, errs[3] = m.fare(record, e.Kind)
	return e, Gravest(errs[:]...)
}

// Gravest returns the first error that is no Doubt, or else the first Doubt.
func Gravest(errs ...error) (doubt error) {
	for _, err := range errs {
		if err != nil && !IsDoubt(err) {
			return err
		} else if doubt == nil {
			doubt = err
		}
	}
	return doubt
}

func read[T any](record Record, place string, parse func(string) (T, error)) (value T, err error) {
	text := record(place)
	if text == "" {
		return value, fmt.Errorf("%s: it is missing", place)
	}
	if value, err = parse(text); err != nil && err != ErrSkipped {
		err = blame(place, text, err)
	}
	return value, err
}

func blame(place, text string, err error) error {
	if !IsDoubt(err) && !utf8.ValidString(text) {
		err = textfile.ErrEncoding
	}
	return fmt.Errorf("%s: %.64q %w", place, text, err)
}

// WrittenAt returns the mapping for a record that was written at a known time, or m if that is zero.
// A local time in the hour that repeats is then whichever of its two moments is close to the writing, and a Doubt if neither is.
func (m *Mapping) WrittenAt(written time.Time) *Mapping {
	if written.IsZero() {
		return m
	}
	timed := *m
	timed.readTime = func(text string) (event.Millis, error) {
		t, err := m.readTime(text)
		if repeated, ok := errors.AsType[repeatedHour](err); ok {
			margin := max(t-repeated.other, repeated.other-t) / 4
			for _, moment := range []event.Millis{t, repeated.other} {
				if apart := event.Millis(written.UnixMilli()) - moment; max(apart, -apart) <= margin {
					return moment, nil
				}
			}
		}
		return t, err
	}
	return &timed
}

// Checking returns a mapping that refuses the same records, but leaves out the cell of a point. Finding that is most of an event's cost.
func (m *Mapping) Checking() *Mapping {
	checking := *m
	checking.checking = true
	return &checking
}

func (m *Mapping) time(record Record) (event.Millis, error) {
	if m.native && record(m.Time.From) == "" && record("time") != "" {
		return read(record, "time", rfc3339)
	}
	return read(record, m.Time.From, m.readTime)
}

func (m *Mapping) fare(record Record, kind event.Kind) (uint32, error) {
	// If no record had to have a fare, a misspelt place would make them all zero.
	if needed := kind == event.TripCompleted && !m.native; m.Fare.From == "" || !needed && record(m.Fare.From) == "" {
		return 0, nil
	}
	return read(record, m.Fare.From, m.readFare)
}

func (m *Mapping) kind(record Record) (event.Kind, error) {
	if m.Kind.Always != "" {
		return event.Kind(slices.Index(kindNames, m.Kind.Always)), nil
	}
	return read(record, m.Kind.From, func(text string) (event.Kind, error) {
		name, known := lookUp(m.Kind.Values, text)
		switch {
		case m.Kind.Values == nil:
			name = strings.ToUpper(text)
		case !known:
			return 0, errors.New("is not among the mapping's kind.values")
		case name == skip:
			return 0, ErrSkipped
		}
		if kind := slices.Index(kindNames, name); kind >= 0 {
			return event.Kind(kind), nil
		}
		return 0, fmt.Errorf("is not one of %s", strings.Join(kindNames, ", "))
	})
}

// CheckProducts refuses a mapping that names one which the cluster lacks.
func (m *Mapping) CheckProducts(products event.Products) error {
	for _, name := range append(slices.Sorted(maps.Values(m.Product.Values)), m.Product.Always) {
		if _, err := products.Find(name); err != nil && name != skip {
			return fmt.Errorf("the mapping's product %w", err)
		}
	}
	return nil
}

func (m *Mapping) product(record Record, products event.Products) (event.Product, error) {
	// If no record had to have one, a misspelt place would make them all the default.
	if m.Product.From == "" || m.native && record(m.Product.From) == "" {
		return products.Find(m.Product.Always)
	}
	text := record(m.Product.From)
	name, known := lookUp(m.Product.Values, text)
	switch {
	case name == skip:
		return 0, ErrSkipped
	case !known && text == "":
		return 0, fmt.Errorf("%s: it is missing", m.Product.From)
	case !known && m.Product.Values != nil:
		return 0, blame(m.Product.From, text, errors.New("is not among the mapping's product.values"))
	case !known:
		name = text
	}
	product, err := products.Find(name)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", m.Product.From, err)
	}
	return product, nil
}

func (m *Mapping) place(record Record, resolution int) (event.Cell, error) {
	if m.Cell != "" {
		if hex := record(m.Cell); hex != "" {
			cell, refused := schema.Cell(m.Cell, hex, resolution)
			if refused != nil {
				return 0, refused
			}
			return cell, nil
		} else if m.Lat == "" || record(m.Lat) == "" && record(m.Lng) == "" {
			return 0, fmt.Errorf("%s: it is missing", m.Cell)
		}
	}
	point, err := pointIn(record, m.Lat, m.Lng)
	if err == nil && point == (h3.LatLng{}) {
		err = Doubt{fmt.Errorf("%s, %s: 0,0 stands for no position, as from a device without a GPS fix", m.Lat, m.Lng)}
	}
	if m.checking {
		return 0, err
	}
	return event.Cell(h3.LatLngToCell(point, resolution)), err
}
