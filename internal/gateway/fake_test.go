package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/gateway/watch"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const (
	testNow  event.Millis = 1798761600500 // the clock stands still
	testCell event.Cell   = 0x892a100d2c3ffff

	clientPort, peerPort, wanPort = ":7400", ":7401", ":7402"
)

type stillClock struct{}

func (stillClock) Now() event.Millis     { return testNow }
func (stillClock) Uptime() time.Duration { return 0 }

// world is two regions of three real gateways that speak real HTTP, over one log
// and one state that are too simple to be wrong. Node 0 of each region has no
// ranges; node 1 leads every shard and holds every lease, until told otherwise.
type world struct {
	network
	browser *http.Client
	cluster settings.Cluster
	nodes   [2][3]*node
	view    [2]*plan.Plan
	cut     atomic.Bool // swallows calls between the regions

	mu         sync.Mutex
	leader     [2]int // negative for none
	publisher  [2]int
	owns       [2]func(event.Cell) bool
	stored     map[identity]event.Event
	blocks     [][]byte
	refusing   map[event.Shard]error
	quotes     map[event.Cell]board.Publication
	commitTime event.Millis

	steps           []*leasepb.Step
	closed, trimmed event.Millis          // of the logs that hold them
	signals         window.SignalReadings // of every cell
	declared        settings.Changes      // which the logs take, whatever a gateway has heard
}

type identity struct {
	source string
	seq    uint64
}

type node struct {
	*Gateway
	world     *world
	index     int
	url       string
	client    apiv1connect.SurgeClient // over gRPC
	peerPort  *http.Server
	frozen    atomic.Bool
	peerCalls atomic.Int64

	// Guarded by the world's lock.
	watermarks replica.Watermarks
	lacking    bool // its region has lost entries
	strayed    bool
	waking     bool
	passive    bool
}

func newWorld(t testing.TB, options ...func(*Config)) *world {
	w := &world{cluster: settings.Default(), leader: [2]int{1, 1}, publisher: [2]int{1, 1}, commitTime: testNow,
		stored: map[identity]event.Event{}, refusing: map[event.Shard]error{}, quotes: map[event.Cell]board.Publication{}}
	w.browser = &http.Client{Transport: &http.Transport{DialContext: w.dial}}
	w.cluster.Ranges = 8
	w.cluster.RangeResolution = 0 // so that a few neighbours lie in every range
	w.giveAllTo(event.East)
	for region := range event.Region(2) {
		p := &plan.Plan{Version: 1}
		var names []string
		for i := range w.nodes[region] {
			n := w.startNode(t, region, i, options)
			names = append(names, n.Node)
			p.Members = append(p.Members, plan.Member{Name: n.Node, URL: n.url, PeerAddr: n.Node + peerPort, WANAddr: n.Node + wanPort})
		}
		p.Shards = slices.Repeat([]plan.Shard{{Nodes: []string{names[1], names[2], names[0]}}}, w.cluster.Shards)
		p.Ranges = slices.Repeat([]plan.Range{{Replicas: names[1:], Keepers: names[:1]}}, w.cluster.Ranges)
		w.view[region] = p
	}
	w.each(func(n *node) {
		n.SetView(&plan.View{Local: w.view[n.Region], Twin: w.view[n.Region.Twin()]})
	})
	t.Cleanup(func() {
		w.cut.Store(false)
		w.each(func(n *node) {
			n.frozen.Store(false)
			n.Close()
		})
	})
	return w
}

func (w *world) grid() event.Grid {
	return event.Grid{Resolution: w.cluster.Resolution, Products: slices.Concat(w.cluster.Products, w.declared.Products), Signals: w.declared.Signals}
}

func (w *world) each(fn func(*node)) {
	for _, n := range slices.Concat(w.nodes[0][:], w.nodes[1][:]) {
		fn(n)
	}
}

func (w *world) startNode(t testing.TB, region event.Region, i int, options []func(*Config)) *node {
	n := &node{world: w, index: i, watermarks: replica.Watermarks{testNow - 100, testNow - 100}}
	c := Config{Region: region, Node: fmt.Sprintf("%v-%d", region, i), Cluster: &w.cluster, Clock: stillClock{},
		Log: n, State: n, Prices: n, Areas: fakeAreas{n, new(areaWorld)}, Confirm: eachLog(func(c *logQuestion) { c.Done(lease.Unasked) }), PeerDial: w.dial, Logger: slog.New(slog.DiscardHandler)}
	for _, option := range options {
		option(&c)
	}
	n.Gateway, w.nodes[region][i] = New(c), n

	mux := http.NewServeMux()
	n.MountPeer(mux)
	n.peerPort = &http.Server{Handler: gated(&n.frozen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.peerCalls.Add(1)
		mux.ServeHTTP(w, r)
	}))}
	w.serve(t, n.Node+peerPort, n.peerPort)
	w.serve(t, n.Node+wanPort, &http.Server{Handler: gated(&w.cut, n.peerPort.Handler)})
	w.serve(t, n.Node+clientPort, n.Server())

	n.url = "http://" + n.Node + clientPort
	n.client = apiv1connect.NewSurgeClient(w.asGRPCLibrary(), n.url, connect.WithGRPC())
	return n
}

