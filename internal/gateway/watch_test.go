package gateway

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/gateway/watch"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

func publication(cell event.Cell, epoch lease.Epoch, version uint64, value rule.Hundredths) (p board.Publication) {
	p.Epoch, p.Watermark, p.Published = epoch, testNow-100, testNow-500
	p.AsOf = testNow - 50
	p.Cell, p.Value, p.Previous, p.Demand, p.Supply, p.Version = cell, value, 120, 54, 30, version
	return p
}

// watchers open a stream on testCell's zone, and return a function that takes its next publication.
var watchers = map[string]func(context.Context, *testing.T, *node) func() *apiv1.Multiplier{
	"REST": func(ctx context.Context, t *testing.T, n *node) func() *apiv1.Multiplier {
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/v1/multipliers:watch?zone="+testCell.Zone().String(), nil)
		res, err := n.world.browser.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		lines := bufio.NewScanner(res.Body)
		return func() *apiv1.Multiplier {
			lines.Scan()
			var m apiv1.Multiplier
			if err := protojson.Unmarshal(lines.Bytes(), &m); err != nil {
				t.Fatal(err, lines.Err())
			}
			return &m
		}
	},
	"gRPC": func(ctx context.Context, t *testing.T, n *node) func() *apiv1.Multiplier {
		stream, err := n.client.WatchMultipliers(ctx, connect.NewRequest(&apiv1.WatchMultipliersRequest{Zone: testCell.Zone().String()}))
		if err != nil {
			t.Fatal(err)
		}
		return func() *apiv1.Multiplier {
			if !stream.Receive() {
				t.Fatal(stream.Err())
			}
			return stream.Msg()
		}
	},
}

func TestAStreamFollowsItsCellsAndNeverGoesBack(t *testing.T) {
	for name, open := range watchers {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				w := newWorld(t)
				ctx, hangUp := context.WithTimeout(t.Context(), 30*time.Second)
				defer hangUp()
				next := open(ctx, t, w.nodes[1][2])
				open(ctx, t, w.nodes[1][2])
				first, second, local := w.nodes[0][1], w.nodes[0][2], w.nodes[1][2]
				eventually(t, "both streams are open", func() bool { return local.watches.Subscribers() == 2 })
				time.Sleep(time.Second)
				expect := func(node string, cell event.Cell, epoch, version uint64) *apiv1.Multiplier {
					t.Helper()
					m := next()
					if m.OwnerNode != node || m.Cell != cell.String() || m.Epoch != epoch || m.Version != version {
						t.Fatalf("got %v, want %s's (%d, %d) of %v", m, node, epoch, version, cell)
					}
					return m
				}

				first.publish(publication(0x8928308280fffff, 1, 1, 150), publication(testCell, 1, 8, 150)) // the first is of another zone
				expect("east-1", testCell, 1, 8)
				second.publish(publication(testCell, 2, 1, 200))
				expect("east-2", testCell, 2, 1)
				first.publish(publication(testCell, 1, 9, 200), publication(someCells[0], 1, 1, 150)) // deposed, and late
				expect("east-1", someCells[0], 1, 1)
				local.publish(publication(testCell, 3, 1, 200))
				expect("west-2", testCell, 3, 1)

				hangUp()
				eventually(t, "everything is let go", func() bool { return local.watches.Subscribers()+local.watches.HeldBytes() == 0 })
			})
		})
	}
}

// withoutLogs leaves the log to the other two nodes of the region.
func (n *node) withoutLogs() *node {
	p := *n.world.view[n.Region]
	p.Shards = slices.Repeat([]plan.Shard{{Nodes: p.Shards[0].Nodes[:2]}}, len(p.Shards))
	n.SetView(&plan.View{Local: &p})
	return n
}

func TestAStreamMissesNothingWhenAReplicaOfTheLogFreezes(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
		defer hangUp()
		next := watchers["REST"](ctx, t, w.nodes[0][0].withoutLogs())
		for version := range uint64(4) {
			replica := w.nodes[0][1+version%2]
			replica.frozen.Store(true)
			w.nodes[1][1].publish(publication(testCell, 1, version+1, 150))
			if m := next(); m.Version != version+1 || m.OwnerRegion != "west" {
				t.Fatalf("got %v", m)
			}
			replica.frozen.Store(false)
		}
	})
}

