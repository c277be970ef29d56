package test

import (
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// smoothAround goes on from a cell that has had 20 trips, and is capped at 2.2.
func (c *cluster) smoothAround(cell, silent string) {
	c.t.Helper()
	contains(c.t, c.run("policy", "set", "--target", "trips_900 == 20.0 ? 4.6 : 1.0", "--smoothing", "0.5"), "0.5")
	c.priceReaches(silent, 1.3)
	c.priceReaches(cell, 2.2)

	want := map[string]float64{"trips_900": 0, "own_target": 1, "neighbours_target": 1.6}
	for _, region := range []string{east, west} {
		eventually(c.t, "the history has the inputs", func() error {
			var history struct {
				Publications []struct{ Inputs map[string]float64 }
			}
			if err := c.steer(region, http.MethodGet, "/v1/cells/"+silent+"/multipliers", "", &history); err != nil {
				return err
			} else if n := len(history.Publications); n == 0 || !maps.Equal(history.Publications[n-1].Inputs, want) {
				return fmt.Errorf("it has %v", history)
			}
			return nil
		})
	}
	contains(c.t, c.run("history", silent), "neighbours_target=1.6 own_target=1 trips_900=0")

	file := filepath.Join(c.t.TempDir(), "prices.parquet")
	c.run("export", file)
	python := tool(c.t, "python3")
	if exec.Command(python, "-c", "import duckdb").Run() != nil {
		lacking(c.t, "DuckDB for Python")
	}
	const query = `import duckdb, sys
print(sorted(duckdb.sql(f"select inputs from '{sys.argv[1]}' where cell = '{sys.argv[2]}' order by version desc").fetchall()[0][0].items()))`
	row, err := exec.Command(python, "-c", query, file, silent).CombinedOutput()
	if got := strings.TrimSpace(string(row)); err != nil || got != "[('neighbours_target', 1.6), ('own_target', 1.0), ('trips_900', 0.0)]" {
		c.t.Fatalf("DuckDB reads %s: %v", got, err)
	}
}

// The cells beside that range could not obey the policy, and would be partial until it is back.
func TestSmoothingDoesNotBeginWhileARangeIsDown(t *testing.T) {
	long(t)
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), nodes: 5}
	c.launch("--shards", "1", "--replace-after", "10m")
	c.waitUntilHealthy()
	var s struct {
		Shards []struct{ Voters []string }
		Ranges []rangeStatus
	}
	must(t, c.steer(east, http.MethodGet, "/v1/status", "", &s))
	var down []string // a range's replicas, without which the log keeps its majority
	for _, r := range s.Ranges {
		var replicas []string
		for _, held := range r.Copies {
			if held.State == "serving" {
				replicas = append(replicas, held.Node)
			}
		}
		if len(replicas) == 2 && (!slices.Contains(s.Shards[0].Voters, replicas[0]) || !slices.Contains(s.Shards[0].Voters, replicas[1])) {
			down = replicas
		}
	}
	c.kill(append(down, c.names(west)...)...)
	const smoothing = `{"rules": [{"smoothing": 0.5}]}`
	eventually(t, "the policy is refused", func() error {
		err := call(http.MethodPut, c.any(east)+"/v1/policy", []byte(smoothing), new(policy))
		if err == nil {
			t.Fatalf("the policy was taken with %v down", down)
		}
		return unless(strings.Contains(err.Error(), "ranges are down"), "%v", err)
	})
	must(t, c.steer(east, http.MethodPut, "/v1/policy", `{"rules": [{"max": 2}]}`, new(policy)))
	c.start(down...)
	must(t, c.steer(east, http.MethodPut, "/v1/policy", smoothing, new(policy)))
}
