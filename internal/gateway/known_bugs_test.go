package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// A publication is dated back to its tick, so one from before the watermark may be yet to commit.
func TestAHistoryThatMayStillChangeIsPartial(t *testing.T) {
	bug := known.Bug(t, "PRICE-15")
	inMadeUpTime(t, func(t *testing.T) {
		res, body := newWorld(t).nodes[0][1].curl(t, fmt.Sprintf("/v1/cells/%v/multiplier?at_ms=%d", testCell, testNow), "")
		if res.StatusCode != http.StatusOK {
			t.Fatalf("got %s %s", res.Status, body)
		}
		if !strings.Contains(body, `"partial":true`) {
			bug.Errorf("the price at this very moment is called final: %s", body)
		}
	})
}

// The stream's node gets a range's last step under one holder and its first under the next at once, as when it wakes from a freeze.
func TestAStreamGivesNoEpochThatReadsHaveLeftBehind(t *testing.T) {
	bug := known.Bug(t, "PROM-12")
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
		defer hangUp()
		next, holder := watchers["REST"](ctx, t, w.nodes[0][0]), w.nodes[0][1]
		nearby := cellsAround(100)
		other := nearby[slices.IndexFunc(nearby, func(c event.Cell) bool {
			return c != testCell && c.Range(w.cluster.Ranges) == testCell.Range(w.cluster.Ranges)
		})]
		holder.publish(publication(testCell, 1<<32|1, 7, 34), publication(other, 1<<32|2, 1, 12))
		w.set(func() { w.quotes[testCell] = publication(testCell, 1<<32|2, 7, 34) })
		read, err := holder.Multiplier(testCell)
		if err != nil {
			t.Fatal(err)
		}
		if streamed := next(); streamed.Cell == testCell.String() && streamed.Epoch < uint64(read.Epoch) {
			bug.Errorf("a read gave epoch %#x, and then the stream %#x", read.Epoch, streamed.Epoch)
		}
	})
}

// longListOfCaps answers with over 100 KB of caps.
type longListOfCaps struct {
	apiv1connect.UnimplementedPricingHandler
}

func (longListOfCaps) ListCaps(context.Context, *connect.Request[apiv1.ListCapsRequest]) (*connect.Response[apiv1.ListCapsResponse], error) {
	return connect.NewResponse(&apiv1.ListCapsResponse{Caps: slices.Repeat([]*apiv1.Cap{{Reason: strings.Repeat("x", 250)}}, 500)}), nil
}

// untakenAnswer is a client that takes nothing. It adds up what waits for it.
type untakenAnswer struct {
	*httptest.ResponseRecorder
	gone    context.Context
	waiting *atomic.Int64
}

func (u untakenAnswer) Write(p []byte) (int, error) {
	u.waiting.Add(int64(len(p)))
	<-u.gone.Done()
	return 0, u.gone.Err()
}

func TestAnswersThatAreNotTakenAreCharged(t *testing.T) {
	bug := known.Bug(t, "SEC-8")
	inMadeUpTime(t, func(t *testing.T) {
		const limit = 4 << 20
		n := newWorld(t, func(c *Config) { c.Pricing, c.MaxBytesInFlight = longListOfCaps{}, limit }).nodes[0][1]
		var waiting atomic.Int64
		defer crowd(t, 60, func(ctx context.Context, _ int) {
			n.Handler().ServeHTTP(untakenAnswer{httptest.NewRecorder(), ctx, &waiting}, httptest.NewRequestWithContext(ctx, http.MethodGet, n.url+"/v1/caps", nil))
		})()
		if waiting.Load() > limit {
			bug.Errorf("one client's answers hold %d bytes, and all requests may hold %d", waiting.Load(), limit)
		}
	})
}

// slowHistory takes long to read.
type slowHistory struct{ Prices }

func (s slowHistory) PriceHistory(id event.Range) (history.View, replica.Watermarks, error) {
	time.Sleep(5 * time.Second)
	return s.Prices.PriceHistory(id)
}

// The node has no ranges and leads no log, so it passes both the reads and the write on.
func TestOneClientsReadsOfTheHistoryHoldUpNoWrite(t *testing.T) {
	bug := known.Bug(t, "SEC-10")
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t, func(c *Config) { c.Prices = slowHistory{c.Prices} }).nodes[0][0]
		defer crowd(t, maxCalls+maxSharedCalls+50, func(ctx context.Context, _ int) {
			n.from(ctx, greedy, fmt.Sprintf("/v1/cells/%v/multipliers", testCell), nil)
		})()
		start := time.Now()
		if w := n.from(t.Context(), ordinary, "/v1/events", strings.NewReader(afterGood(goodEvent))); w.Code != http.StatusOK || time.Since(start) > time.Second {
			bug.Errorf("another client's write got %d after %v", w.Code, time.Since(start))
		}
	})
}
