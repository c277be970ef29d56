package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// followAdvice runs the command that send has printed, and returns the dead letters that it was advised to write.
func followAdvice(t *testing.T, output string) (letters string) {
	t.Helper()
	advice := regexp.MustCompile(`run:\n  (.*)`).FindStringSubmatch(output)
	must(t, unless(advice != nil, "send gave no command:\n%s", output))
	cmd := exec.CommandContext(t.Context(), "sh", "-c", advice[1])
	cmd.Dir = t.TempDir()
	out, err := cmd.CombinedOutput()
	must(t, unless(err == nil, "%s\n%s", advice[1], out))
	written, _ := os.ReadFile(filepath.Join(cmd.Dir, "dead-letters.ndjson"))
	return string(written)
}

func TestSendsAdviceFinishesAFileAndCountsNothingTwice(t *testing.T) {
	long(t)
	c := newCluster(t)
	const heading = "time_ms,cell,kind,actor\n"
	rows := func(cell string, n int, at time.Time) string {
		return strings.Repeat(fmt.Sprintf("%d,%s,RIDE_REQUEST,7\n", at.UnixMilli(), cell), n)
	}
	counts := func(t *testing.T, cell string, want uint64) {
		t.Helper()
		got := c.totalsSoFar(cell).RideRequest
		must(t, unless(uint64(got) == want, "%d records count, and %d should", got, want))
	}
	mistimed := func(cell string, by time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			now := time.Now()
			file := fileWith(t, "my rides.csv", heading+rows(cell, 9000, now)+rows(cell, 1, now.Add(by))+strings.TrimSpace(rows(cell, 1000, now)))
			first := execute("", "send", file, "--dir", c.dir)
			counts(t, cell, 0)
			letters := followAdvice(t, first.stderr)
			must(t, unless(strings.Count(letters, "\n") == 1 && strings.Contains(letters, `"line":9002`), "the dead letters are %q", letters))
			counts(t, cell, 10000)
		}
	}
	together(t, map[string]func(*testing.T){
		"a row is too old": mistimed(cells[0], -2*time.Hour),
		"a row is too new": mistimed(cells[1], time.Hour),
		"the first row is mended, and there are no headings": func(t *testing.T) {
			const cell = "892a1072893ffff"
			text := fmt.Sprintf("%d,%s,1001\n%[1]d,%[2]s,1002\n%[1]d,%[2]s,1003\n", time.Now().UnixMilli(), cell)
			file := fileWith(t, "rides.csv", strings.Replace(text, cell, "", 1))
			first := execute("", "send", file, "--dead-letters", os.DevNull, "--dir", c.dir, "--mapping", fileWith(t, "m.yaml", copiedMapping+"columns: [at, cell, id]"))
			counts(t, cell, 2)
			must(t, os.WriteFile(file, []byte(text), 0o600))
			for range 2 {
				followAdvice(t, first.stderr)
				counts(t, cell, 3)
			}
		},
		"a record's name is refused, in a file and in a topic": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.flags = []string{"--mapping", fileWith(t, "m.yaml", copiedMapping+"identity: {name: rides, source: host, seq: id}")}
			var text string
			for _, host := range []string{"api-1~20shards-q7xk2vn9plw4", "api-2"} {
				line := fmt.Sprintf(`{"at": %d, "cell": %q, "id": 1, "host": %q}`+"\n", r.timeMs, r.cell, host)
				r.write([]*kgo.Record{{Topic: r.topic, Value: []byte(line)}})
				text += line
			}
			source := r.source()
			r.readBy(1, source)
			source.reports(`records_total\{outcome="invalid"`, 1)
			contains(t, followAdvice(t, execute("", append(r.flags, "send", fileWith(t, "rides.ndjson", text), "--dir", c.dir)...).stderr), `"line":1`)
			r.counted(1)
		},
		"a dead letter is mended": func(t *testing.T) {
			cell, now := cells[2], time.Now()
			file := fileWith(t, "rides.csv", heading+rows(cell, 1, now.Add(-2*time.Hour))+strings.TrimSpace(rows(cell, 9, now)))
			first := execute("", "send", file, "--dead-letters", os.DevNull, "--dir", c.dir)
			counts(t, cell, 9)
			must(t, os.WriteFile(file, []byte(heading+strings.TrimSpace(rows(cell, 10, now))), 0o600))
			followAdvice(t, first.stderr)
			counts(t, cell, 10)

			// The file grows, and its writer is half way through the last actor.
			grown := heading + strings.TrimSpace(rows(cell, 11, now))
			must(t, os.WriteFile(file, []byte(grown), 0o600))
			followAdvice(t, first.stderr)
			counts(t, cell, 10)
			must(t, os.WriteFile(file, []byte(grown+"5\n"), 0o600))
			followAdvice(t, first.stderr)
			counts(t, cell, 11)
		},
		"a replay began before the age limit": func(t *testing.T) {
			cell, then := cells[3], time.UnixMilli(1700000000000)
			file := fileWith(t, "rides.csv", heading+rows(cell, 5000, then)+rows(cell, 30, then.Add(119*time.Minute)))
			again := execute("", "send", file, "--replay", "--start", time.Now().Add(-2*time.Hour).Format(time.RFC3339), "--dir", c.dir)
			counts(t, cell, 30)
			must(t, unless(strings.Count(followAdvice(t, again.stderr), "too_old") == 5000, "not every old row is a dead letter"))
			counts(t, cell, 30)
		},
		"an event is renamed as the first record is mended": func(t *testing.T) {
			file := fileWith(t, "rides.csv", fmt.Sprintf("at,cell,id\n%d,%s,1\n%[1]d,%[2]s,2\n", time.Now().UnixMilli(), cells[5]))
			const named = copiedMapping + "identity: {name: renamed, id: id}\n"
			c.run("send", file, "--mapping", fileWith(t, "m.yaml", named+"events: {asked: {where: [{from: id, min: 2}]}}"))
			fails(t, "would count twice", "send", file, "--dir", c.dir, "--mapping", fileWith(t, "m.yaml", named+"events: {request: {}}"))
		},
		"replays follow each other at once": func(t *testing.T) {
			file := fileWith(t, "rides.csv", heading+rows(cells[6], 1, time.Now()))
			for range 5 {
				c.run("send", file, "--replay")
			}
			counts(t, cells[6], 5)
		},
		"records have the identities of other events": func(t *testing.T) {
			cell, now := cells[4], time.Now().UnixMilli()
			m := fileWith(t, "m.yaml", "{time: {from: at, format: unix_ms}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: who}, "+
				"where: [{from: who, min: 1}], identity: {name: trips, source: cell, seq: n}}")
			row := func(n, who int) string { return fmt.Sprintf("%d,%s,%d,%d\n", now, cell, n, who) }
			c.run("send", fileWith(t, "first.csv", "at,cell,n,who\n"+row(3, 9)), "--mapping", m)
			var second strings.Builder
			for n := range 9000 {
				second.WriteString(row(n, 1))
			}
			dead := fileWith(t, "dead", "")
			out := c.run("send", fileWith(t, "second.csv", "at,cell,n,who\n"+second.String()+row(5, 1)+row(6, 2)+row(9000, 0)), "--mapping", m, "--dead-letters", dead, "--json")
			var got map[string]any
			must(t, json.Unmarshal([]byte(out), &got))
			must(t, unless(fmt.Sprint(got["events"], got["dead_letters"], got["copies"], got["skipped"]) == "8999 2 1 1", "of 9003 records, send says %s", out))
			letters, err := os.ReadFile(dead)
			must(t, err)
			contains(t, string(letters), `{"line":5,"message":"identity_reused`, `{"line":9003,"message":"identity_reused`, strings.TrimSpace(row(3, 1)))
			counts(t, cell, 9000)
		},
	})
}

