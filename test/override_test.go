package test

import (
	"cmp"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// goOnFromC has east abandon A and B, which acknowledged events while C was down, and start them empty.
func (c *cluster) goOnFromC(whileDown func()) {
	c.kill(nodeC)
	whileDown()
	c.kill(nodeA, nodeB)
	c.wipe(nodeA, nodeB)
	c.start(nodeC)
	eventually(c.t, "C goes on alone", func() error {
		o := execute("", "region", "abandon", nodeA, nodeB, "--yes", "--dir", c.dir)
		return unless(o.err == nil, "%v: %s%s", o.err, o.stdout, o.stderr)
	})
	c.start(nodeA, nodeB)
}

func TestWhatTheTwinHoldsComesBackAfterAnOverride(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	lost := randomBatch(500, cells...)
	c.send(l, east, everyday())
	c.goOnFromC(func() {
		c.send(l, east, lost)
		c.verify(l) // so west has them
	})
	if a, err := postEvents(c.Node(nodeC).URL, lost); refusalIn(err).Reason != "unavailable" {
		t.Fatalf("the log that lost them answered %+v, %v", a, err)
	}
	load := c.startLoad(l, everyday, west)

	for _, region := range regions {
		eventually(t, region+" asks for a rebuild", func() error {
			var s status
			if get(c.any(east)+"/v1/status", &s) == nil && s.Verdict == "healthy" {
				t.Fatal("east lacks events that west has, and is called healthy")
			}
			o := execute("", "status", "--region", region, "--dir", c.dir)
			return unless(strings.Contains(o.stdout, "the regions differ") && strings.Contains(o.stdout, "region rebuild east"), "it says %s", o.stdout)
		})
	}
	c.waitForMetric(east, `twinsurge_shard_dormant\{.*\} 1`)
	fails(t, "rebuild east instead", "region", "rebuild", west, "--dir", c.dir)

	// East's logs may hold events that west lacks, so the rebuild waits for the link.
	c.Cut()
	time.Sleep(3 * lease)
	fails(t, "must first catch up", "region", "rebuild", east, "--timeout", "3s", "--dir", c.dir)
	c.Heal()

	c.run("region", "rebuild", east, "--timeout", patience.String())
	load.stop()
	c.resend(east, lost)
	c.send(l, east, everyday())
	c.verify(l)
	c.waitUntilHealthy()
	c.readersOfTheHistoryAreToldOfAGap()
}

func (c *cluster) readersOfTheHistoryAreToldOfAGap() {
	c.t.Helper()
	exported := execute("", "export", filepath.Join(c.t.TempDir(), "prices.parquet"), "--dir", c.dir)
	must(c.t, unless(exported.err == nil, "%s", exported))
	contains(c.t, exported.stderr, "may lack publications of east", "declared gap")

	broker, _ := fakeBroker(c.t)
	broker.create(1, "prices")
	metrics := freeAddress(c.t)
	daemon(c.t, binary, "kafka", "sink", "prices", "--dir", c.dir, "--brokers", broker.address, "--metrics-listen", metrics)
	eventually(c.t, "the sink shows the gap", func() error {
		_, text, err := knock(nil, "http://"+metrics+"/metrics", "", "")
		return cmp.Or(err, unless(regexp.MustCompile(`(?m)^twinsurge_kafka_sink_declared_gap_end_seconds\S* [1-9]`).MatchString(text), "it says:\n%s", text))
	})
}

func TestAnOverrideThatLosesNothingNeedsNoRebuild(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	// A price that moved while C was down would be lost. So one rests at its most, and the other events move none.
	trips := func() batch {
		b := everyday()
		for i := range b.Events {
			b.Events[i].Kind = "TRIP_COMPLETED"
		}
		return b
	}
	crowd := randomBatch(500, cells[0])
	for i := range crowd.Events {
		crowd.Events[i] = event{TimeMs: time.Now().UnixMilli(), Cell: cells[0], Kind: "RIDE_REQUEST", Actor: uint64(i)}
	}
	c.send(l, east, crowd)
	c.priceReaches(cells[0], 5)
	c.send(l, east, trips())
	c.verify(l)
	c.goOnFromC(func() { c.send(l, west, trips()) })
	c.waitUntilHealthy()
	c.verify(l)
}

// waitForMetric returns once one of a region's nodes has a line that matches.
func (c *cluster) waitForMetric(region, pattern string) {
	c.t.Helper()
	eventually(c.t, region+" has "+pattern, func() error {
		response, err := http.Get(c.any(region) + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return unless(regexp.MustCompile(pattern).Match(text), "it hasn't")
	})
}