func TestAStreamEndsIfTheLogIsTrimmedPastIt(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		stream, err := w.nodes[0][0].client.WatchMultipliers(t.Context(), connect.NewRequest(&apiv1.WatchMultipliersRequest{}))
		if err != nil || stream.ResponseHeader() == nil {
			t.Fatal(err)
		}
		w.set(func() { w.closed, w.trimmed = w.closed+1000, w.closed+1000 })
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
			t.Fatalf("it gave %v", stream.Err())
		}
	})
}

// The former owner's last steps cross the link after the takeover, and were never in force.
func TestAStreamLeavesOutWhatATakeoverOverruled(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
		defer hangUp()
		next := watchers["REST"](ctx, t, w.nodes[1][0])
		w.nodes[0][1].publish(publication(testCell, 1<<32|1, 7, 150))
		w.set(func() {
			w.steps[0].Overruled = &leasepb.Zones{Zones: []uint64{uint64(testCell.Zone())}, Terms: []uint32{4}}
		})
		w.nodes[1][1].publish(publication(testCell, 4<<32|1, 7, 120))
		if m := next(); m.OwnerRegion != "west" {
			t.Fatalf("got %v", m)
		}
	})
}

func publications(cells []event.Cell, version uint64) (all []board.Publication) {
	for _, cell := range cells {
		all = append(all, publication(cell, 1, version, 200))
	}
	return all
}

// Its budget is 26 bytes a cell, and each cell publishes several times while it is sent once.
func TestASubscriberStaysForAsLongAsItReads(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, func(c *Config) { c.MaxBytesInFlight = 256 << 10 })
		n, publisher, cells := w.nodes[0][0], w.nodes[0][1], cellsAround(10_000)
		res, err := w.browser.Get(n.url + "/v1/multipliers:watch")
		if err != nil {
			t.Fatal(err)
		}
		defer res.Body.Close()
		const rounds = 8
		go func() {
			for version := range uint64(rounds) {
				for some := range slices.Chunk(cells, 500) {
					publisher.publish(publications(some, 1+version)...)
					time.Sleep(time.Second)
				}
			}
		}()
		lines, seen := bufio.NewScanner(res.Body), map[string]uint64{}
		for upToDate := 0; upToDate < len(cells); time.Sleep(10 * time.Millisecond) {
			var m apiv1.Multiplier
			if !lines.Scan() || protojson.Unmarshal(lines.Bytes(), &m) != nil {
				t.Fatalf("the stream ended with %d of %d cells up to date, at %q: %v", upToDate, len(seen), lines.Bytes(), lines.Err())
			}
			if m.Version <= seen[m.Cell] {
				t.Fatalf("got %v after version %d", &m, seen[m.Cell])
			}
			if seen[m.Cell] = m.Version; m.Version == rounds {
				upToDate++
			}
		}

		publisher.publish(publications(cells[:900], rounds+1)...)
		time.Sleep(transport.SlowClientLimit + time.Second)
		if n.watches.Subscribers() != 0 || n.watches.HeldBytes() != 0 {
			t.Errorf("one that stopped reading is still there, with %d bytes", n.watches.HeldBytes())
		}
	})
}