func TestATokenThatAdmitsAFilesIdentityCanSendIt(t *testing.T) {
	long(t)
	c := newSecuredCluster(t)
	token := c.token("--scope", "write", "--source-prefix", "dispatch/")
	file := fileWith(t, "rides.csv", fmt.Sprintf("at,cell,id\n%d,%s,1\n", time.Now().UnixMilli(), cells[0]))
	under := func(name string) []string {
		return c.as(token, "east-1", "send", file, "--mapping", fileWith(t, "m.yaml", copiedMapping+"identity: {id: id, name: "+name+"}"))
	}
	fails(t, "--source-prefix file-", under("dispatch/trips")...)
	contains(t, run(t, append(under("dispatch/trips"), "--source", "dispatch/monday")...), "1 events are stored")
	fails(t, "would count twice", append(under("dispatch/others"), "--source", "dispatch/monday")...)
	token = c.token("--scope", "write", "--source-prefix", "dispatch/", "--source-prefix", "others/")
	fails(t, "--source-prefix file-", under("others/trips")...)
	token = c.token("--scope", "write", "--source-prefix", "dispatch/", "--source-prefix", "file-")
	contains(t, run(t, under("dispatch/trips")...), "1 events are stored")
	fails(t, "would count twice", under("dispatch/others")...)
	token = c.token("--scope", "write", "--any-source")
	run(t, under("dispatch/trips")...)
	var got reading
	sent := time.Now().Add(time.Second).UnixMilli()
	eventually(t, "a read has both sendings", func() error {
		_, text, _ := c.ask("east-1", c.token("--scope", "read"), "/v1/cells/"+cells[0], "")
		return unless(json.Unmarshal([]byte(text), &got) == nil && got.WatermarkMs >= sent, "it gives %s", text)
	})
	must(t, unless(got.Totals.RideRequest == 1, "one request counts as %d", got.Totals.RideRequest))

	token = c.token("--scope", "write", "--source-prefix", "dispatch/", "--source-prefix", "file-")
	file = fileWith(t, "more.csv", fmt.Sprintf("at,cell,id\n%d,%s,2\n", time.Now().UnixMilli(), cells[0]))
	run(t, c.as(token, "east-1", "send", file, "--mapping", fileWith(t, "m.yaml", copiedMapping))...)
	fails(t, "would count twice", under("dispatch/trips")...)
}

