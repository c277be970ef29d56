// Package ingest is the stage of a log shard's leader that takes this region's events: it queues clients' requests,
// paces them to what both regions can digest, drops the events that are already stored, and holds each client to its budget.
package ingest

import (
	"fmt"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Config holds the node's limits.
type Config struct {
	// StepWork is how many records of the dedupe table may be read for one entry.
	StepWork int
	Memory   func() budget.Memory // nil sets no limits
	Busy     actor.Busy
	RunDelay func() time.Duration // the node's signal of overload; it may be nil
	// CheckpointEvery is how late a checkpoint may show an event; zero is the usual time.
	CheckpointEvery time.Duration
}

// Stage is one leader's intake. It writes an entry's Accepted, Charges, CellsSeen, Makers, LevelUse and TwinIdentityBytes.
//
// Invariants:
//   - Every request that is admitted gets exactly one Reply. The stage only returns replies, and never calls Done.
//   - An acknowledgement, even of duplicates alone, is returned by Accept and is due only once that entry is committed.
//   - A span's identities enter the dedupe table as the span enters an entry.
//   - One client's requests are accepted in the order of their arrival.
//   - The queue is empty exactly when it counts no bytes, unless a request has no spans (asserted).
type Stage struct {
	*ledger.View
	config Config
	intake
	budgets accountant
	// contended is the identities that must not be accepted into the present entry. It is nil outside Accept.
	contended ledger.SeqSet
}

// Append asks a shard to store valid spans. Done is called once, as the shard's actor.
type Append struct {
	Client admission.Client // who sent them, by way of whichever node
	Spans  []event.Span
	Done   func(Ack, error)
	// Overdue lets events be of any age for which the log has an outline of its identities.
	Overdue bool

	begun *progress // only in the leader's own copy of a request that takes more than one entry
}

// Ack says that some spans are on a majority's disks.
type Ack struct {
	Commit               event.Millis
	Accepted, Duplicates int
	// DuplicatesBySpan splits Duplicates among the spans, in order. It is nil if there are none.
	DuplicatesBySpan []uint32
}

// Reply answers one Append.
type Reply struct {
	Ack
	Err  error
	done func(Ack, error)
}

// Deliver calls the request's Done.
func (r Reply) Deliver() { r.done(r.Ack, r.Err) }

// Fail calls the request's Done with another outcome, if the entry that the Reply waited for may be lost.
func (r Reply) Fail(err error) { r.done(Ack{}, err) }

// Effects is what the shard's actor must do at once after a call, in this order.
type Effects struct {
	Refusals []Reply
	Messages []ledger.Message
}

// New returns the intake of a new leader.
func New(view *ledger.View, config Config) *Stage {
	return &Stage{View: view, config: config, budgets: newAccountant(view, config)}
}

// effects returns what has gathered during one call.
func (s *Stage) effects() Effects {
	if s.waiting.bytes < 0 || s.waiting.bytes > 0 && s.waiting.empty() {
		panic(fmt.Sprintf("ingest: the queue has lost count, at %d bytes", s.waiting.bytes))
	}
	effects := Effects{Refusals: s.refusals, Messages: s.budgets.messages}
	s.refusals = nil
	s.budgets.messages = nil
	return effects
}

// Admit queues a request, unless the region is overloaded and the request would have to wait.
func (s *Stage) Admit(request *Append, delay ledger.Delay) Effects {
	now := s.Uptime()
	if !s.allows(request.Client, request.size()) {
		if err := Overloaded(delay); err != nil {
			s.turnAway(request, err, now)
			return s.effects()
		}
	}
	s.waiting.push(request)
	s.admittedAt = now
	s.shed(now)
	return s.effects()
}

// Overloaded says why the region is too far behind for a request to wait, or returns nil.
func Overloaded(delay ledger.Delay) error {
	switch {
	case delay.CommitWait > overloadDelay:
		return refusal.Exhausted(Intake, "the log is not keeping up; resend later")
	case delay.Lag > ledger.Millis(overloadDelay):
		return refusal.Exhausted(Intake, "the windows are %d ms behind the log; resend later", delay.Lag)
	}
	return nil
}

// RefuseAll empties the queue.
func (s *Stage) RefuseAll(why error) Effects {
	for !s.waiting.empty() {
		s.refuse(s.waiting.pop(s.next()), why)
	}
	return s.effects()
}

// Twin is the state of replication, as far as intake depends on it.
type Twin struct {
	Merges bool          // the twin is linked, and has lately merged some of this log
	Behind time.Duration // how far the twin's windows are behind this log
}

// Regulate sets the pace of intake for one beat, and refuses requests if that leaves too many waiting.
func (s *Stage) Regulate(delay ledger.Delay, twin Twin) Effects {
	usual := s.UsualBytes()
	if s.twinLimit.age == 0 {
		merged := s.History.VolumeAfter(s.Applied.Closed() - ledger.Millis(usualSpan)).Merged
		s.throttle.inherit(float64(usual)/usualSpan.Seconds(), float64(merged)/usualSpan.Seconds(), s.bestLately())
	}
	s.twinLimit.sure = sureShare * s.throttle.ordinary
	s.throttle.ceiling = s.twinLimit.beat(timing.Beat, float64(usual)/usualSpan.Seconds(), s.throttle.strict > 0, twin.Merges, twin.Behind)
	p := pressure{worstLag: time.Duration(delay.WorstLag) * time.Millisecond, lag: time.Duration(delay.Lag) * time.Millisecond, commitWait: delay.CommitWait, usualBytes: usual,
		queued: s.heldBack, shared: s.waiting.shared()}
	p.extraNodes = float64(max(len(s.Plan.Local.Members)-plan.Copies, 0)) / float64(s.Cluster.Shards)
	// A shard that takes no events is not why the cores are busy, and measuring them would cost more than the rest of its beat.
	p.busy = usual > 0 && s.config.Busy.Share() >= actor.BusyEnough
	if p.busy && s.config.RunDelay != nil {
		p.runDelay = s.config.RunDelay()
	}
	p.twinAge = time.Duration(s.Tip.Closed()-s.Tip.TwinClosed()) * time.Millisecond
	if next := s.next(); next != nil && !s.throttle.earned() && !s.modest(next.Client) {
		p.hogging = next.Backlog.bytes
		p.strained = s.Readers.Strained(s.Tip.Pairing().GetIncarnation())
	}
	s.throttle.beat(timing.Beat, p)
	s.waiting.forgive(s.Uptime())
	s.shed(s.Uptime())
	return s.effects()
}

// bestLately returns the most bytes a second that the log has accepted over a usualSpan, in about the time that a restart takes.
func (s *Stage) bestLately() (best float64) {
	var later int64
	for back := usualSpan; back <= timing.Restart; back += usualSpan {
		weight := s.History.VolumeAfter(s.Applied.Closed() - ledger.Millis(back)).Weight
		best = max(best, float64(weight-later)/usualSpan.Seconds())
		later = weight
	}
	return best
}

// AdmitTwin reports whether so many bytes of the twin's events may be merged now, and if so counts them.
func (s *Stage) AdmitTwin(weight int) bool {
	if weight > 0 && !s.budgets.mergeFits() || !s.throttle.merge(weight) {
		return false
	}
	s.budgets.recent.merged += int64(weight)
	s.waiting.clients.Charge(theTwin, int64(weight), s.throttle.memory())
	return true
}

// Ready reports whether a request is waiting that the throttle lets in.
func (s *Stage) Ready() bool { return s.mayAccept() }

// Empty reports whether no request is waiting.
func (s *Stage) Empty() bool { return s.waiting.empty() }

// WaitingBytes returns the weight of the waiting requests.
func (s *Stage) WaitingBytes() int { return s.waiting.bytes }

// Full reports whether the waiting requests would fill an entry.
func (s *Stage) Full() bool { return s.waiting.bytes >= maxAcceptedPerEntry }

// AdmittedAt returns the Uptime at which the last request was queued.
func (s *Stage) AdmittedAt() time.Duration { return s.admittedAt }

// HeldForTwin reports whether intake is limited so that the twin can keep up.
func (s *Stage) HeldForTwin() bool { return s.throttle.ceiling != 0 }

// AssessRoom takes in the room that the ranges have reported.
func (s *Stage) AssessRoom() Effects {
	s.budgets.assessRoom(s.Readers)
	return s.effects()
}

// WindowsFull reports whether some node has no memory for more events.
func (s *Stage) WindowsFull() bool { return s.budgets.allWindows.Free < 0 }

// HearCells takes a range's set of cells.
func (s *Stage) HearCells(answer *feedpb.KnownCells) { s.budgets.known.take(answer, s.Uptime()) }

// HearSurvey takes the findings of another shard's leader.
func (s *Stage) HearSurvey(from actor.Addr, told *shardpb.Survey) {
	s.budgets.hearSibling(from, told, s.Tip.Closed())
}

// Limits returns what the twin must know to keep its clients within this region's room, or nil.
func (s *Stage) Limits() *shardpb.Limits { return s.budgets.ours }

// HearLimits takes the twin's Limits.
func (s *Stage) HearLimits(theirs *shardpb.Limits) { s.budgets.theirs = theirs }

// Holding returns how much of a store a client is taken to hold.
func (s *Stage) Holding(store budget.Store, client admission.Client) int64 {
	return s.budgets.holding(store, client)
}

// Budgets describes each store that has a limit.
func (s *Stage) Budgets() []*apiv1.BudgetStatus { return s.budgets.describe() }
