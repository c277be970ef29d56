package test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

// livePrice is a multiplier with its times.
type livePrice struct {
	multiplier
	PublishedMs int64 `json:"published_ms,string"`
	WatermarkMs int64 `json:"watermark_ms,string"`
	AsOfMs      int64 `json:"as_of_ms,string"`
}

// pricesPast returns a product's prices once all their watermarks have reached a time.
func (c *cluster) pricesPast(product string, watermarkMs int64) []livePrice {
	var answer struct{ Multipliers []livePrice }
	eventually(c.t, "the prices have caught up", func() error {
		answer.Multipliers = nil
		err := post(c.any(east)+"/v1/multipliers:read", map[string]any{"cells": cells, "product": product}, &answer)
		behind := slices.ContainsFunc(answer.Multipliers, func(p livePrice) bool { return p.WatermarkMs < watermarkMs })
		return unless(err == nil && len(answer.Multipliers) == len(cells) && !behind, "some are behind or missing: %v", err)
	})
	return answer.Multipliers
}

func TestABacktestOfALiveRunGivesItsWindowsAndSettledPrices(t *testing.T) {
	long(t)
	t.Parallel()
	settings := []string{"--products", "smooth", "--ping-life", "10s", "--price-step", "3"}
	c := startCluster(t, settings...)
	policy := fileWith(t, "live.json", `{"rules": [{"product": "smooth", "smoothing": 0.4, "target": "(requests_60 + riders_300 + 4.0) / (free_drivers + 4.0) + eta_mean_60 / 100.0 + eta_last_300 / 100.0"}]}`)
	c.run("signal", "add", "eta", "--keep", "count,sum,last")
	c.run("policy", "put", policy)

	type sample struct {
		livePrice
		sinceMs int64 // a second before a time that every cell's own target had been worked out for, and announced
	}
	var samples []sample
	var lines []byte // of JSON, for the backtest
	l := new(ledger)
	for burst := range 4 {
		b := randomBatch(600, cells...)
		for i := range b.Events {
			if b.Events[i].Product = []string{"", "smooth"}[i%2]; i%3 == 0 {
				b.Events[i].Kind, b.Events[i].FareCents = "RIDE_REQUEST", 0
			}
			if burst > 0 { // a backtest can't know that an event came late
				b.Events[i].TimeMs = time.Now().UnixMilli()
			}
		}
		var etas []json.RawMessage
		for i := range 30 {
			etas = append(etas, fmt.Appendf(nil, `{"time_ms": %d, "cell": %q, "product": %q, "signal": "eta", "actor": 1, "value": %d}`,
				time.Now().UnixMilli(), cells[seeded.Rand.IntN(len(cells))], []string{"", "smooth"}[i%2], seeded.Rand.IntN(150)-50))
			lines = append(append(lines, etas[i]...), '\n')
		}
		eventually(t, "the signal's events are stored", func() error {
			return post(c.any(regions[burst%2])+"/v1/events", map[string]any{"batches": []any{map[string]any{"source": b.Source + "-eta", "events": etas}}}, new(ack))
		})
		sinceMs := c.send(l, regions[burst%2], b).CommitMs + 1500
		c.pricesPast("smooth", sinceMs+1000)
		announcedMs := time.Now().UnixMilli()
		for _, product := range []string{"", "smooth"} {
			for _, p := range c.pricesPast(product, announcedMs) {
				samples = append(samples, sample{p, sinceMs})
			}
		}
		time.Sleep(time.Second) // or the next burst would unsettle these
	}
	last := c.send(l, east, batch{Source: "last", Events: []event{{TimeMs: time.Now().UnixMilli(), Cell: cells[0], Kind: "DRIVER_BUSY"}}})

	// The record is shuffled, half of it as Parquet and half as JSON.
	type eventRow struct {
		Cell      string `parquet:"cell"`
		TimeMs    int64  `parquet:"time_ms"`
		Kind      string `parquet:"kind"`
		Actor     uint64 `parquet:"actor"`
		FareCents uint32 `parquet:"fare_cents"`
		Product   string `parquet:"product"`
	}
	var rows []eventRow
	for e := range maps.Values(l.events) {
		if line, _ := json.Marshal(e); seeded.Rand.IntN(2) == 0 {
			lines = append(append(lines, line...), '\n')
		} else {
			rows = append(rows, eventRow{e.Cell, e.TimeMs, e.Kind, e.Actor, e.FareCents, e.Product})
		}
	}
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	must(t, parquet.WriteFile(in("events.parquet"), rows))
	printed := run(t, append([]string{"backtest", in("events.parquet"), fileWith(t, "events.ndjson", string(lines)), "--policy", "default", "--policy", policy,
		"--out", in("prices.parquet"), "--windows", in("windows.parquet"), "--windows-every", "5s", "--signal", "eta=count,sum,last"}, settings...)...)
	contains(t, printed, "2,521 events", "\ndefault ", "\nlive ", in("prices.svg"))

	type windowRow struct {
		Cell      string `parquet:"cell"`
		Product   string `parquet:"product"`
		EndMs     int64  `parquet:"window_end_ms"`
		Seconds   int32  `parquet:"seconds"`
		Available uint64 `parquet:"driver_available"`
		Busy      uint64 `parquet:"driver_busy"`
		Requests  uint64 `parquet:"ride_request"`
		Trips     uint64 `parquet:"trip_completed"`
		FareCents uint64 `parquet:"fare_cents"`
		Drivers   uint64 `parquet:"drivers"`
		Riders    uint64 `parquet:"riders"`

		Signals map[string]int64 `parquet:"signals"`
	}
	written, err := parquet.ReadFile[windowRow](in("windows.parquet"))
	must(t, err)
	windows := map[string]window{}
	for _, w := range written {
		windows[fmt.Sprint(w.Cell, w.Product, w.EndMs, w.Seconds)] = window{0, counts{w.Available, w.Busy, w.Requests, w.Trips, w.FareCents}, int(w.Drivers), int(w.Riders)}
	}
	for endMs := written[len(written)-1].EndMs; endMs > last.CommitMs-80_000; endMs -= 5000 {
		for _, live := range c.readAll(c.any(west), last.CommitMs, endMs) {
			for _, want := range live.Windows {
				got := windows[fmt.Sprint(live.Cell, "", endMs, want.Seconds)]
				got.Seconds = want.Seconds
				must(t, unless(got == want, "%s at %d: the backtest has %+v, and the cluster %+v", live.Cell, endMs, got, want))
			}
		}
	}

	lastEnd := written[len(written)-1].EndMs
	time.Sleep(time.Until(time.UnixMilli(lastEnd)))
	c.run("export", in("live.parquet"), "--windows", "5s", "--from", fmt.Sprint(lastEnd-70_000), "--to", fmt.Sprint(lastEnd))
	exported, err := parquet.ReadFile[windowRow](in("live.parquet"))
	must(t, err)
	sortedRows := func(rows []windowRow) (texts []string) {
		for _, row := range rows {
			if row.EndMs >= lastEnd-70_000 {
				texts = append(texts, fmt.Sprint(row))
			}
		}
		return slices.Sorted(slices.Values(texts))
	}
	must(t, unless(len(exported) > 0 && slices.Equal(sortedRows(exported), sortedRows(written)), "the export has %d windows, unlike the backtest's", len(exported)))

	var withSignals int
	for _, w := range written {
		if w.EndMs == written[len(written)-1].EndMs && w.Seconds == 60 && w.Product == "" {
			var live struct {
				Windows []struct {
					Signals struct {
						Eta struct{ Count, Sum, Last json.Number }
					}
				}
			}
			eventually(t, "the cell is read", func() error {
				return get(fmt.Sprint(c.any(west), "/v1/cells/", w.Cell, "?window_end_ms=", w.EndMs, "&min_watermark_ms=", last.CommitMs), &live)
			})
			eta := live.Windows[0].Signals.Eta
			got, want := fmt.Sprintln(w.Signals["eta_count"], w.Signals["eta_sum"], w.Signals["eta_last"]), fmt.Sprintln(cmp.Or(eta.Count, "0"), cmp.Or(eta.Sum, "0"), cmp.Or(eta.Last, "0"))
			must(t, unless(got == want, "%s: the backtest has the signal as %s, and the cluster as %s", w.Cell, got, want))
			withSignals += len(w.Signals)
		}
	}
	must(t, unless(withSignals > 0, "no window has a signal"))

	type priceRow struct {
		Policy      string  `parquet:"policy"`
		Cell        string  `parquet:"cell"`
		Product     string  `parquet:"product"`
		PublishedMs int64   `parquet:"published_ms"`
		Multiplier  float64 `parquet:"multiplier"`
	}
	prices, err := parquet.ReadFile[priceRow](in("prices.parquet"))
	must(t, err)
	surges := map[string]int{}
	for _, live := range samples {
		price, settled := 1.0, live.WatermarkMs > live.PublishedMs
		for _, p := range prices {
			if p.Policy == "live" && p.Cell == live.Cell && p.Product == live.Product && p.PublishedMs <= live.AsOfMs+500 {
				price = p.Multiplier
				settled = settled && p.PublishedMs <= live.sinceMs
			}
		}
		if settled && price != live.Multiplier {
			t.Errorf("the backtest has %v where the cluster had %+v", price, live)
		} else if settled && price > 1 {
			surges[live.Product]++
		}
	}
	t.Logf("of %d prices, these had settled above 1.0: %v", len(samples), surges)
	must(t, unless(surges[""] >= 10 && surges["smooth"] >= 10, "too few surges had settled for this to prove anything: %v", surges))
}

