package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/harness/memnet"
	"github.com/twinsurge/twinsurge/internal/platform/clock/clocktest"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const fakeShards, fakeRanges = 4, 8

// fakeNewest is the latest time that is taken.
const fakeNewest = 1 << 50

type identity struct {
	source string
	seq    uint64
}

// fakeCluster is two regions of three nodes over one map of events.
type fakeCluster struct {
	regions  [2][]*fakeNode
	stream   chan *apiv1.Multiplier // a nil ends the stream that takes it
	requests atomic.Int64
	onlyHTTP atomic.Bool

	loading      atomic.Bool // reads of cells are refused at once
	refusedAlone atomic.Int64
	starting     atomic.Bool // and with Retry-After
	sentAway     atomic.Int64
	lateShard    atomic.Bool // the east holds every write that touches its last shard

	refusesLarge atomic.Int64 // unless zero: reads of many windows are refused, and counted here

	slowParts   atomic.Bool // every read of many cells but the first takes over 2 s
	parts       atomic.Int64
	lacksTwinMs [2]atomic.Int64 // by how much each region's windows trail the other's events
	pausedMs    atomic.Int64    // the nodes' clocks have missed so much time

	oldest, ageing atomic.Int64 // the earliest time that is taken, and how far each write moves that on
	acksToLose     atomic.Int64 // so many writes are stored, and answered as if they may not be

	newCell atomic.Uint64 // events for this cell are refused, and the others of their request stored
	readGap atomic.Int64  // a node refuses a read of cells that comes sooner after the last that it took

	mu     sync.Mutex
	events map[identity]event.Event
}

type fakeNode struct {
	apiv1connect.UnimplementedSurgeHandler
	*fakeCluster
	server        *httptest.Server
	region, index int
	life          context.Context
	die           context.CancelFunc

	frozen                         atomic.Bool
	refusesNext, answeredMany      atomic.Int64 // reads of many cells
	refusesOneIn, askedMany        atomic.Int64
	delay                          atomic.Int64 // of each read of windows, in nanoseconds
	leaderless                     atomic.Bool  // it shows life, but holds every write
	refusal                        atomic.Pointer[client.Reason]
	price                          atomic.Pointer[apiv1.Multiplier]
	sends, misrouted, expressCalls atomic.Int64
	readsPaidAt                    time.Time
}

func newFakeCluster() *fakeCluster { return newFakeClusterAt(moveToOwnAddress) }

// newFakeClusterAt lets place give each node's server its listener.
func newFakeClusterAt(place func(*httptest.Server)) *fakeCluster {
	f := &fakeCluster{events: map[identity]event.Event{}, stream: make(chan *apiv1.Multiplier, 100)}
	for region := range f.regions {
		for index := range 3 {
			n := &fakeNode{fakeCluster: f, region: region, index: index}
			n.life, n.die = context.WithCancel(context.Background())
			_, api := apiv1connect.NewSurgeHandler(n)
			shortCut := &express.Server{Life: n.life, Handle: n.serveExpress, SlowLimit: time.Minute, IdleLimit: time.Minute}
			n.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if f.requests.Add(1); n.frozen.Load() {
					select {
					case <-r.Context().Done():
					case <-n.life.Done():
					}
					return
				}
				if r.URL.Path == express.Path && !f.onlyHTTP.Load() {
					shortCut.ServeHTTP(w, r)
				} else if r.URL.Path != "/healthz" {
					api.ServeHTTP(w, r)
				}
			}))
			n.server.Config.Protocols = new(http.Protocols)
			n.server.Config.Protocols.SetHTTP1(true)
			n.server.Config.Protocols.SetUnencryptedHTTP2(true)
			place(n.server)
			n.server.Start()
			f.regions[region] = append(f.regions[region], n)
		}
	}
	return f
}

// moveToOwnAddress keeps another test's node from taking a killed node's port,
// and answering for it. Where loopback has only one address, it does nothing.
func moveToOwnAddress(server *httptest.Server) {
	if own, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.3:0", 1+rand.N(250), rand.N(256))); err == nil {
		server.Listener.Close()
		server.Listener = own
	}
}

