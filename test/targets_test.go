package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

// trips completes some in a cell, which changes no distinct count, and returns their commit time.
func (c *cluster) trips(cell string, n int, at time.Time) (commitMs int64) {
	c.t.Helper()
	b := batch{Source: fmt.Sprint("trips-", time.Now().UnixNano())}
	for range n {
		b.Events = append(b.Events, event{TimeMs: at.UnixMilli(), Cell: cell, Kind: "TRIP_COMPLETED", Actor: 1})
	}
	eventually(c.t, "the trips are in", func() error {
		a, err := postEvents(c.any(east), b)
		commitMs = a.CommitMs
		return err
	})
	return commitMs
}

func TestATargetInCELADeadbandAndSmoothingSteerPrices(t *testing.T) {
	c := newCluster(t)
	const cell, passing, silent = "892a100d2c3ffff", "892a100d2c7ffff", "892a100d2cbffff"
	expect := func(cell string, commitMs int64, want float64) {
		t.Helper()
		// A price that ought to rest gets two ticks in which to move.
		if p := c.priceAfter(cell, commitMs+500); p.Multiplier != want {
			t.Fatalf("want %v, got %+v", want, p)
		}
	}
	for body, words := range map[string]string{
		`{"rules": [{}, {"target": "1.0 + trip_60"}]}`: "rules[1].target: line 1, column 7",
		`{"rules": [{"target": "free_drivers"}]}`:      "not available",
		`{"rules": [{"deadband": 0.255}]}`:             "rules[0].deadband",
		`{"rules": [{"smoothing": 1.5}]}`:              "rules[0].smoothing",
		`{"rules": [{"product": "xl"}]}`:               "rules[0].product",
	} {
		err := c.steer(east, http.MethodPut, "/v1/policy", body, new(policy))
		contains(t, fmt.Sprint(err), "400 invalid", words)
	}

	// The target is 1.5 and a tenth for each trip of the last minute, and fails at 20 of them.
	file := filepath.Join(t.TempDir(), "policy.json")
	must(t, os.WriteFile(file, []byte(`{"rules": [{"target": "trips_60 == 20.0 ? 0.0 / 0.0 : trips_60 == 0.0 && trips_900 > 0.0 ? 1.0 : 1.5 + trips_60 / 10.0", "deadband": 0.3, "step": 20}]}`), 0o600))
	expect(cell, c.trips(cell, 5, time.Now()), 1)
	contains(t, c.run("policy", "check", file, "--area", "882a100d2dfffff"), "Of 7 cells, 1 would rise and 0 would fall", cell+"   1.0   2.0")
	contains(t, c.run("policy", "show"), "no rules")
	var put policy
	must(t, json.Unmarshal([]byte(c.run("policy", "put", file, "--json", "--region", west)), &put))
	expect(cell, put.CommitMs, 2)
	expect(silent, put.CommitMs, 1)

	c.trips(passing, 5, time.Now().Add(-48*time.Second))
	c.priceReaches(passing, 2)
	expect(cell, c.trips(cell, 2, time.Now()), 2)
	expect(cell, c.trips(cell, 1, time.Now()), 2.3)
	expect(cell, c.trips(cell, 12, time.Now()), 2.3)
	contains(t, c.run("policy", "check", file, "--area", cell), "fails for 1", "not a finite number")
	c.expectAFailureCounted()

	var storm priceCap
	must(t, c.steer(east, http.MethodPost, "/v1/caps", `{"max": 2.2}`, &storm))
	expect(cell, storm.CommitMs, 2.2)
	c.priceReaches(passing, 1) // its trips have left the window

	must(t, os.WriteFile(file, []byte(`{"rules": [{"target": "2"}]}`), 0o600))
	fails(t, "must give a double", "policy", "check", file, "--dir", c.dir)
	contains(t, c.run("policy", "set", "--target", "trips_900 > 0.0 ? 1.2 : 1.0", "--deadband", "0.1"), "0.1", "1.2")
	c.priceReaches(cell, 1.2)
	c.smoothAround(cell, silent)
}

func (c *cluster) expectAFailureCounted() {
	c.t.Helper()
	counted := regexp.MustCompile(`(?m)^twinsurge_target_failures_total\{.*\} [1-9]`)
	for _, node := range c.Status().Nodes {
		resp, err := http.Get(node.URL + "/metrics")
		must(c.t, err)
		page, err := io.ReadAll(resp.Body)
		resp.Body.Close()
		if must(c.t, err); counted.Match(page) {
			return
		}
	}
	c.t.Fatal("no node counted a failure")
}