func TestLittleOfAStreamWaitsInTheKernel(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is told")
	}
	n := newWorld(t).nodes[0][1]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := n.Server()
	defer server.Close()
	go server.Serve(socket.Listener{Listener: listener})
	res, err := http.Get("http://" + listener.Addr().String() + "/v1/multipliers:watch")
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()

	cells := cellsAround(20_000)
	n.publish(publications(cells, 1)...)
	time.Sleep(time.Second) // for the buffers to fill
	prompt := n.watches.Join(event.NewArea(nil, 9), 0, "prompt", 0)
	defer n.watches.Leave(prompt)
	<-prompt.Ready()
	n.publish(publications(cells, 2)...)
	for news := 0; news < len(cells); { // then the hub has them all
		<-prompt.Ready()
		some, err := n.watches.Take(prompt)
		if err != nil {
			t.Fatal(err)
		}
		news += len(slices.DeleteFunc(some, func(p watch.Publication) bool { return p.Version != 2 }))
	}
	staleBytes, lines := 0, bufio.NewScanner(res.Body)
	for lines.Scan() && bytes.Contains(lines.Bytes(), []byte(`"version":"1"`)) {
		staleBytes += len(lines.Bytes())
	}
	if staleBytes > 1<<20 || lines.Err() != nil {
		t.Errorf("%d bytes of old values came first: %v", staleBytes, lines.Err())
	}
}

// The west takes over, and has heard of only one of two cells that surge.
func TestAStreamEndsASurgeThatATakeoverEnded(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, hangUp := context.WithTimeout(t.Context(), 30*time.Second)
		defer hangUp()
		next, id, nearby := watchers["REST"](ctx, t, w.nodes[0][0]), w.cluster.RangeOf(testCell), cellsAround(100)
		known := nearby[slices.IndexFunc(nearby, func(c event.Cell) bool {
			return c != testCell && c.Zone() == testCell.Zone() && w.cluster.RangeOf(c) == id
		})]
		time.Sleep(time.Second)
		w.nodes[0][1].publish(publication(testCell, 1, 8, 230), publication(known, 1, 3, 150))
		next()
		next()

		claim := board.Step{Node: "west-1", Claim: zone.Table{}.Seize(event.West, zone.TermAt(testNow))}
		term := claim.Claim.Term(testCell.Zone(), w.cluster.Home(testCell.Zone()))
		commit := func(restated ...board.Dated) {
			claim.Restated = restated
			w.set(func() {
				w.closed++
				w.steps = append(w.steps, &leasepb.Step{Range: uint32(id), Term: 1, Region: uint32(event.West), CommitMs: int64(w.closed), Body: claim.Body()})
			})
		}
		commit(board.Dated{Quote: publication(known, 1, 3, 150).Quote, ZoneTerm: term})
		got := map[string]float64{}
		for range 2 {
			m := next()
			if got[m.Cell] = m.Multiplier; lease.Epoch(m.Epoch) != lease.EpochOf(term, 1) {
				t.Errorf("%v is not the new owner's", m)
			}
		}
		if got[testCell.String()] != 1 || got[known.String()] != 1.5 {
			t.Errorf("the stream's last words are %v", got)
		}

		commit() // a later claim repeats the term, and not the quotes
		time.Sleep(time.Second)
		w.nodes[1][1].publish(publication(testCell, lease.EpochOf(term, 1), 1, 120))
		if m := next(); m.Cell != testCell.String() {
			t.Errorf("then it gave %v", m)
		}
	})
}

// The stream's node gets a range's last step under one holder and its first under the next at once, as when it wakes from a freeze.
func TestAStreamGivesNoEpochThatReadsHaveLeftBehind(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
		defer hangUp()
		next, holder := watchers["REST"](ctx, t, w.nodes[0][0]), w.nodes[0][1]
		nearby := cellsAround(100)
		other := nearby[slices.IndexFunc(nearby, func(c event.Cell) bool {
			return c != testCell && w.cluster.RangeOf(c) == w.cluster.RangeOf(testCell)
		})]
		holder.publish(publication(testCell, 1<<32|1, 7, 340), publication(other, 1<<32|2, 1, 120))
		w.set(func() { w.quotes[testCell] = publication(testCell, 1<<32|2, 7, 340) })
		read, err := holder.Multiplier(testCell)
		if err != nil {
			t.Fatal(err)
		}
		if streamed := next(); streamed.Cell != testCell.String() || streamed.Epoch != uint64(read.Epoch) || streamed.Version != read.Version {
			t.Errorf("a read gave (%#x, %d), and then the stream %v", read.Epoch, read.Version, streamed)
		}
	})
}