func exampleURL() string { return newFakeCluster().regions[0][0].server.URL }

// dial returns a cluster and a client of its east, and a context for the test.
func dial(t *testing.T, cfg client.Config) (context.Context, *fakeCluster, *client.Client) {
	return dialCluster(t, newFakeCluster(), cfg)
}

// inMadeUpTime is dial for a test whose result depends on how much happens in a given time.
// Time passes only while everyone waits, so a busy machine changes nothing.
func inMadeUpTime(t *testing.T, cfg client.Config, test func(*testing.T, context.Context, *fakeCluster, *client.Client)) {
	clocktest.Run(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * time.Minute) }) // for calls and probes to run out
		network, nodes := new(memnet.Network), 0
		f := newFakeClusterAt(func(server *httptest.Server) {
			nodes++
			server.Listener.Close()
			server.Listener = network.Listen(fmt.Sprint("127.0.0.1:", nodes))
		})
		ctx, _, c := dialCluster(t, f, client.OnNetwork(cfg, network))
		test(t, ctx, f, c)
	})
}

func dialCluster(t *testing.T, f *fakeCluster, cfg client.Config) (context.Context, *fakeCluster, *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	cfg.URLs = []string{f.regions[0][0].server.URL}
	c, err := client.Dial(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cancel()
		c.Close()
		f.each(0, (*fakeNode).kill)
		f.each(1, (*fakeNode).kill)
	})
	return ctx, f, c
}

func (f *fakeCluster) each(region int, do func(*fakeNode)) {
	for _, n := range f.regions[region] {
		do(n)
	}
}

func (f *fakeCluster) stored() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.events)
}

func (f *fakeCluster) sends(region int) (sends int64) {
	f.each(region, func(n *fakeNode) { sends += n.sends.Load() })
	return sends
}

func (n *fakeNode) kill() {
	n.server.Config.Close()
	n.die()
}

func (n *fakeNode) serveExpress(ctx context.Context, call *express.Call) {
	n.requests.Add(1)
	n.expressCalls.Add(1)
	body, _ := io.ReadAll(call)
	if n.frozen.Load() || n.life.Err() != nil { // a killed node's connections close a moment later
		<-ctx.Done()
		return
	}
	map[express.Method]func(context.Context, []byte, *express.Call){express.Send: answerWith(n.Send), express.GetRoutes: answerWith(n.GetRoutes),
		express.GetCell: answerWith(n.GetCell), express.ReadCells: answerWith(n.ReadCells),
		express.SmallCells: answerWith(n.ReadCells), express.SmallMultipliers: answerWith(n.ReadMultipliers),
		express.GetMultiplier: answerWith(n.GetMultiplier), express.ReadMultipliers: answerWith(n.ReadMultipliers)}[call.Method](ctx, body, call)
}

func answerWith[Req, Res any](method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error)) func(context.Context, []byte, *express.Call) {
	return func(ctx context.Context, body []byte, call *express.Call) {
		req := new(Req)
		proto.Unmarshal(body, any(req).(proto.Message))
		res, err := method(ctx, connect.NewRequest(req))
		if failure, ok := errors.AsType[*connect.Error](err); ok {
			wait, _ := time.ParseDuration(failure.Meta().Get("Retry-After") + "s")
			call.Refuse(&refusal.Error{Reason: refusal.Reason(cmp.Or(failure.Meta().Get("Twinsurge-Reason"), "unavailable")), Message: failure.Message(), Wait: wait})
		} else if err == nil {
			call.Answer(any(res.Msg).(proto.Message))
		}
	}
}

func refuse(reason client.Reason) *connect.Error { return refuseSaying(reason, "refused") }

// mistimed words a refusal as a node does, for limits of a minute.
func mistimed(reason client.Reason, batch, index int, t event.Millis, side string, now int64) *connect.Error {
	return refuseSaying(reason, fmt.Sprintf("batches[%d].events[%d].time_ms: %d is more than 1m0s %s now (%d): leave the event out", batch, index, t, side, now))
}

