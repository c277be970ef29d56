package shard

import (
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe/dedupepb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

func TestAPageOfIdentitiesIsNotSentAgainWhileItMayBeCrossing(t *testing.T) {
	w := newTwins(t, 1)
	for request := range 5 {
		var spans []event.Span
		for i := range 10_000 {
			spans = append(spans, span(strconv.Itoa(request*10_000+i), 0, 1))
		}
		w.send(west, spans)
	}
	var sent []time.Duration
	w.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		if shipment, _ := msg.(*shardpb.Shipment); len(shipment.GetSeed().GetRecords()) > 1<<20 {
			sent = append(sent, w.Uptime())
			return len(sent) == 1
		}
		return false
	}
	w.wipe(east)
	w.Run(5 * time.Second)
	w.insist(west, &shardpb.Order{Id: 1, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}, func() bool { return len(sent) > 0 })
	w.await("the end of the seeding", time.Minute, w.inPhase(east, shardpb.Phase_PHASE_SHADOWING))
	if len(sent) != 2 || sent[1]-sent[0] < 8*time.Second {
		t.Fatalf("a page of over 1 MiB, which was lost once, was sent at %v", sent)
	}
}

func TestARebuiltRegionFetchesItsTwinsDigests(t *testing.T) {
	w := shelved(t)
	w.wipe(east)
	w.refill(east)
	w.awaitDigests()
	w.wantPartsJudgedRightly(east)
}

func TestARebuildDoesNotEndWithoutTheDigests(t *testing.T) {
	w, withheld := shelved(t), true
	w.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		_, digests := msg.(*dedupepb.Digests)
		return digests && withheld
	}
	w.wipe(east)
	w.Run(5 * time.Second)
	w.insist(west, &shardpb.Order{Id: 1, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}, w.inPhase(east, shardpb.Phase_PHASE_SHADOWING))
	for _, withheld = range []bool{true, false} {
		for range 120 {
			for _, n := range w.nodes[east] {
				if n.leader != nil {
					w.reportCheckpointsTo(n.leader)
				}
			}
			w.Run(500 * time.Millisecond)
		}
		if open := w.inPhase(east, shardpb.Phase_PHASE_OPEN)(); open == withheld {
			t.Fatalf("the digests are withheld: %v; the log is open: %v", withheld, open)
		}
	}
}
