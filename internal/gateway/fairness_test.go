package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

const greedy, ordinary = "10.0.0.1", "10.0.0.2"

// from serves a request as if it had come from an address.
func (n *node) from(ctx context.Context, address, path string, body io.Reader) *httptest.ResponseRecorder {
	r, w := httptest.NewRequestWithContext(ctx, http.MethodGet, n.url+path, body), httptest.NewRecorder()
	if r.RemoteAddr = address + ":5000"; body != nil {
		r.Method = http.MethodPost
	}
	n.Handler().ServeHTTP(w, r)
	return w
}

// wantOnlyGreedyRefused checks that the ordinary client is served, and that the other is named.
func (n *node) wantOnlyGreedyRefused(t *testing.T, resource string) {
	t.Helper()
	if w := n.from(t.Context(), ordinary, "/v1/events", strings.NewReader(afterGood(goodEvent))); w.Code != http.StatusOK {
		t.Errorf("another client's write: %d %s", w.Code, w.Body)
	}
	if w := n.from(t.Context(), ordinary, "/v1/cells/"+testCell.String(), nil); w.Code != http.StatusOK {
		t.Errorf("another client's read: %d %s", w.Code, w.Body)
	}
	if list := n.Admission.Refusals.List(time.Now()); len(list) != 1 || list[0].Client != "address "+greedy || list[0].Resource != resource {
		t.Errorf("the refused are %v", list)
	}
}

// crowd runs requests that go on until the function that it returns is called.
func crowd(t *testing.T, size int, request func(ctx context.Context, i int)) (disperse func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for i := range size {
		running.Go(func() { request(ctx, i) })
		synctest.Wait()
	}
	time.Sleep(2 * time.Second)
	return func() {
		cancel()
		running.Wait()
	}
}

func TestAReadersStreamsDoNotStopWrites(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const streams = 200
		n := newWorld(t, func(c *Config) { c.MaxBytesInFlight = streams * transport.BytesPerVisit }).nodes[0][1]
		defer crowd(t, streams, func(ctx context.Context, _ int) {
			n.from(ctx, greedy, "/v1/multipliers:watch?zone="+testCell.Zone().String(), nil)
		})()
		if open := n.watches.Subscribers(); open != streams/2 {
			t.Errorf("%d streams are open", open)
		}
		n.wantOnlyGreedyRefused(t, "request memory")
	})
}

func TestAClientsReadsLeaveMemoryForItsOwnWrites(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const reads = 200
		n := newWorld(t, func(c *Config) { c.MaxBytesInFlight = reads * transport.BytesPerVisit }).nodes[0][1]
		defer crowd(t, reads, func(ctx context.Context, _ int) { n.from(ctx, greedy, "/v1/cells:read", unfinished{ctx}) })()
		if w := n.from(t.Context(), greedy, "/v1/events", strings.NewReader(afterGood(goodEvent))); w.Code != http.StatusOK {
			t.Errorf("its write: %d %s", w.Code, w.Body)
		}
	})
}

// longestRefusal outlasts the holding of a refusal, until which its memory is not given back.
const longestRefusal = time.Second

// unfinished is the rest of a body, which never comes.
type unfinished struct{ context.Context }

func (u unfinished) Read([]byte) (int, error) {
	<-u.Done()
	return 0, io.ErrUnexpectedEOF
}

func TestASlowWritersBodiesDoNotStopAnothers(t *testing.T) {
	for _, gap := range []time.Duration{0, longestRefusal} {
		inMadeUpTime(t, func(t *testing.T) {
			n := newWorld(t, func(c *Config) { c.MaxBytesInFlight = 8 << 20 }).nodes[0][1]
			defer crowd(t, 200, func(ctx context.Context, i int) { // ever smaller, to fill what is left
				time.Sleep(time.Duration(i) * gap)
				n.from(ctx, greedy, "/v1/events", io.MultiReader(strings.NewReader(strings.Repeat(" ", 1<<20>>(i/8))), unfinished{ctx}))
			})()
			time.Sleep(200 * gap)
			n.wantOnlyGreedyRefused(t, "request memory")
		})
	}
}

// crowdedPast is a state in which each range's past takes long to recount, unless only one cell is asked for.
type crowdedPast struct{ State }

const recountTime = 100 * time.Millisecond

func (s crowdedPast) ReadAll(id event.Range, cells []event.Cell, end event.Second) ([]replica.Reading, error) {
	if len(cells) > 1 {
		time.Sleep(recountTime)
	}
	return s.State.ReadAll(id, cells, end)
}

func TestOneClientsPastReadsDoNotHoldUpAnothers(t *testing.T) {
	for name, at := range map[string]int{"at a replica": 1, "forwarded": 0} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				n := newWorld(t, func(c *Config) { c.State, c.Admission = crowdedPast{c.State}, admission.New(4, 256<<20) }).nodes[0][at]
				end := (testNow.Second() - 10).Millis()
				var many []string
				for _, cell := range cellsAround(schema.MaxCells) {
					many = append(many, cell.String())
				}
				body := fmt.Sprintf(`{"cells":["%s"],"window_end_ms":%d}`, strings.Join(many, `","`), end)
				defer time.Sleep(recountPatience + time.Second) // until what was forwarded has given up
				defer crowd(t, 40, func(ctx context.Context, _ int) { n.from(ctx, greedy, "/v1/cells:read", strings.NewReader(body)) })()
				for range 10 {
					n.Admission.Observe(admission.Sample{Delay: time.Second, Cores: 1}) // the node starves
					if w := n.from(t.Context(), greedy, "/v1/cells/"+testCell.String(), nil); w.Code != http.StatusOK {
						t.Fatalf("the same client's live read: %d %s", w.Code, w.Body)
					}
					start := time.Now()
					w := n.from(t.Context(), ordinary, fmt.Sprintf("/v1/cells/%v?window_end_ms=%d", cellsAround(3)[2], end), nil)
					if w.Code != http.StatusOK || time.Since(start) > 2*recountTime {
						t.Fatalf("after %v: %d %s", time.Since(start), w.Code, w.Body)
					}
				}
			})
		})
	}
}

func TestAScanIsChargedForItsRowsAndNotItsLimit(t *testing.T) {
	n := newWorld(t, func(c *Config) { c.MaxBytesInFlight = 1 << 20 }).nodes[0][0]
	if res, body := n.curl(t, fmt.Sprint("/v1/ranges/3/cells?limit=", maxScanRows), ""); res.StatusCode != http.StatusOK {
		t.Errorf("got %s %s", res.Status, body)
	}
}
