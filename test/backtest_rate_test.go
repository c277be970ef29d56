package test

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
)

type fleetRow struct {
	TimeMs    int64   `parquet:"time_ms"`
	Lat       float64 `parquet:"lat"`
	Lng       float64 `parquet:"lng"`
	Kind      string  `parquet:"kind,dict"`
	Actor     uint64  `parquet:"actor"`
	FareCents uint32  `parquet:"fare_cents"`
}

// fleetRows has drivers cross a city of about 15,000 cells and ping every 4 s, while riders ask at a few hotspots.
func fleetRows(drivers, seconds int) (rows []fleetRow) {
	type driver struct {
		lat, lng, north, east float64
		id                    uint64
		busy                  int
	}
	fleet := make([]driver, drivers)
	for i := range fleet {
		fleet[i] = driver{rand.NormFloat64() / 18, rand.NormFloat64() / 18, rand.NormFloat64() / 5000, rand.NormFloat64() / 5000, rand.Uint64N(1 << 40), i % 2}
	}
	hotspots := append([]driver(nil), fleet[:40]...)
	for n := range drivers * seconds / 4 {
		d := &fleet[n%drivers]
		d.lat += d.north
		d.lng += d.east
		row := fleetRow{1801420200000 + int64(4000*n/drivers), 40.73 + d.lat, -73.95 + d.lng, kinds[d.busy], d.id, 0}
		if rand.IntN(170) == 0 {
			d.north, d.east = rand.NormFloat64()/5000-d.lat/1000, rand.NormFloat64()/5000-d.lng/1000
			if d.busy ^= 1; d.busy == 0 {
				row.Kind, row.FareCents = "TRIP_COMPLETED", 500+rand.Uint32N(5000)
			}
		}
		if rows = append(rows, row); rand.IntN(70) == 0 {
			at := hotspots[rand.IntN(1+rand.IntN(len(hotspots)))]
			rows = append(rows, fleetRow{row.TimeMs, 40.73 + at.lat + rand.NormFloat64()/80, -73.95 + at.lng + rand.NormFloat64()/80, "RIDE_REQUEST", rand.Uint64N(1 << 40), 0})
		}
	}
	return rows
}

func TestBacktestRate(t *testing.T) {
	if os.Getenv("TWINSURGE_RATES") == "" {
		t.Skip("a measurement: set TWINSURGE_RATES")
	}
	file := filepath.Join(t.TempDir(), "events.parquet")
	measure := func(name string, rows []fleetRow, flags ...string) {
		must(t, parquet.WriteFile(file, rows, parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(1<<20)))
		for _, cores := range []string{"1", "1", "1", ""} {
			cmd, began := exec.Command(binary, append([]string{"backtest", file, "--out", file + ".out"}, flags...)...), time.Now()
			cmd.Env = append(os.Environ(), "GOMAXPROCS="+cores)
			out, err := cmd.CombinedOutput()
			must(t, unless(err == nil, "%v: %s", err, out))
			events, cpu := float64(len(rows)), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()
			t.Logf("%s, GOMAXPROCS=%s: %.0f events a second, and %.0f for each CPU-second", name, cores, events/time.Since(began).Seconds(), events/cpu.Seconds())
		}
	}
	measure("a day of 500 drivers", fleetRows(500, 86400))
	hour := fleetRows(20_000, 3600)
	measure("an hour of 20,000", hour)
	measure("under three policies", hour, "--ping-life", "30s", "--policy", "default", "--policy", "../deploy/policies/city.json", "--policy", "../deploy/policies/even.json")
	rand.Shuffle(len(hour), func(i, j int) { hour[i], hour[j] = hour[j], hour[i] })
	measure("shuffled", hour)
}