// gated holds up new calls while shut, and loses what streams write meanwhile.
func gated(shut *atomic.Bool, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for shut.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		next.ServeHTTP(gatedWriter{w, shut}, r)
	})
}

type gatedWriter struct {
	http.ResponseWriter
	shut *atomic.Bool
}

func (w gatedWriter) Write(p []byte) (int, error) {
	if w.shut.Load() {
		return 0, errors.New("lost")
	}
	return w.ResponseWriter.Write(p)
}

func (w gatedWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

func (w *world) set(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) giveAllTo(owner event.Region) {
	w.set(func() {
		w.owns[owner], w.owns[owner.Twin()] = func(event.Cell) bool { return true }, func(event.Cell) bool { return false }
	})
}

func (w *world) events() (stored map[identity]event.Event) {
	w.set(func() { stored = maps.Clone(w.stored) })
	return stored
}

var errElsewhere = refusal.New(refusal.Elsewhere, "not here")

func (n *node) Batches(_ event.Shard, _ string, _ uint64, _ int, _ []uint64, done func(shard.Batches, error)) {
	var err error
	n.world.set(func() {
		if n.world.leader[n.Region] != n.index {
			err = errElsewhere
		}
	})
	done(shard.Batches{Records: []dedupe.Record{{Last: 1<<event.PageBits - 1, Digest: 7}}}, err)
}

func (n *node) Append(s event.Shard, from admission.Client, spans []event.Span, done func(shard.Ack, error)) {
	go func() { done(n.commit(s, spans)) }()
}

func (n *node) commit(s event.Shard, spans []event.Span) (shard.Ack, error) {
	w := n.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.leader[n.Region] != n.index {
		return shard.Ack{}, errElsewhere
	}
	if err := w.refusing[s]; err != nil {
		return shard.Ack{}, err
	}
	w.commitTime++
	ack := shard.Ack{Commit: w.commitTime}
	for _, span := range spans {
		events, err := event.DecodeBlock(nil, span.Block)
		last := span.FirstSeq + uint64(len(events)-1)
		if err != nil || len(events) == 0 || span.Summary != event.Summarize(span.FirstSeq, events) ||
			last>>event.PageBits != span.FirstSeq>>event.PageBits || event.ShardOf(span.Source, last, w.cluster.Shards) != s {
			panic(fmt.Sprintf("shard %d was given a bad span: %+v", s, span))
		}
		w.blocks = append(w.blocks, span.Block)
		for i, e := range events {
			if !w.grid().Holds(e.Cell) || e.Origin != 0 {
				panic(fmt.Sprintf("the log was given a bad event: %+v", e))
			}
			id := identity{span.Source, span.FirstSeq + uint64(i)}
			if _, seen := w.stored[id]; seen {
				ack.Duplicates++
				continue
			}
			w.stored[id] = e
			ack.Accepted++
		}
	}
	return ack, nil
}

// madeUp returns a reading in which every number differs, and depends on the question.
func madeUp(cell event.Cell, end event.Second) window.Reading {
	v := uint64(cell)%1_000_003*1000 + uint64(end)%10*100
	counts := func(base uint64) window.Counts {
		return window.Counts{ByKind: [4]uint64{v + base, v + base + 1, v + base + 2, v + base + 3}, FareCents: v + base + 4}
	}
	return window.Reading{
		Windows: [3]window.Window{{Counts: counts(0), Drivers: v + 5, Riders: v + 6},
			{Counts: counts(10), Drivers: v + 15, Riders: v + 16}, {Counts: counts(20), Drivers: v + 25, Riders: v + 26}},
		Shards: window.Shards{ByRegion: [2]window.Counts{counts(50), counts(40)}, Both: counts(30)}}
}

func (n *node) Read(cell event.Cell, end event.Second, into *replica.Reading) error {
	if n.index == 0 {
		return errElsewhere
	}
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	if n.waking {
		return refusal.New(refusal.Waking, "it is taking over")
	}
	if n.passive {
		return refusal.New(refusal.Passive, "it is a passive standby")
	}
	if n.strayed {
		return refusal.New(refusal.Unsound, "it has strayed")
	}
	*into = replica.Reading{Reading: madeUp(cell, end), Watermarks: n.watermarks, Lacking: n.lacking, Scope: testScope}
	into.Signals = n.world.signals
	return nil
}

func (n *node) ReadAll(_ event.Range, cells []event.Cell, end event.Second) ([]replica.Reading, error) {
	return readEach(n, cells, end)
}

func readEach(s State, cells []event.Cell, end event.Second) ([]replica.Reading, error) {
	readings := make([]replica.Reading, len(cells))
	for i, cell := range cells {
		if err := s.Read(cell, end, &readings[i]); err != nil {
			return nil, err
		}
	}
	return readings, nil
}

// List takes the cells that have a quote for those with events.
func (n *node) List(id event.Range, end event.Second, wanted func(event.Cell) bool) (l replica.Listing, err error) {
	var r replica.Reading
	if err := n.Read(testCell, end, &r); err != nil {
		return l, err
	}
	n.world.set(func() {
		for cell := range n.world.quotes {
			if n.world.cluster.RangeOf(cell) == id && wanted(cell) {
				l.Cells = append(l.Cells, cell)
			}
		}
	})
	slices.Sort(l.Cells)
	l.Watermarks, l.Gaps = r.Watermarks, r.Gaps
	return l, nil
}

func (n *node) Runs(event.Range) bool { return true }

func (n *node) Await(ctx context.Context, _ event.Range, min event.Millis) {
	var r replica.Reading
	for n.Read(testCell, 0, &r) == nil && r.Watermarks.Least() < min && sleep(ctx, time.Millisecond) {
	}
}

func (n *node) PriceHistory(event.Range) (history.View, replica.Watermarks, error) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	if n.lacking {
		return history.View{Lacking: true}, n.watermarks, nil
	}
	return history.View{}, replica.Watermarks{testNow, testNow}, nil
}

