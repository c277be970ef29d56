package mapping

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

const readingBase = "time: {from: at, format: unix_s}\ncell: cell\nactor: {from: at}\n"

func recordOf(m *Mapping, values map[string]Value) Record {
	values["at"], values["cell"] = Text("1801402200"), Text("892a100d2c3ffff")
	record := m.NewRecord()
	for slot, path := range m.Paths() {
		record[slot] = values[path]
	}
	return record
}

func TestAValueHasOneSpellingInAnIdentity(t *testing.T) {
	m := must(Parse([]byte(readingBase + "kind: {always: RIDE_REQUEST}\nidentity: {name: r, id: id}")))
	name := func(m *Mapping, v Value) string {
		source, _, err := m.Identity.Of(recordOf(m, map[string]Value{"id": v}), nil)
		return string(must(source, err))
	}
	const ms = 1767292200250
	for want, values := range map[string][]Value{
		"r/2026-01-01T18:30:00.25Z":   {Timestamp(ms, false), Text("2026-01-01T18:30:00.250Z"), Text("2026-01-01 13:30:00.25-05")},
		"r/2026-01-01T18:30:00.2501Z": {FineTimestamp(ms*1000+100, 1e3, false), Text("2026-01-01T18:30:00.250100+00:00")},
		"r/2026-01-01T18:30:00.25":    {Timestamp(ms, true), Text("2026-01-01 18:30:00.250")},
		"r/4.7":                       {Float32(4.7), Float(4.7), Text("4.7")},
		"r/sixteen-letters.":          {Bytes("sixteen-letters."), Text("sixteen-letters.")},
		"r/8f14e45f-ceea-467f-a0e6-0b1f3c1d2a77": {
			Bytes("\x8f\x14\xe4\x5f\xce\xea\x46\x7f\xa0\xe6\x0b\x1f\x3c\x1d\x2a\x77"), Text("8F14e45f-ceea-467f-a0e6-0b1f3c1d2a77")},
	} {
		for _, value := range values {
			if got := name(m, value); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	}
	for want, value := range map[string]Value{"r/2026-01-01T18:30:00.250Z": Text("2026-01-01T18:30:00.250Z"), "r/2026-01-01T18:30:00.25Z": FineTimestamp(ms*1000+100, 1e3, false)} {
		if got := name(m.AsVersion4(), value); got != want {
			t.Errorf("version 4's name is %s, want %s", got, want)
		}
	}
}

func TestAmountsUnderEachReading(t *testing.T) {
	grid := event.Grid{Resolution: 9, Signals: event.Signals{{Name: "rain", Keep: event.KeepSum}}}
	const rain, ride = "signal: {always: rain}\nvalue: {from: x, scale: 100}", "kind: {from: kind}\nfare: {from: x, unit: decimal"
	for _, c := range []struct {
		settings, kind string
		x              Value
		mended, former uint32
	}{
		{rain, "", Text("1.005"), 101, 100},
		{rain, "", Float32(1.005), 101, 100},
		{rain, "", Text("1.125"), 113, 113},
		{ride + "}", "RIDE_REQUEST", Text("10"), 0, 1000},
		{ride + "}", "TRIP_COMPLETED", Text("10"), 1000, 1000},
		{ride + ", for: [RIDE_REQUEST]}", "RIDE_REQUEST", Text("10"), 1000, 1000},
		{ride + ", for: [TRIP_COMPLETED]}", "RIDE_REQUEST", Text("10"), 0, 0},
	} {
		m := must(Parse([]byte(readingBase + c.settings)))
		for m, want := range map[*Mapping]uint32{m: c.mended, m.AsVersion4(): c.former} {
			e := must(m.Shapes[0].Event(recordOf(m, map[string]Value{"kind": Text(c.kind), "x": c.x}), &grid, time.Time{}))
			got := e.FareCents
			if c.kind == "" {
				got = uint32(e.Value())
			}
			if got != want {
				t.Errorf("%+v: got %d, want %d", c, got, want)
			}
		}
	}
}
