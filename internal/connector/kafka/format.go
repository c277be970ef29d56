// Package kafka connects topics to a cluster, through the Go client: a Source
// brings events in, and a Sink writes multipliers out. See docs/guides/kafka.md.
package kafka

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
)

// Format is how a record's value is written.
type Format string

// The formats.
const (
	JSON     Format = "json"
	Protobuf Format = "protobuf"
	CSV      Format = "csv" // only with a mapping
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

func (f Format) unmarshal(value []byte, m proto.Message, discardUnknown bool) error {
	if f == Protobuf {
		return proto.UnmarshalOptions{DiscardUnknown: discardUnknown}.Unmarshal(value, m)
	}
	return protojson.UnmarshalOptions{DiscardUnknown: discardUnknown}.Unmarshal(value, m)
}

// decoder makes an event of a record's value.
type decoder func(value []byte, written time.Time) (event.Event, error)

// decoder goes by a mapping unless that is nil.
func (f Format) decoder(m *mapping.Mapping, grid event.Grid) (decoder, error) {
	if m == nil && f != CSV {
		return func(value []byte, _ time.Time) (event.Event, error) { return f.decodeEvent(value, grid) }, nil
	}
	if m == nil || f == Protobuf || (f == CSV) != (m.Columns != nil) {
		return nil, errors.New("a --mapping goes with --format json, or if it has columns with --format csv, which needs one")
	}
	if err := m.CheckProducts(grid.Products); err != nil {
		return nil, err
	}
	split := m.JSON
	if f == CSV {
		table, err := m.Table(m.Columns)
		if err != nil {
			return nil, err
		}
		split = func(value []byte) (mapping.Record, error) {
			rows, err := csv.NewReader(bytes.NewReader(value)).ReadAll()
			if err != nil || len(rows) != 1 {
				return nil, errors.New("not one row of CSV")
			}
			return table.Row(rows[0])
		}
	}
	return func(value []byte, written time.Time) (event.Event, error) {
		record, bad := split(value)
		if bad != nil && !mapping.IsDoubt(bad) {
			return event.Event{}, bad
		}
		e, err := m.WrittenAt(written).Event(record, grid)
		return e, mapping.Gravest(bad, err)
	}, nil
}

// decodeEvent depends on nothing but its arguments, so that every reader of a
// record gives its identity the same content.
func (f Format) decodeEvent(value []byte, grid event.Grid) (event.Event, error) {
	var m apiv1.Event
	if err := f.unmarshal(value, &m, false); err != nil {
		return event.Event{}, err
	}
	e, refused := schema.Event(&m, grid)
	if refused = cmp.Or(schema.KnownFields(m.ProtoReflect()), refused); refused != nil {
		return e, refused
	}
	if e.Time < 0 || e.Time >= maxTimeMs {
		return e, errors.New("time_ms: it must be a Unix time in milliseconds")
	}
	return e, nil
}
