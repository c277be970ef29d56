package mapping

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestConditionsSkipARecordOnlyForWhatItHas(t *testing.T) {
	m := must(Parse([]byte(fromGuide("yaml")[0] + "\n" + fromGuide("yaml")[2])))
	for _, c := range [][3]string{
		{`"city": "nyc"`, "100", "<nil>"}, {`"city": "newark", "test": false`, "0.0", "<nil>"},
		{`"city": "nyc", "test": true`, "5", "skips"}, {`"city": "NYC"`, "5", "skips"}, {`"city": "nyc"`, "100.5", "skips"}, {`"city": "nyc"`, "null", "skips"},
		{`"town": "nyc"`, "5", "city: it is missing"}, {`"town": "nyc"`, "-1", "skips"}, {`"city": "nyc"`, `"NaN"`, "is not a number"},
	} {
		object := strings.NewReplacer(`{"type"`, "{"+c[0]+`, "type"`, `"lon"`, `"accuracy_m": `+c[1]+`, "lon"`).Replace(fromGuide("json")[0])
		if _, err := eventIn(m, object); !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("%v gives %v", c, err)
		}
	}
}

func TestEachEventOfARecordHasItsOwnFate(t *testing.T) {
	m := must(Parse([]byte(fromGuide("yaml")[3])))
	const begun = `{"requested_at": "2027-01-31T18:30:00Z", "pickup": "892a100d67bffff", "rider": 1, "driver": 2`
	for rest, want := range map[string]string{
		`, "ended_at": "2027-01-31T18:31:00Z", "dropoff": "892a100d2c3ffff"}`: "#trip 1801420260000 892a100d2c3ffff 2 3",
		`, "ended_at": "2027-01-31T18:31:00Z"}`:                               "dropoff: it is missing (in events.trip)",
		`}`:                                                                   ErrSkipped.Error(),
	} {
		record := m.NewRecord()
		must(0, m.JSON().Read([]byte(begun+rest), record))
		for i, want := range []string{"#request 1801420200000 892a100d67bffff 1 2", want} {
			e, err := m.Shapes[i].Event(record, &testGrid, time.Time{})
			got := fmt.Sprint(m.Shapes[i].Suffix(), " ", e.Time, e.Cell, e.Actor, uint8(e.Kind))
			if err != nil {
				got = err.Error()
			}
			if got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	}
}

func TestRecordsWithOtherValuesHaveOtherIdentities(t *testing.T) {
	m := must(Parse([]byte(fromGuide("yaml")[0] + "\nidentity: {name: rides, source: [a, [b, c]], seq: n}")))
	for object, want := range map[string]string{
		`{"a": "x", "b": 7, "n": 18446744073709551615}`:             "rides/x/7 18446744073709551615",
		`{"a": "x/y", "c": "z#trip", "n": 1.0}`:                     "rides/x%2Fy/z%23trip 1",
		`{"a": "` + strings.Repeat("x", 200) + `", "b": 7, "n": 1}`: "rides/%%",
		`{"a": "x", "n": 1}`:                                        "b or c: it is missing",
		`{"a": "x", "b": 1}`:                                        "n: it is missing",
		`{"a": "x", "b": 1, "n": -1}`:                               "not a whole number",
		`{"a": {}, "b": 1, "n": 1}`:                                 "more than an ID",
		`{"a": 1.23457E+18, "b": 1, "n": 1}`:                        "lost digits",
	} {
		record := m.NewRecord()
		must(0, m.JSON().Read([]byte(object), record))
		source, seq, err := m.Identity.Of(record, nil)
		if got := fmt.Sprintf("%s %d %v", source, seq, err); !strings.Contains(got, want) || len(source)+1+MaxShapeNameBytes > event.MaxSourceBytes || IsDoubt(err) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestTheNewerSettingsLeaveNothingToBeGuessed(t *testing.T) {
	for more, want := range map[string]string{
		"identity: {id: x}": "identity.name", "identity: {name: a, source: x}": "give either", "identity: {name: a, id: x, seq: n}": "give either",
		"where: [{from: x}]": "needs in", "where: [{in: [1]}]": "no from", "where: [{from: x, in: []}]": "no record can", "where: [{from: x, is: 1}]": "not found",
		"events: {}": "1 to 8", "events: {A: {}}": "not a name", "events: {a: {lat: y}}": "events.a: give cell", "cell: []": "empty",
	} {
		if _, err := Parse([]byte(fromGuide("yaml")[0] + "\n" + more)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %s", more, err, want)
		}
	}
}

// A topic that goes from JSON to Avro, or a file of it, must keep its actors.
func TestATypedValueMeansWhatItsTextDoes(t *testing.T) {
	values := []Value{Int(-1), Uint(0), Uint(42), Uint(1801420200), Uint(1801420200250), Uint(math.MaxUint64), Float(40.758), Float(0.29), Float(1 << 60), Float(math.NaN()), Bool(true)}
	for _, formats := range [][3]string{{"unix_ms", "number", "cents"}, {"unix_s", "string", "decimal"}} {
		m := must(Parse(fmt.Appendf(nil, "{time: {from: t, format: %s}, lat: y, lng: x, kind: {always: TRIP_COMPLETED}, actor: {from: a, format: %s}, fare: {from: f, unit: %s}}", formats[0], formats[1], formats[2])))
		for slot := range m.Paths() {
			for _, value := range values {
				eventWith := func(v Value) string {
					record := Record{Text("1801420200"), Text("1"), Text("1"), Text("1"), Text("1")}
					record[slot] = v
					return fmt.Sprint(m.Shapes[0].Event(record, &testGrid, time.Time{}))
				}
				if typed, text := eventWith(value), eventWith(Text(value.String())); typed != text {
					t.Errorf("%v at %s gives %s, and its text %s", value, m.Paths()[slot], typed, text)
				}
			}
		}
	}
}

func byKeys(object, path string) gjson.Result {
	found := gjson.Parse(object)
	for key := range strings.SplitSeq(path, ".") {
		found = found.Map()[key]
	}
	return found
}

// Earlier releases asked gjson for each path. Where a query finds no scalar, the path is now a list of keys.
func FuzzOnePassFindsWhatGJSONDoes(f *testing.F) {
	queries := []string{"a.01", "a.#", "a.#.b", "a.b*"}
	paths := append([]string{"a", "a.b", "a.b.c", "a.0", "a.1.b", `x\.y.z`, "é.b c", "k:v"}, queries...)
	reader := NewJSONReader(paths)
	for _, object := range []string{`{"a": {"b": {"c": 1}, "0": 2, "01": 3, "#": 4}}`, `{"a": [1, {"b": "\u0041"}], "x.y": {"z": null}}`, `{"a": "{\"b\": 1}", "é": {"b c": 1}, "k:v": 1}`, `{"a": {}, "a": {"b": 1}}`} {
		f.Add(object)
	}
	f.Add(`{"a": {"bb": [], "b*": 1}}`)
	f.Fuzz(func(t *testing.T, object string) {
		record := make(Record, len(paths))
		err := reader.Read([]byte(object), record)
		if err != nil && !IsDoubt(err) {
			return
		}
		for slot, path := range paths {
			found := gjson.Get(object, path)
			if err == nil && slices.Contains(queries, path) && (found.Type == gjson.Null || found.Type == gjson.JSON) {
				found = byKeys(object, path)
			}
			if want := valueOf(found); record[slot] != want {
				t.Errorf("%s is %q, want %q", path, &record[slot], &want)
			}
		}
	})
}

func TestASignalIsMappedOrRefused(t *testing.T) {
	grid := event.Grid{Resolution: 9, Signals: event.Signals{{Name: "opens", Keep: event.KeepCount | event.KeepDistinct}, {Name: "eta", Keep: event.KeepSum}}}
	for _, c := range [][3]string{
		{"signal: {always: eta}, value: {from: v}", `"v": -200`, "signal 2: -200"},
		{"signal: {always: eta}, value: {from: v, scale: 100}", `"v": 0.29`, "signal 2: 29"},
		{"signal: {from: s, values: {o: opens}}, actor: {from: actor}", `"s": "o"`, "signal 1: 0"},
		{"signal: {always: eta}, value: {from: v}", `"v": 1.7`, "needs a value.scale"},
		{"signal: {always: eta}, value: {from: v}", `"v": 2147483648`, "32 bits"},
		{"signal: {always: eta}, value: {from: v}", `"w": 1`, "v: it is missing"},
		{"signal: {always: eta}", `"v": 1`, "needs value.from"},
		{"signal: {from: s}", `"s": "opens"`, "needs actor.from"},
		{"signal: {from: s}", `"s": "rain"`, "is not declared"},
		{"", `"signal": "eta", "value": 7`, "signal 2: 7"},
		{"", `"signal": "eta", "kind": "RIDE_REQUEST"`, "not both"},
		{"", `"signal": "eta", "fare_cents": 7`, "use value"},
		{"", `"kind": "RIDE_REQUEST", "value": 7`, "only a signal's"},
	} {
		m := Native()
		if c[0] != "" {
			m = must(Parse([]byte("{time: {from: time_ms, format: unix_ms}, cell: cell, " + c[0] + "}")))
		}
		record := m.NewRecord()
		must(0, m.JSON().Read([]byte(`{"time_ms": 1801420200000, "cell": "892a100d67bffff", "actor": 1, `+c[1]+"}"), record))
		e, err := m.Shapes[0].Event(record, &grid, time.Time{})
		if err == nil {
			err = fmt.Errorf("signal %d: %d", e.Kind.Signal(), e.Value())
		}
		if !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%v gives %v", c, err)
		}
	}
}
