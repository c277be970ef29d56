package test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// quote is a read under an experiment.
type quote struct {
	labelledPrice
	Cell        string
	WatermarkMs int64 `json:"watermark_ms,string"`
	Partial     bool
}

type labelledRow struct {
	Cell        string  `parquet:"cell"`
	PublishedMs int64   `parquet:"published_ms"`
	Multiplier  float64 `parquet:"multiplier"`
	Label       string  `parquet:"label"`
}

// The guide's experiment, with shorter slots.
const slotMs = 2000

var armsMax = map[string]float64{"control": 3, "gentle": 2}

func armAt(ms int64) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "7:%d", ms/slotMs))
	return []string{"control", "gentle"}[hash[7]%2]
}

func (c *cluster) quote(region, cell, query string) (q quote) {
	c.t.Helper()
	must(c.t, c.steer(region, http.MethodGet, "/v1/cells/"+cell+"/multiplier"+query, "", &q))
	return q
}

// quoteBothArms reads some cells until the first has been found settled under each arm. Every read must be of its slot's arm.
func (c *cluster) quoteBothArms(region string, cells []string) (quotes []quote) {
	c.t.Helper()
	settled := map[string]bool{}
	for ctx := c.patiently(); len(settled) < len(armsMax); time.Sleep(20 * time.Millisecond) {
		must(c.t, ctx.Err())
		for _, cell := range cells {
			q := c.quote(region, cell, "")
			must(c.t, unless(q.Label == armAt(q.AsOfMs) && q.Multiplier <= armsMax[q.Label], "%s reads %+v under %s", region, q, armAt(q.AsOfMs)))
			if quotes = append(quotes, q); cell == cells[0] && q.Multiplier == armsMax[q.Label] && q.AsOfMs%slotMs > slotMs*3/4 {
				settled[q.Label] = true
			}
		}
	}
	return quotes
}

