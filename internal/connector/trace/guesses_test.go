package trace

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

// outcomeOf gives the number of events and actors, or the first error. In the text, _ stands for a time and a cell.
func outcomeOf(settings, text string) string {
	grid := event.Grid{Resolution: 9, Products: event.Products{"pool", "xl"}}
	m, err := mapping.Parse([]byte("{cell: cell, " + settings + "}"))
	if err == nil {
		err = m.CheckGrid(grid)
	}
	if err != nil {
		return err.Error()
	}
	text = strings.NewReplacer("{_", `{"at": 1801402200, "cell": "892a100d2c3ffff"`, "_,", "1801402200,892a100d2c3ffff,", "_\t", "1801402200\t892a100d2c3ffff\t").Replace(text)
	events, actors := 0, map[uint64]bool{}
	for record, err := range Read(strings.NewReader(text), m, grid) {
		if err != nil {
			return err.Error()
		}
		events++
		actors[record.Actor] = true
	}
	return fmt.Sprintf("%d events of %d actors", events, len(actors))
}

func TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt(t *testing.T) {
	const (
		timed   = "time: {from: at, format: unix_s}, "
		asked   = timed + "kind: {always: RIDE_REQUEST}, "
		plain   = asked + "actor: {from: who}, "
		guests  = asked + "actor: {from: [who, x], format: string}, "
		joined  = `time: {from: at, format: "%m/%d/%Y %H%M", zone: UTC}, kind: {always: RIDE_REQUEST}, actor: {from: who}`
		heading = "at,cell,who,x\n"
		notes   = "at\tcell\twho\tx\n_\t1\t\"wait\n_\t2\tnone\n_\t3\t28\"\n"
		marks   = heading + "_,\\N,a\n_,\\N,b\n"
	)
	for _, c := range [][3]string{
		{joined, "at,cell,who\n01/31/2027 130,892a100d2c3ffff,1", "leading zeros"},
		{joined, "at,cell,who\n01/31/2027 0130,892a100d2c3ffff,1", "1 events"},
		{plain, notes, "quotes: none"},
		{plain + "quotes: none", notes + "_\t4\tat \"Joe's\" bar", "4 events"},
		{plain + "quotes: csv", notes, "1 events"},
		{plain, heading + "_,1,\"two\nlines, one comma\"\n", "1 events"},
		{plain + "where: [{from: x, in: [2]}]", heading + "_,1,2.000\n", "list it as it is written"},
		{plain + "where: [{from: x, in: [2, 2.000]}]", heading + "_,1,2.000\n_,1,3.000\n", "1 events"},
		{plain + "where: [{from: x, in: [2, 2.5]}]", heading + "_,1,02\n_,1,25\n_,1,2.50\n", "line 4"},
		{plain + `where: [{from: x, in: ["1.1"]}]`, heading + "_,1,1.10\n_,1,1.1\n", "1 events"},
		{guests, marks, "nulls"},
		{guests + `nulls: ['\N']`, marks, "2 events of 2 actors"},
		{guests + "nulls: []", marks, "2 events of 1 actors"},
		{plain + "where: [{from: x, missing: skip}]", heading + "_,1,NULL\n", "nulls"},
		{plain, "at,cell,street,who,x\n_,Main St,4,17,\n", "trailing_separators"},
		{plain, "at,cell,street,who,x\n_,Main St,17,none,\n", "trailing_separators"},
		// The street is "Main St,east", so riders 17 and 18 would both be read as "east".
		{asked + "actor: {from: who, format: string}, where: [{from: street, not_in: [test]}]",
			"at,cell,street,who,x\n_,Main St,east,17,\n_,Main St,east,18,\n", "trailing_separators"},
		{plain + "identity: {name: r, id: x}", heading + "_,1,7\n_,1,7.000\n", "as_written"},
		{plain + "identity: {name: r, id: x, as_written: true}", heading + "_,1,7\n_,1,7.000\n", "2 events"},
		{plain, heading + "_,1,250,\n", "trailing_separators"},
		{plain + "trailing_separators: true", heading + "_,1,250,\n", "1 events"},
		{plain + `where: [{from: "@group", not_in: [test]}]`, `{_, "who": 1, "@group": "test"}` + "\n" + `{_, "who": 1, "@group": "nyc"}`, "1 events"},
		{plain + `where: [{from: "test?", in: [a]}]`, `{_, "who": 1, "tests": "a", "test?": "b"}`, "backslash"},
		{plain + `where: [{from: 'test\?', in: [a]}]`, `{_, "who": 1, "tests": "a", "test?": "b"}`, "0 events"},
		{plain + "product: {values: {pool: pool, xl: skip}}, events: {e: {product: {from: x}}}", heading + "_,1,pool\n_,2,xl\n", "1 events"},
		{plain + "product: {values: {pool: xl}}, events: {e: {product: {from: x}}}", heading, "its own values"},
		{timed + "actor: {from: who}, kind: {values: {a: RIDE_REQUEST}}, fare: {unit: cents}, events: {e: {kind: {from: x}}}", heading + "_,1,a\n", "1 events"},
		{asked + "actor: {for: {RIDE_REQUEST: who}}, events: {e: {actor: {from: x}}}", heading, "its own actor.for"},
		{asked + "actor: {for: {RIDE_REQUEST: who}}, events: {e: {actor: {from: x, for: {}}}}", heading + "_,1,1\n_,1,2\n", "2 actors"},
	} {
		if got := outcomeOf(c[0], c[1]); !strings.Contains(got, c[2]) {
			t.Errorf("%s\nreads %q as\n%s, want %s", c[0], c[1], got, c[2])
		}
	}
}

func TestAnAlternativeInAParquetListIsRefused(t *testing.T) {
	type rider struct {
		ID int64 `parquet:"id"`
	}
	type row struct {
		At     int64   `parquet:"at"`
		Cell   string  `parquet:"cell"`
		Riders []rider `parquet:"riders,list"`
	}
	var file bytes.Buffer
	must(0, parquet.Write(&file, []row{{}}))
	m := must(mapping.Parse([]byte("{time: {from: at, format: unix_s}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: [riders.0.id, at]}}")))
	if _, err := OpenParquet(fileOf(file.String()), m); err == nil || !strings.Contains(err.Error(), "a list or a map") {
		t.Errorf("got %v", err)
	}
}

func TestRowsThatEndInACommaAfterTheirPlaceAreRead(t *testing.T) {
	m := must(mapping.Parse([]byte("{time: {from: at, format: unix_s}, lat: lat, lng: lng, kind: {always: RIDE_REQUEST}, actor: {from: rider, format: string}, trailing_separators: true}")))
	text := "at,rider,lat,lng,speed\n1801420200,r7,40.7581,-73.9855,12.5,\n1801420201,r8,40.7582,-73.9856,13.5,\n"
	var events int
	for _, err := range Read(strings.NewReader(text), m, event.Grid{Resolution: 9}) {
		if events++; err != nil {
			t.Error(err)
		}
	}
	if events != 2 {
		t.Errorf("two rows made %d events", events)
	}
}
