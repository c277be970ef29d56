package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// A publication is dated back to its tick, so one from before the watermark may be yet to commit.
func TestAHistoryThatMayStillChangeIsPartial(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		res, body := newWorld(t).nodes[0][1].curl(t, fmt.Sprintf("/v1/cells/%v/multiplier?at_ms=%d", testCell, testNow), "")
		if res.StatusCode != http.StatusOK {
			t.Fatalf("got %s %s", res.Status, body)
		}
		if !strings.Contains(body, `"partial":true`) {
			t.Errorf("the price at this very moment is called final: %s", body)
		}
	})
}

// thawed is a replica that has yet to read the last seconds of the logs.
type thawed struct{ Prices }

func (thawed) PriceHistory(event.Range) (history.View, replica.Watermarks, error) {
	return history.View{}, replica.Watermarks{testNow - 60_000, testNow - 60_000}, nil
}

func TestAHistoryIsPartialOnlyIfBothReplicasAreBehind(t *testing.T) {
	for _, behind := range [][]string{{"east-1"}, {"east-2"}, {"east-1", "east-2"}} {
		w := newWorld(t, func(c *Config) {
			if slices.Contains(behind, c.Node) {
				c.Prices = thawed{c.Prices}
			}
		})
		for _, n := range w.nodes[0] {
			for _, path := range []string{"/v1/cells/%v/multiplier?at_ms=%d", "/v1/cells/%v/multipliers?to_ms=%d"} {
				if _, body := n.curl(t, fmt.Sprintf(path, testCell, testNow-10_000), ""); !strings.Contains(body, fmt.Sprintf(`"partial":%v`, len(behind) == 2)) {
					t.Errorf("with %v behind, %s gives %s", behind, n.Node, body)
				}
			}
		}
	}
}

// Logs that had run ahead gave it, and a restore has taken them back. It would pass over every publication until its time.
func TestACursorFromTheFutureIsRefused(t *testing.T) {
	n := newWorld(t, func(c *Config) { c.Admin = twinAhead{} }).nodes[0][1]
	for lead, want := range map[event.Millis]int{1000: http.StatusOK, 600_000: http.StatusBadRequest} {
		res, body := n.curl(t, fmt.Sprintf("/v1/ranges/0/multipliers?cursor=%d-%d", testNow, testNow+lead), "")
		if res.StatusCode != want {
			t.Errorf("a cursor that is %d ms ahead gets %s %s", lead, res.Status, body)
		}
	}
	inACut := replica.Watermarks{testNow, testNow - 60_000}
	if refused := n.checkCursor(t.Context(), history.Cursor{testNow, testNow + 600_000}, inACut); refused.Reason != refusal.Unavailable {
		t.Errorf("a region that may itself be behind answers %v", refused)
	}
}

// An earlier release's Kafka sink files its cursors by the hash of each cell, and so under the wrong ranges.
func TestACursorIsRefusedInAnotherRange(t *testing.T) {
	w := newWorld(t)
	w.cluster.RangeResolution = 7
	n := w.nodes[0][1]
	_, body := n.curl(t, "/v1/ranges/3/multipliers", "")
	var page struct{ Cursor string }
	if err := json.Unmarshal([]byte(body), &page); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		id     int
		cursor string
		want   string
	}{
		{3, page.Cursor, `"records"`},
		{4, page.Cursor, "it is of range 3"},
		{3, page.Cursor + "x", "give that of an earlier page"},
	} {
		if res, body := n.curl(t, fmt.Sprintf("/v1/ranges/%d/multipliers?cursor=%s", c.id, c.cursor), ""); !strings.Contains(body, c.want) {
			t.Errorf("in range %d, the cursor %s gets %s %s", c.id, c.cursor, res.Status, body)
		}
	}
}

// rebuilt has one publication, under the term that a rebuild gave a minute ago.
type rebuilt struct{ Prices }

