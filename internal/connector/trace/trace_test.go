package trace

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

func readAll(input string) ([]Record, error) {
	return readBy(mapping.Native(), input)
}

func fileOf(content string) *io.SectionReader {
	return io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
}

func readBy(m *mapping.Mapping, input string) (records []Record, _ error) {
	text, err := Load{}.text(fileOf(input), io.Discard)
	if err != nil {
		return nil, err
	}
	for record, err := range Read(text, m, event.Grid{Resolution: 9}) {
		if err != nil {
			return records, err
		}
		records = append(records, record)
	}
	return records, nil
}

const (
	asJSON = `
{"time_ms": 1798761600123, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "actor": "18446744073709551615", "fare_cents": null}

{"time": "2027-01-01T01:00:01+01:00", "lat": 37.775938728915946, "lng": -122.41795063018799, "kind": "trip_completed", "actor": 7, "fare_cents": 1250}
`
	asCSV = "\ufeff" + `Kind,actor,time_ms,cell,lat,lng,fare_cents
RIDE_REQUEST,18446744073709551615,1798761600123,892a100d2c3ffff,,,"
"
TRIP_COMPLETED, 7,1798761601000,,37.775938728915946,-122.41795063018799,1250`
)

func TestBothFormatsGiveTheSameRecords(t *testing.T) {
	want := []Record{
		{event.Event{Time: 1798761600123, Cell: 0x892a100d2c3ffff, Kind: event.RideRequest, Actor: 1<<64 - 1}, 2, 0, false, "", 0},
		{event.Event{Time: 1798761601000, Cell: 0x8928308280fffff, Kind: event.TripCompleted, Actor: 7, FareCents: 1250}, 4, 1, false, "", 0},
	}
	for _, input := range []string{asJSON, asCSV} {
		if got, err := readAll(input); err != nil || !slices.Equal(got, want) {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
}

func TestBadRecordIsNamedByLine(t *testing.T) {
	const headings, good = "time_ms,lat,lng,kind,actor,fare_cents\n", "1798761600000,0,1,DRIVER_BUSY,1,\n"
	for input, want := range map[string]string{
		headings + good + "1,91,0,DRIVER_BUSY,1,":                          `line 3: lat: "91"`,
		headings + good + "1,NaN,0,DRIVER_BUSY,1,":                         `line 3: lat: "NaN"`,
		headings + "1,0,0,TAXI,1,":                                         `line 2: kind: "TAXI"`,
		headings + "1,0,0,DRIVER_BUSY,,":                                   "line 2: actor: it is missing",
		headings + "1,0,0,DRIVER_BUSY,1,4294967296":                        "line 2: fare_cents",
		headings + good + good + "1,0":                                     "line 4: wrong number of fields",
		headings + good + `"` + strings.Repeat(good, 1e5):                  "line 3: a record is over",
		"kind,actor,time_ms,cell,fare\n":                                   "line 1: fare: unknown field",
		"kind,actor,actor\n":                                               "line 1: two columns have the heading",
		`{"time_ms": 1, "rider_id": 1}`:                                    "line 1: rider_id: unknown field",
		`{"time_ms": 1, "kind": "DRIVER_BUSY", "cell": "882a100d2dfffff"}`: "line 1: cell: 882a100d2dfffff has resolution 8",
		good:                     "line 1: expected a JSON object, or CSV headings",
		asJSON + `{"time_ms": 1`: "line 5: not a JSON object",
		`{"time_ms": 1, "kind": "DRIVER_BUSY", "cell": "12"}`: `line 1: cell: "12" is not an H3 cell`,
		`{"time": "yesterday", "kind": "DRIVER_BUSY"}`:        `line 1: time: "yesterday"`,
	} {
		if _, err := readAll(input); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q: got %v, want %s", input, err, want)
		}
	}
}

// A mapping's columns may stand in for a file's headings, whose row is then a dead letter.
func TestARecordsPlaceIsTheSameWithAndWithoutColumns(t *testing.T) {
	const settings = "{time: {from: at, format: unix_s}, cell: h3, actor: {from: who}, kind: {from: type, values: {ride: RIDE_REQUEST}}"
	const rows = "1798761600,892a100d2c3ffff,7,taxi\n1798761600,892a100d2c3ffff,8,ride\n"
	for _, c := range []struct{ columns, headings string }{
		{"", "at,h3,who,type\n"},
		{", columns: [at, h3, who, type]", "at,h3,who,type\n"},
		{", columns: [at, h3, who, type]", "When,H3 cell,Rider,What\n"},
		{", columns: [at, h3, who, type]", ""},
	} {
		m, err := mapping.Parse([]byte(settings + c.columns + "}"))
		if err != nil {
			t.Fatal(err)
		}
		var places []uint64
		for record, err := range Read(strings.NewReader(c.headings+rows), m, event.Grid{Resolution: 9}) {
			if err == nil {
				places = append(places, record.Place)
			}
		}
		if !slices.Equal(places, []uint64{1}) {
			t.Errorf("%+v: the second record's place is %v", c, places)
		}
	}
}

// A record's place is its seq, so a file that is sent under both mappings must have the same under each.
func TestAHeadingThatBeginsWithADigitTakesNoPlace(t *testing.T) {
	const settings = "{time: {from: at, format: unix_s}, cell: h3, actor: {from: who}, kind: {from: type, values: {ride: RIDE_REQUEST}}"
	firstEvent := func(heading, columns string) (Record, error) {
		m, err := mapping.Parse([]byte(settings + columns + "}"))
		if err != nil {
			t.Fatal(err)
		}
		file := "at,h3,who,type," + heading + "\n1798761600,892a100d2c3ffff,8,ride,\n"
		for record, err := range Read(strings.NewReader(file), m, event.Grid{Resolution: 9}) {
			if _, misfit := err.(*Misfit); !misfit {
				return record, err
			}
		}
		t.Fatal("the file has no event")
		return Record{}, nil
	}
	for heading, couldBeData := range map[string]bool{"2nd stop": false, "2026": false, "-1h": false, "NaN": false, "5": true, " 892a100d2c3ffff": true} {
		without, refused := firstEvent(heading, "")
		with, err := firstEvent(heading, ", columns: [at, h3, who, type, stop]")
		if err != nil || refused != nil || (with.Place == 1) != couldBeData || with.Place != without.Place {
			t.Errorf("%q: the place is %d without columns (%v), and %d with them (%v)", heading, without.Place, refused, with.Place, err)
		}
	}
}

func TestOnlyALastLineThatMayBeUnfinishedIsLeft(t *testing.T) {
	for input, want := range map[string]int{"": 0, "a,b\n1,2\n": 0, "a,b\n1,2": 3, "a,b\r\n1,2\r": 4, "a\n12": 2, "a,": 2, "{}\n ": 0, "{}\n{}": 0, "\ufeff{}": 0, "{}\n{\"a\": 1": 7} {
		text := must(Load{Source: "growing"}.text(fileOf(input), io.Discard))
		kept := must(io.ReadAll(text))
		if left := text.(*finishedLines).unfinished; left != want || string(kept) != strings.TrimPrefix(input[:len(input)-want], "\ufeff") {
			t.Errorf("%q: got %q and %d", input, kept, left)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(asJSON)
	f.Add(asCSV)
	f.Fuzz(func(t *testing.T, input string) {
		records, _ := readAll(input)
		for _, r := range records {
			if !r.Cell.Valid() || r.Kind >= event.Kinds || r.Line < 1 {
				t.Fatalf("accepted %+v", r)
			}
		}
	})
}
