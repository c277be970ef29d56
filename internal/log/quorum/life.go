package quorum

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// BeginsLife is what the winner logs of an election that begins a Life. The simulator listens for it.
const BeginsLife = "the election begins a new life of the log"

// Life is a stretch of a log's history over which its replicas can prove that it has lost no committed
// entry, and that no other log has taken its place. Whether a new life follows on from the last, only the twin can say.
//
// Only a unanimous election begins a life. The winner writes it in its first roster, so every later leader
// has it too. Raft's own elections never need to: a voter that has been out of touch for timing.Lapse gives up its ID.
type Life struct {
	ID    uint64 // random; zero in a log of format 3 or earlier, until its first unanimous election
	Cause quorumpb.Cause
	// Minorities counts the overrides, up to the one that began this life, that gave up entries known to be
	// committed, or in which most voters took no part with a log. It is a count so that no later life hides one.
	Minorities uint64
	// Rollbacks likewise counts the elections that needed no override, though a mark named an entry that no disk had any more.
	Rollbacks uint64
	// Abandoned names the nodes that an election last did without on an operator's word, with spaces between them.
	Abandoned string
}

// Life returns the log's life, by the entries applied. It never changes between Machine.Lead and Machine.Follow.
func (g *Group) Life() Life { return g.life }

func (l Life) encode() *quorumpb.Life {
	if l == (Life{}) {
		return nil
	}
	return &quorumpb.Life{Id: l.ID, Cause: l.Cause, Minorities: l.Minorities, Rollbacks: l.Rollbacks, Abandoned: l.Abandoned}
}

func decodeLife(pb *quorumpb.Life) Life {
	return Life{pb.GetId(), pb.GetCause(), pb.GetMinorities(), pb.GetRollbacks(), pb.GetAbandoned()}
}

// contact is when a replica last heard from a quorum as one of its voters. The zero value is never.
// It has two clocks, since a paused machine's uptime may stand still, and its time of day may be set back.
type contact struct {
	SinceBoot time.Duration
	Wall      event.Millis
}

// lapsedBy reports whether either clock has moved on by timing.Lapse.
func (c contact) lapsedBy(now contact) bool {
	return now.SinceBoot-c.SinceBoot >= timing.Lapse || int64(now.Wall-c.Wall) >= timing.Lapse.Milliseconds()
}

func (g *Group) contactNow() contact {
	return contact{g.host.BootedFor + g.env.Uptime(), g.host.Wall()}
}

// noteContact is called on word from a leader, or from a leader's quorum. A replica that has yet to
// apply its own admission may lack entries that its node acknowledged under another ID.
func (g *Group) noteContact() {
	if g.logRoster.votes(g.id) {
		g.proof.contact = g.contactNow()
		g.proof.lost = wal.ID{}
		g.proof.suspended = false
	}
}

// inTouch reports whether this replica was a voter of a working log within timing.Lapse, and has forgotten nothing since.
func (g *Group) inTouch() bool { return g.proof.contact != contact{} }

// jump is a step of the machine's clock that would be a lapse if it were time that had passed, as in a pause. The zero value is none.
type jump struct {
	seenAt time.Duration
	by     event.Millis
}

// ClockJumped returns the Uptime since which the replica has stood still, waiting for DismissJump.
func (g *Group) ClockJumped() (since time.Duration, jumped bool) {
	return g.jump.seenAt, g.jump.by != 0
}

// DismissJump is for an owner that has evidence, from after the jump, that the time has not passed.
func (g *Group) DismissJump() {
	if g.inTouch() {
		g.proof.contact.Wall += g.jump.by
	}
	g.jump = jump{}
}

// checkLapse ends the vote of a replica that has been out of touch for long enough that an operator may have replaced its log.
// It comes before every message and tick. The new ID also voids the messages that queued up while the process was frozen.
//
// If only the time of day says so, the replica first stands still for timing.Silence, and takes no message or tick.
func (g *Group) checkLapse() (standsStill bool) {
	now, then := g.contactNow(), g.proof.contact
	ran, passed := now.SinceBoot-then.SinceBoot, now.Wall-then.Wall
	if !g.inTouch() || !then.lapsedBy(now) {
		g.jump = jump{}
		return false
	}
	if ran < timing.Lapse {
		if g.jump.by == 0 {
			g.jump = jump{seenAt: g.env.Uptime(), by: passed - event.Millis(ran.Milliseconds())}
		}
		if g.env.Uptime()-g.jump.seenAt < timing.Silence {
			return true
		}
	}
	g.jump = jump{}
	g.env.Logger().Warn("this replica has heard from no quorum for too long, or its clock has jumped; it must be admitted again", "limit", timing.Lapse)
	g.speakFor(g.id)
	g.proof = proof{formerIDs: g.proof.formerIDs, oath: g.proof.oath, suspended: ran < timing.Lapse}
	g.becomeStranger(raft.None)
	return false
}

// lifeAfter returns the life that a campaign begins, or the zero Life if the log's present one goes on.
func (g *Group) lifeAfter(c *campaign) Life {
	electors := g.respondents(c)
	inTouch := func(m member) bool { return electors[m.node].GetInTouch() }
	hasLog := func(m member) bool { return electors[m.node] != nil && !electors[m.node].Empty }
	next := Life{ID: g.freshID(), Minorities: g.life.Minorities, Rollbacks: g.life.Rollbacks, Abandoned: cmp.Or(strings.Join(c.excused, " "), g.life.Abandoned)}
	switch {
	case c.override():
		next.Cause = quorumpb.Cause_CAUSE_OVERRIDDEN
		if c.misses || c.unbacked || !mostNodes(c.rosters[1:], hasLog) {
			next.Minorities++
		}
	case c.forks():
		next.Cause = quorumpb.Cause_CAUSE_FOUNDED
	case mostNodes(c.rosters, inTouch):
		return Life{}
	case c.proved:
		next.Cause = quorumpb.Cause_CAUSE_LAPSED
	default:
		next.Cause = quorumpb.Cause_CAUSE_RESTARTED
		if electors.haveLostAfter(c.last) {
			next.Rollbacks++
		}
	}
	return next
}

// mostNodes reports whether, in each roster, most of the nodes that vote have a voter that passes the test.
func mostNodes(rosters []roster, passes func(member) bool) bool {
	return !slices.ContainsFunc(rosters, func(r roster) bool {
		passed := slices.DeleteFunc(slices.Clone(r), func(m member) bool { return !passes(m) })
		return 2*passed.voterNodes() <= r.voterNodes()
	})
}
