package test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// process is a node as `cluster status --json` gives it.
type process struct {
	Name, Region, URL string
	PID               int
	DataDir           string `json:"data_dir"`
	Running           bool
}

func processes(t *testing.T, dir string) []process {
	t.Helper()
	var status struct{ Nodes []process }
	must(t, json.Unmarshal([]byte(run(t, "cluster", "status", "--dir", dir, "--json")), &status))
	return status.Nodes
}

// allEnd waits until the nodes are gone. An orphan that has ended may still
// await its reaper, so it goes by their ports.
func allEnd(t *testing.T, nodes []process) {
	t.Helper()
	for _, n := range nodes {
		eventually(t, n.Name+" has ended", func() error {
			err := get(n.URL+"/v1/status", new(any))
			return unless(errors.Is(err, syscall.ECONNREFUSED), "it gave %v", err)
		})
	}
}

// background starts a command that runs until it is told to stop.
func background(t *testing.T, args ...string) (*exec.Cmd, *bufio.Scanner) {
	cmd := exec.CommandContext(t.Context(), binary, args...)
	out, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = cmd.Stdout
	must(t, cmd.Start())
	overdue := time.AfterFunc(2*patience, func() { cmd.Process.Kill() })
	t.Cleanup(func() { overdue.Stop(); cmd.Wait() })
	return cmd, bufio.NewScanner(out)
}

// readUntil returns the output up to the line that has those words.
func readUntil(t *testing.T, lines *bufio.Scanner, words string) string {
	t.Helper()
	var text strings.Builder
	for lines.Scan() {
		if fmt.Fprintln(&text, lines.Text()); strings.Contains(lines.Text(), words) {
			return text.String()
		}
	}
	t.Fatalf("the output ended without %q:\n%s", words, &text)
	return ""
}

