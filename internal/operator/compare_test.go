package operator

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
)

const idle, busy, extra event.Cell = 0x892a100d2c3ffff, 0x892a100d2c7ffff, 0x892a100d2cbffff

// fakeRegion has one range. Its busy cell takes an event every millisecond, and
// it holds exactly what was committed up to its watermark.
type fakeRegion struct {
	apiv1connect.UnimplementedAdminHandler
	apiv1connect.UnimplementedSurgeHandler
	apiv1connect.UnimplementedCatalogHandler
	lag    time.Duration
	errors map[event.Cell]int64 // added to the totals
	riders uint64               // in every window
	// expires is how many window ends leave its history before they can be read.
	expires int
	expired []int64
	history string
}

func (f *fakeRegion) GetSettings(context.Context, *connect.Request[apiv1.GetSettingsRequest]) (*connect.Response[apiv1.Settings], error) {
	return connect.NewResponse(&apiv1.Settings{Settings: map[string]string{"history": f.history}}), nil
}

func TestOnlyAShortHistoryExcusesTheWindows(t *testing.T) {
	for history, passes := range map[string]bool{"0s": true, "10m0s": false} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			east := &fakeRegion{history: history, expires: 100}
			result, err := Cluster{east.serve(t), new(fakeRegion).serve(t)}.Compare(t.Context(), nil)
			if passes != (err == nil) || passes && !(result.Agree && result.HistoryTooShort) {
				t.Errorf("got %+v, %v", result, err)
			}
		})
	}
}

func (f *fakeRegion) watermark() int64 { return time.Now().Add(-f.lag).UnixMilli() }

func (f *fakeRegion) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	return connect.NewResponse(&apiv1.Status{NowMs: time.Now().UnixMilli(), Ranges: []*apiv1.RangeStatus{{}}}), nil
}

func (f *fakeRegion) GetRoutes(context.Context, *connect.Request[apiv1.GetRoutesRequest]) (*connect.Response[apiv1.Routes], error) {
	return connect.NewResponse(&apiv1.Routes{Resolution: 9}), nil
}

// ScanRange gives one cell a page.
func (f *fakeRegion) ScanRange(_ context.Context, request *connect.Request[apiv1.ScanRangeRequest]) (*connect.Response[apiv1.ScanRangeResponse], error) {
	watermark := f.watermark()
	totals := map[event.Cell]int64{idle: 7, busy: watermark}
	for cell, n := range f.errors {
		totals[cell] += n
	}
	page := &apiv1.ScanRangeResponse{Watermarks: &apiv1.Watermarks{East: watermark, West: watermark}}
	for _, cell := range slices.Sorted(maps.Keys(totals)) {
		if cell.String() > request.Msg.After && totals[cell] > 0 && page.Rows == nil {
			shards := &apiv1.Shards{West: &apiv1.Counts{RideRequest: uint64(totals[cell])}}
			page.Rows = append(page.Rows, &apiv1.ScanRangeResponse_Row{Cell: uint64(cell), Shards: shards})
		}
	}
	return connect.NewResponse(page), nil
}

func (f *fakeRegion) ReadCells(_ context.Context, request *connect.Request[apiv1.ReadCellsRequest]) (*connect.Response[apiv1.ReadCellsResponse], error) {
	if end := request.Msg.WindowEndMs; len(f.expired) < f.expires || slices.Contains(f.expired, end) {
		f.expired = append(f.expired, end)
		time.Sleep(time.Second)
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("window_end_ms: it must be a whole second from then to now"))
	}
	response := new(apiv1.ReadCellsResponse)
	for range request.Msg.Cells {
		response.Cells = append(response.Cells, &apiv1.Cell{WatermarkMs: f.watermark(), Windows: []*apiv1.Window{{Riders: f.riders}}})
	}
	return connect.NewResponse(response), nil
}

// serve puts a node that refuses everything in front of one that works.
func (f *fakeRegion) serve(t *testing.T) Region {
	mux := http.NewServeMux()
	mux.Handle(apiv1connect.NewAdminHandler(f))
	mux.Handle(apiv1connect.NewSurgeHandler(f))
	mux.Handle(apiv1connect.NewCatalogHandler(f))
	unavailable := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	live, dead := httptest.NewServer(mux), httptest.NewServer(unavailable)
	t.Cleanup(live.Close)
	t.Cleanup(dead.Close)
	return Region{URLs: []string{dead.URL, live.URL}}
}

func TestCompare(t *testing.T) {
	const tenMinutesOfEvents = 600_000
	for name, c := range map[string]struct {
		west fakeRegion
		want string // the first difference
	}{
		"west lags, but agrees":        {west: fakeRegion{lag: 900 * time.Millisecond}},
		"a window leaves the history":  {west: fakeRegion{expires: 1}},
		"and the next one differs":     {fakeRegion{expires: 1, riders: 1}, idle.String() + " riders in the 60 s"},
		"an idle cell is one over":     {fakeRegion{errors: map[event.Cell]int64{idle: 1}}, idle.String() + " shards.west.ride_request"},
		"west lacks a cell":            {fakeRegion{errors: map[event.Cell]int64{idle: -7}}, idle.String()},
		"east lacks a cell":            {fakeRegion{errors: map[event.Cell]int64{extra: 1}}, extra.String()},
		"a busy cell is far too low":   {fakeRegion{errors: map[event.Cell]int64{busy: -tenMinutesOfEvents}}, busy.String()},
		"only a distinct count is off": {fakeRegion{riders: 1}, idle.String() + " riders in the 60 s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := Cluster{new(fakeRegion).serve(t), c.west.serve(t)}.Compare(t.Context(), nil)
			switch {
			case err != nil:
				t.Fatal(err)
			case c.want == "":
				if !result.Agree || result.Totals != (Tally{Equal: 1, Bounded: 1}) || result.Windows.Equal != 2*len(windowAges) {
					t.Fatalf("got %+v; want agreement on one idle and one busy cell", result)
				}
			case result.Agree || !strings.HasPrefix(result.Differences[0].Cell+" "+result.Differences[0].Counter, c.want):
				t.Fatalf("got %+v; want a difference in %s", result, c.want)
			}
		})
	}
}

// crowdedRegion takes long over each recount. It answers without a socket, so that a test can run in simulated time.
type crowdedRegion struct{ fakeRegion }

func (c *crowdedRegion) ReadCells(ctx context.Context, request *connect.Request[apiv1.ReadCellsRequest]) (*connect.Response[apiv1.ReadCellsResponse], error) {
	select {
	case <-time.After(19 * time.Second):
		return c.fakeRegion.ReadCells(ctx, request)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *crowdedRegion) RoundTrip(r *http.Request) (*http.Response, error) {
	mux := http.NewServeMux()
	mux.Handle(apiv1connect.NewAdminHandler(c))
	mux.Handle(apiv1connect.NewSurgeHandler(c))
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func TestCompareWaitsForTheRecountOfACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := Region{URLs: []string{"http://node"}, HTTP: &http.Client{Transport: new(crowdedRegion)}}
		if result, err := (Cluster{region, region}).Compare(t.Context(), nil); err != nil || !result.Agree || result.Windows.Equal != 2*len(windowAges) {
			t.Fatalf("got %+v, %v", result, err)
		}
	})
}
