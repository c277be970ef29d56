package test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// The tests in this file show bugs that are still open: see journal/bugs/README.md.

// holdsWithin repeats check until it passes, or for so long, and returns its last outcome.
func holdsWithin(limit time.Duration, check func() error) error {
	for deadline := time.Now().Add(limit); ; time.Sleep(200 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// totalsSoFar returns a cell's totals in the east, with all that has been acknowledged so far.
func (c *cluster) totalsSoFar(cell string) counts {
	var got reading
	now := time.Now().UnixMilli()
	eventually(c.t, "the watermark has passed", func() error {
		if err := get(fmt.Sprintf("%s/v1/cells/%s?min_watermark_ms=%d", c.any(east), cell, now), &got); err != nil {
			return err
		}
		return unless(got.WatermarkMs >= now, "it is at %d", got.WatermarkMs)
	})
	return got.Totals
}

// gather sends the east an event of one kind for each of so many new people.
func (c *cluster) gather(cell, kind string, people int) {
	b := randomBatch(people, cell)
	for i := range b.Events {
		b.Events[i] = event{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: kind, Actor: rand.Uint64()}
	}
	c.send(new(ledger), east, b)
}

// A file is sent with --dead-letters. The name that made the dead letters is then added to the mapping, and the file is sent again.
func TestAFileThatIsSentAgainWithAMendedMappingCountsOnce(t *testing.T) {
	bug := known.Bug(t, "EDGE-4")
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
	if got := c.totalsSoFar(cells[0]).RideRequest; got != 900 {
		bug.Errorf("the file has 900 ride requests, and the cluster counts %d; the second run gave\n%s", got, again)
	}
}

// The file's writer has flushed only part of the last row when send first runs.
func TestAGrowingFilesUnfinishedRowIsLeftForTheNextRun(t *testing.T) {
	bug := known.Bug(t, "EDGE-4")
	long(t)
	c := newCluster(t)
	file := filepath.Join(t.TempDir(), "trips.csv")
	row := fmt.Sprintf("%d,%s,TRIP_COMPLETED,7,1250\n", time.Now().UnixMilli(), cells[0])
	whole := "time_ms,cell,kind,actor,fare_cents\n" + strings.Repeat(row, 3)
	must(t, os.WriteFile(file, []byte(whole[:len(whole)-len(row)-len("50\n")]), 0o600))
	first := execute("", "send", file, "--source", "trips", "--dir", c.dir)
	must(t, os.WriteFile(file, []byte(whole), 0o600))
	second := execute("", "send", file, "--source", "trips", "--dir", c.dir)
	if got := c.totalsSoFar(cells[0]); got.FareCents != 3750 || second.err != nil {
		bug.Errorf("three trips of 1250 cents count as %+v\nthe first run: %s\nthe second: %s", got, first, second)
	}
}

func TestNodeRemoveFailsForANodeOfTheOtherRegion(t *testing.T) {
	bug := known.Bug(t, "EDGE-9")
	long(t)
	c := newCluster(t)
	o := execute("", "node", "remove", "west-2", "--region", east, "--dir", c.dir)
	c.waitForStatus(west, "west-2 still serves", func(s status) bool { return s.serves("west-2") > 0 })
	if o.err == nil {
		bug.Errorf("west-2 is still a member, but the command gave\n%s", o)
	}
}

// Nothing is broken. The stream is reopened whenever the zone has been quiet for a while, which is made short here.
func TestThePythonWatchMissesNoPriceInAQuietZone(t *testing.T) {
	bug := known.Bug(t, "EDGE-8")
	long(t)
	python, c := tool(t, "python3"), newCluster(t)
	const program = `
import sys, threading, time
from twinsurge import Client, _client
assert _client._QUIET_STREAM
_client._QUIET_STREAM, WATCHERS = 0.3, 60
zone, cell, client, told = sys.argv[1], sys.argv[2], Client(sys.argv[3:]), set()
def watch(i):
    for _ in client.watch(zone):
        told.add(i)
for i in range(WATCHERS):
    threading.Thread(target=watch, args=(i,), daemon=True).start()
    time.sleep(0.01)
time.sleep(2)
client.send("rider", 0, [dict(time_ms=int(time.time() * 1000), cell=cell, kind="RIDE_REQUEST", actor=1)])
while client.multiplier(cell)["multiplier"] == 1:
    time.sleep(0.1)
time.sleep(3)
print(WATCHERS - len(told))
`
	cmd := exec.CommandContext(c.patiently(), python, append([]string{"-B", "-c", program, zone, cells[0]}, c.URLs(east)...)...)
	cmd.Dir, cmd.Stderr = "../clients/python", t.Output()
	out, err := cmd.Output()
	must(t, err)
	if missed := strings.TrimSpace(string(out)); missed != "0" {
		bug.Errorf("%s of 60 watchers were never told of the price", missed)
	}
}

// plainPipeline runs the test in parallel with others, on a broker and a cluster of its own.
func plainPipeline(t *testing.T, nodeFlags ...string) *pipeline {
	long(t)
	t.Parallel()
	p := &pipeline{broker: startBroker(t), ledger: new(ledger)}
	p.cluster, p.producer = startCluster(t, nodeFlags...), p.broker.client()
	return p
}

// priceTable returns a function that gives each cell's latest record in a sink's topic, as compaction would.
func (p *pipeline) priceTable(topic string) func() map[string]multiplier {
	records := p.broker.follow(topic)
	return func() map[string]multiplier {
		table := map[string]multiplier{}
		for _, r := range records() {
			var m multiplier
			must(p.t, json.Unmarshal(r.Value, &m))
			table[string(r.Key)] = m
		}
		return table
	}
}

// A source must either read the new topic or stop, as docs/guides/kafka.md says that it does.
func TestASourceWhoseTopicIsMadeAnewReadsItOrStops(t *testing.T) {
	bug := known.Bug(t, "EDGE-10")
	p := plainPipeline(t)
	p.broker.create(1, "rides", "rides.dead")
	write := func(cell string, n int) {
		var records []*kgo.Record
		for i := range n {
			records = append(records, jsonRecord(event{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: "RIDE_REQUEST", Actor: uint64(i)}))
		}
		must(t, p.broker.client().ProduceSync(t.Context(), records...).FirstErr())
	}
	source, stopped := p.connector("source", "rides", "--region", east), make(chan struct{})
	go func() { source.Process.Wait(); close(stopped) }()
	write(cells[0], 1000)
	eventually(t, "the source has read the topic", func() error { return unless(p.totalsSoFar(cells[0]).RideRequest == 1000, "it hasn't") })
	_, err := p.broker.admin.DeleteTopics(t.Context(), "rides")
	must(t, err)
	time.Sleep(2 * time.Second)
	p.broker.create(1, "rides")
	write(cells[1], 1500)
	if err := holdsWithin(15*time.Second, func() error {
		select {
		case <-stopped:
			return nil
		default:
			got := p.totalsSoFar(cells[1]).RideRequest
			return unless(got == 1500, "after 15 s the source is still running, and %d of the new topic's 1500 records are counted", got)
		}
	}); err != nil {
		bug.Errorf("%v", err)
	}
}

// The partition's last offset holds no record: here a transaction's marker, after a key was deleted by hand.
func TestTheSinkStartsThoughAPartitionEndsInAMarker(t *testing.T) {
	bug := known.Bug(t, "EDGE-11")
	p := plainPipeline(t)
	p.broker.create(1, "prices")
	tool := p.broker.client(kgo.TransactionalID("tool"))
	must(t, tool.BeginTransaction())
	must(t, tool.ProduceSync(t.Context(), &kgo.Record{Topic: "prices", Key: []byte(cells[1])}).FirstErr())
	must(t, tool.EndTransaction(t.Context(), kgo.TryCommit))
	p.connector("sink", "prices")
	p.gather(cells[0], "RIDE_REQUEST", 5)
	p.priceReaches(cells[0], 2)
	if err := holdsWithin(15*time.Second, func() error {
		_, end := p.broker.committed("nobody", "prices")
		return unless(end > 2, "15 s after the price rose, the sink has written nothing")
	}); err != nil {
		bug.Errorf("%v", err)
	}
}

// The runbook takes "healthy" as leave to restart another node, which would leave the logs without a majority.
func TestARegionIsNotHealthyWhileANodesFsyncHangs(t *testing.T) {
	bug := known.Bug(t, "PROM-13")
	long(t)
	c := newFaultyCluster(t)
	c.waitUntilHealthy()
	c.afflict("east-2", faults.Faults{SyncDelay: 2 * time.Minute})
	defer c.kill("east-2") // it could not stop in good order
	c.send(new(ledger), east, everyday())
	time.Sleep(15 * time.Second)
	if holdsWithin(30*time.Second, func() error {
		var s status
		err := get(c.Node("east-1").URL+"/v1/status", &s)
		return unless(s.Verdict == "healthy", "it is %q (%v)", s.Verdict, err)
	}) == nil {
		bug.Errorf("east-2 has stored nothing for 15 s, and its region is healthy")
	}
}

func TestASurgeOutlastsTheUpgradeFromVersionOne(t *testing.T) {
	bug := known.Bug(t, "OVER-2")
	long(t)
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), binary: buildCommit(t, versionOne)}
	c.launch("--zone-home", zone+"=east")
	c.crowd(cells[0])
	c.priceWhen(cells[0], "the price has risen", func(p steeredPrice) bool { return p.Multiplier >= 3 })
	c.crashAll()
	c.binary = ""
	c.launch()
	var h priceHistory
	eventually(t, "the cell publishes", func() error {
		h = c.priceHistory(east, cells[0], "")
		return unless(len(h.Publications) > 0, "it hasn't")
	})
	if first := h.Publications[0].Multiplier; first < 3 {
		bug.Errorf("the price was 3.0 or more before the upgrade, and is %v after it", first)
	}
}
