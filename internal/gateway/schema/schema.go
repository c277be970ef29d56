// Package schema holds input to the public schema, by whichever way it comes:
// nothing that is missing is guessed, and nothing that is unknown is dropped.
// The message of each refusal starts with the name of the field to blame.
package schema

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Event returns the event that a message describes.
func Event(in *apiv1.Event, grid event.Grid) (event.Event, *refusal.Error) {
	e, err := content(in, grid.Signals)
	switch {
	case err != nil:
		return event.Event{}, err
	case in.TimeMs == 0:
		return event.Event{}, refusal.New(refusal.Invalid, "%v", event.ErrNoTime)
	case in.Actor == nil:
		return event.Event{}, Invalid("actor", "it is missing: give the number of the driver or rider")
	}
	cell, err := place(in, grid.Resolution)
	if err == nil {
		cell, err = For(cell, "product", in.Product, grid)
	}
	e.Time = event.Millis(in.TimeMs)
	e.Cell = cell
	e.Actor = *in.Actor
	return e, err
}

// content reads an event's kind and fare, or its signal and value.
func content(in *apiv1.Event, signals event.Signals) (e event.Event, _ *refusal.Error) {
	switch kind, ofSignal := in.GetKind(), in.GetSignal() != ""; {
	case !ofSignal && (kind < apiv1.Kind_DRIVER_AVAILABLE || kind > apiv1.Kind_TRIP_COMPLETED):
		return e, Invalid("kind", "use DRIVER_AVAILABLE, DRIVER_BUSY, RIDE_REQUEST or TRIP_COMPLETED, or else name a signal")
	case !ofSignal && in.Value != 0:
		return e, Invalid("value", "only a signal's event has one: leave it out, or give a signal in place of the kind")
	case !ofSignal:
		return event.Event{Kind: event.Kind(kind - apiv1.Kind_DRIVER_AVAILABLE), FareCents: in.FareCents}, nil
	case kind != apiv1.Kind_KIND_UNSPECIFIED:
		return e, Invalid("signal", "give either a kind or a signal, not both")
	case in.FareCents != 0:
		return e, Invalid("fare_cents", "a signal's event has none: use value")
	}
	signal, err := signals.Find(in.Signal)
	if err != nil {
		return e, Because("signal", err)
	}
	e.Kind = signal.Kind()
	e.SetValue(in.Value)
	return e, nil
}

func place(in *apiv1.Event, resolution int) (event.Cell, *refusal.Error) {
	switch {
	case in.Cell != "":
		return Cell("cell", in.Cell, resolution)
	case in.Lat == nil && in.Lng == nil:
		return 0, Invalid("cell", "it is missing: give an H3 index in hex, or lat and lng")
	}
	missing := new(math.NaN())
	return Place(*cmp.Or(in.Lat, missing), *cmp.Or(in.Lng, missing), resolution)
}

// Place returns the cell in which a point lies.
func Place(lat, lng float64, resolution int) (event.Cell, *refusal.Error) {
	switch {
	case !(math.Abs(lat) <= 90):
		return 0, Invalid("lat", "give degrees from -90 to 90")
	case !(math.Abs(lng) <= 180):
		return 0, Invalid("lng", "give degrees from -180 to 180")
	}
	cell := grid.CellAt(lat, lng, resolution)
	if !cell.Valid() {
		return 0, Invalid("lat", "no cell of resolution %d lies there", resolution)
	}
	return cell, nil
}

// Cell reads a field that holds a cell of the cluster's resolution, in hex.
func Cell(field, hex string, resolution int) (event.Cell, *refusal.Error) {
	cell, err := event.ParseCell(hex)
	if err == nil {
		err = cell.CheckResolution(resolution)
	}
	if err != nil {
		return 0, Invalid(field, "%v", err)
	}
	return cell, nil
}

// Product reads a field that names one.
func Product(field, name string, grid event.Grid) (event.Product, *refusal.Error) {
	product, err := grid.Products.Find(name)
	if err != nil {
		return 0, Because(field, err)
	}
	return product, nil
}

// For returns a cell for the product that a field names.
func For(cell event.Cell, field, name string, grid event.Grid) (event.Cell, *refusal.Error) {
	product, refused := Product(field, name, grid)
	return cell.For(product), refused
}

// A Question is a request about one cell.
type Question interface {
	GetCell() string
	GetProduct() string
}

// Subject returns the cell that a question is about.
func Subject(q Question, grid event.Grid) (event.Cell, *refusal.Error) {
	cell, refused := Location("cell", q.GetCell(), grid.Resolution)
	if refused != nil {
		return 0, refused
	}
	return For(cell, "product", q.GetProduct(), grid)
}

// KnownFields refuses the first field, at any depth, that protobuf's decoder set
// aside because its number or its type is not in the schema.
func KnownFields(m protoreflect.Message) *refusal.Error {
	if unknown := m.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		if field := m.Descriptor().Fields().ByNumber(number); field != nil {
			return Invalid(field.TextName(), "it is not encoded as a %v", field.Kind())
		}
		return Unknown(fmt.Sprint("field ", number), m.Descriptor())
	}
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() == nil || field.IsMap() || !m.Has(field):
		case field.IsList():
			for list, j := m.Get(field).List(), 0; j < list.Len(); j++ {
				if err := KnownFields(list.Get(j).Message()); err != nil {
					return refusal.New(err.Reason, "%s[%d].%v", field.Name(), j, err)
				}
			}
		default:
			if err := KnownFields(m.Get(field).Message()); err != nil {
				return refusal.New(err.Reason, "%s.%v", field.Name(), err)
			}
		}
	}
	return nil
}

// Unknown refuses a name that a message has no field for, and lists those that it has.
func Unknown(name string, in protoreflect.MessageDescriptor) *refusal.Error {
	names := make([]string, in.Fields().Len())
	for i := range names {
		names[i] = in.Fields().Get(i).TextName()
	}
	if name = fmt.Sprintf("%.64s", name); len(names) == 0 {
		return Invalid(name, "unknown field: this call takes none")
	}
	return Invalid(name, "unknown field: the fields here are %s", strings.Join(names, ", "))
}

// Field returns the field that JSON or a query means by a name, or nil.
func Field(name string, in protoreflect.MessageDescriptor) protoreflect.FieldDescriptor {
	if field := in.Fields().ByTextName(name); field != nil {
		return field
	}
	return in.Fields().ByJSONName(name)
}

// Invalid refuses a request for one of its fields.
func Invalid(field, format string, args ...any) *refusal.Error {
	return refusal.New(refusal.Invalid, "%s: %s", field, fmt.Sprintf(format, args...))
}

// Because is Invalid for an error that callers may look for.
func Because(field string, cause error) *refusal.Error {
	refused := Invalid(field, "%v", cause)
	refused.Cause = cause
	return refused
}

// Within extends a refused field's name to a path, such as batches[2].events[7].kind.
func Within(err *refusal.Error, parent string, index int) *refusal.Error {
	return &refusal.Error{Reason: err.Reason, Message: fmt.Sprintf(parent, index) + "." + err.Message, Cause: err.Cause}
}