func TestAFileThatGainsAnEventInACutCountsOnce(t *testing.T) {
	long(t)
	c := newCluster(t)
	one := fileWith(t, "m.yaml", copiedMapping+"events: {a: {}}")
	two := fileWith(t, "m.yaml", copiedMapping+"events: {a: {}, b: {where: [{from: id, min: 9}]}}")
	var files []string
	for _, cell := range cells[:3] {
		files = append(files, fileWith(t, "rides.csv", fmt.Sprintf("at,cell,id\n%d,%s,1\n%[1]d,%[2]s,2\n", time.Now().UnixMilli(), cell)))
	}
	c.run("send", files[1], "--region", east, "--mapping", two)
	c.Cut()
	c.waitUntilCutShows()
	c.run("send", files[0], "--region", east, "--mapping", one)
	fails(t, "twice", "send", files[0], "--dir", c.dir, "--region", west, "--mapping", two)
	fails(t, "twice", "send", files[1], "--dir", c.dir, "--region", west, "--mapping", one)
	for _, region := range []string{east, west} {
		c.run("send", files[2], "--region", region, "--mapping", two)
	}
	c.Heal()
	c.waitUntilHealthy()
	for _, cell := range cells[:3] {
		got := c.totalsSoFar(cell).RideRequest
		must(t, unless(got == 2, "2 requests count as %d", got))
	}
}

func TestSendStoresNoLineThatIsStillBeingWritten(t *testing.T) {
	long(t)
	c := newCluster(t)
	file, err := os.Create(filepath.Join(t.TempDir(), "rides.csv"))
	must(t, err)
	fmt.Fprintf(file, "time_ms,cell,kind,actor\n%d,%s,RIDE_REQUEST,7", time.Now().UnixMilli(), cells[0])
	fails(t, "another program is writing the file", "send", file.Name(), "--dir", c.dir)
	redirected, err := exec.Command("sh", "-c", `"$0" send - --dir "$1" < "$2"`, binary, c.dir, file.Name()).CombinedOutput()
	must(t, unless(err != nil && strings.Contains(string(redirected), "another program is writing the file"), "as standard input: %v, %s", err, redirected))
	fmt.Fprintln(file, 5)
	c.run("send", file.Name())
	must(t, file.Close())
	got := c.totalsSoFar(cells[0]).RideRequest
	must(t, unless(got == 1, "1 request counts as %d", got))
}

func TestAGrowingFileCountsOnceThoughItsFirstRowFitsTwoWaysOfSendingIt(t *testing.T) {
	long(t)
	c := newCluster(t)
	one := fileWith(t, "m.yaml", copiedMapping+"events: {a: {}}")
	two := fileWith(t, "m.yaml", copiedMapping+"events: {a: {}, b: {where: [{from: id, min: 9}]}}")
	timed := fileWith(t, "m.yaml", strings.Replace(copiedMapping, "unix_ms", "rfc3339", 1)+"identity: {name: rides, id: [id, at]}")
	placed := fmt.Sprintf("at,cell,id\n%d,%s,1\n", time.Now().UnixMilli(), cells[0])
	second := time.Now().UTC().Format("2006-01-02T15:04:05")
	named := fmt.Sprintf("at,cell,id\n%s.121Z,%s,1\n", second, cells[1])
	c.run("send", fileWith(t, "r.csv", placed), "--source", "placed", "--mapping", one)
	c.run("send", fileWith(t, "r.csv", placed), "--source", "placed", "--region", west, "--mapping", one)
	raced := []string{"send", fileWith(t, "r.csv", placed), "--source", "raced", "--region", west}
	c.run(append(raced, "--mapping", one)...)
	loser, err := client.Dial(t.Context(), client.Config{URLs: []string{c.any(west)}, Pinned: true})
	must(t, err)
	defer loser.Close()
	must(t, stored.Store(t.Context(), loser, stored.Claim{Source: "raced", Content: "seqs of a record", Schemes: []string{"2"}}))
	c.Cut()
	c.waitUntilCutShows()
	fails(t, "twice", append(raced, "--dir", c.dir, "--mapping", two)...)
	fails(t, "twice", "send", fileWith(t, "r.csv", placed), "--source", "placed", "--dir", c.dir, "--region", west, "--mapping", two)
	c.run("send", fileWith(t, "r.csv", named), "--source", "named", "--region", east, "--mapping", timed)
	named += fmt.Sprintf("%s.120Z,%s,2\n", second, cells[1])
	for _, region := range []string{east, west} {
		c.run("send", fileWith(t, "r.csv", named), "--source", "named", "--region", region, "--mapping", timed)
	}
	c.Heal()
	c.waitUntilHealthy()
	got := c.totalsSoFar(cells[1]).RideRequest
	must(t, unless(got == 2, "2 requests count as %d", got))
}
