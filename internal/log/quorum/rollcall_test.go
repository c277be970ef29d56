package quorum

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// confirms reports whether d's leadership is confirmed within a second.
func (w *trio) confirms(d *diary) (confirmed bool) {
	d.Confirm(func() { confirmed = true })
	return w.RunUntil(time.Second, func() bool { return confirmed })
}

func (w *trio) followers() (followers []*diary) {
	for _, d := range w.running() {
		if d != w.leader() {
			followers = append(followers, d)
		}
	}
	return followers
}

func TestAMajorityConfirmsItsLeader(t *testing.T) {
	eachSeed(t, func(w *trio) {
		leader, followers := w.leader(), w.followers()
		if w.confirms(followers[0]) {
			w.t.Error("a follower was confirmed")
		}
		w.cutPower(followers[0])
		lost := 0
		w.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
			if msg.(*quorumpb.Envelope).GetRollCall() == nil {
				return false
			}
			lost++
			return lost <= 4
		}
		if !w.confirms(leader) {
			w.t.Error("two of three didn't confirm their leader")
		}
		if w.cutPower(followers[1]); w.confirms(leader) {
			w.t.Error("the leader confirmed itself")
		}
	})
}

// The leader gets no ticks, as on a paused machine, and then hears nothing but the roll call.
func TestADeposedLeaderIsNotConfirmed(t *testing.T) {
	eachSeed(t, func(w *trio) {
		old, followers := w.leader(), w.followers()
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			return (from.Node == old.name || to.Node == old.name) && msg.(*quorumpb.Envelope).GetRollCall() == nil
		}
		paused := old.Group
		w.World.Start(actor.Addr{Node: old.name}, func(env actor.Env) actor.Actor {
			paused.env = env
			return old
		})
		if !w.RunUntil(time.Minute, func() bool { return followers[0].CanPropose() || followers[1].CanPropose() }) {
			w.t.Fatal("no successor")
		}
		if !old.CanPropose() || w.confirms(old) {
			w.t.Errorf("it believes that it leads: %t, and was confirmed", old.CanPropose())
		}
	})
}

func TestAnAnswerToAnEarlierRollCallConfirmsNobody(t *testing.T) {
	eachSeed(t, func(w *trio) {
		leader, answers := w.leader(), map[string]*quorumpb.Envelope{}
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			e := msg.(*quorumpb.Envelope)
			held := e.GetRollCall() != nil && to.Node == leader.name
			if held {
				answers[from.Node] = e
			}
			return held
		}
		var first, second bool
		leader.Confirm(func() { first = true })
		w.RunUntil(time.Second, func() bool { return len(answers) == 2 })
		leader.Confirm(func() { second = true })
		for node, e := range answers {
			leader.Group.Receive(node, e)
		}
		if !first || second {
			w.t.Errorf("confirmed: %t before the answers were given, and %t after", first, second)
		}
	})
}
