package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Version 3 made an event of the row at 0,0, and a dead letter of the actor 2.0, which is the earliest.
// So its replay began with the second row, and it stored the first two as one batch.
func TestAFileThatAnEarlierReleaseReadOtherwiseIsFinishedAndCountsOnce(t *testing.T) {
	long(t)
	c := newCluster(t)
	const timesSquare, atSea = "892a100d67bffff", "89754e64993ffff"
	start := time.Now().UTC().Truncate(time.Second).Add(-10 * time.Second)
	now := start.UnixMilli()
	for i, run := range []struct {
		first int64
		flags []string
	}{{now, nil}, {1546300800000, []string{"--replay", "--start", start.Format(time.RFC3339)}}} {
		s := earlierSending{
			batch: batch{Source: fmt.Sprint("rides-", i), Events: []event{
				{TimeMs: now + 1000, Cell: atSea, Kind: "RIDE_REQUEST", Actor: 0},
				{TimeMs: now, Cell: timesSquare, Kind: "RIDE_REQUEST", Actor: 1}}},
			file: fmt.Sprintf("time_ms,lat,lng,kind,actor\n%d,0,0,RIDE_REQUEST,0\n%d,40.758,-73.9855,RIDE_REQUEST,1\n"+
				"%d,40.758,-73.9855,RIDE_REQUEST,2.0\n%d,40.758,-73.9855,RIDE_REQUEST,3\n", run.first+1000, run.first, run.first-5000, run.first+2000),
		}
		c.send(new(ledger), east, s.batch)
		for range 2 {
			args := []string{"send", "-", "--source", s.Source, "--dead-letters", os.DevNull, "--region", east, "--dir", c.dir}
			again := execute(s.file, append(args, run.flags...)...)
			if got := c.totalsSoFar(timesSquare).RideRequest; int(got) != 3*(i+1) || again.err != nil {
				t.Fatalf("with %v the cluster counts %d of %d; send gave\n%s", run.flags, got, 3*(i+1), again)
			}
		}
	}
}

func TestAReplayHoldsNoEventBehindALaterRow(t *testing.T) {
	long(t)
	c := newCluster(t)
	file := filepath.Join(t.TempDir(), "unsorted.csv")
	must(t, os.WriteFile(file, fmt.Appendf(nil, "time,cell,kind,actor\n2019-06-01T23:00:00Z,%s,RIDE_REQUEST,1\n"+
		"2019-06-01T22:00:01Z,%[1]s,RIDE_REQUEST,2\n2019-06-01T22:00:00Z,%[1]s,RIDE_REQUEST,3\n", cells[0]), 0o600))
	background(t, "send", file, "--replay", "--dir", c.dir)
	eventually(t, "the events that are due", func() error {
		got := c.totalsSoFar(cells[0]).RideRequest
		return unless(got == 2, "%d events are stored, and 2 are due", got)
	})
}

func TestFilesWhoseRecordsCarryTheirIdentityOrSeveralEvents(t *testing.T) {
	long(t)
	c := newCluster(t)
	const twoEvents = "time: {from: at, format: unix_ms}\ncell: cell\nkind: {always: RIDE_REQUEST}\nactor: {from: n}\nevents: {all: {}, high: {where: [{from: n, min: 3}]}}\n"
	byPlace, byFields := fileWith(t, "m.yaml", twoEvents), fileWith(t, "m.yaml", twoEvents+"identity: {name: rows, source: cell, seq: n}")
	for i, test := range []struct {
		flags []string
		want  uint64
	}{
		{[]string{"--mapping", byPlace, "--allow-repeats"}, 6 + 4},
		{[]string{"--mapping", byFields}, 4 + 2},
		{[]string{"--mapping", byFields, "--allow-repeats", "--replay", "--start", time.Now().Format(time.RFC3339)}, 4 + 4},
	} {
		r := &rides{t: t, cluster: c, cell: cells[i]}
		rows := strings.NewReplacer("_", fmt.Sprintf("\n%d,%s,", time.Now().UnixMilli(), r.cell)).Replace
		for _, text := range []string{"at,cell,n_3_1_2_3", "at,cell,n_4_3", "at,cell,n_4_3"} {
			c.run(append([]string{"send", fileWith(t, "rows.csv", rows(text))}, test.flags...)...)
		}
		if i == 0 {
			for _, other := range []string{byFields, fileWith(t, "m.yaml", strings.Replace(twoEvents, "all: {}", "all: {}, again: {}", 1))} {
				fails(t, "twice", "send", fileWith(t, "rows.csv", rows("at,cell,n_4_3")), "--mapping", other, "--dir", c.dir)
			}
		}
		if i == 1 {
			for _, other := range []string{twoEvents, twoEvents + "identity: {name: other, source: cell, seq: n}", twoEvents + "identity: {name: rows, id: n}",
				strings.Replace(twoEvents, "all: {}, high", "every: {}, top", 1) + "identity: {name: rows, source: cell, seq: n}"} {
				fails(t, "twice", "send", fileWith(t, "rows.csv", rows("at,cell,n_4_3")), "--mapping", fileWith(t, "m.yaml", other), "--dir", c.dir, "--region", west)
			}
			reused := rows("at,cell,n_5_6") + fmt.Sprintf("\n%d,%s,6", time.Now().UnixMilli(), r.cell)
			fails(t, "lines 3 and 4 have one identity, and make different events; nothing was sent", "send", fileWith(t, "rows.csv", reused), "--mapping", byFields, "--dir", c.dir)
		}
		r.counted(test.want)
	}
}
