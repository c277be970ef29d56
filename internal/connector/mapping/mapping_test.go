package mapping

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fromGuide returns the guide's examples in one language.
func fromGuide(language string) (blocks []string) {
	for _, m := range regexp.MustCompile("(?s)```"+language+"\n(.*?)\n```").FindAllSubmatch(must(os.ReadFile("../../../docs/guides/mapping.md")), -1) {
		blocks = append(blocks, string(m[1]))
	}
	return blocks
}

var testGrid = event.Grid{Resolution: 9, Products: event.Products{"pool", "xl"}}

func eventIn(m *Mapping, object string) (event.Event, error) {
	record := m.NewRecord()
	if err := m.JSON().Read([]byte(object), record); err != nil {
		return event.Event{}, err
	}
	return m.Shapes[0].Event(record, &testGrid, time.Time{})
}

// The actors were worked out with sha256sum.
func TestTheGuidesExamples(t *testing.T) {
	const timesSquare, at = 0x892a100d67bffff, 1801420200000
	rides, taxis := must(Parse([]byte(fromGuide("yaml")[0]))), must(Parse([]byte(fromGuide("yaml")[1])))
	want := event.Event{Time: at + 250, Cell: timesSquare, Kind: event.RideRequest, Actor: 0xe80530d9bd5c8c63}
	for _, object := range []string{fromGuide("json")[0], strings.Replace(fromGuide("json")[0], "8f14e45f-", "8F14E45F", 1)} {
		if got := must(eventIn(rides, object)); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	row := taxis.NewRecord()
	must(0, must(taxis.Table(taxis.Columns)).Row(strings.Split(fromGuide("csv")[0], ","), row))
	want = event.Event{Time: at, Cell: timesSquare, Kind: event.TripCompleted, Actor: 0x599463ea77eb645c, FareCents: 1250}
	if got := must(taxis.Shapes[0].Event(row, &testGrid, time.Time{})); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestARecordThatDoesNotFitIsNamedByPlace(t *testing.T) {
	m, good := must(Parse([]byte(fromGuide("yaml")[0]))), fromGuide("json")[0]
	for _, c := range [][3]string{
		{"ride.requested", "ride.cancelled", `type: "ride.cancelled" is not among`},
		{"ride.requested", "app.opened", ErrSkipped.Error()},
		{"ride.requested", "driver.online", "driver.id: it is missing"},
		{`"ride.requested"`, `"ride.finished", "driver": {"id": "8f14e45fceea467fa0e60b1f3c1d2a77"}`, "fare.total: it is missing"},
		{".250Z", "", `at: "2027-01-31T18:30:00" is not a time`},
		{`"lon"`, `"lng"`, "pickup.lon: it is missing"},
		{"40.758", "140.758", `pickup.lat: "140.758" is not degrees`},
		{"8f14e45f-", "", "rider.id: \"ceea"},
		{"}}", "}", "not a JSON object"},
	} {
		if _, err := eventIn(m, strings.Replace(good, c[0], c[1], 1)); err == nil || !strings.HasPrefix(err.Error(), c[2]) {
			t.Errorf("with %s for %s: got %v, want %s", c[1], c[0], err, c[2])
		}
	}
}

func TestAProductIsMappedOrRefused(t *testing.T) {
	const byValues = `product: {from: car, values: {van: xl, sedan: default, bike: skip, "": pool}}`
	for _, c := range []struct{ product, car, want string }{
		{byValues, `"van"`, "xl"}, {byValues, `"sedan"`, ""}, {byValues, `null`, "pool"},
		{byValues, `"bike"`, ErrSkipped.Error()}, {byValues, `"xl"`, `car: "xl" is not among`},
		{"product: {from: car}", `"pool"`, "pool"}, {"product: {from: car}", `"lux"`, `car: "lux" is not declared`},
		{"product: {from: cat}", `"pool"`, "cat: it is missing"}, {"product: {always: xl}", `"pool"`, "xl"}, {"", `"pool"`, ""},
	} {
		m := must(Parse([]byte(fromGuide("yaml")[0] + "\n" + c.product)))
		e, err := eventIn(m, strings.Replace(fromGuide("json")[0], "{", `{"car": `+c.car+",", 1))
		if err == nil && testGrid.Products.Name(e.Cell.Product()) != c.want || err != nil && (len(c.want) < 5 || !strings.HasPrefix(err.Error(), c.want)) {
			t.Errorf("%+v: got product %d, %v", c, e.Cell.Product(), err)
		}
	}
	if m := must(Parse([]byte(fromGuide("yaml")[0] + "\n" + byValues))); m.CheckGrid(testGrid) != nil || m.CheckGrid(event.Grid{Products: event.Products{"pool"}}) == nil {
		t.Error("a mapping is not held to the cluster's products")
	}
}

func TestAMappingLeavesNothingToBeGuessed(t *testing.T) {
	rides, taxis := fromGuide("yaml")[0], fromGuide("yaml")[1]
	for _, c := range [][4]string{
		{rides, "lng:", "lon:", "field lon not found"},
		{rides, ", format: rfc3339", "", "time.format"},
		{rides, ": DRIVER_BUSY", ": BUSY", `"BUSY" is not a kind`},
		{rides, "  from: driver.id\n", "", "give actor.from"},
		{rides, ", unit: decimal", "", "fare.unit"},
		{taxis, ", zone: America/New_York", "", "time.zone"},
		{taxis, "America/New_York", "Local", "time.zone"},
		{taxis, "%I", "%q", "time.format"},
		{taxis, "always: TRIP_COMPLETED", "always: skip", "not a kind"},
	} {
		if _, err := Parse([]byte(strings.Replace(c[0], c[1], c[2], 1))); err == nil || !strings.Contains(err.Error(), c[3]) {
			t.Errorf("with %q for %q: got %v, want %s", c[2], c[1], err, c[3])
		}
	}
	if _, err := must(Parse([]byte(taxis))).Table([]string{"dropoff_time", "medallion", "lat", "lng", "amount"}); err == nil {
		t.Error("a column that the mapping names may be absent")
	}
}

func TestNumbersAreReadExactly(t *testing.T) {
	for _, c := range [][2]string{{"unix_s", "1798761600.123"}, {"unix_s", "1.798761600123E9"}, {"unix_ms", "1798761600123"},
		{"unix_us", "1798761600123999"}, {"unix_ns", "1798761600123999999"}} {
		if got, err := timeFormats[c[0]](c[1]); got != 1798761600123 {
			t.Errorf("%v is %d, %v", c, got, err)
		}
	}
	for text, want := range map[string]uint32{"0.29": 29, "1.005": 101, ".5": 50, "7": 700, "42949672.95": 1<<32 - 1} {
		if got, err := fareUnits["decimal"](text); got != want || err != nil {
			t.Errorf("%s is %d cents, %v", text, got, err)
		}
	}
	for _, text := range []string{"-1", "42949672.96", "1e999", "1.2.3", ".", "1x1"} {
		if got, err := fareUnits["decimal"](text); err == nil {
			t.Errorf("%s is %d cents", text, got)
		}
	}
	if _, err := actorFormats["string"](`{"id": 7}`); err == nil {
		t.Error("an object passes for an ID")
	}
}

func FuzzEvent(f *testing.F) {
	m := must(Parse([]byte(fromGuide("yaml")[0])))
	f.Add(fromGuide("json")[0])
	f.Fuzz(func(t *testing.T, object string) {
		for _, m := range []*Mapping{m, Native()} {
			if e, err := eventIn(m, object); err == nil && e.Check(testGrid) != nil {
				t.Errorf("accepted %+v", e)
			}
		}
	})
}
