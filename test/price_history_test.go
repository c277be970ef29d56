package test

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
)

type publication struct {
	Cell                 string
	Multiplier, Previous float64
	Epoch                uint64 `json:"epoch,string"`
	Version              uint64 `json:"version,string"`
	PublishedMs          int64  `json:"published_ms,string"`
	Cap                  string
}

type priceHistory struct {
	Publications []publication
	Partial      bool
}

func (c *cluster) priceHistory(region, cell, query string) (h priceHistory) {
	c.t.Helper()
	must(c.t, c.steer(region, http.MethodGet, "/v1/cells/"+cell+"/multipliers"+query, "", &h))
	return h
}

func TestEveryPriceIsInBothHistoriesAndInAnExport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--checkpoint-every", "200ms", "--ranges", "8", "--price-step", "1")
	cell := cells[0]
	c.crowd(cell)
	c.priceReaches(cell, 5)
	var storm priceCap
	must(t, c.steer(east, http.MethodPost, "/v1/caps", `{"max": 1.5}`, &storm))
	c.priceReaches(cell, 1.5)
	connected := c.priceHistory(west, cell, "")
	if last := connected.Publications[len(connected.Publications)-1]; connected.Partial || last.Cap != storm.ID {
		t.Fatalf("straight after the cap was given out, the west has %+v", connected)
	}

	c.Cut()
	c.waitUntilCutShows()
	must(t, c.steer(east, http.MethodDelete, "/v1/caps/"+storm.ID, "", new(ack)))
	c.priceReaches(cell, 5)
	all := c.priceHistory(east, cell, "").Publications
	if cut := c.priceHistory(west, cell, ""); !cut.Partial || !slices.Equal(cut.Publications, connected.Publications) {
		t.Fatalf("in the cut, the west has %+v", cut)
	}
	for i, value := 0, 1.0; i < len(all); i, value = i+1, all[i].Multiplier {
		if all[i].Previous != value || all[i].Version != uint64(i+1) {
			t.Fatalf("publication %d of %+v doesn't go on from the last", i, all)
		}
	}
	c.Heal()

	same := func(region, after string) {
		t.Helper()
		var h priceHistory
		eventually(t, region+" is level", func() error {
			h = c.priceHistory(region, cell, "")
			return unless(!h.Partial, "its history is partial")
		})
		if !slices.Equal(h.Publications, all) {
			t.Fatalf("after %s, %s has\n%+v, not\n%+v", after, region, h.Publications, all)
		}
	}
	same(west, "the cut")
	c.kill(c.names(west)...)
	c.start(c.names(west)...)
	same(west, "a restart")
	c.waitUntilHealthy()
	c.kill(c.names(east)...)
	c.wipe(c.names(east)...)
	c.start(c.names(east)...)
	c.run("region", "rebuild", east)
	same(east, "a rebuild")

	if got := c.priceHistory(east, cell, fmt.Sprintf("?from_ms=%d&to_ms=%d", all[2].PublishedMs, all[5].PublishedMs)); !slices.Equal(got.Publications, all[2:6]) {
		t.Fatalf("a span has %+v", got)
	}
	for at, want := range map[int64]publication{all[0].PublishedMs - 1: {Cell: cell, Multiplier: 1, Previous: 1},
		all[3].PublishedMs - 1: all[2], all[3].PublishedMs: all[3], time.Now().UnixMilli(): all[len(all)-1]} {
		var got publication
		if must(t, c.steer(east, http.MethodGet, fmt.Sprintf("/v1/cells/%s/multiplier?at_ms=%d", cell, at), "", &got)); got != want {
			t.Fatalf("at %d: got %+v, want %+v", at, got, want)
		}
	}
	contains(t, c.run("history", cell, "--from", "10m"), "5.0 → 1.5", storm.ID)
	fails(t, "too_old", "history", cell, "--at", "61m", "--dir", c.dir)

	file := filepath.Join(t.TempDir(), "prices.parquet")
	contains(t, c.run("export", file), fmt.Sprintf("Wrote %d publications", len(all)))
	python := tool(t, "python3")
	if exec.Command(python, "-c", "import duckdb").Run() != nil {
		lacking(t, "DuckDB for Python")
	}
	const query = `import duckdb, sys
for row in duckdb.sql(f"select cell, multiplier, previous, epoch, version, published_ms, coalesce(cap, '') from '{sys.argv[1]}' order by version").fetchall():
    print("{%s %g %g %d %d %d %s}" % row)`
	rows, err := exec.Command(python, "-c", query, file).CombinedOutput()
	if got := "[" + strings.ReplaceAll(strings.TrimSpace(string(rows)), "\n", " ") + "]"; err != nil || got != fmt.Sprint(all) {
		t.Fatalf("DuckDB reads\n%s, not\n%v: %v", got, all, err)
	}
}

