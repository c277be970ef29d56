package watch

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// oneReplica answers tails from whichever log it has been given.
type oneReplica struct{ atomic.Pointer[ledgertest.Log] }

func (r *oneReplica) Tail(_ int, req *relaypb.TailRequest) *relaypb.TailResponse {
	l := r.Load()
	return Answer(l.History, l.Cluster, req)
}

func currentLog(t *testing.T) *ledgertest.Log {
	l := ledgertest.Open(t, event.East)
	l.History.NoteCurrent()
	return l
}

func mergeSurge(t *testing.T, l *ledgertest.Log) {
	q := board.Dated{ZoneTerm: 2}
	q.Cell = 0x892a100d2c3ffff
	q.Value = 200
	step := board.Step{Published: []board.Dated{q}}
	e := l.Next()
	e.Merged = []*shardpb.Merged{{Closed: e.Closed, Steps: []*leasepb.Step{{Region: uint32(event.West), CommitMs: e.Closed, Body: step.Body()}}}}
	l.Append(t, e)
}

// PROM-31. Both logs commit at the same times.
func TestAStreamEndsIfItHasPassedAStepInAnotherHistory(t *testing.T) {
	for name, pairing := range map[string]*shardpb.Pairing{
		"an override that gives way": {Incarnation: 1, TwinIncarnation: 2, Phase: shardpb.Phase_PHASE_OPEN, OverriddenAt: 1000},
		"a log that is rebuilt":      {Incarnation: 3, TwinIncarnation: 2, Phase: shardpb.Phase_PHASE_OPEN},
		"the same history":           nil,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first := currentLog(t)
				if pairing == nil {
					mergeSurge(t, first)
				} else {
					e := first.Next()
					e.Pairing = pairing
					first.Append(t, e)
				}
				first.Append(t, first.Next())
				prevailing := currentLog(t)
				mergeSurge(t, prevailing)
				prevailing.Append(t, prevailing.Next())
				mergeSurge(t, prevailing)

				logs := new(oneReplica)
				logs.Store(first)
				hub := trustingHub(t, first.Cluster, logs, 1<<20)
				s := hub.Join(everywhere, 0, "reader", 0)
				defer hub.Leave(s)
				synctest.Wait()
				logs.Store(prevailing)
				time.Sleep(time.Second)
				got, err := takeConfirmed(hub, s)
				if pairing == nil && (len(got) != 1 || err != nil) || pairing != nil && !errors.Is(err, errLogTrimmed) {
					t.Errorf("the stream got %d publications, and %v", len(got), err)
				}
			})
		})
	}
}

// replacedMidway is a replica whose entries are replaced just as their steps have been read.
type replacedMidway struct{ replica }

func (r *replacedMidway) Steps(after event.Millis, maxBytes int) ([]*leasepb.Step, event.Millis) {
	r.Generation++
	return r.replica.Steps(after, maxBytes)
}

func TestAReplicaThatGivesWayDuringAPollMovesNoTail(t *testing.T) {
	log := new(replacedMidway)
	log.Head.Closed = 1000
	if res := Answer(log, nil, &relaypb.TailRequest{After: 900}); res.Through != 0 {
		t.Errorf("the tail goes on to %d", res.Through)
	}
}