func (rebuilt) PriceHistory(event.Range) (history.View, replica.Watermarks, error) {
	step := &board.Step{Commit: testNow - 60_000, Published: []board.Dated{{ZoneTerm: 101}}}
	step.Published[0].Cell, step.Published[0].Published = testCell, step.Commit
	h, err := history.Load(nil, nil, 0, nil)
	h.Add(&leasepb.Step{CommitMs: int64(step.Commit), Body: step.Body()}, step)
	return h.View(), replica.Watermarks{testNow, testNow}, err
}

func TestACursorFromBeforeARebuildIsRefusedThoughItsTimeHasCome(t *testing.T) {
	n := newWorld(t, func(c *Config) { c.Prices = rebuilt{c.Prices} }).nodes[0][1]
	for rest, want := range map[string]int{"-1-1": http.StatusBadRequest, "-1-1-101": http.StatusOK, "": http.StatusOK} {
		res, body := n.curl(t, fmt.Sprintf("/v1/ranges/0/multipliers?cursor=%d-0%s", testNow-1000, rest), "")
		if res.StatusCode != want || want == http.StatusOK && !strings.Contains(body, `-101"`) {
			t.Errorf("a cursor that ends in %q gets %s %s", rest, res.Status, body)
		}
	}
}

// twinAhead gives the status of a region whose log is that far behind the twin's.
type twinAhead struct {
	apiv1connect.UnimplementedAdminHandler
	ms int64
}

func (a twinAhead) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	return connect.NewResponse(&apiv1.Status{Shards: []*apiv1.ShardStatus{{TwinAheadMs: a.ms}}}), nil
}

// The twin gave it by the right time. A final refusal would stop a Kafka sink, or have a reader start again.
func TestARegionWhoseClocksAreBehindRefusesNoCursorForGood(t *testing.T) {
	for name, doubt := range map[string]func(*Config){
		"its logs know": func(c *Config) { c.Admin = twinAhead{ms: 600_000} },
		"the node knows": func(c *Config) {
			c.Admin, c.Rivals = twinAhead{}, func() []event.Millis { return []event.Millis{testNow + 600_000} }
		},
	} {
		res, body := newWorld(t, doubt).nodes[0][1].curl(t, fmt.Sprintf("/v1/ranges/0/multipliers?cursor=%d-0", testNow+600_000), "")
		if res.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("if %s, the cursor gets %s %s", name, res.Status, body)
		}
	}
}

// gapped is a replica whose region gave up disks that ran from 60 to 30 s ago.
type gapped struct{ Prices }

func (gapped) PriceHistory(event.Range) (history.View, replica.Watermarks, error) {
	return history.View{Scope: replica.Scope{Gaps: gaps.Lost(event.East, testNow-60_000, testNow-30_000)}}, replica.Watermarks{testNow, testNow}, nil
}

func TestACellsHistoryNamesTheGapsInWhichPricesMayBeLost(t *testing.T) {
	n := newWorld(t, func(c *Config) { c.Prices = gapped{c.Prices} }).nodes[0][0]
	for query, want := range map[string]bool{
		fmt.Sprint("multiplier?at_ms=", testNow-70_000): false,
		fmt.Sprint("multiplier?at_ms=", testNow-40_000): true,
		fmt.Sprint("multiplier?at_ms=", testNow-20_000): false,
		"multipliers": true,
		fmt.Sprint("multipliers?to_ms=", testNow-70_000):   false,
		fmt.Sprint("multipliers?from_ms=", testNow-40_000): true,
		fmt.Sprint("multipliers?from_ms=", testNow-20_000): false,
	} {
		res, body := n.curl(t, fmt.Sprintf("/v1/cells/%v/%s", testCell, query), "")
		if named := strings.Contains(body, fmt.Sprintf(`"through_ms":"%d"`, testNow-30_000)); res.StatusCode != http.StatusOK || named != want {
			t.Errorf("%s gives %s %s", query, res.Status, body)
		}
	}
}
