package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
)

func TestThe256thOverrideIsRefused(t *testing.T) {
	w := newTwins(t, 1)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	last := w.nodes[east][0]
	w.start(last)
	w.Run(time.Second)
	last.ledger.Ownership().Apply(&leasepb.Change{Overrides: 255}, 0)
	last.Receive(last.addr, &shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: names[1:]}}})
	if w.Run(5 * time.Second); last.leader != nil {
		t.Error("the log went on")
	}
}