func (n *node) Multipliers(cells []event.Cell, answer func(int, board.Publication, error)) {
	oneByOne(n.Multiplier, cells, answer)
}

func (n *node) Multiplier(cell event.Cell) (board.Publication, error) {
	w := n.world
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case n.index != 0 && !w.owns[n.Region](cell):
		return board.Publication{}, refusal.New(refusal.NotOwner, "not ours")
	case n.index != w.publisher[n.Region]:
		return board.Publication{}, errElsewhere
	}
	if p, ok := w.quotes[cell]; ok {
		return p, nil
	}
	return board.Publication{Quote: board.New(&w.cluster).Quote(cell), Epoch: 1, Watermark: testNow}, nil
}

// publish commits a step for each publication, in both regions' logs at once.
func (n *node) publish(published ...board.Publication) {
	w := n.world
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range published {
		w.quotes[p.Cell], w.closed = p, w.closed+1
		step := board.Step{Node: n.Node, Watermark: p.Watermark, Published: []board.Dated{{Quote: p.Quote, ZoneTerm: zone.Term(p.Epoch >> 32)}}}
		w.steps = append(w.steps, &leasepb.Step{Range: uint32(w.cluster.RangeOf(p.Cell)), Term: uint64(uint32(p.Epoch)),
			Region: uint32(n.Region), CommitMs: int64(w.closed), Body: step.Body()})
	}
}

// fakeLog is a shard's part of the world's steps. Time is closed whenever it is read.
type fakeLog struct {
	*world
	shard event.Shard
}

func (n *node) History(s event.Shard) watch.History { return fakeLog{n.world, s} }

func (h fakeLog) Extent() (e feed.Extent) {
	h.set(func() {
		h.closed++
		e = feed.Extent{Trimmed: h.trimmed, Head: feed.Position{Closed: h.closed}}
	})
	return e
}

func (fakeLog) Next(after event.Millis) (feed.Position, bool) {
	return feed.Position{Closed: after + 1}, true
}

func (h fakeLog) Steps(after event.Millis, _ int) (steps []*leasepb.Step, through event.Millis) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, step := range slices.Backward(h.steps) {
		if event.Millis(step.CommitMs) <= after {
			break
		}
		if event.Range(step.Range).LeaseShard(h.cluster.Shards) == h.shard {
			steps = append(steps, step)
		}
	}
	slices.Reverse(steps)
	return steps, h.closed
}

func (n *node) Scan(_ event.Range, after event.Cell, _ int) (replica.Page, error) {
	var r replica.Reading
	if err := n.Read(testCell, 0, &r); err != nil || after >= testCell {
		return replica.Page{Watermarks: r.Watermarks}, err
	}
	return replica.Page{Rows: []window.Row{{Cell: testCell, Shards: r.Shards}}, Watermarks: r.Watermarks}, nil
}

// curl makes a request as curl would, with its default content type.
func (n *node) curl(t testing.TB, path, body string, headers ...string) (*http.Response, string) {
	t.Helper()
	req, _ := http.NewRequest(http.MethodGet, n.url+path, nil)
	if body != "" {
		req, _ = http.NewRequest(http.MethodPost, n.url+path, strings.NewReader(body))
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	for header := range slices.Chunk(headers, 2) {
		req.Header.Set(header[0], header[1])
	}
	res, err := n.world.browser.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	answer, err := io.ReadAll(res.Body)
	if err != nil {
		t.Fatal(err)
	}
	return res, strings.TrimSpace(string(answer))
}

// cellsAround returns n cells near testCell, all in its zone.
func cellsAround(n int) []event.Cell {
	var cells []event.Cell
	for _, c := range h3.Cell(testCell.Zone()).Children(9)[:n] {
		cells = append(cells, event.Cell(c))
	}
	return cells
}

func hexes(cells []event.Cell) (list []string) {
	for _, c := range cells {
		list = append(list, c.String())
	}
	return list
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

var testScope = replica.Scope{Lives: [2]uint32{7, 8}, Gaps: gaps.Union(gaps.Of(event.East, 1, 2), gaps.Lost(event.West, 3, 4))}
