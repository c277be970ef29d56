package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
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
