package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A file is sent with --dead-letters. The name that made the dead letters is then added to the mapping, and the file is sent again.
func TestAFileThatIsSentAgainWithAMendedMappingCountsOnce(t *testing.T) {
	long(t)
	c := newCluster(t)
	dir := t.TempDir()
	write := func(name, text string) string {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	var lines strings.Builder
	for i := range 1000 {
		kind, cell := "ride.requested", cells[0]
		if i%10 == 0 {
			kind, cell = "driver.online", cells[1]
		}
		fmt.Fprintf(&lines, `{"at": %d, "h3": %q, "type": %q, "who": %d}`+"\n", time.Now().Unix(), cell, kind, i)
	}
	const settings = `{time: {from: at, format: unix_s}, cell: h3, actor: {from: who}, kind: {from: type, values: {ride.requested: RIDE_REQUEST%s}}}`
	file, letters := write("events.ndjson", lines.String()), filepath.Join(dir, "dead")
	c.run("send", file, "--dead-letters", letters, "--mapping", write("first.yaml", fmt.Sprintf(settings, "")))
	must(t, unless(c.totalsSoFar(cells[0]).RideRequest == 900, "the first run did not store the 900 rides"))
	again := execute("", "send", file, "--dir", c.dir, "--dead-letters", letters, "--mapping", write("second.yaml", fmt.Sprintf(settings, ", driver.online: DRIVER_AVAILABLE")))
	if got := c.totalsSoFar(cells[0]).RideRequest; got != 900 || again.err != nil || c.totalsSoFar(cells[1]).DriverAvailable != 100 {
		t.Errorf("the file has 900 ride requests, and the cluster counts %d; the second run gave\n%s", got, again)
	}
}

// The file's writer has flushed only part of the last row when send first runs.
func TestAGrowingFilesUnfinishedRowIsLeftForTheNextRun(t *testing.T) {
	long(t)
	c := newCluster(t)
	file := filepath.Join(t.TempDir(), "trips.csv")
	row := fmt.Sprintf("%d,%s,TRIP_COMPLETED,7,1250\n", time.Now().UnixMilli(), cells[0])
	whole := "time_ms,cell,kind,actor,fare_cents\n" + strings.Repeat(row, 3)
	must(t, os.WriteFile(file, []byte(whole[:len(whole)-len(row)-len("50\n")]), 0o600))
	first := execute("", "send", file, "--source", "trips", "--dir", c.dir)
	must(t, os.WriteFile(file, []byte(whole), 0o600))
	second := execute("", "send", file, "--source", "trips", "--dir", c.dir)
	if got := c.totalsSoFar(cells[0]); got.FareCents != 3750 || !strings.Contains(first.stderr, "no newline") || second.err != nil {
		t.Errorf("three trips of 1250 cents count as %+v\nthe first run: %s\nthe second: %s", got, first, second)
	}
}

func TestAGrowingFilesOldStartDoesNotKeepItsNewRowsOut(t *testing.T) {
	long(t)
	c := newCluster(t)
	rows := func(age time.Duration) string {
		return strings.Repeat(fmt.Sprintf("%d,%s,RIDE_REQUEST,7\n", time.Now().Add(-age).UnixMilli(), cells[0]), 5000)
	}
	o := execute("time_ms,cell,kind,actor\n"+rows(2*time.Hour)+rows(0), "send", "-", "--source", "rides", "--dir", c.dir)
	if got := c.totalsSoFar(cells[0]).RideRequest; got != 5000 || o.err == nil || !strings.Contains(o.stderr, "5000 of 10000 events are known to be stored") {
		t.Errorf("%d of 5000 new rows count, and it gave\n%s", got, o)
	}
}

// earlierSending is a file with a dead letter and ten rides, which a release that numbered events, and not records, has sent.
type earlierSending struct {
	batch
	file string
}

func newEarlierSending(cell string) earlierSending {
	s, now := earlierSending{batch: batch{Source: cell}}, time.Now().UnixMilli()
	s.file = "time_ms,cell,kind,actor\n" + fmt.Sprintf("%d,%s,TAXI,0\n", now, cell)
	for actor := range uint64(10) {
		s.Events = append(s.Events, event{TimeMs: now, Cell: cell, Kind: "RIDE_REQUEST", Actor: actor})
		s.file += fmt.Sprintf("%d,%s,RIDE_REQUEST,%d\n", now, cell, actor)
	}
	return s
}

func (s earlierSending) again(c *cluster, flags ...string) outcome {
	return execute(s.file, append(flags, "send", "-", "--source", s.Source, "--dead-letters", filepath.Join(c.t.TempDir(), "dead"), "--dir", c.dir)...)
}

func TestAFileThatAnEarlierReleaseSentCountsOnce(t *testing.T) {
	long(t)
	c := newCluster(t)
	mended := filepath.Join(t.TempDir(), "mended.yaml")
	must(t, os.WriteFile(mended, []byte(`{time: {from: time_ms, format: unix_ms}, cell: cell, actor: {from: actor},
  kind: {from: kind, values: {RIDE_REQUEST: RIDE_REQUEST, TAXI: DRIVER_BUSY}}}`), 0o600))
	for i, run := range []struct {
		what    string
		sent    int
		flags   []string
		refused bool
	}{
		{"the whole", 10, nil, false},
		{"a part", 4, nil, false},
		{"to the other region", 10, []string{"--region=" + west}, false},
		{"under another mapping", 10, []string{"--mapping=" + mended}, true},
	} {
		s := newEarlierSending(cells[i])
		c.waitUntilHealthy()
		c.send(new(ledger), east, s.slice(0, run.sent))
		again := s.again(c, run.flags...)
		if got := c.totalsSoFar(cells[i]).RideRequest; got != 10 || (again.err != nil) != run.refused {
			t.Errorf("%s: the file has 10 ride requests, and the cluster counts %d; the second run gave\n%s", run.what, got, again)
		}
	}
}

// A file is given a live sender's source by mistake. That sender has used some of the file's seqs, or all.
func TestAFileThatAddsNothingLeavesItsSourceToItsSender(t *testing.T) {
	long(t)
	c := newCluster(t)
	for i, used := range []int{4, 15} {
		s := newEarlierSending(cells[i])
		live := batch{Source: s.Source, Events: slices.Repeat([]event{{TimeMs: s.Events[0].TimeMs - 5000, Cell: cells[i], Kind: "DRIVER_BUSY"}}, 20)}
		c.send(new(ledger), east, live.slice(0, used))
		again := s.again(c, "--region="+east)
		if _, err := c.deliver(east, live.slice(used, 20)); err != nil || again.err == nil {
			t.Errorf("after %d events the sender gets %v; the file gave\n%s", used, err, again)
		}
	}
}
