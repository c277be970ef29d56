package witness

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Parts and multiples of a period of support.
const (
	asksPerPeriod   = 15
	marginPerPeriod = 20 // one such part is given up, for clocks that differ in rate
	holdDownPeriods = 3  // the twin must support a region this long without a break to get its zones back
)

// prompt is the longest round trip that leaves time to confirm a read.
const prompt = lease.InquiryPatience * 9 / 10

// Period is how long support lasts. It is longer than a lease, so that in calm it
// shortens none, and so that it covers those that were granted under an exemption.
func Period(lease time.Duration) time.Duration { return lease * 3 / 2 }

// Config places a Support.
type Config struct {
	Region     event.Region
	Pair       *witnesspb.Pair
	Period     time.Duration
	HasWitness bool
	Nonce      uint64
	// Wall is the machine's time of day. Support ends by that too, since Uptime may stand still while a machine is suspended.
	Wall func() event.Millis
}

// Support is one leader's dealings with its twin and the witness. What it hears takes effect through
// the log: Decide puts it in an entry, and only once that is Committed is it used or answered.
// So a deposed leader gives no support, and every answer shows what became of a fence.
//
// Times are the leader's Uptime.
type Support struct {
	Config
	twin, witness supporter
	steadySince   time.Duration // since when the twin's support has been unbroken
	askedAt       time.Duration // the witness

	// Heard, for the next entry.
	next       Decision
	fenced     bool
	doubts     bool  // see DoubtExemption
	recorded   int64 // the newest of this region's stances that a supporter holds to
	twinStance *leasepb.Stance

	// twinHeardAt begins as the time of the election, which is after any support that an earlier leader gave.
	twinHeardAt    time.Duration
	twinHasWitness bool
	// witnessHeardAt is when the last answer that was believed came.
	witnessHeardAt time.Duration
	// promptAt is when either supporter last answered as soon as a read needs it to.
	promptAt time.Duration
	// heardAt is when anything last came from either, and unanswered how often the witness has been asked since.
	heardAt    time.Duration
	unanswered int

	committed Decision
	// waitingSince is when the first entry after the last commit was proposed, or zero.
	waitingSince time.Duration
}

// supporter is when the last ask that got support was made, or else the time of the election.
type supporter struct {
	askedAt  time.Duration
	supports bool  // it has, since the election
	stance   int64 // the one that it held to then
}

// Decision is what goes with one entry.
type Decision struct {
	supported         *witnesspb.Ticket // the last ask that got support
	twinAsk, answered *witnesspb.Ticket
}

// NewSupport begins at an election. table holds all that earlier leaders committed.
func NewSupport(c Config, table *lease.Table, now time.Duration) *Support {
	return &Support{Config: c, twin: supporter{askedAt: now}, witness: supporter{askedAt: now}, steadySince: now,
		twinHeardAt: now, witnessHeardAt: now, promptAt: now, heardAt: now, twinStance: table.TwinStance()}
}

func (s *Support) ticket(now time.Duration) *witnesspb.Ticket {
	return &witnesspb.Ticket{Issuer: s.Nonce, Number: int64(now), WallMs: int64(s.Wall())}
}

// Greet returns the ask and the answer for a greeting. Regions that have never had a witness exchange neither.
func (s *Support) Greet(committed *lease.Table, now time.Duration) (ask *witnesspb.Ask, answer *witnesspb.Answer) {
	if s.HasWitness || committed.Stance() != nil || committed.TwinStance() != nil {
		ask = &witnesspb.Ask{Ticket: s.ticket(now), Stance: committed.Stance(), HasWitness: s.HasWitness}
		if s.stalled(now) || s.deaf(committed) {
			ask.Ticket = nil
		}
	}
	if s.committed.twinAsk != nil || committed.TwinStance() != nil {
		answer = &witnesspb.Answer{Ask: s.committed.twinAsk, Supports: true, StanceSinceMs: committed.TwinStance().GetSinceMs()}
	}
	return ask, answer
}

// TwinAsked notes a greeting's ask, which may be nil.
func (s *Support) TwinAsked(ask *witnesspb.Ask, now time.Duration) {
	s.Hear(now)
	if ask != nil && ask.Ticket == nil { // the twin is stalled or deaf
		return
	}
	s.twinHeardAt, s.twinHasWitness = now, ask.GetHasWitness()
	s.next.twinAsk, s.twinStance = ask.GetTicket(), later(s.twinStance, ask.GetStance())
}

// TwinAnswered notes that greeting's answer, which may be nil. The twin's zones must go in the next entry.
func (s *Support) TwinAnswered(answer *witnesspb.Answer) { s.use(&s.twin, answer, s.twinHeardAt) }

