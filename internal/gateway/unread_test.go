package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// untaken is a client that takes no byte of a successful answer.
type untaken struct {
	*httptest.ResponseRecorder
	until   context.Context
	offered *atomic.Int64 // bytes, to all such clients
}

func (u untaken) Write(p []byte) (int, error) {
	if u.Code == http.StatusOK {
		u.offered.Add(int64(len(p)))
		<-u.until.Done()
	}
	return 0, context.Canceled
}

func (n *node) leaveUntaken(ctx context.Context, path string, offered *atomic.Int64) {
	r := httptest.NewRequestWithContext(ctx, http.MethodGet, n.url+path, nil)
	r.RemoteAddr = greedy + ":5000"
	n.Handler().ServeHTTP(untaken{httptest.NewRecorder(), ctx, offered}, r)
}

type manyCaps struct {
	apiv1connect.UnimplementedPricingHandler
}

func (manyCaps) ListCaps(context.Context, *connect.Request[apiv1.ListCapsRequest]) (*connect.Response[apiv1.ListCapsResponse], error) {
	return connect.NewResponse(&apiv1.ListCapsResponse{Caps: slices.Repeat([]*apiv1.Cap{{Reason: strings.Repeat("x", 200)}}, 500)}), nil
}

func TestAnswersThatAreNotTakenAreCharged(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const limit = 8 << 20
		n := newWorld(t, func(c *Config) { c.MaxBytesInFlight, c.Pricing = limit, manyCaps{} }).nodes[0][1]
		var offered atomic.Int64
		defer crowd(t, 100, func(ctx context.Context, _ int) { n.leaveUntaken(ctx, "/v1/caps", &offered) })()
		if held := offered.Load(); held == 0 || held > limit/2 {
			t.Errorf("one client's answers hold %d bytes, of %d", held, limit)
		}
		n.wantOnlyGreedyRefused(t, "request memory")
	})
}

// fillingCaps has its client's other requests take the rest of its memory while a cap is being set.
type fillingCaps struct {
	apiv1connect.UnimplementedPricingHandler
	memory *admission.Budget
}

func (f fillingCaps) SetCap(ctx context.Context, _ *connect.Request[apiv1.SetCapRequest]) (*connect.Response[apiv1.Cap], error) {
	for n := 1 << 30; n > 0; n /= 2 {
		f.memory.Take(Caller(ctx), n)
	}
	return connect.NewResponse(&apiv1.Cap{Reason: "a storm"}), nil
}

func TestAnOrderThatWasCarriedOutIsNotRefusedForItsAnswer(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t, func(c *Config) {
			c.Admission = admission.New(runtime.GOMAXPROCS(0), 256<<20)
			c.Pricing = fillingCaps{memory: c.Admission.Memory}
		}).nodes[0][1]
		if w := n.from(t.Context(), greedy, "/v1/caps", strings.NewReader("{}")); w.Code != http.StatusOK {
			t.Errorf("the cap is set, and the answer is %d %s", w.Code, w.Body)
		}
	})
}

func TestWhatAStreamHasTakenIsChargedUntilItIsSent(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const cells = 200
		n := newWorld(t).nodes[0][1]
		defer crowd(t, 1, func(ctx context.Context, _ int) {
			n.leaveUntaken(ctx, "/v1/multipliers:watch?zone="+testCell.Zone().String(), new(atomic.Int64))
		})()
		var published []board.Publication
		for _, cell := range cellsAround(cells) {
			published = append(published, publication(cell, 1, 1, 150))
		}
		n.publish(published...)
		time.Sleep(time.Second)
		if held := n.Admission.Memory.Used() - transport.BytesPerVisit; held < int64(bytesPerTaken) {
			t.Errorf("the publications that wait are charged as %d bytes", held)
		}
	})
}

func TestOneClientsReadsOfTheHistoryLeaveCallsForOthers(t *testing.T) {
	for _, path := range []string{"/v1/ranges/3/cells", fmt.Sprintf("/v1/cells/%v/multipliers", testCell)} {
		inMadeUpTime(t, func(t *testing.T) {
			w := newWorld(t)
			n, replica := w.nodes[0][0], w.nodes[0][1]
			replica.frozen.Store(true)
			for range 2 * forward.MaxCalls {
				go n.from(t.Context(), greedy, path, nil)
			}
			time.Sleep(timing.Poll)
			if out := n.peers.Placement(n.Region).Ranges[3].Planned[0].Calls.Used(); out == 0 || out > forward.MaxCalls/2 {
				t.Errorf("%s: %d calls are charged to the client", path, out)
			}
			replica.frozen.Store(false)
			time.Sleep(2 * timing.SlowCall)
		})
	}
}

// slowHistory takes long to read.
type slowHistory struct{ Prices }

func (s slowHistory) PriceHistory(id event.Range) (history.View, replica.Watermarks, error) {
	time.Sleep(5 * time.Second)
	return s.Prices.PriceHistory(id)
}

// The node has no ranges and leads no log, so it passes both the reads and the write on.
func TestOneClientsReadsOfTheHistoryHoldUpNoWrite(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t, func(c *Config) { c.Prices = slowHistory{c.Prices} }).nodes[0][0]
		defer crowd(t, forward.MaxCalls+forward.MaxSharedCalls+50, func(ctx context.Context, _ int) {
			n.from(ctx, greedy, fmt.Sprintf("/v1/cells/%v/multipliers", testCell), nil)
		})()
		start := time.Now()
		if w := n.from(t.Context(), ordinary, "/v1/events", strings.NewReader(afterGood(goodEvent))); w.Code != http.StatusOK || time.Since(start) > time.Second {
			t.Errorf("another client's write got %d after %v", w.Code, time.Since(start))
		}
	})
}
