package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/watch"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

type countedHolders struct {
	watch.Holders
	rounds atomic.Int64
}

func (h *countedHolders) Progress(ctx context.Context, region event.Region, ids []event.Range, note func(event.Range, board.Progress)) {
	h.rounds.Add(1)
	h.Holders.Progress(ctx, region, ids, note)
}

func TestANodeWithoutALogHearsOfQuietRangesFromItsTails(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		w.each(func(n *node) { n.watermarks = replica.Watermarks{testNow, testNow} })
		n, local := w.nodes[0][0], w.view[0].Successor()
		local.Shards = slices.Repeat([]plan.Shard{{Nodes: []string{w.nodes[0][2].Node}}}, w.cluster.Shards)
		n.SetView(&plan.View{Local: local, Twin: w.view[1]})
		asked := &countedHolders{Holders: n.watches.Holders}
		n.watches.Holders = asked

		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		next := n.followed(ctx, t, testCell.Zone().String())
		if done, first := next(), next(); !done.GetSnapshotDone() || first.WatermarkMs != int64(testNow-300) {
			t.Errorf("it begins with %v and %v", done, first)
		}
		w.set(func() { a.checkedAt = testNow })
		for start := time.Now(); next().WatermarkMs != int64(testNow); {
			if time.Since(start) > 500*time.Millisecond {
				t.Fatal("the watermark has not risen")
			}
		}
		if asked.rounds.Load() > 0 {
			t.Errorf("the node asked the holders %d times", asked.rounds.Load())
		}
	})
}

func TestANodeWithNoPlanSurvivesATailThatAsksForReports(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		config := newWorld(t).nodes[0][0].Config
		config.Metrics = nil
		started := New(config)
		defer started.Close()
		counted := &countedHolders{Holders: started.watches.Holders}
		started.watches.Holders = counted
		if _, err := (relay{g: started}).Tail(t.Context(), connect.NewRequest(&relaypb.TailRequest{ProgressOf: []uint32{0, 1}})); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if counted.rounds.Load() == 0 {
			t.Fatal("the node looked for no reports")
		}
	})
}