// AskWitness returns the ask that is due, or nil.
func (s *Support) AskWitness(committed *lease.Table, now time.Duration) *witnesspb.Ask {
	if !s.HasWitness || s.stalled(now) || now-s.askedAt < s.Period/asksPerPeriod {
		return nil
	}
	s.askedAt = now
	if s.unanswered++; s.deaf(committed) {
		return s.Check(committed, 0) // which is no sign of life, and confirms no read
	}
	life, twinLife := committed.Lives()
	return &witnesspb.Ask{Ticket: s.ticket(now), Stance: committed.Stance(), Pair: s.Pair, Region: uint32(s.Region), PeriodMs: s.Period.Milliseconds(),
		Zones: committed.Zones(), ActedOn: s.committed.answered, WantsFence: s.wouldTakeOver(committed, now), Life: uint32(life), TwinLife: uint32(twinLife)}
}

// Check returns an ask for the twin's zones alone, which the twin or the witness may answer.
func (s *Support) Check(committed *lease.Table, seq uint64) *witnesspb.Ask {
	life, _ := committed.Lives()
	return &witnesspb.Ask{Ticket: &witnesspb.Ticket{Issuer: s.Nonce, Number: int64(seq)}, Pair: s.Pair, Region: uint32(s.Region), Life: uint32(life), OnlyZones: true}
}

// WitnessAnswered reports whether the answer gives support. If so, its zones must go in the next entry.
//
// It believes an answer only if the ask was made after the last one came. So it acts on them
// in the order of their making, also across the witness's restarts, and an overtaken fence is void.
func (s *Support) WitnessAnswered(answer *witnesspb.Answer, now time.Duration) bool {
	s.Hear(now)
	if answer.Ask.GetIssuer() != s.Nonce || time.Duration(answer.Ask.Number) <= s.witnessHeardAt {
		return false
	}
	s.witnessHeardAt, s.next.answered, s.fenced = now, answer.Ticket, answer.Fenced
	return s.use(&s.witness, answer, now)
}

func (s *Support) use(from *supporter, answer *witnesspb.Answer, now time.Duration) bool {
	s.recorded = max(s.recorded, answer.GetStanceSinceMs())
	if !answer.GetSupports() || answer.Ask.GetIssuer() != s.Nonce {
		return false
	}
	askedAt := time.Duration(answer.Ask.Number)
	from.askedAt, from.supports, from.stance = max(from.askedAt, askedAt), true, answer.StanceSinceMs
	if now-askedAt < prompt {
		s.promptAt = now
	}
	if answer.Ask.Number > s.next.supported.GetNumber() {
		s.next.supported = answer.Ask
	}
	return true
}

func (s *Support) wouldTakeOver(table *lease.Table, now time.Duration) bool {
	return now-s.twinHeardAt > s.Period && bound(s.twinStance) && table.TwinOwnsAny() && table.MayBorrow()
}

// MayBeLetTakeOver reports whether the witness could give the region its twin's zones, were the twin silent.
func (s *Support) MayBeLetTakeOver(table *lease.Table, now time.Duration) bool {
	return bound(s.twinStance) && table.MayBorrow() && s.HasWitness && now-s.witness.askedAt < s.Period
}

// DoubtExemption has an exempt region ask again. One that was down may have been taken over, or be on disks from before it last bound itself.
func (s *Support) DoubtExemption() { s.doubts = true }

// lacks waits half a period, so that the other supporter can be asked for an exemption in the rest.
func (s *Support) lacks(from supporter, now time.Duration) bool { return now-from.askedAt > s.Period/2 }

func (s *Support) has(from supporter, now time.Duration) bool {
	return from.supports && !s.lacks(from, now)
}

// tooFar reports whether neither supporter could confirm a read in time. Only an exempt region can then give prices.
func (s *Support) tooFar(now time.Duration) bool { return now-s.promptAt > s.Period }

// near is stricter than not being tooFar, so that slow answers don't keep ending a request for an exemption.
func (s *Support) near(now time.Duration) bool { return now-s.promptAt <= s.Period/3 }

// Decide adds to the change of the entry with that commit time, which is about to be proposed
// after those that made table. byOperator says that an operator's order exempts the region.
func (s *Support) Decide(table *lease.Table, change *leasepb.Change, commit event.Millis, byOperator bool, now time.Duration) Decision {
	s.waitingSince = cmp.Or(s.waitingSince, now)
	if !s.has(s.twin, now) {
		s.steadySince = now
	}
	if !proto.Equal(s.twinStance, table.TwinStance()) {
		change.TwinStance = s.twinStance
	}
	change.Stance = s.nextStance(table.Stance(), commit, byOperator, now)
	if s.fenced && s.wouldTakeOver(table, now) {
		change.Borrow = change.TwinLife == 0 // table has yet to show a life that this entry records
	}
	s.fenced, s.doubts = false, false
	return s.next
}