func refuseSaying(reason client.Reason, message string) *connect.Error {
	err := connect.NewError(connect.CodeUnknown, errors.New(message))
	err.Meta().Set("Twinsurge-Reason", string(reason))
	if reason == client.Overloaded {
		err.Meta().Set("Retry-After", "1")
	}
	return err
}

func (n *fakeNode) GetRoutes(context.Context, *connect.Request[apiv1.GetRoutesRequest]) (*connect.Response[apiv1.Routes], error) {
	routes := &apiv1.Routes{Resolution: 9}
	for _, region := range []int{n.region, 1 - n.region} {
		r := &apiv1.Routes_Region{Name: event.Region(region).String()}
		n.each(region, func(n *fakeNode) { r.Nodes = append(r.Nodes, &apiv1.Routes_Node{Url: n.server.URL}) })
		for i := range uint32(fakeRanges) {
			r.Ranges = append(r.Ranges, &apiv1.Routes_Choice{Nodes: []uint32{i % 3, (i + 1) % 3}})
		}
		r.Shards = r.Ranges[:fakeShards]
		routes.Regions = append(routes.Regions, r)
	}
	return connect.NewResponse(routes), nil
}

func (n *fakeNode) Send(ctx context.Context, req *connect.Request[apiv1.SendRequest]) (*connect.Response[apiv1.SendResponse], error) {
	late := func(b *apiv1.Batch) bool { return event.ShardOf(b.Source, b.FirstSeq, fakeShards) == fakeShards-1 }
	if n.sends.Add(1); n.leaderless.Load() || n.region == 0 && n.lateShard.Load() && slices.ContainsFunc(req.Msg.Batches, late) {
		<-ctx.Done()
		return nil, refuse(client.Unavailable)
	}
	if reason := n.refusal.Load(); reason != nil {
		return nil, refuse(*reason)
	}
	taken, oldest := map[identity]event.Event{}, n.oldest.Add(n.ageing.Load())
	for batch, b := range req.Msg.Batches {
		events, _ := event.DecodeBlock(nil, b.Packed)
		for i, e := range events {
			if int64(e.Time) < oldest {
				return nil, mistimed(client.TooOld, batch, i, e.Time, "before", oldest+60_000)
			} else if e.Time > fakeNewest {
				return nil, mistimed(client.TooNew, batch, i, e.Time, "after", fakeNewest-60_000)
			}
			taken[identity{b.Source, b.FirstSeq + uint64(i)}] = e
			if int(event.ShardOf(b.Source, b.FirstSeq+uint64(i), fakeShards))%3 != n.index {
				n.misrouted.Add(1)
			}
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	var refused error
	for id, e := range taken {
		if uint64(e.Cell) == n.newCell.Load() {
			refused = refuseSaying(client.Overloaded, "no room"+refusal.CellsFollow+e.Cell.String())
		} else {
			n.events[id] = e
		}
	}
	if refused != nil {
		return nil, refused
	}
	if n.acksToLose.Add(-1) >= 0 {
		return nil, refuse(client.Unavailable)
	}
	return connect.NewResponse(&apiv1.SendResponse{CommitMs: time.Now().UnixMilli()}), nil
}

func (n *fakeNode) GetCell(_ context.Context, req *connect.Request[apiv1.GetCellRequest]) (*connect.Response[apiv1.Cell], error) {
	time.Sleep(time.Duration(n.delay.Load()))
	if n.loading.Load() {
		n.refusedAlone.Add(1)
		return nil, refuse(client.Unavailable)
	}
	if n.shedsRead() {
		return nil, refuse(client.Overloaded)
	}
	totals := &apiv1.Counts{}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range n.events {
		totals.FareCents += uint64(e.FareCents)
		if e.Kind == event.RideRequest {
			totals.RideRequest++
		}
	}
	cell := n.cellAt(req.Msg.Cell, time.Now().UnixMilli()-n.pausedMs.Load())
	cell.Totals = totals
	return connect.NewResponse(cell), nil
}

// cellAt is the answer of a node whose own region's watermark is own.
func (n *fakeNode) cellAt(cell string, own int64) *apiv1.Cell {
	marks, lag := [2]int64{own, own}, n.lacksTwinMs[n.region].Load()
	marks[1-n.region] -= lag
	return &apiv1.Cell{Cell: cell, WatermarkMs: own - lag, Watermarks: &apiv1.Watermarks{East: marks[0], West: marks[1]}, Partial: lag >= 2000}
}

func (n *fakeNode) ReadCells(_ context.Context, req *connect.Request[apiv1.ReadCellsRequest]) (*connect.Response[apiv1.ReadCellsResponse], error) {
	time.Sleep(time.Duration(n.delay.Load()))
	if n.loading.Load() {
		return nil, refuse(client.Unavailable)
	}
	if n.starting.Load() {
		n.sentAway.Add(1)
		err := refuse(client.Unavailable)
		err.Meta().Set("Retry-After", "1")
		return nil, err
	}
	if n.shedsRead() {
		return nil, refuse(client.Overloaded)
	}
	if len(req.Msg.Cells) > 1000 {
		return nil, refuse(client.TooLarge)
	}
	if len(req.Msg.Cells) > 32 && n.refusesLarge.Load() > 0 {
		n.refusesLarge.Add(1)
		return nil, overloadedForASecond()
	}
	if every := n.refusesOneIn.Load(); n.refusesNext.Add(-1) >= 0 || every > 0 && n.askedMany.Add(1)%every == 0 {
		return nil, overloadedForASecond()
	}
	n.answeredMany.Add(1)
	resp := &apiv1.ReadCellsResponse{}
	watermark := n.answerPart()
	for _, cell := range req.Msg.Cells {
		resp.Cells = append(resp.Cells, n.cellAt(cell, watermark))
	}
	return connect.NewResponse(resp), nil
}

func (n *fakeNode) shedsRead() bool {
	const burst = 4
	n.mu.Lock()
	defer n.mu.Unlock()
	gap, owed := time.Duration(n.readGap.Load()), max(time.Until(n.readsPaidAt), 0)
	if owed > burst*gap {
		return true
	}
	n.readsPaidAt = time.Now().Add(owed + gap)
	return false
}

// answerPart returns the watermark of an answer for many cells.
func (f *fakeCluster) answerPart() int64 {
	if f.slowParts.Load() && f.parts.Add(1) > 1 {
		time.Sleep(2100 * time.Millisecond)
	}
	return time.Now().UnixMilli() - f.pausedMs.Load()
}

func (n *fakeNode) GetMultiplier(_ context.Context, req *connect.Request[apiv1.GetMultiplierRequest]) (*connect.Response[apiv1.Multiplier], error) {
	price := n.price.Load()
	if price == nil {
		return nil, refuse(client.NotOwner)
	}
	return connect.NewResponse(&apiv1.Multiplier{Cell: req.Msg.Cell, Epoch: price.Epoch, Version: price.Version, OwnerRegion: price.OwnerRegion}), nil
}

func (n *fakeNode) ReadMultipliers(_ context.Context, req *connect.Request[apiv1.ReadMultipliersRequest]) (*connect.Response[apiv1.ReadMultipliersResponse], error) {
	if n.refusesNext.Add(-1) >= 0 {
		return nil, overloadedForASecond()
	}
	resp := &apiv1.ReadMultipliersResponse{}
	watermark := n.answerPart()
	for _, cell := range req.Msg.Cells {
		if price := n.price.Load(); price != nil {
			resp.Multipliers = append(resp.Multipliers, &apiv1.Multiplier{Cell: cell, Epoch: price.Epoch, Version: price.Version, WatermarkMs: watermark})
		}
	}
	return connect.NewResponse(resp), nil
}

func (n *fakeNode) WatchMultipliers(ctx context.Context, _ *connect.Request[apiv1.WatchMultipliersRequest], out *connect.ServerStream[apiv1.Multiplier]) error {
	for {
		select {
		case m := <-n.stream:
			if m == nil || out.Send(m) != nil {
				return nil
			}
		case <-ctx.Done():
			return nil
		}
	}
}
