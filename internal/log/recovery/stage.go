package recovery

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Stage is the part of a log shard's leader that decides whether the log may serve, and repairs the pair of logs if not.
// It writes an entry's Pairing, Recovery, Verdict and Seed, and the steps that return prices to the twin.
//
// A dormant log still closes time and keeps its leases, so that it can serve at once when it opens. It accepts, ships and merges nothing.
//
// Invariants:
//   - The log exchanges entries only with the recorded life of the recorded twin, and only while both lives are admitted.
//   - A Pairing is never changed in place: an entry gets a copy of the tip's (asserted).
//   - An incarnation ends only by StartOver, or by Refound if it holds nothing. An open log starts over only once the twin has all its events and prices.
//   - An entry that records an unclean election, or a new life, also records where the log may have a hole.
type Stage struct {
	*ledger.View
	life     *Life
	settings uint64        // the cluster's fingerprint
	ledAt    time.Duration // when the term began

	peer       peer
	judge      *digest.Judge
	lostPrices bool // see CheckKept; not yet in an entry
	inquiry    inquiry
	inPlan     plannedNodes
	inTwinPlan plannedNodes

	seeding  seeding
	drain    drain
	tail     tailSender
	leftOut  uint64        // see Pairing.left_out; not yet in an entry
	incoming *incomingTail // nil unless a shipment of the twin's tail is being merged
	names    namesWait
	returns  priceReturn
	growth   growth
}

// Inputs is what the shard's actor knows of Raft, the clocks and the other stages.
type Inputs struct {
	Voters     int           // nodes, not Raft IDs
	LifeSeenAt time.Duration // the Uptime from which this replica has had the ledger's life
	Now        event.Millis  // the time that a new life of the twin must pass
	Received   event.Millis  // how far the twin's log has come in, merged or not

	SilentVoters []string // see Facts
	Early        bool     // likewise
}

// Origin is what Raft and the node know of how the log's life began. The numbers are those of an Election.
type Origin struct {
	Life, Minorities, Rollbacks uint64
	Abandoned                   []string // see quorum.Life

	FirstPlans *plan.View // those that were on the disk with a log of version 4, or else those that the node started with
}

// NewStage returns the Stage of a new leader.
func NewStage(view *ledger.View, origin Origin, elections ledger.Elections) *Stage {
	s := &Stage{View: view, settings: view.Cluster.Fingerprint(), ledAt: view.Uptime()}
	s.judge = s.newJudge(view.Tip.Verdict())
	s.life = Lead(view.Tip.Recovery(), Election{Region: view.Region, Life: origin.Life, Overridden: elections.NewTo(view.Tip.Pairing()),
		Minorities: origin.Minorities, Rollbacks: origin.Rollbacks, Closed: view.Tip.Closed(), Uptime: view.Uptime()})
	s.inquiry.clearUntil = map[string]time.Duration{}
	if len(s.life.State().Nodes.GetPlaces()) == 0 && view.Tip.Open() && origin.FirstPlans != nil {
		s.life.recallNodes(origin.FirstPlans)
	}
	if view.Tip.Recovery().GetNodes() == nil { // a State may have been stored without that list
		s.life.suspect(s.life.State().Unheard)
	}
	if elections.NewTo(view.Tip.Pairing()) && view.Tip.Recovery().GetLife() != origin.Life {
		s.life.suspect(append(s.Plan.Local.LogNodes(s.Self().Shard), origin.Abandoned...))
	}
	s.life.trackNodes(s.planned())
	return s
}

// Dormant reports whether the next entry may hold nothing that a client is promised. A refused log is dormant too.
func (s *Stage) Dormant() bool { return !s.life.Serves(s.Tip.Recovery()) }

// Exchanging reports whether the twins may ship entries to each other.
func (s *Stage) Exchanging() bool { return !s.Tip.Alone() && s.life.Exchanges(s.Applied.Recovery()) }

func (s *Stage) twinRefused() bool { return s.life.Twin().GetStage() == Refused }

// stranded reports whether the log can never catch up with the twin's, short of starting over.
func (s *Stage) stranded() bool {
	if !s.Tip.Open() {
		return s.life.Stage() == Refused || s.twinRefused()
	}
	return s.life.State().Refusal.GetLacksTrimmed()
}

func (s *Stage) facts(in Inputs) Facts {
	f := Facts{Uptime: s.Uptime(), Voters: in.Voters, SilentVoters: in.SilentVoters, Closed: s.Applied.Closed(), OwnsTime: s.Tip.Open(),
		Refilling: !s.Tip.Open() && s.peer.recorded.GetTwinRebuiltAt() != 0, Now: in.Now, Confirmed: s.Applied.TwinSaw(), Received: in.Received, Early: in.Early}
	f.Unheard = len(namesOf(s.unheard()))
	if s.Applied.Recovery().GetLife() == s.life.State().Life {
		f.Age = f.Uptime - in.LifeSeenAt
	}
	return f
}

// testedLog implements Log.
type testedLog struct {
	*ledger.View
	received event.Millis
}

func (l testedLog) Lacks(commit event.Millis) bool { return l.History.Lacks(commit) }

