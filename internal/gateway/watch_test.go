package gateway

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/lease"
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

func TestASlowSubscriberGetsEachCellsNewestOrIsDropped(t *testing.T) {
	t.Parallel()
	shared := newBudget(10 * bytesPerLetter)
	box := newMailbox(0, shared)
	for version := range uint64(1000) {
		box.put([]quote{{Publication: publication(someCells[version%10], 1, version, 20)}})
	}
	letters, err := box.take()
	if err != nil || len(letters) != 10 || letters[9].Version != 999 {
		t.Fatalf("got %v, %v", letters, err)
	}
	box.put(letters) // those taken are still being written
	if _, err := box.take(); !errors.Is(err, errFellBehind) || shared.used.Load() != 0 {
		t.Errorf("got %v, with %d bytes held", err, shared.used.Load())
	}
}
