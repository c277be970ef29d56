package mapping

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

const exportedPlaces = "time: {from: at, format: unix_ms}\ncell: cell\nactor: {from: at}\n"

// readExported returns a mapping, and its record that has x as some JSON.
func readExported(t *testing.T, settings, x string) (*Mapping, Record) {
	m, err := Parse([]byte(exportedPlaces + settings))
	if err != nil {
		t.Fatal(err)
	}
	record := m.NewRecord()
	if err := m.JSON().Read(fmt.Appendf(nil, `{"at": 1798761600000, "cell": "892a100d2c3ffff", "x": %s}`, x), record); err != nil {
		t.Fatal(err)
	}
	return m, record
}

func TestAConditionHoldsHoweverABooleanOrANumberIsSpelt(t *testing.T) {
	const truths, falsehoods = `true "True" "TRUE" "t" "Y" 1 "1.0"`, `false "False" "f" "no" 0`
	for _, c := range []struct{ condition, kept, skipped, misfits string }{
		{"not_in: [true]", falsehoods, truths, `"WAHR" 2`},
		{"in: [False]", falsehoods, truths, `"n/a"`},
		{"in: [yes]", `true "yes"`, `false "no"`, ""},
		{"not_in: [1]", `false 0 "t"`, `true 1 1.0`, ""},
		{"in: [Y]", `"Y"`, `"T" "y" 1`, ""},
		{"not_in: [-1, 2.0, '1.1']", `1 "1.10" "02"`, `-1.0 2 2.00 1.1`, ""},
	} {
		for want, values := range map[string]string{"<nil>": c.kept, ErrSkipped.Error(): c.skipped, "neither true nor false": c.misfits} {
			for x := range strings.FieldsSeq(values) {
				m, record := readExported(t, "kind: {always: RIDE_REQUEST}\nwhere: [{from: x, "+c.condition+"}]", x)
				if _, err := m.Shapes[0].Event(record, &event.Grid{Resolution: 9}, time.Time{}); !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("%s, for %s: got %v, want %s", c.condition, x, err, want)
				}
			}
		}
	}
}

func TestAnExportedCopyKeepsItsIdentity(t *testing.T) {
	const uuid = "8f14e45f-ceea-467f-a0e6-0b1f3c1d2a77"
	for x, want := range map[string]string{`"1042.0"`: "1042", "-7.0": "-7", `"` + strings.ToUpper(uuid) + `"`: uuid, `"007"`: "007", `"1.10"`: "1.10", `"AB"`: "AB"} {
		m, record := readExported(t, "kind: {always: RIDE_REQUEST}\nidentity: {name: r, id: x, as_written: true}", x)
		if source, _, err := m.Identity.Of(record, nil); string(source) != "r/"+want {
			t.Errorf("%s has the source %s, and not r/%s: %v", x, source, want, err)
		}
	}
}

func TestAnEventTakesAValuesPlaceAndScaleApart(t *testing.T) {
	grid := &event.Grid{Resolution: 9, Signals: event.Signals{{Name: "model", Keep: event.KeepLast}}}
	for top, own := range map[string]string{"from: x": "scale: 100", "scale: 100": "from: x"} {
		m, record := readExported(t, fmt.Sprintf("value: {%s}\nevents: {a: {signal: {always: model}, value: {%s}}}", top, own), "2")
		if e, err := m.Shapes[0].Event(record, grid, time.Time{}); e.Value() != 200 {
			t.Errorf("with %s at the top, the value is %d: %v", top, e.Value(), err)
		}
	}
}

func TestTwoEventsDoNotEachInheritTheFare(t *testing.T) {
	_, err := Parse([]byte(exportedPlaces + "fare: {from: x, unit: cents}\nevents: {request: {kind: {always: RIDE_REQUEST}}, trip: {kind: {always: TRIP_COMPLETED}}}"))
	if !strings.Contains(fmt.Sprint(err), "request and trip would each add") {
		t.Errorf("got %v", err)
	}
}
