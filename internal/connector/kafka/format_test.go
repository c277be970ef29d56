package kafka

import (
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestARecordThatDoesNotFitIsNamedByField(t *testing.T) {
	const packed = "\x08\x01\x12\x0f892a100d2c3ffff\x18\x01"
	for _, test := range []struct {
		format       Format
		value, names string
	}{
		{JSON, `{"time_ms": 1, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "actor": 0}`, ""},
		{JSON, `{"time_ms": 1, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "rider_id": 7}`, "rider_id"},
		{JSON, `{"time_ms": 1, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST"}`, "actor"},
		{JSON, `{"time_ms": 1, "cell": "882a100d2dfffff", "kind": "RIDE_REQUEST", "actor": 1}`, "cell"},
		{JSON, `{"time_ms": 1, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "actor": 1.152921504606847e+18}`, "lost digits"},
		{Protobuf, packed + "\x20\x00", ""},
		{Protobuf, packed, "actor"},
		{Protobuf, packed + "\x20\x00\x78\x01", "field 15"},
	} {
		_, err := test.format.decodeEvent([]byte(test.value), event.Grid{Resolution: 9})
		if (err == nil) != (test.names == "") || err != nil && !strings.Contains(err.Error(), test.names) {
			t.Errorf("%q: got %v, want a complaint of %q", test.value, err, test.names)
		}
	}
}

// Whatever is decoded must pack as it is, or it would spoil the records around it.
func FuzzDecodeEvent(f *testing.F) {
	f.Add([]byte(`{"time_ms": 1798761600123, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "actor": "42"}`))
	f.Add([]byte(`{"time_ms": 1, "lat": 40.7, "lng": -74, "kind": 4, "fare_cents": 900, "actor": 0}`))
	f.Add([]byte(`{"time_ms": 1, "lat": "NaN", "lng": 0, "kind": 9}`))
	f.Add([]byte("\x08\x01\x12\x0f892a100d2c3ffff\x18\x01\x20\x00"))
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, format := range []Format{JSON, Protobuf} {
			e, err := format.decodeEvent(value, event.Grid{Resolution: 9})
			if err != nil {
				continue
			}
			events := []event.Event{e}
			back, err := event.DecodeBlock(nil, event.AppendBlock(nil, events))
			if err != nil || !slices.Equal(back, events) || !e.Cell.Valid() {
				t.Fatalf("%+v came back as %+v, %v", e, back, err)
			}
		}
	})
}
