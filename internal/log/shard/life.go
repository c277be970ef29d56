package shard

import (
	"errors"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file joins the leader to its recovery.Life. A dormant log still closes time and keeps
// its leases, so that it can serve at once when it opens. It accepts, ships and merges nothing.

func (l *leader) newLife() *recovery.Life {
	life := l.group.Life()
	return recovery.Lead(l.tip.recovery, recovery.Election{Region: l.ledger.region, Life: life.ID, Overridden: l.newlyOverridden(), Minorities: life.Minorities,
		Rollbacks: life.Rollbacks, Closed: l.tip.closed, Uptime: l.env.Uptime()})
}

// dormant reports whether the next entry may hold nothing that a client is promised. A refused log is dormant too.
func (l *leader) dormant() bool { return !l.life.Serves(l.tip.recovery) }

func (l *leader) exchanging() bool { return l.life.Exchanges(l.ledger.recovery) }

func (l *leader) twinRefused() bool { return l.life.Twin().GetStage() == recovery.Refused }

// stranded reports whether the log can never catch up with the twin's, short of starting over.
func (l *leader) stranded() bool {
	if !l.open() {
		return l.life.Stage() == recovery.Refused || l.twinRefused()
	}
	return l.life.State().Refusal.GetLacksTrimmed()
}

// Verdict implements quorum.Machine.
func (s *Shard) Verdict() quorumpb.Verdict {
	switch {
	case s.Admitted():
		return quorumpb.Verdict_VERDICT_ADMITTED
	case s.ledger.recovery.GetStage() == recovery.Refused:
		return quorumpb.Verdict_VERDICT_REFUSED
	}
	return quorumpb.Verdict_VERDICT_NONE
}

// Admitted reports whether the twin has admitted the log's present life, by the entries applied.
func (s *Shard) Admitted() bool {
	return s.ledger.recovery.GetStage() == recovery.Admitted && s.ledger.recovery.Life == s.group.Life().ID
}

// noteLife follows an entry, before which the ledger had that state.
func (s *Shard) noteLife(before *recoverypb.State) {
	after := s.ledger.recovery
	if after.GetLife() != before.GetLife() {
		s.lifeSeenAt = s.env.Uptime()
	}
	if s.leader != nil && (after.GetLife() != before.GetLife() || after.GetStage() != before.GetStage()) {
		s.env.Logger().Info("the log's life is in a new stage", "life", after.GetLife(), "stage", after.GetStage().String())
	}
}

func (l *leader) lifeFacts() recovery.Facts {
	f := recovery.Facts{Uptime: l.env.Uptime(), Voters: l.group.VoterNodes(), Closed: l.ledger.closed, OwnsTime: l.open(),
		Refilling: !l.open() && l.theirs.GetTwinRebuiltAt() != 0, Now: l.timeForTwin(), Confirmed: l.ledger.twinSaw, Received: l.received}
	if l.ledger.recovery.GetLife() == l.life.State().Life {
		f.Age = f.Uptime - max(l.lifeSeenAt, l.since)
	}
	return f
}

// timeForTwin returns the time that a new life of the twin must pass. A log that ran ahead of the clocks doesn't pass that on.
func (l *leader) timeForTwin() event.Millis {
	if l.aheadBy() > 0 {
		return l.now()
	}
	if l.timeHeldBack() { // as after a suspension, during which the twin's last life went on
		return max(l.now(), l.ledger.closed, l.Wall())
	}
	return max(l.now(), l.ledger.closed)
}

func (l *leader) lifeGreeting() *recoverypb.Greeting {
	g := l.life.Greet(l.ledger.recovery)
	if g == nil {
		return nil
	}
	g.Position = int64(l.received)
	g.LastEvents = int64(max(l.last.events, l.ledger.twinLast.events))
	g.LastSteps = int64(max(l.last.steps, l.ledger.twinLast.steps))
	g.NowMs = int64(l.timeForTwin())
	if trimmed := int64(l.history.Extent().Trimmed); trimmed > l.ledger.pairing.GetShadowFrom() {
		g.Trimmed = trimmed
	}
	return g
}

// testedLog implements recovery.Log.
type testedLog struct{ *leader }

func (l testedLog) Lacks(commit event.Millis) bool { return l.history.lacks(commit) }

func (l testedLog) Owed(after, through event.Millis) (event.Millis, event.Millis) {
	after = max(after, l.ledger.twinSaw, event.Millis(l.ledger.pairing.GetTwinRebuiltAt())) // a rebuilt twin has the earlier entries from our checkpoints
	return l.history.acceptedWithin(after, through)
}

func (l testedLog) NeedsOfTwin(through event.Millis) bool {
	return through > l.received && (l.open() || l.shadowing())
}

// advanceLife must follow keepTerms in an entry.
func (l *leader) advanceLife(p *proposal) {
	f := l.lifeFacts()
	l.life.Step(f, entryTerms{l, p})
	l.life.Outlive(f, l.Cluster.PriceHistory)
}

// advanceUntimedLife is for a log that is being founded or refilled, and so makes no entries of its own.
func (l *leader) advanceUntimedLife() {
	if l.open() || l.tip.pairing == nil || !l.canPropose() {
		return
	}
	if l.life.Step(l.lifeFacts(), noTerms{}); l.life.State() != l.tip.recovery {
		l.propose(l.begin())
	}
}

// entryTerms implements recovery.Terms for one entry.
type entryTerms struct {
	*leader
	p *proposal
}

func (t entryTerms) Propose() uint32      { return t.proposeFloor(t.p) }
func (t entryTerms) Record(floor uint32)  { t.recordFloor(floor) }
func (t entryTerms) Open(overridden bool) { t.openAdmitted(t.p, overridden) }

// noTerms is for a log that has used no terms yet. In a rebuild, the survivor raises them for both.
type noTerms struct{}

func (noTerms) Propose() uint32 { return 0 }
func (noTerms) Record(uint32)   {}
func (noTerms) Open(bool)       {}

var errRangesMissing = errors.New("some range has no copy that this log goes on from; start every node, and give each its disk from the same moment")

// lifeObjection returns why the log's life doesn't allow an order, or nil.
func (l *leader) lifeObjection(order *shardpb.Order) error {
	var err error
	switch order.What.(type) {
	case *shardpb.Order_Abandon:
		return nil
	case *shardpb.Order_TakeOver, *shardpb.Order_ResumePricing:
		if err = l.life.MayResume(l.lifeFacts()); l.discord == disowned {
			err = recovery.ErrRefused
		}
	case *shardpb.Order_RebuildTwin:
		err = l.life.MaySurvive(l.lifeFacts())
	default:
		if l.dormant() {
			return errors.New(l.whyDormant() + "; ask the other region, and see 'twinsurge status'")
		}
	}
	// In a restore from mixed disks, some ranges can't follow. The restore must be done again, which would forget what the log acknowledged.
	if err == nil && l.dormant() && l.readers.Strands(l.history.Extent(), l.env.Uptime()) {
		return errRangesMissing
	}
	return err
}

// mayOpenFor reports whether the time has come for an order that would open the log.
func (l *leader) mayOpenFor(order *shardpb.Order) bool {
	switch {
	case !l.dormant() || order.GetAbandon() != nil:
		return true
	case order.GetRebuildTwin():
		return !order.Tentative && l.life.SettlesIn(l.lifeFacts()) == 0
	}
	return !order.Tentative && l.life.ResumesNow(l.lifeFacts())
}

var dormancyReasons = map[string]string{
	apiv1.DormantRefused:     "this region's log doesn't continue what the other has seen of it, and must be rebuilt",
	apiv1.DormantSettling:    "this region's log has just restarted, and waits until no earlier life of it can be running",
	apiv1.DormantVoters:      "this region's log is on one disk, and waits for a second",
	apiv1.DormantTwin:        "this region's log has restarted, and can't reach the other region to prove its history",
	apiv1.DormantTwinRefused: "this region's log has restarted, and the other region must be rebuilt before it can vouch for that",
	apiv1.DormantAdmission:   "this region's log has restarted, and waits for the other region to admit it",
	apiv1.DormantClock:       "this region's log has restarted, and waits for its clocks to pass the other region's time",
}

func (l *leader) whyDormant() string { return dormancyReasons[l.life.Awaits(l.lifeFacts())] }

func (l *leader) describeLife(status *apiv1.ShardStatus) {
	status.TwinRefused = l.twinRefused() && l.env.Uptime()-l.heardAt < timing.Failover
	if !l.open() || !l.dormant() {
		return
	}
	f := l.lifeFacts()
	status.Dormant = l.life.Awaits(f)
	if status.Dormant == apiv1.DormantSettling {
		status.DormantLeftMs = l.life.SettlesIn(f).Milliseconds()
	}
	status.Resumable = l.lifeObjection(&shardpb.Order{What: new(shardpb.Order_ResumePricing)}) == nil
	status.WentBack = status.Dormant == apiv1.DormantRefused && l.tip.pairing.OverriddenAt == 0
}