func TestTheExperimentGuide(t *testing.T) {
	python := tool(t, "python3")
	if exec.Command(python, "-c", "import duckdb").Run() != nil {
		lacking(t, "Python's duckdb")
	}
	long(t)
	t.Parallel()
	c, folder := startCluster(t, "--ranges", "8"), t.TempDir()
	blocks := shellBlocks(t, "experiments.md", 4, "1800000", fmt.Sprint(slotMs), "2h", "1s", "4h", "4s", "$URL", c.any(west))
	const busy, steady, silent, stadium = "892a100d2c3ffff", "892a100d2c7ffff", "892a100d2cbffff", "892a103b103ffff"
	b, _ := fakeBroker(t)
	b.create(1, "prices")
	daemon(t, binary, "kafka", "sink", "prices", "--brokers", b.address, "--dir", c.dir, "--region", east)

	c.followGuide(folder, blocks[0])
	var during quote
	eventually(t, "the concert begins", func() error {
		during = c.quote(west, stadium, "")
		return unless(during.Label == "concert" && during.Multiplier == 1.5, "it is %+v", during)
	})
	eventually(t, "the concert ends", func() error {
		q := c.quote(west, stadium, "")
		return unless(q.Label == "" && q.Multiplier == 1, "it is %+v", q)
	})

	// The busy cell is held by each arm's max, and no arm moves the steady one.
	var trace []byte
	for cell, riders := range map[string]int{busy: 500, steady: 2} {
		batch := gathering(cell, "RIDE_REQUEST", riders)
		c.send(new(ledger), east, batch)
		for _, e := range batch.Events {
			trace = fmt.Appendf(trace, `{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": "%d"}`+"\n", e.TimeMs, e.Cell, e.Actor)
		}
	}
	trace = fmt.Appendf(trace, `{"time_ms": %d, "cell": %q, "kind": "DRIVER_BUSY", "actor": 1}`+"\n", time.Now().Add(10*time.Minute).UnixMilli(), busy)
	must(t, os.WriteFile(filepath.Join(folder, "events.jsonl"), trace, 0o600))
	contains(t, c.followGuide(folder, blocks[1]), "LABEL", "gentle")
	var experiment policy
	must(t, c.steer(east, http.MethodGet, "/v1/policy", "", &experiment))
	watched := []string{busy, steady, silent}
	for _, cell := range watched {
		c.priceAfter(cell, experiment.CommitMs+1500)
	}

	quotes := c.quoteBothArms(west, watched)
	eventually(t, "a fare has been quoted under each arm", func() error {
		kept := c.followGuide(folder, blocks[2]+"cat quotes.jsonl")
		return unless(strings.Contains(kept, `"label":"control"`) && strings.Contains(kept, `"label":"gentle"`), "it has %.300s", kept)
	})
	duckdb := fmt.Sprintf("duckdb() { %s -c 'import duckdb, sys; print(duckdb.sql(sys.argv[2]).fetchall())' \"$@\"; }\n", python)
	contains(t, c.followGuide(folder, duckdb+blocks[3]), "('control', ", "('gentle', ")
	c.checkAgainstBacktest(filepath.Join(folder, "backtest.parquet"), quotes)
	mirror := c.mirrorOf(c.dialEast(), false)
	c.mirrorGives(mirror, busy, func(m *apiv1.Multiplier) bool { return armsMax[m.Label] == m.Multiplier })
	contains(t, c.python(`
import sys, twinsurge
cell, client = sys.argv[1], twinsurge.Client(sys.argv[2:])
mirror, read = client.mirror(cell), client.multiplier(cell)
print(read["label"] in ("control", "gentle"), mirror.multiplier(cell)["label"] == read.get("published_label", read["label"]))`, steady), "True True")

	// The west has another policy in the cut, which later wins. The east's reads were by its own.
	c.Cut()
	c.waitUntilCutShows()
	var later policy
	must(t, c.steer(west, http.MethodPut, "/v1/policy", `{"rules": [{"label": "7 \"wést\""}]}`, &later))
	quotes = append(quotes, c.quoteBothArms(east, watched)...)
	c.Heal()
	c.waitUntilHealthy()
	c.run("zone", "move", zone, "--to", west)
	c.priceAfter(silent, later.CommitMs)
	moved := c.quote(east, silent, "")
	must(t, unless(moved.Label == `7 "wést"`, "the new owner gives %+v", moved))
	must(t, c.steer(east, http.MethodPut, "/v1/policy", `{"rules": []}`, &later))
	c.priceAfter(silent, later.CommitMs)
	quotes = append(quotes, during, moved, c.quote(east, silent, ""))
	must(t, unless(quotes[len(quotes)-1].Label == "", "with no policy it gives %+v", quotes[len(quotes)-1]))

	for i, q := range slices.Backward(quotes) {
		if i%7 != 0 && i < len(quotes)-3 {
			continue
		}
		for _, region := range regions {
			var past quote
			eventually(t, "the past is whole", func() error {
				past = c.quote(region, q.Cell, fmt.Sprint("?at_ms=", q.AsOfMs))
				return unless(!past.Partial, "it is partial")
			})
			must(t, unless(past.Label == q.Label && past.Multiplier == q.Multiplier, "%s has %+v for the read %+v", region, past, q))
		}
	}

	c.run("export", filepath.Join(folder, "export.parquet"))
	exported, err := parquet.ReadFile[labelledRow](filepath.Join(folder, "export.parquet"))
	must(t, err)
	records := b.follow("prices")
	for label, highest := range armsMax {
		isArms := func(p labelledPrice) bool { return p.Label == label && p.Multiplier == highest }
		must(t, unless(slices.ContainsFunc(c.publicationsOf(west, busy), isArms), "the history lacks %s", label))
		must(t, unless(slices.ContainsFunc(exported, func(r labelledRow) bool { return r.Label == label && r.Multiplier == highest }), "the export lacks %s", label))
		eventually(t, "the sink has written "+label, func() error {
			for _, record := range records() {
				if p := (labelledPrice{}); json.Unmarshal(record.Value, &p) == nil && isArms(p) {
					return nil
				}
			}
			return fmt.Errorf("it has %d other records", len(records()))
		})
	}
	contains(t, strings.Join(strings.Fields(c.run("history", busy)), " "), "LABEL", "gentle")
}

// checkAgainstBacktest compares the reads that were found right after their slots' steps, in the minute for which the riders weigh in full.
func (c *cluster) checkAgainstBacktest(file string, quotes []quote) {
	rows, err := parquet.ReadFile[labelledRow](file)
	must(c.t, err)
	compared := 0
	for _, q := range quotes {
		want := labelledRow{Multiplier: 1}
		for _, row := range rows {
			if row.Cell == q.Cell && row.PublishedMs <= q.AsOfMs {
				want = row
			}
		}
		if q.WatermarkMs <= max(q.PublishedMs, want.PublishedMs) || q.AsOfMs-want.PublishedMs < 500 || q.AsOfMs > rows[0].PublishedMs+55_000 && q.Multiplier < 2 {
			continue
		}
		must(c.t, unless(q.Multiplier == want.Multiplier && (q.Multiplier < 2 || q.Label == want.Label), "the cluster gave %+v, and the backtest has %+v", q, want))
		if q.Multiplier >= 2 {
			compared++
		}
	}
	must(c.t, unless(compared > 0, "no read of an arm's price had settled"))
}
