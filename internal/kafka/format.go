// Package kafka connects topics to a cluster, through the Go client: a Source
// brings events in, and a Sink writes multipliers out. See docs/guides/kafka.md.
package kafka

import (
	"errors"
	"fmt"
	"math"

	"github.com/uber/h3-go/v4"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// Format is how a record's value holds one message of the API.
type Format string

// The formats.
const (
	JSON     Format = "json"
	Protobuf Format = "protobuf"
)

const (
	maxValueBytes = 64 << 10
	maxTimeMs     = 1 << 48
)

func (f Format) marshal(m proto.Message) ([]byte, error) {
	if f == Protobuf {
		return proto.Marshal(m)
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(m)
}

// unmarshal ignores unknown fields: a topic usually has other readers, with other needs.
func (f Format) unmarshal(value []byte, m proto.Message) error {
	switch {
	case len(value) > maxValueBytes:
		return fmt.Errorf("the value has %d bytes, and the most is %d", len(value), maxValueBytes)
	case f == Protobuf:
		return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(value, m)
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(value, m)
}

// decodeEvent depends on nothing but its arguments, so that every reader of a
// record gives its identity the same content.
func (f Format) decodeEvent(value []byte, resolution int) (event.Event, error) {
	var m apiv1.Event
	if err := f.unmarshal(value, &m); err != nil {
		return event.Event{}, err
	}
	if m.TimeMs <= 0 || m.TimeMs >= maxTimeMs {
		return event.Event{}, errors.New("time_ms must be a Unix time in milliseconds")
	}
	if m.Kind < apiv1.Kind_DRIVER_AVAILABLE || m.Kind > apiv1.Kind_TRIP_COMPLETED {
		return event.Event{}, errors.New("kind must be DRIVER_AVAILABLE, DRIVER_BUSY, RIDE_REQUEST or TRIP_COMPLETED")
	}
	cell, err := cellOf(&m, resolution)
	return event.Event{Time: event.Millis(m.TimeMs), Cell: cell, Kind: event.Kind(m.Kind - apiv1.Kind_DRIVER_AVAILABLE),
		Actor: m.Actor, FareCents: m.FareCents}, err
}

func cellOf(m *apiv1.Event, resolution int) (event.Cell, error) {
	if m.Cell != "" {
		return event.ParseCell(m.Cell)
	}
	if m.Lat == nil || m.Lng == nil || !(math.Abs(*m.Lat) <= 90 && math.Abs(*m.Lng) <= 180) {
		return 0, errors.New("there must be a cell, or a lat and a lng within ±90 and ±180")
	}
	return event.Cell(h3.LatLngToCell(h3.NewLatLng(*m.Lat, *m.Lng), resolution)), nil
}
