package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func (c *cluster) setClocks(region string, offset time.Duration) {
	c.t.Helper()
	for _, name := range c.names(region) {
		must(c.t, faults.Control(c.Node(name).FaultsFile).Update(func(f *faults.Faults) { f.ClockOffset, f.ClockVouched = offset, true }))
	}
}

func (c *cluster) restartWithClocks(region string, offset time.Duration) {
	c.t.Helper()
	c.kill(c.names(region)...)
	c.setClocks(region, offset)
	c.start(c.names(region)...)
}

// eastSays waits until each of the east's nodes names a trouble at /readyz and in its status.
func (c *cluster) eastSays(atReadyz, inStatus string) {
	c.t.Helper()
	for _, name := range c.names(east) {
		eventually(c.t, name+" says "+inStatus, func() error {
			var s struct {
				Verdict  string
				Problems []map[string]string
			}
			if err := get(c.Node(name).URL+"/v1/status", &s); err != nil {
				return err
			}
			ready := get(c.Node(name).URL+"/readyz", new(any))
			return unless(s.Verdict == "unavailable" && strings.Contains(fmt.Sprint(s), inStatus) && strings.Contains(fmt.Sprint(ready), atReadyz), "it says %v, and %v", s, ready)
		})
	}
}

// As after a power cut, with hardware clocks in local time. They are put right as the nodes run.
func TestARegionThatStartsWithItsClocksAheadIsHeldByItsTwin(t *testing.T) {
	long(t)
	c, l := newFaultyCluster(t), new(ledger)
	c.send(l, east, everyday())
	c.restartWithClocks(east, 8*time.Hour)
	c.eastSays("ahead of the other region's", "ahead of those of west")
	if _, err := postEvents(c.any(east), everyday()); err == nil || !worthRetrying(err) {
		t.Errorf("sound events are answered with %v", err)
	}
	c.setClocks(east, 0)
	c.waitUntilHealthy()
	c.send(l, east, everyday())
	c.verify(l)
}

// The nodes have each other's word for the wrong time, and nothing restarts them.
func TestBothRegionsThatRanAheadRefuseOnceTheClocksAreRight(t *testing.T) {
	long(t)
	c, l := newFaultyCluster(t), new(ledger)
	c.send(l, east, everyday())
	for _, region := range regions {
		c.kill(c.names(region)...)
		c.setClocks(region, 2*time.Hour)
	}
	c.start(append(c.names(east), c.names(west)...)...)
	for _, region := range regions {
		eventually(t, "nothing is amiss in the "+region+" but the leap", func() error {
			var s struct{ Problems []map[string]string }
			err := get(c.any(region)+"/v1/status", &s)
			return unless(len(s.Problems) == 1 && strings.Contains(s.Problems[0]["what"], "the last leap of 2h"), "status says %v: %v", s, err)
		})
	}
	for _, region := range regions {
		c.setClocks(region, 0)
	}
	c.eastSays("ahead of the clocks", "ahead of the clocks")
	for _, region := range regions {
		eventually(t, "the "+region+" gives no price and no window", func() error {
			cell := c.any(region) + "/v1/cells/" + cells[0]
			return unless(get(cell+"/multiplier", new(multiplier)) != nil && get(cell, new(reading)) != nil, "it does")
		})
	}
}

// This follows "Wrong clocks" in the runbook.
func TestARegionThatRanAheadInACutIsRebuilt(t *testing.T) {
	long(t)
	c, l := newFaultyCluster(t), new(ledger)
	c.Cut()
	c.send(l, east, everyday())
	c.restartWithClocks(east, 8*time.Hour)
	eventually(t, "the east's logs have run ahead", func() error {
		var s struct {
			Shards []struct {
				ClosedMs int64 `json:"closed_ms,string"`
			}
		}
		err := get(c.any(east)+"/v1/status", &s)
		ahead := len(s.Shards) > 0
		for _, shard := range s.Shards {
			ahead = ahead && shard.ClosedMs > time.Now().Add(time.Hour).UnixMilli()
		}
		return unless(ahead, "it says %+v, %v", s, err)
	})
	var got reading
	eventually(t, "the east serves by that time", func() error { return get(c.any(east)+"/v1/cells/"+cells[0], &got) })
	if got.Watermarks.East > time.Now().Add(timing.Fresh).UnixMilli() {
		t.Errorf("the rebuilt region will commit behind the watermark of %+v", got)
	}
	c.Heal()
	c.restartWithClocks(east, 0)
	c.eastSays("ahead of the clocks", "start them on empty disks")
	for _, region := range regions {
		if err := get(c.any(region)+"/v1/cells/"+cells[0]+"/multiplier", new(multiplier)); err == nil {
			t.Errorf("the %s gives a multiplier of the east's", region)
		}
	}
	c.send(l, west, everyday())

	c.kill(c.names(east)...)
	c.wipe(c.names(east)...)
	c.start(c.names(east)...)
	c.run("region", "rebuild", east, "--timeout", patience.String())
	c.waitUntilHealthy()
	c.send(l, east, everyday())
	c.verify(l)
}

// In the 5 s for which the nodes keep their old time, its watermarks are as old as the step is long.
func TestAnswersArePartialUntilAStepOfTheClocksIsFollowed(t *testing.T) {
	const step = 13 * time.Second
	c := newFaultyCluster(t)
	c.waitUntilHealthy()
	for _, n := range c.Nodes() {
		c.afflict(n.Name, faults.Faults{ClockOffset: step})
		for _, path := range []string{"/v1/cells/" + cells[0], "/v1/cells/" + cells[0] + "/multiplier", "/v1/status"} {
			var got struct {
				Partial     bool
				WatermarkMs int64 `json:"watermark_ms,string"`
				Watermarks  struct {
					East int64 `json:"east,string"`
				}
			}
			asked := time.Now().Add(step).UnixMilli()
			eventually(t, n.Name+" answers", func() error { return get(n.URL+path, &got) })
			if age := asked - max(got.WatermarkMs, got.Watermarks.East); age >= 2000 && !got.Partial {
				t.Errorf("%s at %s has a watermark %d ms old, and is not partial", path, n.Name, age)
			}
		}
	}
}