func TestABacktestRefusesBadInputAndLeavesNothing(t *testing.T) {
	t.Parallel()
	const good = "time_ms,cell,kind,actor,product\n1801420200000,892a100d2c3ffff,RIDE_REQUEST,1,\n"
	dir, sound, mixed := t.TempDir(), fileWith(t, "a.csv", good), fileWith(t, "b.csv", good+"1801420200000,892a100d2c3ffff,RIDE_REQUEST,2,xl\n")
	out := filepath.Join(dir, "prices.parquet")
	for words, args := range map[string][]string{
		"b.csv: line 3: product": {sound, mixed}, "give it --products": {mixed}, "named twice": {sound, sound}, "no such file": {sound, sound + ".gone"},
		"there are no events": {fileWith(t, "c.csv", "")}, "before the warm-up": {sound, "--warm-up", "1m"},
		"ping-life": {sound, "--policy", "../deploy/policies/city.json"},
	} {
		fails(t, words, append([]string{"backtest", "--out", out}, args...)...)
		left, _ := os.ReadDir(dir)
		must(t, unless(len(left) == 0, "%v has left %v", args, left))
	}
	letters := filepath.Join(dir, "dead")
	contains(t, run(t, "backtest", mixed, "--out", out, "--dead-letters", letters, "--json"), `"highest_multiplier":1.2`)
	text, _ := os.ReadFile(letters)
	contains(t, string(text), "b.csv", `"line":3`)
}
