package shard

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// puller keeps the answer to a pull.
type puller struct{ answer *feedpb.PullResponse }

func (p *puller) Receive(_ actor.Addr, msg any) { p.answer, _ = msg.(*feedpb.PullResponse) }

// feeds reports whether a replica lets a range go on from a position, and takes it for one of its own.
func (w *twins) feeds(n *testNode, at feed.Position) bool {
	w.t.Helper()
	server, reader, p := actor.Addr{Region: east, Node: "server", Service: actor.Feed}, actor.Addr{Region: east, Node: "reader", Service: actor.Feed}, new(puller)
	w.Start(server, func(env actor.Env) actor.Actor { return feed.NewServer(env, &w.cluster, n.history, feed.HotPart, nil) })
	w.Start(reader, func(env actor.Env) actor.Actor {
		cursor := &feedpb.Position{Incarnation: at.Incarnation, Closed: int64(at.Closed), TwinClosed: int64(at.TwinClosed), Overridden: int64(at.Overridden)}
		env.Send(server, &feedpb.Pull{Cursors: []*feedpb.Cursor{{At: cursor, Ranges: []uint32{0}}}})
		return p
	})
	w.await("the feed's answer", time.Second, func() bool { return p.answer != nil })
	w.Kill(server)
	w.Kill(reader)
	return len(p.answer.Ranges) > 0 && len(p.answer.Astray) == 0
}

func (w *twins) wantAstray(at feed.Position, replicas ...*testNode) {
	w.t.Helper()
	for _, n := range replicas {
		if w.feeds(n, at) {
			w.t.Errorf("%s takes a range that read the override for one of its own", n.addr.Node)
		}
	}
}

// The abandoned log ran beside the override, and has a vote for its node all the same. That node's ranges stand at a commit time of both.
func TestRangesThatReadAnOutlivedOverrideAreFoundAstray(t *testing.T) {
	t.Parallel()
	t.Run("the node had joined on an empty disk", func(t *testing.T) {
		w := newTwoLogs(t, 1, false)
		c := w.survivor
		w.sendTo(w.abandoned, span("s", 0, 10))
		w.Run(3 * time.Second)
		read := c.history.Extent().Head
		old := w.swap(c, vfs.NewMem())
		w.place("a", "b", "c", "d")
		w.apart = false
		w.awaitVote(c)
		w.swap(c, old)
		w.place("a", "b", "c", "d")
		w.Run(10 * time.Second)
		w.wantAstray(read, w.nodes[east]...)
	})
	t.Run("the node went on from an old disk, beside a log that never stopped", func(t *testing.T) {
		w := newTwins(t, 1)
		c, apart := w.nodes[east][2], false
		w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
			return apart && from.Region == east && to.Region == east && (from.Node == "c") != (to.Node == "c")
		}
		w.Run(time.Second)
		old := w.swap(c, vfs.NewMem())
		w.restart(east)
		w.awaitVote(c)
		w.kill(c)
		c.disk, apart = old, true
		w.goOnAlone(c)
		w.Run(3 * time.Second)
		read := c.history.Extent().Head
		w.swap(c, c.disk)
		apart = false
		w.Run(10 * time.Second)
		w.wantAstray(read, w.nodes[east]...)
	})
}

// The survivor restarts and waits, so a range passes over it, and asks the next replica in the plan.
func TestARangeThatReadAnOverrideDoesNotGoOnInTheAbandonedLog(t *testing.T) {
	t.Parallel()
	w := newTwoLogs(t, 1, false)
	w.sendTo(w.abandoned, span("s", 0, 10))
	w.Run(3 * time.Second)
	both := w.Now() + 50
	for _, side := range [][]*testNode{{w.survivor}, w.abandoned} {
		w.on(side, func() {
			l := w.leader(east)
			p := l.begin()
			p.Closed = int64(both)
			l.propose(p)
		})
	}
	w.Run(time.Second)
	read, _ := w.survivor.history.Next(both - 1)
	if w.abandoned[0].history.Lacks(read.Closed) {
		t.Fatal("the commit times tell the two logs apart")
	}
	w.wantAstray(read, w.abandoned...)

	w.abandoned[0].history.Trim(read.Closed)
	w.wantAstray(read, w.abandoned[0])
}

func TestARangeGoesOnThroughOverridesOfItsOwnLog(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	c := w.nodes[east][2]
	w.Run(time.Second)
	w.kill(w.nodes[east][0])
	w.kill(w.nodes[east][1])
	var read []feed.Position
	for range 2 {
		w.kill(c)
		w.goOnAlone(c)
		head := c.history.Extent().Head
		unmarked := head // as an earlier release saves it
		unmarked.Overridden = 0
		read = append(read, head, unmarked)
	}
	w.swap(w.nodes[east][0], vfs.NewMem())
	w.awaitVote(w.nodes[east][0])
	w.Run(time.Second)
	for _, at := range read {
		if !w.feeds(c, at) {
			t.Errorf("a range at %+v can't go on", at)
		}
	}
}
