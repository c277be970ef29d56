package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// scriptedLogs answers each poll with what the test sends, and with nothing once it is closed.
type scriptedLogs chan *relaypb.TailResponse

func (l scriptedLogs) Tail(int, *relaypb.TailRequest) *relaypb.TailResponse { return <-l }

// Its own replica first gives it what came just before the freeze, and then what a new holder has published since.
func TestANodeThatWakesCatchesUpBeforeItStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, logs := settings.Default(), make(scriptedLogs)
		cluster.Shards, cluster.Ranges = 1, 1
		hub := trustingHub(t, &cluster, logs, 1<<20)
		s := hub.Join(everywhere, 0, "reader", 0)
		defer close(logs)
		defer hub.Leave(s)
		answer := func(through int64, term uint64) []Publication {
			q := board.Dated{ZoneTerm: 1}
			q.Cell, q.Version, q.Value, q.Previous = event.Cell(0x892a100d2c3ffff), uint64(through), 200, 200
			step := board.Step{Published: []board.Dated{q}}
			logs <- &relaypb.TailResponse{Head: through, Through: through, Steps: []*leasepb.Step{{Term: term, CommitMs: through, Body: step.Body()}}}
			synctest.Wait()
			got, _ := takeConfirmed(hub, s)
			return got
		}
		if got := answer(1000, 1); len(got) != 1 {
			t.Fatalf("in calm the stream got %v", got)
		}
		time.Sleep(6 * time.Second)
		if got := answer(1100, 1); len(got) != 0 {
			t.Errorf("on waking the stream got %v", got)
		}
		if got := answer(7100, 2); len(got) != 1 || got[0].Version != 7100 {
			t.Errorf("once level the stream got %v", got)
		}
	})
}

// replica has no steps.
type replica feed.Extent

func (r replica) Extent() feed.Extent { return feed.Extent(r) }

func (replica) Next(after event.Millis) (feed.Position, bool) {
	return feed.Position{Closed: after + 1}, true
}

func (r replica) Steps(event.Millis, int) ([]*leasepb.Step, event.Millis) { return nil, r.Head.Closed }

// Its head is where its disk left off, and what lies beyond was published before the stream opened.
func TestNoStreamBeginsAtAReplicaThatHasJustStarted(t *testing.T) {
	log, cluster := replica{Head: feed.Position{Closed: 1000}, Dated: true}, new(settings.Default())
	if res := Answer(log, cluster, &relaypb.TailRequest{}); res.Through != 0 {
		t.Errorf("a stream begins at %d", res.Through)
	}
	if res := Answer(log, cluster, &relaypb.TailRequest{After: 900}); res.Through != 1000 {
		t.Errorf("a stream that is behind it goes on to %d", res.Through)
	}
}

// stepsLog has one step in each millisecond.
type stepsLog []*leasepb.Step

func (l stepsLog) Extent() feed.Extent {
	return feed.Extent{Head: feed.Position{Closed: event.Millis(len(l) + 1)}}
}

func (stepsLog) Next(after event.Millis) (feed.Position, bool) {
	return feed.Position{Closed: after + 1}, true
}

func (l stepsLog) Steps(after event.Millis, _ int) ([]*leasepb.Step, event.Millis) {
	return l[after-1:], l.Extent().Head.Closed
}

// The watched zone's prices rest under the new holder.
func TestAStreamLearnsOfANewHolderFromItsStepsInAnyZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watched, elsewhere event.Cell = 0x892a100d2c3ffff, 0x892c100d2c3ffff
		cluster, logs := settings.Default(), make(scriptedLogs)
		cluster.Shards, cluster.Ranges = 1, 1
		hub := trustingHub(t, &cluster, logs, 1<<20)
		s := hub.Join(event.NewArea([]event.Cell{watched.Zone()}, 9), 0, "reader", 0)
		defer close(logs)
		defer hub.Leave(s)
		var log stepsLog
		publish := func(region event.Region, node string, term uint64, cell event.Cell) {
			q := board.Dated{ZoneTerm: zone.Term(region) + 1}
			q.Cell, q.Version, q.Value, q.Previous = cell, 7, 200, 200
			step := board.Step{Node: node, Published: []board.Dated{q}}
			log = append(log, &leasepb.Step{Region: uint32(region), Term: term, Seq: 1, CommitMs: int64(len(log) + 2), Body: step.Body()})
		}
		publish(event.East, "old", 1, watched)
		publish(event.East, "new", 2, elsewhere)
		publish(event.West, "the twin's", 3, elsewhere)
		logs <- Answer(log, &cluster, &relaypb.TailRequest{After: 1, Zones: []uint64{uint64(watched.Zone())}})
		synctest.Wait()
		if got, _ := takeConfirmed(hub, s); len(got) != 1 || got[0].Epoch != lease.EpochOf(1, 2) || got[0].Node != "new" {
			t.Errorf("the stream got %+v", got)
		}
	})
}

func TestAStreamGivesNoPublicationBeforeItsDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, logs := settings.Default(), make(scriptedLogs)
		cluster.Shards, cluster.Ranges = 1, 1
		hub := trustingHub(t, &cluster, logs, 1<<20)
		s := hub.Join(everywhere, 0, "reader", 0)
		defer hub.Leave(s)
		q := board.Dated{ZoneTerm: 1}
		q.Cell, q.Published = 0x892a100d2c3ffff, 1000
		step := board.Step{Published: []board.Dated{q}}
		logs <- &relaypb.TailResponse{Head: 1010, Through: 1010, Steps: []*leasepb.Step{{CommitMs: 1010, Body: board.DateAfter(step.Body(), 1010)}}}
		close(logs) // the log falls silent
		time.Sleep(239 * time.Millisecond)
		if got, _ := takeConfirmed(hub, s); len(got) != 0 {
			t.Errorf("at 1249 the stream got %+v", got)
		}
		time.Sleep(100 * time.Millisecond)
		if got, _ := takeConfirmed(hub, s); len(got) != 1 || got[0].Published != 1250 || got[0].AsOf != 1250 {
			t.Errorf("at 1349 the stream got %+v", got)
		}
	})
}