func TestClusterCommands(t *testing.T) {
	t.Parallel()
	dir := clusterDir(t)
	cluster := func(args ...string) string { return run(t, append([]string{"cluster", "--dir", dir}, args...)...) }
	fails(t, "holds no cluster", "cluster", "cut", "--dir", dir)
	t.Cleanup(func() { execute("", "cluster", "down", "--dir", dir) })

	cluster("up", "--detach")
	fails(t, "running already", "cluster", "up", "--detach", "--dir", dir)
	nodes := processes(t, dir)
	if len(nodes) != 6 || nodes[0].Name != "east-1" || nodes[5].Region != west || !strings.HasPrefix(nodes[0].DataDir, dir) {
		t.Fatalf("the nodes are %+v", nodes)
	}
	sent := randomBatch(100, cells[0])
	a, err := postEvents(nodes[0].URL, sent) // ready means that the first try works
	must(t, err)

	cluster("cut")
	eventually(t, "status tells of the cut", func() error {
		out := run(t, "status", "--dir", dir)
		return unless(strings.Contains(out, "east is degraded") && strings.Contains(out, "next: "), "%s", out)
	})
	fails(t, "gave up after", "status", "--wait", "--timeout", "2s", "--dir", dir)
	cluster("heal")

	victim := nodes[1]
	must(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	eventually(t, "the node is reaped", func() error { return unless(syscall.Kill(victim.PID, 0) == syscall.ESRCH, "it is still there") })
	time.Sleep(time.Second)
	if processes(t, dir)[1].Running {
		t.Fatal("a killed node is said to run")
	}
	cluster("start", victim.Name)
	contains(t, run(t, "status", "--wait", "--json", "--addr", nodes[4].URL), `"verdict":"healthy"}`, `"east":`, `"west":`)

	cluster("down")
	cluster("down")
	for _, n := range processes(t, dir) {
		if n.Running || syscall.Kill(n.PID, 0) != syscall.ESRCH {
			t.Fatalf("%+v outlived down", n)
		}
	}

	// It resumes on the same ports with the same data, and doesn't outlive its supervisor.
	supervisor, lines := background(t, "cluster", "up", "--dir", dir)
	readUntil(t, lines, "Ctrl-C")
	var got reading
	must(t, get(fmt.Sprint(nodes[5].URL, "/v1/cells/", cells[0], "?min_watermark_ms=", a.CommitMs), &got))
	must(t, got.check(sent.Events))
	must(t, supervisor.Process.Kill())
	allEnd(t, nodes)
}

func TestSendGetAndWatch(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	file := func(name, content string) string {
		path := filepath.Join(t.TempDir(), name)
		must(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	b := randomBatch(10_000, cells...)
	var ndjson strings.Builder
	for _, e := range b.Events {
		must(t, json.NewEncoder(&ndjson).Encode(e))
	}

	fails(t, "line 10001", "send", file("bad.ndjson", ndjson.String()+`{"kind": "TAXI"}`), "--dir", c.dir)
	contains(t, c.run("send", file("events.ndjson", ndjson.String()), "--region", east), "10000 events are stored")
	again := execute(ndjson.String(), "send", "-", "--json", "--region", west, "--addr", c.any(east))
	var a ack
	if again.err != nil || json.Unmarshal([]byte(again.stdout), &a) != nil {
		t.Fatal(again)
	}
	l.record(a, b)
	c.verify(l)

	// A file of another shape, with a row that doesn't fit.
	mapping := file("trips.yaml", `{time: {from: ended, format: unix_s}, cell: h3, kind: {always: TRIP_COMPLETED}, actor: {from: cab}, fare: {from: total, unit: decimal}}`)
	trip, dead := event{TimeMs: time.Now().Unix() * 1000, Cell: cells[0], Kind: "TRIP_COMPLETED", Actor: 7, FareCents: 1229}, file("dead", "")
	trips := file("trips.csv", fmt.Sprintf("Cab,Ended,H3,Total,Tip\n7,%d,%s,free,0\n7,%[1]d,%[2]s,12.29,1\n", trip.TimeMs/1000, trip.Cell))
	fails(t, `line 2: total: "free"`, "send", trips, "--mapping", mapping, "--dir", c.dir)
	must(t, json.Unmarshal([]byte(c.run("send", trips, "--mapping", mapping, "--dead-letters", dead, "--json")), &a))
	l.record(a, batch{Events: []event{trip}})
	c.verify(l)
	letters, err := os.ReadFile(dead)
	must(t, err)
	contains(t, string(letters), `{"line":2,"message":"total: `, `,free,0"}`)

	// A crowd from years ago, in another city.
	const place, cell = "37.775938728915946,-122.41795063018799", "8928308280fffff"
	csv := "time,lat,lng,kind,actor\n"
	for i := range 40 {
		csv += fmt.Sprintf("2019-06-01T22:00:%02dZ,%s,RIDE_REQUEST,%d\n", i, place, i)
	}
	old := file("old.csv", csv)
	fails(t, "line 2 is too old", "send", old, "--dir", c.dir)
	watch, published := background(t, "watch", place, "--json", "--dir", c.dir)
	start := time.Now().UTC().Format(time.RFC3339)
	for range 2 {
		must(t, json.Unmarshal([]byte(c.run("send", old, "--replay", "--speed", "10", "--start", start, "--json")), &a))
	}
	contains(t, readUntil(t, published, `"multiplier":5,`), cell)
	must(t, watch.Process.Signal(os.Interrupt))
	must(t, watch.Wait())

	c.readAll(c.any(west), a.CommitMs, 0)
	var got struct{ Cell reading }
	must(t, json.Unmarshal([]byte(c.run("get", place, "--json", "--region", west)), &got))
	if got.Cell.Cell != cell || got.Cell.Totals.RideRequest != 40 || got.Cell.Windows[2].Riders != 40 {
		t.Fatalf("got %+v; want 40 riders, once", got.Cell)
	}
	contains(t, c.run("get", cell), "15 min", "multiplier now ×")
}

// Two clusters of one name stand in for regions that have drifted apart.
func TestCompareNamesTheCellThatDiffers(t *testing.T) {
	long(t)
	c := newCluster(t)
	other, b := startCluster(t, "--cluster", c.name(), "--run-dir", ""), randomBatch(2000, cells...)
	c.verify(c.sent(b))
	other.verify(other.sent(b.slice(0, 1999)))

	// A directory that lists the east of one and the west of the other.
	var ours, theirs map[string]any
	readJSON(t, filepath.Join(c.dir, "cluster.json"), &ours)
	readJSON(t, filepath.Join(other.dir, "cluster.json"), &theirs)
	copy(ours["members"].([]any)[3:], theirs["members"].([]any)[3:])
	mixed := t.TempDir()
	spliced, err := json.Marshal(ours)
	must(t, errors.Join(err, os.WriteFile(filepath.Join(mixed, "cluster.json"), spliced, 0o600)))

	o := execute("", "compare", "--json", "--dir", mixed)
	var result struct {
		Totals      struct{ Equal, Differ int }
		Differences []struct{ Cell string }
	}
	must(t, json.Unmarshal([]byte(o.stdout), &result))
	if o.err == nil || result.Totals.Differ != 1 || result.Totals.Equal != len(cells)-1 || result.Differences[0].Cell != b.Events[1999].Cell {
		t.Fatalf("want a failure that names only %s\n%s", b.Events[1999].Cell, o)
	}

	c.startLoad(new(ledger), everyday, east, west).flows()
	contains(t, run(t, "compare", "--addr", c.any(west)), "The regions agree: exactly on idle cells")
}

func (c *cluster) sent(b batch) *ledger {
	l := new(ledger)
	c.send(l, east, b)
	return l
}

func readJSON(t *testing.T, path string, v any) {
	data, err := os.ReadFile(path)
	must(t, errors.Join(err, json.Unmarshal(data, v)))
}

func TestDemo(t *testing.T) {
	long(t)
	t.Parallel()
	demo, lines := background(t, "demo")
	story := readUntil(t, lines, "until Ctrl-C")
	contains(t, story, "CUT", "partial", "refused: not_owner", "exactly right in both")
	first, _, _ := strings.Cut(story, "\n")
	dir := first[strings.LastIndex(first, " ")+1:]
	nodes := processes(t, dir)

	must(t, demo.Process.Signal(os.Interrupt))
	for lines.Scan() {
	}
	must(t, demo.Wait())
	for _, n := range nodes {
		if syscall.Kill(n.PID, 0) != syscall.ESRCH {
			t.Errorf("%s outlived the demo", n.Name)
		}
	}
	if _, err := os.Stat(dir); err == nil {
		t.Errorf("the demo left %s behind", dir)
	}
}

func TestHelpAndMistakes(t *testing.T) {
	contains(t, run(t, "version"), "twinsurge ")
	contains(t, run(t, "completion", "bash"), "twinsurge")
	contains(t, run(t, "__complete", "zone", "move", "--to", ""), east, west)
	contains(t, run(t, "send", "--help"), "Examples:")
	fails(t, "at least 3", "cluster", "up", "--nodes", "2", "--dir", t.TempDir())
	fails(t, "unknown command", "region", "takover")
	fails(t, "--addr URL or --dir DIR", "status")
	fails(t, "no node answers", "status", "--addr", "127.0.0.1:1")
}

func TestPolicySetTurnsToTheTwinOfARegionWithNoMajority(t *testing.T) {
	long(t)
	c := newCluster(t)
	survivor := c.URLs(east)[0]
	c.waitUntilHealthy() // so that its routes name the twin
	c.kill(c.names(east)[1:]...)
	run(t, "policy", "set", "--max", "3", "--addr", survivor, "--timeout", "15s")
	run(t, "policy", "set", "--max", "2", "--addr", survivor, "--region", west)
}