func (l testedLog) Owed(after, through event.Millis) (event.Millis, event.Millis) {
	// A rebuilt twin has the earlier entries from this region's checkpoints.
	after = max(after, l.Applied.TwinSaw(), event.Millis(l.Applied.Pairing().GetTwinRebuiltAt()))
	return l.History.AcceptedWithin(after, through)
}

func (l testedLog) NeedsOfTwin(through event.Millis) bool {
	return through > l.received && (l.Tip.Open() || l.Tip.Pairing().GetPhase() == shardpb.Phase_PHASE_SHADOWING)
}

// Advance moves the handshake on, for an entry with a commit time. floor is as in Life.Step.
func (s *Stage) Advance(in Inputs, floor uint32) Terms {
	f := s.facts(in)
	terms := s.life.Step(f, floor)
	s.life.Outlive(f, s.Cluster.Current().PriceHistory)
	return terms
}

// AdvanceUntimed is Advance for a log that is being founded or rebuilt, and reports whether an entry is needed.
// Such a log has used no terms yet. In a rebuild, the survivor raises the terms for both.
func (s *Stage) AdvanceUntimed(in Inputs) bool {
	s.life.Step(s.facts(in), 0)
	return s.life.State() != s.Tip.Recovery()
}

// Record puts in an entry what has been found out about either log. It comes after the entry's admissions and orders.
// received is as in Inputs.
func (s *Stage) Record(e *shardpb.Entry, elections ledger.Elections, received event.Millis) {
	s.recordFindings(e, elections)
	s.recordIntegrity(e) // these three act on what recordFindings has changed
	s.recordDormancy(e)
	s.spareIdentities(e)
	s.recordReplayed(e)
	s.recordLeftOut(e)
	s.recordNames()
	s.goOnAlone(e, received)
}

// editPairing returns the entry's own copy of the pairing.
func (s *Stage) editPairing(e *shardpb.Entry) *shardpb.Pairing {
	if e.Pairing == nil {
		e.Pairing = proto.CloneOf(s.Tip.Pairing())
	}
	return e.Pairing
}

// Seal writes a change of the life into the next entry, whatever its kind.
func (s *Stage) Seal(e *shardpb.Entry) {
	if e.Pairing != nil && e.Pairing == s.Tip.Pairing() {
		panic("recovery: an entry shares its pairing with the tip")
	}
	s.recordGrowth(e)
	s.recordUnheard(max(event.Millis(e.Closed), s.Tip.Closed()))
	s.life.trackNodes(s.planned())
	if rule := brokenRule(s.Tip.Pairing(), e); rule != "" {
		panic("recovery: " + rule)
	}
	if state := s.life.State(); state != s.Tip.Recovery() {
		e.Recovery = state
	}
}

var dormancyReasons = map[string]string{
	apiv1.DormantRefused:     "this region's log doesn't continue what the other has seen of it, and must be rebuilt",
	apiv1.DormantSettling:    "this region's log has just restarted, and waits until no earlier life of it can be running",
	apiv1.DormantVoters:      "this region's log is on one disk, and waits for a second",
	apiv1.DormantTwin:        "this region's log has restarted, and can't reach the other region to prove its history",
	apiv1.DormantTwinRefused: "this region's log has restarted, and the other region must be rebuilt before it can confirm this one's history",
	apiv1.DormantAdmission:   "this region's log has restarted, and waits for the other region to admit it",
	apiv1.DormantClock:       "this region's log has restarted, and waits for its clocks to pass the other region's time and epochs",
}

// WhyDormant explains to a user why the log is Dormant.
func (s *Stage) WhyDormant(in Inputs) string { return dormancyReasons[s.life.Awaits(s.facts(in))] }

// DescribeDormancy adds to a status what an open log that is Dormant waits for.
func (s *Stage) DescribeDormancy(status *apiv1.ShardStatus, in Inputs) {
	f := s.facts(in)
	status.Dormant = s.life.Awaits(f)
	if status.Dormant == apiv1.DormantSettling {
		status.DormantLeftMs = s.life.SettlesIn(f).Milliseconds()
	}
	objection := s.MayOpen(&shardpb.Order{What: new(shardpb.Order_ResumePricing)}, in)
	status.Resumable = objection == nil
	if errors.Is(objection, ErrSilentVoter) {
		status.ResumeAwaits = in.SilentVoters
	}
	status.WentBack = status.Dormant == apiv1.DormantRefused && s.Tip.Pairing().OverriddenAt == 0
}

// Describe adds the state of the pair to a status.
func (s *Stage) Describe(status *apiv1.ShardStatus, received event.Millis) {
	status.RebuildAwaits = s.returnAwaits(received)
	status.TwinRefused = s.twinRefused() && s.Uptime()-s.peer.heardAt < timing.Failover
	status.Superseded = s.peer.superseded
	status.Adding = s.Adding()
	if s.Self().Shard == 0 && s.Applied.Open() {
		status.CountedShards = max(s.Tip.Pairing().Shards, uint32(s.Cluster.Shards))
	}
	switch {
	case s.Orphaned():
		status.Pairing = AfterBackup
	case s.peer.mismatch != "":
		status.Pairing = s.peer.mismatch
	case s.stranded():
		status.Pairing = "stranded"
	case s.life.Twin().GetRefusal().GetLacksTrimmed():
		status.Pairing = TwinLost
	}
}
