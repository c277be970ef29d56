package bench

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/bench/plain"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

func missedGates(r *Report) (names []string) {
	for _, g := range gatesOf(r) {
		if !g.Pass {
			names = append(names, g.Name)
		}
	}
	return names
}

// recordOfReads makes 100 wide reads a second for a minute. Each takes 10 ms, unless change says otherwise.
func recordOfReads(change func(read *endedRead, second, i int)) *Record {
	record := recordOf(0, nil)
	r := &run{traffic: new(traffic.Traffic)}
	r.traffic.Reschedule(record.Schedule)
	r.meter.startAt(r.start())
	for second := range 60 {
		for i := range 100 {
			due := r.start().Add(time.Duration(second) * time.Second)
			read := endedRead{timing: manyReadTime, due: due, ended: due.Add(10 * time.Millisecond), cells: manyReadCells}
			change(&read, second, i)
			r.recordRead(read)
		}
	}
	record.Slots = r.meter.export(r.end())
	return record
}

func TestSlowHostsMayCostNoRead(t *testing.T) {
	for want, c := range map[string]struct {
		reads   int // so many in one second are changed
		change  func(*endedRead)
		refused int64
		idle    bool
	}{
		"":                     {reads: 100, change: func(r *endedRead) { r.ended = r.due.Add(480 * time.Millisecond) }},
		"many_read_p99_ms":     {reads: 20, change: func(r *endedRead) { r.ended = r.due.Add(520 * time.Millisecond) }},
		"reads_failed":         {reads: 1, change: func(r *endedRead) { r.err = io.EOF }},
		"reads_partial":        {reads: 1, change: func(r *endedRead) { r.Partial = true }},
		"max_watermark_age_ms": {reads: 1, change: func(r *endedRead) { r.WatermarkMs = r.due.UnixMilli() - 2100 }},
		"reads_refused":        {refused: 1},
		"hosts_not_slowed":     {idle: true},
	} {
		record := recordOfReads(func(read *endedRead, second, i int) {
			if second == 30 && i < c.reads {
				c.change(read)
			}
		})
		record.Load.Scenario, record.ReadsRefused = SlowHosts, c.refused
		if !c.idle {
			record.NeighbourShare = 0.33
		}
		if missed := missedGates(newAnalysis(record).report()); want == "" && missed != nil || want != "" && !slices.Equal(missed, []string{want}) {
			t.Errorf("missed %q, not %q", missed, want)
		}
	}
}

func TestTheShareOfBadReadsIsGivenForEachTenSeconds(t *testing.T) {
	r := newAnalysis(recordOfReads(func(read *endedRead, second, i int) {
		if second == 19 && i < 3 {
			read.Answer = plain.Answer{Partial: true}
		} else if second == 20 && i < 2 {
			read.err = io.EOF
		}
	})).report()
	var shares []float64
	for _, f := range r.Series {
		shares = append(shares, f.BadReadShare)
	}
	if !slices.Equal(shares, []float64{0, 0.003, 0.002, 0, 0, 0}) || r.BadReadShare != 0.005 || r.ReadsDue != 6000 {
		t.Errorf("of %d reads, the shares are %v, and the worst is %v", r.ReadsDue, shares, r.BadReadShare)
	}
}

func TestAChangingTenthOfTheHostsIsSlowed(t *testing.T) {
	slowedAt := func(second int64) (hosts []int) {
		for host := range 22 {
			if (Neighbour{Host: host, Hosts: 22, Seed: 7}).slowed(time.Unix(second, 0)) {
				hosts = append(hosts, host)
			}
		}
		return hosts
	}
	if first, next := slowedAt(1000), slowedAt(1010); len(first) != 2 || len(next) != 2 || !slices.Equal(first, slowedAt(1009)) || slices.Equal(first, next) {
		t.Errorf("the slowed hosts are %v, and then %v", first, next)
	}
}

func TestOnlyReadsRefusedForOverloadAreCounted(t *testing.T) {
	refused, found := refusedIn([]byte(`twinsurge_requests_total{method="GetCell",node="a",outcome="ok",region="east"} 50
twinsurge_requests_total{method="GetCell",node="a",outcome="overloaded",region="east"} 3
twinsurge_requests_total{method="ReadCells",node="a",outcome="overloaded",region="east"} 1e+06
twinsurge_requests_total{method="Send",node="a",outcome="overloaded",region="east"} 70
`))
	if refused != 1_000_003 || !found {
		t.Errorf("got %d, %v", refused, found)
	}
	if _, found := refusedIn([]byte("404 page not found")); found {
		t.Error("a page without metrics passed for a node that refused nothing")
	}
}

func TestListsOfCores(t *testing.T) {
	if cores, err := parseCores("8,0-2,2"); err != nil || !slices.Equal(cores, []int{0, 1, 2, 8}) {
		t.Errorf("got %v, %v", cores, err)
	}
	for _, bad := range []string{"", "3-1", "-1", "0-", "a", "0-99999999999"} {
		if _, err := parseCores(bad); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
