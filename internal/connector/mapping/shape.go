package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Shape says where in a record each field of one event is, and how it is written.
type Shape struct {
	Where []Condition

	Time struct {
		From         Place
		Format, Zone string
		Prompt       *bool // a record's Kafka timestamp is near its time, and so can settle the hour that repeats
	}

	Cell, Lat, Lng Place

	Kind  Choice // among the kinds' names
	Actor struct {
		From   Place
		For    map[string]Place // by a kind's name, in place of From
		Format string
	}
	Fare struct {
		From Place
		Unit string
		For  []string // the kinds that have it
	}
	Product Choice // among the products' names, and "default"

	// Signal takes the place of Kind, and Value that of Fare.
	Signal Choice
	Value  struct {
		From  Place
		Scale float64 // unless it is zero, the value is multiplied by it and rounded
	}

	name        string
	writtenTime Place   // only in the native shape: the time in RFC 3339, for a record without Time.From
	actors      []Place // by kind, and then that of any signal
	zone        *time.Location
	readTime    func(string) (event.Millis, error)
	readActor   func(string) (uint64, error)
	readFare    func(string) (uint32, error)
	native      bool
	checking    bool
	version4    bool
	// fareOnlyAtEnd is for a shape that makes a ride's other kinds too, whose records may repeat its fare.
	fareOnlyAtEnd bool
}

// Choice gives every record one name, or translates the names that records have.
type Choice struct {
	From   Place
	Values map[string]string // to a name, or to "skip"
	Always string

	inherited bool // Values is the top's, and From an event's
}

func (c *Choice) given() bool { return c.From.given() || c.Values != nil || c.Always != "" }

// over returns c with the defaults' settings in place of those that it leaves out.
func (c Choice) over(defaults Choice) Choice {
	switch {
	case c.From.given() && c.Values == nil:
		c.Values, c.inherited = defaults.Values, true
	case c.Values != nil && !c.From.given():
		c.From = defaults.From
	}
	return c
}

// checkInherited refuses values from the top that turn one of the cluster's own names into another. Version 4 passed those over.
func (c *Choice) checkInherited(setting string, isOwn func(name string) bool) error {
	for from, to := range c.Values {
		if c.inherited && to != skip && !strings.EqualFold(from, to) && isOwn(from) {
			return fmt.Errorf("%s.values at the top makes %s of %s, and an event gives only %[1]s.from: give it its own values", setting, to, from)
		}
	}
	return nil
}

func (c *Choice) decided() bool {
	return c.From.given() != (c.Always != "") && (c.Always == "" || c.Values == nil)
}

// nameIn returns the name that a record's value at From stands for. setting is the Choice's own name.
func (c *Choice) nameIn(record Record, setting string) (string, error) {
	text := c.From.in(record).String()
	name, known := lookUp(c.Values, c.From.in(record))
	switch {
	case name == skip:
		return "", ErrSkipped
	case known:
		return name, nil
	case text == "":
		return "", errMissing(&c.From)
	case c.Values != nil:
		return "", blame(&c.From, text, fmt.Errorf("is not among the mapping's %s.values", setting))
	}
	return text, nil
}

const skip = "skip"

var kindNames = []string{
	event.DriverAvailable: "DRIVER_AVAILABLE", event.DriverBusy: "DRIVER_BUSY",
	event.RideRequest: "RIDE_REQUEST", event.TripCompleted: "TRIP_COMPLETED",
}

// Name returns the shape's name under a mapping's events, or "" if the mapping has only the one.
func (s *Shape) Name() string { return s.name }

// Suffix returns what the shape adds to a record's source, so that each of the record's events has its own identity.
func (s *Shape) Suffix() string {
	if s.name == "" {
		return ""
	}
	return "#" + s.name
}

