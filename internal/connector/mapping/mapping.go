// Package mapping makes events of records in a user's own shape, for the Kafka
// source and for files. docs/guides/mapping.md is the guide.
//
// The event depends on nothing but the record and the mapping, so every reader
// of a record gives its identity the same content.
package mapping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/twinsurge/twinsurge/internal/event"
)

// ErrSkipped is returned for a record of a kind or product that the mapping says to pass over.
var ErrSkipped = errors.New("the mapping skips this record")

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
	native    bool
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
	return m
}

// Load reads a mapping from a YAML file.
func Load(path string) (*Mapping, error) {
	text, err := os.ReadFile(path)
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
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(m); err != nil {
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

// Event returns a record's event. An error starts with the place to blame.
func (m *Mapping) Event(record Record, grid event.Grid) (e event.Event, err error) {
	if e.Kind, err = m.kind(record); err != nil { // first, since a record to be skipped may lack the rest
		return e, err
	}
	product, err := m.product(record, grid.Products)
	if err != nil {
		return e, err
	}
	if m.native && record(m.Time.From) == "" && record("time") != "" {
		e.Time, err = read(record, "time", timeFormats["rfc3339"])
	} else {
		e.Time, err = read(record, m.Time.From, m.readTime)
	}
	if err != nil {
		return e, err
	}
	if e.Cell, err = m.place(record, grid.Resolution); err != nil {
		return e, err
	}
	e.Cell = e.Cell.For(product)
	if e.Actor, err = read(record, m.actorOf(kindNames[e.Kind]), m.readActor); err != nil || m.Fare.From == "" {
		return e, err
	}
	// If no record had to have a fare, a misspelt place would make them all zero.
	if record(m.Fare.From) != "" || e.Kind == event.TripCompleted && !m.native {
		e.FareCents, err = read(record, m.Fare.From, m.readFare)
	}
	return e, err
}

func read[T any](record Record, place string, parse func(string) (T, error)) (value T, err error) {
	text := record(place)
	if text == "" {
		return value, fmt.Errorf("%s: it is missing", place)
	}
	if value, err = parse(text); err != nil && err != ErrSkipped {
		err = fmt.Errorf("%s: %.64q %w", place, text, err)
	}
	return value, err
}

func (m *Mapping) kind(record Record) (event.Kind, error) {
	if m.Kind.Always != "" {
		return event.Kind(slices.Index(kindNames, m.Kind.Always)), nil
	}
	return read(record, m.Kind.From, func(text string) (event.Kind, error) {
		name, known := m.Kind.Values[text]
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
	name, known := m.Product.Values[text]
	switch {
	case name == skip:
		return 0, ErrSkipped
	case !known && text == "":
		return 0, fmt.Errorf("%s: it is missing", m.Product.From)
	case !known && m.Product.Values != nil:
		return 0, fmt.Errorf("%s: %.64q is not among the mapping's product.values", m.Product.From, text)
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
	if m.Lat == "" || m.Cell != "" && (record(m.Cell) != "" || record(m.Lat)+record(m.Lng) == "") {
		return cellIn(record, m.Cell, resolution)
	}
	lat, err := read(record, m.Lat, degrees(90))
	if err != nil {
		return 0, err
	}
	lng, err := read(record, m.Lng, degrees(180))
	return cellAt(lat, lng, resolution), err
}
