package kafka

import (
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Whatever is decoded must pack as it is, or it would spoil the records around it.
func FuzzDecodeEvent(f *testing.F) {
	f.Add([]byte(`{"time_ms": 1798761600123, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "actor": "42"}`))
	f.Add([]byte(`{"time_ms": 1, "lat": 40.7, "lng": -74, "kind": 4, "fare_cents": 900, "other": {}}`))
	f.Add([]byte(`{"time_ms": 1, "lat": "NaN", "lng": 0, "kind": 9}`))
	f.Add([]byte("\x08\x01\x12\x0f892a100d2c3ffff\x18\x01"))
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, format := range []Format{JSON, Protobuf} {
			e, err := format.decodeEvent(value, 9)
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