// over returns s with the defaults' settings in place of those that it leaves out. The conditions of both apply.
func (s Shape) over(defaults Shape) Shape {
	s.Where = slices.Concat(defaults.Where, s.Where)
	if !s.Time.From.given() {
		s.Time.From = defaults.Time.From
	}
	s.Time.Prompt = cmp.Or(s.Time.Prompt, defaults.Time.Prompt)
	if s.Fare.For == nil {
		s.Fare.For = defaults.Fare.For
	}
	if s.Time.Format == "" {
		s.Time.Format, s.Time.Zone = defaults.Time.Format, cmp.Or(s.Time.Zone, defaults.Time.Zone)
	}
	if format := synonyms.Replace(s.Time.Format); format == typedTime || strings.Contains(format, "%") && !strings.Contains(format, "%z") {
		s.Time.Zone = cmp.Or(s.Time.Zone, defaults.Time.Zone)
	}
	if !s.Cell.given() && !s.Lat.given() && !s.Lng.given() {
		s.Cell, s.Lat, s.Lng = defaults.Cell, defaults.Lat, defaults.Lng
	}
	if !s.Kind.given() && !s.Signal.given() {
		s.Kind, s.Signal = defaults.Kind, defaults.Signal
	}
	s.Kind, s.Signal, s.Product = s.Kind.over(defaults.Kind), s.Signal.over(defaults.Signal), s.Product.over(defaults.Product)
	if s.Signal.given() && !s.Value.From.given() {
		s.Value.From = defaults.Value.From
	}
	if s.Value.From.given() {
		s.Value.Scale = cmp.Or(s.Value.Scale, defaults.Value.Scale)
	}
	if !s.Actor.From.given() && s.Actor.For == nil {
		s.Actor.From, s.Actor.For = defaults.Actor.From, defaults.Actor.For
	} else if !s.Actor.From.given() && s.Kind.given() {
		s.Actor.From = defaults.Actor.From
	}
	s.Actor.Format = cmp.Or(s.Actor.Format, defaults.Actor.Format)
	if !s.Fare.From.given() {
		s.Fare.From = defaults.Fare.From
	}
	if s.Fare.From.given() {
		s.Fare.Unit = cmp.Or(s.Fare.Unit, defaults.Fare.Unit)
	}
	if !s.Product.given() {
		s.Product = defaults.Product
	}
	return s
}

// compile checks the settings, and chooses their readers.
func (s *Shape) compile() (err error) {
	switch {
	case !s.Time.From.given():
		return errors.New("time.from is missing")
	case s.Lat.given() != s.Lng.given() || !s.Cell.given() && !s.Lat.given():
		return errors.New("give cell, or lat and lng")
	case s.Signal.given() && (!s.Signal.decided() || s.Kind.given() && !s.native):
		return errors.New("give either signal.from, with its values, or signal.always, and then no kind; under events a record can make both")
	case s.Value.From.given() && !s.Signal.given(), s.Value.Scale != 0 && !s.Value.From.given():
		return errors.New("a value needs value.from, and a signal")
	case !s.Signal.given() && !s.Kind.decided():
		return errors.New("give either kind.from, with its values, or kind.always")
	case s.Product.From.given() && s.Product.Always != "" || !s.Product.From.given() && s.Product.Values != nil:
		return errors.New("give either product.from, with its values, or product.always")
	case slices.Contains(slices.Collect(maps.Values(s.Product.Values)), ""):
		return errors.New("a name under product.values is empty or null: give it a product, default or skip")
	case !s.Fare.From.given() && s.Fare.Unit != "":
		return errors.New("fare.from is missing")
	}
	if s.readTime, s.zone, err = timeReader(s.Time.Format, s.Time.Zone); err != nil {
		return err
	}
	s.Actor.Format = cmp.Or(s.Actor.Format, "number")
	if s.readActor, err = choose("actor.format", s.Actor.Format, actorFormats); err != nil {
		return err
	}
	if s.Fare.From.given() {
		if s.readFare, err = choose("fare.unit", s.Fare.Unit, fareUnits); err != nil {
			return err
		}
	}
	for i := range s.Where {
		if err := s.Where[i].compile(); err != nil {
			return err
		}
	}
	for _, name := range kindNames {
		place := s.Actor.For[name]
		if !place.given() {
			place = s.Actor.From
		}
		s.actors = append(s.actors, place)
	}
	s.actors = append(s.actors, s.Actor.From)
	if !s.Kind.given() {
		return nil
	}
	return s.checkKinds()
}

// kinds returns the names of those that the shape may make.
func (s *Shape) kinds() []string {
	given := slices.DeleteFunc(slices.Sorted(maps.Values(s.Kind.Values)), func(name string) bool { return name == skip })
	if s.Kind.Always != "" {
		given = []string{s.Kind.Always}
	} else if s.Kind.Values == nil && s.Kind.given() {
		given = kindNames
	}
	return given
}

func (s *Shape) checkKinds() error {
	given := s.kinds()
	s.fareOnlyAtEnd = !s.native && s.Fare.From.given() && len(given) > 1 && slices.Contains(given, kindNames[event.TripCompleted])
	for _, name := range slices.AppendSeq(slices.Concat(given, s.Fare.For), maps.Keys(s.Actor.For)) {
		if !slices.Contains(kindNames, name) {
			return fmt.Errorf("%q is not a kind: use %s", name, strings.Join(kindNames, ", "))
		}
	}
	for _, name := range given {
		if !s.actors[slices.Index(kindNames, name)].given() {
			return fmt.Errorf("give actor.from, or %s under actor.for", name)
		}
	}
	return nil
}

func (s *Shape) places() []*Place {
	places := []*Place{&s.Time.From, &s.writtenTime, &s.Cell, &s.Lat, &s.Lng, &s.Kind.From, &s.Fare.From, &s.Product.From, &s.Signal.From, &s.Value.From}
	for i := range s.actors {
		places = append(places, &s.actors[i])
	}
	for i := range s.Where {
		places = append(places, &s.Where[i].From)
	}
	return places
}
