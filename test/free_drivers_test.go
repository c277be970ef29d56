package test

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestFreeDriversAreExactInBothRegionsAndSteerAPrice(t *testing.T) {
	long(t)
	t.Parallel()
	c, cell := startCluster(t, "--ping-life", "2m"), cells[0]
	start := time.Now().Add(-20*time.Second).Unix() * 1000
	ping := func(driver uint64, afterMs int64, kind string) event {
		return event{TimeMs: start + afterMs, Cell: cell, Kind: "DRIVER_" + kind, Actor: driver}
	}
	send := func(region string, b batch) {
		eventually(t, "the pings are in", func() error { _, err := postEvents(c.any(region), b); return err })
	}
	expect := func(after string, endMs int64, want int) {
		t.Helper()
		for _, region := range regions {
			var got struct {
				reading
				Free int `json:"free_drivers,string"`
			}
			now := time.Now().UnixMilli()
			eventually(t, region+" is level", func() error {
				err := get(fmt.Sprintf("%s/v1/cells/%s?window_end_ms=%d&min_watermark_ms=%d", c.any(region), cell, endMs, now), &got)
				return cmp.Or(err, unless(got.WatermarkMs >= now, "its watermark is %d", got.WatermarkMs))
			})
			must(t, unless(got.Free == want, "after %s, %s has %d free drivers at %d, not %d", after, region, got.Free, endMs, want))
		}
	}

	// Driver 1 turns busy a millisecond later, 2 at the same time, and 3 a millisecond before. Driver 4 is
	// sent to both regions, and 5 is free only at first.
	c.Cut()
	both := batch{Source: "both", Events: []event{ping(4, 0, "AVAILABLE")}}
	send(east, batch{Source: "east", Events: []event{ping(1, 501, "BUSY"), ping(2, 500, "BUSY"), ping(3, 500, "AVAILABLE"), ping(5, 1000, "BUSY")}})
	send(west, batch{Source: "west", Events: []event{ping(1, 500, "AVAILABLE"), ping(2, 500, "AVAILABLE"), ping(3, 499, "BUSY"), ping(5, 999, "AVAILABLE")}})
	send(east, both)
	send(west, both)
	c.Heal()
	expect("a cut", 0, 2)
	expect("a cut", start+1000, 3)
	expect("a cut", start, 0)

	must(t, c.steer(west, http.MethodPut, "/v1/policy", `{"rules": [{"target": "1.0 + free_drivers", "step": 20}]}`, new(policy)))
	c.priceReaches(cell, 3)
	expiring := ping(6, 0, "AVAILABLE")
	expiring.TimeMs = time.Now().Add(8*time.Second - 2*time.Minute).UnixMilli()
	send(east, batch{Source: "expiring", Events: []event{expiring}})
	c.priceReaches(cell, 4)
	c.priceReaches(cell, 3)

	c.kill(c.names(east)...)
	c.wipe(c.names(east)...)
	c.start(c.names(east)...)
	c.run("region", "rebuild", east)
	expect("a rebuild", 0, 2)
	expect("a rebuild", start+1000, 4) // with driver 6
	send(west, batch{Source: "busy", Events: []event{ping(3, 500, "BUSY")}})
	c.priceReaches(cell, 2)
}
