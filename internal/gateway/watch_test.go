package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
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
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

func publication(cell event.Cell, epoch lease.Epoch, version uint64, value price.Tenths) replica.Publication {
	return replica.Publication{Epoch: epoch, Watermark: testNow - 100, Stepped: testNow - 600,
		Quote: price.Quote{Cell: cell, Value: value, Previous: 12, Demand: 54, Supply: 30, Version: version, Published: testNow - 500}}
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
				eventually(t, "one stream from each publisher", func() bool {
					return first.subscriptions() == 1 && second.subscriptions() == 1 && local.subscriptions() == 1
				})
				expect := func(node string, cell event.Cell, epoch, version uint64) *apiv1.Multiplier {
					t.Helper()
					m := next()
					if m.OwnerNode != node || m.Cell != cell.String() || m.Epoch != epoch || m.Version != version {
						t.Fatalf("got %v, want %s's (%d, %d) of %v", m, node, epoch, version, cell)
					}
					return m
				}

				first.publish(publication(0x8928308280fffff, 1, 1, 15), publication(testCell, 1, 8, 15)) // the first is of another zone
				expect("east-1", testCell, 1, 8)
				second.publish(publication(testCell, 2, 1, 20))
				expect("east-2", testCell, 2, 1)
				first.publish(publication(testCell, 1, 9, 20), publication(someCells[0], 1, 1, 15)) // deposed, and late
				expect("east-1", someCells[0], 1, 1)
				local.publish(publication(testCell, 3, 1, 20))
				expect("west-2", testCell, 3, 1)

				w.cut.Store(true)
				first.publish(publication(someCells[0], 1, 2, 10))
				eventually(t, "the stream breaks", func() bool { return first.subscriptions() == 0 })
				w.cut.Store(false)
				if m := expect("east-1", someCells[0], 1, 2); m.WatermarkMs != int64(testNow-600) {
					t.Errorf("what the stream missed came with the watermark of a read, not of its step: %v", m)
				}

				hangUp()
				eventually(t, "everything is let go", func() bool {
					return first.subscriptions()+local.subscriptions() == 0 && local.watches.budget.used.Load() == 0
				})
			})
		})
	}
}

func TestInALargeRegionOnlyGatherersListenToEveryPublisher(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		large := *w.view[event.West]
		large.Members = append(slices.Clone(large.Members), make([]plan.Member, gatherFrom)...)
		large.Members[0].Gatherer, large.Members[3] = true, plan.Member{Name: "dead", PeerAddr: "127.0.0.1:1", Gatherer: true}
		for _, n := range w.nodes[event.West] {
			n.SetView(&plan.View{Local: &large, Twin: w.view[event.East]})
		}
		ctx, hangUp := context.WithTimeout(t.Context(), 30*time.Second)
		defer hangUp()
		var streams []func() *apiv1.Multiplier
		for _, n := range w.nodes[event.West] {
			streams = append(streams, watchers["REST"](ctx, t, n), watchers["gRPC"](ctx, t, n))
		}
		publisher := w.nodes[event.East][1]
		eventually(t, "one stream from the publisher", func() bool { return publisher.subscriptions() == 1 })
		publisher.publish(publication(testCell, 1, 8, 15))
		for _, next := range streams {
			if m := next(); m.OwnerNode != publisher.Node || m.Version != 8 {
				t.Fatalf("got %v", m)
			}
		}

		stream, err := w.nodes[event.West][1].client.WatchMultipliers(ctx, connect.NewRequest(&apiv1.WatchMultipliersRequest{}))
		if err != nil || stream.ResponseHeader() == nil {
			t.Fatal(err)
		}
		w.nodes[event.West][0].Close()
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
			t.Fatalf("without its gatherer, a stream gave %v", stream.Err())
		}
	})
}

func publications(cells []event.Cell, version uint64) (all []replica.Publication) {
	for _, cell := range cells {
		all = append(all, publication(cell, 1, version, 20))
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
				t.Fatalf("the stream ended with %d cells up to date: %v", upToDate, lines.Err())
			}
			if m.Version <= seen[m.Cell] {
				t.Fatalf("got %v after version %d", &m, seen[m.Cell])
			}
			if seen[m.Cell] = m.Version; m.Version == rounds {
				upToDate++
			}
		}

		publisher.publish(publications(cells[:900], rounds+1)...)
		time.Sleep(slowClientLimit + time.Second)
		if n.watches.subscribers() != 0 || n.watches.budget.used.Load() != 0 {
			t.Errorf("one that stopped reading is still there, with %d bytes", n.watches.budget.used.Load())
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
	eventually(t, "the feed listens", func() bool { return n.subscriptions() > 0 })

	cells := cellsAround(20_000)
	n.publish(publications(cells, 1)...)
	time.Sleep(time.Second) // for the buffers to fill
	n.publish(publications(cells, 2)...)
	n.watches.mu.Lock()
	f := n.watches.feeds[0]
	n.watches.mu.Unlock()
	eventually(t, "the feed has them", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.latest.slots) == len(cells) && f.latest.at(len(cells)-1).Version == 2
	})
	staleBytes, lines := 0, bufio.NewScanner(res.Body)
	for lines.Scan() && bytes.Contains(lines.Bytes(), []byte(`"version":"1"`)) {
		staleBytes += len(lines.Bytes())
	}
	if staleBytes > 1<<20 || lines.Err() != nil {
		t.Errorf("%d bytes of old values came first: %v", staleBytes, lines.Err())
	}
}

func TestASlowMailboxKeepsEachCellsNewestOrIsClosed(t *testing.T) {
	t.Parallel()
	shared := newBudget(10 * bytesPerLetter)
	box := newMailbox(0, shared)
	for version := range uint64(1000) {
		box.putLocked(&quote{Publication: publication(someCells[version%10], 1, version, 20)})
	}
	letters, err := box.take()
	if err != nil || len(letters) != 10 || letters[9].Version != 999 {
		t.Fatalf("got %v, %v", letters, err)
	}
	box.putLocked(&letters[0]) // those taken are still being written
	if _, err := box.take(); !errors.Is(err, errFellBehind) || shared.used.Load() != 0 {
		t.Errorf("got %v, with %d bytes held", err, shared.used.Load())
	}
}

func TestStreamsThatAreBehindShareABudget(t *testing.T) {
	t.Parallel()
	shared, q := newBudget(10*bytesPerPage), quote{Publication: publication(testCell, 1, 1, 20)}
	s := newSubscriber(0, shared)
	for slot := range 10 * cellsPerPage {
		s.mark(testCell, slot)
	}
	box := newMailbox(0, shared)
	box.putLocked(&q)
	if _, err := box.take(); s.err != nil || !errors.Is(err, errFellBehind) {
		t.Errorf("got %v and %v", s.err, err)
	}
	s.mark(testCell, 10*cellsPerPage)
	if _, err := s.take(nil); !errors.Is(err, errFellBehind) || shared.used.Load() != 0 {
		t.Errorf("got %v, with %d bytes held", err, shared.used.Load())
	}
}