func TestTheHistoryExpiresButKeepsWhatWasInForce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--checkpoint-every", "200ms", "--ranges", "4", "--price-history", "2s", "--price-step", "2")
	cell := cells[0]
	c.crowd(cell)
	c.priceReaches(cell, 5)
	recent := c.priceHistory(east, cell, "").Publications
	last := recent[len(recent)-1]
	eventually(t, "it has left the disk", func() error {
		var page struct {
			Records []struct{ Multiplier publication }
		}
		kept := 0
		for r := range 4 {
			must(t, get(fmt.Sprintf("%s/v1/ranges/%d/multipliers", c.any(west), r), &page))
			if kept += len(page.Records); len(page.Records) > 0 && page.Records[0].Multiplier != last {
				return fmt.Errorf("it begins with %+v", page.Records[0])
			}
		}
		return unless(kept == 1, "%d are kept", kept)
	})
	if got := c.priceHistory(west, cell, ""); !slices.Equal(got.Publications, []publication{last}) {
		t.Fatalf("the history is %+v", got)
	}
	if err := get(fmt.Sprintf("%s/v1/cells/%s/multipliers?from_ms=%d", c.any(west), cell, recent[0].PublishedMs), new(priceHistory)); refusalIn(err).Reason != "too_old" {
		t.Fatalf("from its first publication: %v", err)
	}
	contains(t, c.run("status"), "prices kept for 2s")
	fails(t, "have expired", "export", filepath.Join(t.TempDir(), "prices.parquet"), "--from", "1m", "--dir", c.dir)
}

// As when a script names the end of the hour, and runs a little early. It may refuse, or wait.
func TestExportDoesNotSucceedForASpanThatHasNotEnded(t *testing.T) {
	long(t)
	c := newCluster(t)
	from, to := time.Now(), time.Now().Add(time.Minute)
	o := execute("", "export", filepath.Join(t.TempDir(), "prices.parquet"), "--from", fmt.Sprint(from.UnixMilli()), "--to", fmt.Sprint(to.UnixMilli()), "--dir", c.dir)
	if early := time.Until(to); o.err == nil && early > 0 {
		t.Errorf("it succeeded %v before the span's end:\n%s", early, o)
	}
}

// The surge's publications don't cross the link before the takeover, and a cap keeps the new owner at 1.0.
func TestAListAndAnExportEndASurgeThatATakeoverEnded(t *testing.T) {
	long(t)
	t.Parallel()
	c, cell := startCluster(t, "--ranges", "8"), cells[0]
	c.Cut()
	c.crowd(cell)
	c.priceWhen(cell, "it surges", func(p steeredPrice) bool { return p.Multiplier > 1 })
	c.kill(c.names(east)...)
	must(t, c.steer(west, http.MethodPost, "/v1/caps", `{"max": 1}`, new(priceCap)))
	c.run("region", "takeover", "--by", west, "--yes")
	c.Heal()
	c.start(c.names(east)...)

	type row struct {
		Multiplier   float64 `parquet:"multiplier"`
		Epoch        uint64  `json:",string" parquet:"epoch"`
		ReaffirmedMs int64   `json:"reaffirmed_ms,string" parquet:"reaffirmed_ms,optional"`
	}
	var list struct{ Publications []row }
	for _, region := range regions {
		eventually(t, "the list in "+region+" ends the surge", func() error {
			list.Publications = nil
			err := get(c.any(region)+"/v1/cells/"+cell+"/multipliers", &list)
			rows := list.Publications
			return unless(len(rows) > 1 && rows[0].ReaffirmedMs == 0 && rows[len(rows)-1].ReaffirmedMs != 0 && rows[len(rows)-1].Multiplier == 1, "it is %+v, %v", rows, err)
		})
	}
	contains(t, c.run("history", cell, "--from", "10m"), "never, in force after a takeover")
	file := filepath.Join(t.TempDir(), "prices.parquet")
	eventually(t, "the export ends the surge", func() error {
		exported := execute("", "export", file, "--dir", c.dir)
		rows, err := parquet.ReadFile[row](file)
		return unless(slices.Contains(rows, list.Publications[len(list.Publications)-1]), "it has %+v, %v\n%s", rows, err, exported)
	})
}

func TestTheHistoryBearsOutEveryReadOfAClimbingPrice(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--ranges", "8", "--price-step", "1")
	type answer struct {
		publication
		AsOfMs int64 `json:"as_of_ms,string"`
	}
	ask := func(region, query string) (got answer) {
		eventually(t, "the "+region+" answers "+query, func() error { return get(c.any(region)+"/v1/cells/"+cells[0]+"/multiplier"+query, &got) })
		return got
	}
	type read struct {
		answer
		start, end int64
	}
	var reads []read
	c.crowd(cells[0])
	for deadline := time.Now().Add(patience); len(reads) == 0 || reads[len(reads)-1].Multiplier < 5; time.Sleep(20 * time.Millisecond) {
		must(t, unless(time.Now().Before(deadline), "the price has not reached 5.0"))
		start := time.Now().UnixMilli()
		got := ask(regions[len(reads)%2], "")
		reads = append(reads, read{got, start, time.Now().UnixMilli()})
	}
	for i, r := range reads {
		at := func(ms int64) publication { return ask(regions[i/2%2], fmt.Sprint("?at_ms=", ms)).publication }
		if past := at(r.AsOfMs); past.Version != r.Version || past.PublishedMs != r.PublishedMs || past.Multiplier != r.Multiplier {
			t.Errorf("a read gave %+v, and at_ms gives %+v for its as_of_ms", r, past)
		}
		if before, after := at(r.start-1), at(r.end+1); before.Version > r.Version || after.Version < r.Version {
			t.Errorf("a read gave %+v, and the history has %+v at its start and %+v at its end", r, before, after)
		}
	}
}
