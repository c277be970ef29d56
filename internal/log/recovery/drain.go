package recovery

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// After an unclean election, a region may lack events that its twin has, and its ranges may count events that its logs no
// longer know. The cure is a rebuild, for which a running region gets ready in two steps, each ordered of all its shards at once.
//
// To drain, a leader stops taking events until the twin has merged all that the log holds. The drain is not committed,
// and lapses, so a command that is interrupted leaves nothing behind. To start over, a drained log commits a new
// incarnation, which forgets the events and identities before it, and is then refused like an empty log.

// drainLasts outlasts an order to drain and the next, to start over.
const drainLasts = timing.SlowCall

// TwinLacksRanges is the objection to emptying a region that may have the last copy of a range.
const TwinLacksRanges = "the other region doesn't serve every range, so this one may have the last copy of some; " +
	"start that region's nodes on their latest disks, or rebuild it instead; if neither can be rebuilt, restore a backup"

type drain struct {
	until time.Duration
	from  event.Millis // the first commit time after the drain began
	// Were both regions to start over, nobody would have the events. Of two that drain,
	// at least one hears of the other's drain in the receipt that it waits for.
	twinUntil time.Duration
}

// Backlog is what the other stages have yet to give the twin, and the state of the link.
type Backlog struct {
	Waiting        bool   // some events wait for an entry
	RegisterDigest uint64 // as the next entry will leave the register

	Linked, TwinMerges bool
	Acked              event.Millis // how far the twin has merged this log
	Received           event.Millis // how far the twin's log has come in
}

// Draining reports whether the log takes no events and no prices, as it is about to be rebuilt.
func (s *Stage) Draining() bool { return s.Uptime() < s.drain.until }

func (s *Stage) keepDraining() {
	if !s.Draining() {
		s.drain.from = s.Tip.Closed() + 1
	}
	s.drain.until = s.Uptime() + drainLasts
}

// lacksRanges is for the greeting. A drain ends only on a receipt from a twin that has heard of it, so it can't miss this.
func (s *Stage) lacksRanges() bool {
	return s.Tip.Open() && (s.Dormant() || s.Uptime() < s.drain.twinUntil) && !s.Readers.AllFollow(s.History, s.Uptime())
}

// Drained reports whether the twin has everything that the log holds, and the log takes no more.
func (s *Stage) Drained(b Backlog) bool {
	holdsMore := func(e *shardpb.Entry) bool { return len(e.Accepted)+len(e.Steps) > 0 }
	if !s.Draining() || s.Uptime() < s.drain.twinUntil || !s.pricesReturned(b.Received) || b.Waiting || slices.ContainsFunc(s.Tip.InFlight(), holdsMore) {
		return false
	}
	if s.replaysTail() {
		return s.TailReplayed() && s.leftOut == 0 && b.RegisterDigest == s.tail.digest
	}
	return b.Linked && b.Acked >= s.drain.from && s.History.AcceptedAfter(b.Acked) == 0
}

// twinKeepsUp reports whether a drain could end soon.
func (s *Stage) twinKeepsUp(b Backlog) bool {
	if s.life.Stage() == Refused || s.twinRefused() {
		return s.tail.successor != "" && s.Uptime()-s.peer.heardAt < timing.Failover
	}
	return b.TwinMerges && s.Applied.Closed()-b.Acked <= timing.Backlog
}

// Preparation is the outcome of an order to drain or to start over.
type Preparation struct {
	Done      bool
	Refused   string
	Messages  []ledger.Message
	StartOver bool // the caller is to call StartOver, if the log has room for an entry
}

// PrepareUnopened is Prepare for a log that is not open.
func (s *Stage) PrepareUnopened(order *shardpb.Order) Preparation {
	if s.stranded() { // the log has gone back into a rebuild that can't end, and has nothing to drain
		return Preparation{Done: order.GetDrain(), StartOver: order.GetStartOver()}
	}
	return Preparation{Done: !s.Applied.Open()}
}

// Prepare carries out an order to drain or to start over. ahead says that the log's time is ahead of the clocks, and disks counts its voters.
func (s *Stage) Prepare(order *shardpb.Order, in Inputs, b Backlog, ahead bool, disks int) (p Preparation) {
	awaitsAdmission := s.life.Stage() == Dormant && !s.twinRefused()
	switch {
	case s.peer.mismatch == Disowned && !s.peer.superseded:
		p.Refused = "the other region knows a later life of this one; stop all its nodes, and start them on empty disks"
	case s.Uptime() < s.drain.twinUntil:
		p.Refused = "the other region is about to be rebuilt too, and only one can be"
	case ahead:
		p.Refused = "its time is ahead of the clocks, which takes empty disks to cure; see 'twinsurge status' first"
	case awaitsAdmission && s.life.hearsTwin(s.facts(in)):
		p.Refused = s.WhyDormant(in)
	case awaitsAdmission || !s.twinKeepsUp(b): // in a cut every log says this, since an operator sees only the first to answer
		p.Refused = "the other region must first catch up with this one, over the link; see 'twinsurge status'"
	case s.peer.lacksRanges:
		p.Refused = TwinLacksRanges
	case disks < plan.Copies:
		p.Refused = "a rebuild ends only once it is on three disks; start or add nodes first"
	case order.GetDrain():
		if !s.Exchanging() || s.pricesReturned(b.Received) { // a log whose own prices are recalled must stop publishing first
			s.keepDraining()
		}
		if !s.pricesReturned(b.Received) {
			p.Messages = s.recall(b.Received)
		}
		p.Done = s.Drained(b)
		p.Refused = s.returnAwaits(b.Received)
	case !s.Drained(b):
		p.Refused = "it has events that the other region lacks"
	default:
		p.StartOver = true
	}
	return p
}

// StartOver returns the entry that empties the log. The leases and zones stay, so that terms go on rising. Replication must be reset.
// acked is how far the twin has merged the log.
func (s *Stage) StartOver(acked event.Millis) *shardpb.Entry {
	s.Logger().Warn("starting the log over, to be rebuilt from the other region")
	last := s.Tip.Pairing()
	next := &shardpb.Pairing{Incarnation: s.Rand().Uint64() | 1, TwinIncarnation: last.TwinIncarnation, OverrideEra: last.OverrideEra, AwaitsRefill: true}
	if !s.peer.superseded {
		next.Predecessor = last.Incarnation
	}
	var drainedThrough event.Millis
	if s.Exchanging() {
		drainedThrough = acked
	}
	e := &shardpb.Entry{Pairing: next, DropsRegister: s.replaysTail()} // or the refilled log would ship what the twin has left out
	s.endIncarnation(drainedThrough)
	return e
}

// endIncarnation forgets what the leader knows of both logs. drainedThrough is as in Life.StartOver.
func (s *Stage) endIncarnation(drainedThrough event.Millis) {
	s.drain = drain{}
	s.tail = tailSender{}
	s.returns = priceReturn{}
	s.growth = growth{}
	s.peer.pairing = nil
	s.forgetFindings()
	s.life.StartOver(drainedThrough)
}
