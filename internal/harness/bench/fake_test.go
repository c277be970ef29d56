package bench

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
)

// fake plays both regions from one list of events for each cell.
type fake struct {
	apiv1connect.UnimplementedSurgeHandler
	apiv1connect.UnimplementedAdminHandler
	url    string
	delay  time.Duration // before an event shows
	refuse int           // so many sends, once it has some events
	forget int           // unless zero, the event with this number is acknowledged and lost

	mu    sync.Mutex
	known map[identity]bool
	cells map[event.Cell][]stored
}

type identity struct {
	source string
	seq    uint64
}

type stored struct {
	event.Event
	shows time.Time
}

func (f *fake) start(t *testing.T) {
	f.known, f.cells = map[identity]bool{}, map[event.Cell][]stored{}
	mux := http.NewServeMux()
	mux.Handle(apiv1connect.NewSurgeHandler(f))
	mux.Handle(apiv1connect.NewAdminHandler(f))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	f.url = server.URL
	t.Cleanup(func() { server.Config.Close() })
}

func (f *fake) GetRoutes(context.Context, *connect.Request[apiv1.GetRoutesRequest]) (*connect.Response[apiv1.Routes], error) {
	routes, only := &apiv1.Routes{Resolution: 9}, []*apiv1.Routes_Choice{{Nodes: []uint32{0}}}
	for _, name := range []string{"east", "west"} {
		routes.Regions = append(routes.Regions, &apiv1.Routes_Region{Name: name, Nodes: []*apiv1.Routes_Node{{Url: f.url}}, Shards: only, Ranges: only})
	}
	return connect.NewResponse(routes), nil
}

func (f *fake) Send(_ context.Context, req *connect.Request[apiv1.SendRequest]) (*connect.Response[apiv1.SendResponse], error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.refuse > 0 && len(f.known) > 100 {
		f.refuse--
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the log is %d ms behind", f.refuse))
	}
	for _, b := range req.Msg.Batches {
		events, _ := event.DecodeBlock(nil, b.Packed)
		for i, e := range events {
			if id := (identity{b.Source, b.FirstSeq + uint64(i)}); !f.known[id] {
				if f.known[id] = true; len(f.known) != f.forget {
					f.cells[e.Cell] = append(f.cells[e.Cell], stored{e, time.Now().Add(f.delay)})
				}
			}
		}
	}
	return connect.NewResponse(&apiv1.SendResponse{CommitMs: time.Now().UnixMilli()}), nil
}

func (f *fake) watermarks() *apiv1.Watermarks {
	at := time.Now().Add(-f.delay).UnixMilli()
	return &apiv1.Watermarks{East: at, West: at}
}

func (f *fake) window(cell event.Cell, from, to int64) *apiv1.Window {
	counts, people, now := &apiv1.Counts{}, [event.Kinds]map[uint64]bool{{}, {}, {}, {}}, time.Now()
	for _, e := range f.cells[cell] {
		if int64(e.Time) >= from && int64(e.Time) < to && now.After(e.shows) {
			*[]*uint64{&counts.DriverAvailable, &counts.DriverBusy, &counts.RideRequest, &counts.TripCompleted}[e.Kind]++
			counts.FareCents += uint64(e.FareCents)
			people[e.Kind][e.Actor] = true
		}
	}
	return &apiv1.Window{Seconds: uint32((to - from) / 1000), Counts: counts,
		Drivers: uint64(len(people[event.DriverAvailable])), Riders: uint64(len(people[event.RideRequest]))}
}

func (f *fake) totals(cell event.Cell) *apiv1.Counts { return f.window(cell, 0, 1<<62).Counts }

func (f *fake) read(name string, end int64) *apiv1.Cell {
	f.mu.Lock()
	defer f.mu.Unlock()
	if end == 0 {
		end = time.Now().Unix()*1000 + 1000
	}
	cell, _ := event.ParseCell(name)
	c := &apiv1.Cell{Cell: name, WindowEndMs: end, Watermarks: f.watermarks(), Totals: f.totals(cell)}
	c.WatermarkMs, c.Shards = c.Watermarks.East, &apiv1.Shards{East: c.Totals}
	for _, ms := range []int64{60_000, 300_000, 900_000} {
		c.Windows = append(c.Windows, f.window(cell, end-ms, end))
	}
	return c
}

func (f *fake) price(cell string) *apiv1.Multiplier {
	return &apiv1.Multiplier{Cell: cell, Multiplier: 1 + float64(min(1, f.read(cell, 0).Totals.RideRequest))}
}

func (f *fake) GetCell(_ context.Context, req *connect.Request[apiv1.GetCellRequest]) (*connect.Response[apiv1.Cell], error) {
	return connect.NewResponse(f.read(req.Msg.Cell, req.Msg.WindowEndMs)), nil
}

func (f *fake) ReadCells(_ context.Context, req *connect.Request[apiv1.ReadCellsRequest]) (*connect.Response[apiv1.ReadCellsResponse], error) {
	resp := &apiv1.ReadCellsResponse{}
	for _, cell := range req.Msg.Cells {
		resp.Cells = append(resp.Cells, f.read(cell, req.Msg.WindowEndMs))
	}
	return connect.NewResponse(resp), nil
}

func (f *fake) GetMultiplier(_ context.Context, req *connect.Request[apiv1.GetMultiplierRequest]) (*connect.Response[apiv1.Multiplier], error) {
	return connect.NewResponse(f.price(req.Msg.Cell)), nil
}

func (f *fake) ReadMultipliers(_ context.Context, req *connect.Request[apiv1.ReadMultipliersRequest]) (*connect.Response[apiv1.ReadMultipliersResponse], error) {
	resp := &apiv1.ReadMultipliersResponse{}
	for _, cell := range req.Msg.Cells {
		resp.Multipliers = append(resp.Multipliers, f.price(cell))
	}
	return connect.NewResponse(resp), nil
}

// GetStatus describes one node that keeps half a core busy.
func (f *fake) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	now := time.Now().UnixMilli()
	return connect.NewResponse(&apiv1.Status{NowMs: now, PlanVersion: 1, Ranges: []*apiv1.RangeStatus{{}},
		Nodes: []*apiv1.NodeStatus{{Name: "only", Url: f.url, Up: true, SampledMs: now, CpuSeconds: float64(now) / 2000}}}), nil
}

func (f *fake) ScanRange(_ context.Context, req *connect.Request[apiv1.ScanRangeRequest]) (*connect.Response[apiv1.ScanRangeResponse], error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	resp := &apiv1.ScanRangeResponse{Watermarks: f.watermarks()}
	for cell := range f.cells {
		if req.Msg.After == "" {
			resp.Rows = append(resp.Rows, &apiv1.ScanRangeResponse_Row{Cell: uint64(cell), Shards: &apiv1.Shards{East: f.totals(cell)}})
		}
	}
	return connect.NewResponse(resp), nil
}
