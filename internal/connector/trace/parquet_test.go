package trace

import (
	"bytes"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

type parquetTrip struct {
	At      int64 `parquet:"at,timestamp(microsecond)"`
	Local   int64 `parquet:"local,timestamp(nanosecond:local)"`
	Dropoff *struct{ Lat, Lng float64 }
	Driver  uint64  `parquet:"driver"`
	Type    string  `parquet:"type,dict"`
	Fare    int32   `parquet:"fare,decimal(3:9)"`
	Stops   []int32 `parquet:"stops"`
}

const parquetMapping = `{time: {from: at, format: timestamp}, lat: dropoff.lat, lng: dropoff.lng, actor: {from: driver},
  kind: {from: type, values: {done: TRIP_COMPLETED, rated: skip}}, fare: {from: fare, unit: decimal}}`

// parquetTrips has several row groups, and pages that end at other rows in each column. Of ten rows, one is skipped and one has no position.
func parquetTrips(n int) []byte {
	var file bytes.Buffer
	w := parquet.NewGenericWriter[parquetTrip](&file, parquet.MaxRowsPerRowGroup(400), parquet.PageBufferSize(700))
	for i := range int64(n) {
		trip := parquetTrip{1e3 * (1801420200000 + i), 1e6 * (1801420200000 + i - 5*3600_000), &struct{ Lat, Lng float64 }{40.758, -73.9855}, 1<<63 + uint64(i), "done", int32(10 * i), nil}
		if i%10 == 3 {
			trip.Type = "rated"
		} else if i%10 == 7 {
			trip.Dropoff = nil
		}
		must(w.Write([]parquetTrip{trip}))
	}
	must(0, w.Close())
	return file.Bytes()
}

func openTrips(file []byte, settings string) (*Parquet, error) {
	return OpenParquet(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), must(mapping.Parse([]byte(settings))))
}

func TestParquetIsReadByItsTypes(t *testing.T) {
	file := parquetTrips(1000)
	for _, settings := range []string{parquetMapping, strings.Replace(parquetMapping, "from: at", "from: local, zone: America/New_York", 1)} {
		p := must(openTrips(file, settings))
		var events, misfits int
		for group := range p.Groups() {
			for record, err := range p.Read(group, event.Grid{Resolution: 9}) {
				i := record.Line - 1
				want := event.Event{Time: event.Millis(1801420200000 + i), Cell: 0x892a100d67bffff, Kind: event.TripCompleted, Actor: 1<<63 + uint64(i), FareCents: uint32(i)}
				if _, misfit := err.(*Misfit); misfit && i%10 == 7 {
					misfits++
				} else if events++; err != nil || record.Event != want {
					t.Fatalf("row %d gives %+v, %v", record.Line, record.Event, err)
				}
			}
		}
		if events != 800 || misfits != 100 {
			t.Errorf("got %d events and %d misfits", events, misfits)
		}
	}
	for place, want := range map[string]string{"stops": "a list", "rider": "the file's columns are at, local"} {
		if _, err := openTrips(file, strings.Replace(parquetMapping, "driver", place, 1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", place, err)
		}
	}
	if _, err := openTrips(file[:len(file)/2], parquetMapping); err == nil {
		t.Error("half a file is opened")
	}
}

// fastparquet wrote the files, with times="int96". The second has Snappy, two row groups, small pages, and no time in every seventh row.
func TestFastparquetsInt96TimesAreRead(t *testing.T) {
	const settings = "{time: {from: at, format: timestamp}, lat: lat, lng: lng, actor: {from: who}, kind: {always: RIDE_REQUEST}}"
	for name, want := range map[string]int{"fastparquet-int96": 3, "fastparquet-int96-pages": 60} {
		p, rows := must(openTrips(must(os.ReadFile("testdata/"+name+".parquet")), settings)), 0
		for group := range p.Groups() {
			for record, err := range p.Read(group, event.Grid{Resolution: 9}) {
				if rows++; (err != nil) != (rows%7 == 0) || err == nil && record.Time != event.Millis(1801420200000+rows-1) {
					t.Errorf("row %d of %s gives %+v, %v", rows, name, record.Event, err)
				}
			}
		}
		if rows != want {
			t.Errorf("%s gives %d rows of %d", name, rows, want)
		}
	}
}
