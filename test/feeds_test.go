package test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// addUp sums a metric of one kind over a region's running nodes.
func (c *cluster) addUp(region, metric, kind string) (sum float64) {
	sample := regexp.MustCompile(`(?m)^` + metric + `\{kind="` + kind + `".*\} (.*)$`)
	for _, name := range c.names(region) {
		text, _ := metricsText(c.Node(name).URL)
		if m := sample.FindStringSubmatch(text); m != nil {
			value, _ := strconv.ParseFloat(m[1], 64)
			sum += value
		}
	}
	return sum
}

func TestAStoppedFeedIsNamed(t *testing.T) {
	long(t)
	c := newCluster(t)
	var driversStopped atomic.Bool
	began := time.Now()
	load := c.startLoad(new(ledger), func() batch {
		b := randomBatch(10, cells[0])
		for i := range b.Events {
			b.Events[i] = event{TimeMs: time.Now().UnixMilli(), Cell: cells[0], Kind: "RIDE_REQUEST", Actor: uint64(i)}
			if i%2 == 0 && !driversStopped.Load() {
				b.Events[i].Kind = "DRIVER_AVAILABLE"
			}
		}
		return b
	}, east)

	// Meanwhile: each event is counted once, by its kind or signal.
	c.run("signal", "add", "eta", "--keep", "count")
	once := map[string]any{"source": "eta", "events": slices.Repeat([]any{map[string]any{"time_ms": began.UnixMilli(), "cell": cells[0], "signal": "eta", "actor": 1}}, 7)}
	for range 2 {
		eventually(t, "the signal is taken", func() error { return post(c.any(west)+"/v1/events", map[string]any{"batches": []any{once}}, new(ack)) })
	}
	here, there := c.addUp(west, "twinsurge_events_total", "eta"), c.addUp(east, "twinsurge_events_total", "eta")
	must(t, unless(here == 7 && there == 0, "the regions count %v and %v of 7 events", here, there))
	text, err := metricsText(c.any(east))
	must(t, err)
	contains(t, text, `twinsurge_cells_priced{at_most="1.2"`) // which an alert reads

	// And zones that are away from their home are named, until they are back.
	for moved, words := range map[string]string{zone: "away from their home in east, and priced by west: zone " + zone, east: "the zones of east are away from their home"} {
		for _, to := range []string{west, east} {
			c.run("zone", "move", moved, "--to", to)
			eventually(t, "both regions know where "+moved+" is", func() error {
				said := execute("", "status", "--dir", c.dir).stdout
				return unless(to == west && strings.Count(said, words) == 2 || to == east && !strings.Contains(said, "their home"), "%s", said)
			})
		}
	}

	page := openBrowser(t)
	time.Sleep(time.Until(began.Add(25 * time.Second))) // a feed must have come for a while to be missed
	c.waitUntilHealthy()
	driversStopped.Store(true)
	named := func(region string) {
		t.Helper()
		within(t, time.Minute, region+" names the drivers' feed", func() error {
			var s struct {
				Verdict string
				Feeds   []struct{ Kind string } `json:"stopped_feeds"`
			}
			err := get(c.any(region)+"/v1/status", &s)
			flagged := c.addUp(region, "twinsurge_feed_stopped", "DRIVER_AVAILABLE")
			return unless(s.Verdict == "degraded" && fmt.Sprint(s.Feeds) == "[{DRIVER_AVAILABLE}]" && flagged == 1, "%+v, and the metric is %v: %v", s, flagged, err)
		})
	}
	named(east)
	named(west)
	c.run("status", "--wait") // a feed may have been meant to stop, and must not hold up a backup or an upgrade
	must(t, chromedp.Do(page.ctx, chromedp.Navigate(c.any(east))))
	page.shows("#east", "DRIVER_AVAILABLE events stopped")

	// Status fails, as the cluster is degraded.
	steps := shellBlocks(t, "runbook.md", 1, "twinsurge status", "! "+binary+" status", "twinsurge ", binary+" ")[0]
	contains(t, shell(t, steps, "TWINSURGE_ADDR="+c.any(east)), "holds multipliers to 1.0", "DRIVER_AVAILABLE events stopped")

	// The finding outlives a cut, and the node that gave it.
	var s status
	must(t, get(c.any(east)+"/v1/status", &s))
	c.Cut()
	c.kill(s.Shards[0].Leader)
	c.waitUntilCutShows()
	named(east)
	c.Heal()

	driversStopped.Store(false)
	eventually(t, "the feed is back", func() error {
		said := execute("", "status", "--dir", c.dir).stdout
		return unless(!strings.Contains(said, "DRIVER_AVAILABLE") && strings.Contains(said, "west is healthy"), "%s", said)
	})
	load.stop()
}
