package shard

import (
	"testing"
	"time"
)

func TestAReplicasHeadIsDatedUntilItHearsALeader(t *testing.T) {
	w := newTwins(t, 1)
	w.Run(time.Second)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	first := w.nodes[east][0]
	w.start(first)
	if w.Run(5 * time.Second); !first.History().Extent().Dated {
		t.Errorf("a replica that is alone takes %+v for the present", first.History().Extent().Head)
	}
	for _, n := range w.nodes[east][1:] {
		w.start(n)
	}
	w.Run(10 * time.Second)
	for _, n := range w.nodes[east] {
		if n.History().Extent().Dated {
			t.Errorf("%v is still dated", n.addr)
		}
	}
}
