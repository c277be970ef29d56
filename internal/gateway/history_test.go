package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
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
	n := newWorld(t).nodes[0][1]
	for lead, want := range map[event.Millis]int{1000: http.StatusOK, 600_000: http.StatusBadRequest} {
		res, body := n.curl(t, fmt.Sprintf("/v1/ranges/0/multipliers?cursor=%d-%d", testNow, testNow+lead), "")
		if res.StatusCode != want {
			t.Errorf("a cursor that is %d ms ahead gets %s %s", lead, res.Status, body)
		}
	}
	inACut := replica.Watermarks{testNow, testNow - 60_000}
	if refused := checkCursor(history.Cursor{testNow, testNow + 600_000}, inACut, testNow); refused.Reason != refusal.Unavailable {
		t.Errorf("a region that may itself be behind answers %v", refused)
	}
}