// nextStance returns nil for no change.
func (s *Support) nextStance(stance *leasepb.Stance, commit event.Millis, byOperator bool, now time.Duration) *leasepb.Stance {
	since := stance.GetSinceMs()
	become := func(mode leasepb.Mode) *leasepb.Stance {
		return &leasepb.Stance{Mode: mode, SinceMs: max(int64(commit), since+1, s.recorded+1)}
	}
	switch mode := stance.GetMode(); {
	case byOperator && mode == leasepb.Mode_MODE_EXEMPT && s.recorded <= since:
	case byOperator:
		return become(leasepb.Mode_MODE_EXEMPT)
	case s.recorded > since: // the log has gone back, by an override or to a backup
		return become(leasepb.Mode_MODE_ASKING)
	case mode == leasepb.Mode_MODE_EXEMPT && s.doubts:
		return become(leasepb.Mode_MODE_ASKING)
	case mode == leasepb.Mode_MODE_BOUND && s.hears(now) && (s.lacks(s.twin, now) || s.lacks(s.witness, now) || s.tooFar(now)):
		return become(leasepb.Mode_MODE_ASKING)
	case mode != leasepb.Mode_MODE_BOUND && s.has(s.twin, now) && s.has(s.witness, now) && s.near(now):
		return become(leasepb.Mode_MODE_BOUND)
	case mode == leasepb.Mode_MODE_ASKING && (s.twin.stance == since || s.witness.stance == since):
		return &leasepb.Stance{Mode: leasepb.Mode_MODE_EXEMPT, SinceMs: since}
	}
	return nil
}

// Committed takes the Decision of an entry that is now committed.
func (s *Support) Committed(d Decision) { s.committed, s.waitingSince = d, 0 }

// stalled reports whether the log has stopped committing, as on disks that hang. It could use no support,
// so it asks for none, and is then as silent as a dead one to both supporters.
func (s *Support) stalled(now time.Duration) bool {
	return s.waitingSince != 0 && now-s.waitingSince > s.Period/3
}

// Hear notes that something has come from the twin or the witness.
func (s *Support) Hear(now time.Duration) { s.heardAt, s.unanswered = now, 0 }

// hears reports whether an answer to a request for an exemption could be expected. If not, the request would only hold off a takeover.
// When both supporters fall silent at once, this ends before either is lacked.
func (s *Support) hears(now time.Duration) bool {
	return now-s.heardAt <= max(3*s.Period/asksPerPeriod, timing.IdleBeat+timing.Poll) // an entry must fall within it
}

// deaf reports whether a bound log has stopped hearing both supporters. They may still hear it, and can't
// know that their answers are lost. So it asks for no support, as if it were stalled, until one is heard again.
func (s *Support) deaf(committed *lease.Table) bool {
	return bound(committed.Stance()) && s.unanswered > asksPerPeriod/2
}

// Left returns how much longer the region may publish, or a period if there is no end to that.
func (s *Support) Left(committed *lease.Table, now time.Duration) time.Duration {
	if committed.Exempt() {
		return s.Period
	}
	ask := s.committed.supported
	if ask == nil {
		return 0
	}
	used := max(now-time.Duration(ask.Number), time.Duration(int64(s.Wall())-ask.WallMs).Abs()*time.Millisecond)
	return max(s.Period-s.Period/marginPerPeriod-used, 0)
}

// HeldDown reports whether the twin has been back for long enough to be given its zones.
func (s *Support) HeldDown(now time.Duration) bool {
	return now-s.steadySince > holdDownPeriods*s.Period
}

// State returns one of the apiv1.Witness states, or "" for a leader without a witness.
func (s *Support) State(committed *lease.Table, now time.Duration) string {
	switch stance := committed.Stance(); {
	case !s.HasWitness:
		return ""
	case now-s.witnessHeardAt > s.Period/2:
		return apiv1.WitnessUnreachable
	case s.has(s.twin, now) && !s.twinHasWitness:
		return apiv1.WitnessOneSided
	case s.has(s.twin, now) && s.has(s.witness, now) && bound(stance) && bound(committed.TwinStance()) &&
		s.twin.stance == stance.SinceMs && s.witness.stance == stance.SinceMs:
		return apiv1.WitnessReady
	}
	return apiv1.WitnessWaiting
}
