package lease

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const someZone = event.Cell(0x832a10fffffffff)

// registrar stands in for a shard whose every entry commits at once.
type registrar struct {
	env   actor.Env
	table *Table
}

func (r *registrar) Receive(_ actor.Addr, msg any) {
	r.commit(&leasepb.Change{Renewals: []*leasepb.Renewal{msg.(*leasepb.Renewal)}})
}

func (r *registrar) commit(c *leasepb.Change) {
	c.Expiries = r.table.Expired(r.env.Uptime(), 0)
	for _, session := range r.table.Apply(c, r.env.Uptime()) {
		node, grant := r.table.Grant(session)
		grant.Stamp = int64(r.env.Uptime())
		r.env.Send(r.env.Self().Sibling(actor.Lease, 0).At(node), grant)
	}
}

// stage has two nodes that both want range 0; a is preferred.
type stage struct {
	*actortest.World
	*registrar
	t       *testing.T
	holders map[string]*Holder
	wants   Candidacy
	wantsOf map[string]Candidacy // by node, in place of wants
	cutOff  string
	highest Epoch
}

func newStage(t *testing.T, seed uint64) *stage {
	cluster := settings.Default()
	cluster.Shards, cluster.ZoneHomes = 1, map[event.Cell]event.Region{someZone: event.East}
	s := &stage{World: actortest.NewWorld(seed), t: t, holders: map[string]*Holder{}, wants: Candidacy{0: {Load: 1}}}
	s.Lose = func(from, to actor.Addr, _ proto.Message) bool { return from.Node == s.cutOff || to.Node == s.cutOff }
	s.Start(actor.Addr{Node: "log", Service: actor.Log}, func(env actor.Env) actor.Actor {
		s.registrar = &registrar{env, NewTable(event.East, &cluster, nil)}
		actor.OnBeat(env, 50*time.Millisecond, func() { s.commit(new(leasepb.Change)) })
		return s.registrar
	})
	view := &plan.View{Local: &plan.Plan{Shards: []plan.Shard{{Nodes: []string{"log"}}},
		Ranges: slices.Repeat([]plan.Range{{Replicas: []string{"a", "b"}}}, 2)}}
	for _, node := range []string{"a", "b"} {
		s.Start(actor.Addr{Node: node, Service: actor.Lease}, func(env actor.Env) actor.Actor {
			s.holders[node] = NewHolder(env, env.Now, &cluster)
			env.Send(env.Self(), view)
			actor.OnBeat(env, 100*time.Millisecond, func() {
				wants, own := s.wantsOf[node]
				if !own {
					wants = s.wants
				}
				env.Send(env.Self(), wants)
			})
			return s.holders[node]
		})
	}
	return s
}

func epochOf(h *Holder) Epoch {
	tenure := h.Tenure(0, 1)
	if term, leaving := tenure.Zone(someZone, event.East); tenure.Term != 0 && term.Owner() == event.East && !leaving {
		return EpochOf(term, tenure.Term)
	}
	return 0
}

// publishers returns who may publish now, and checks that nobody goes back.
func (s *stage) publishers() (nodes []string) {
	for node, h := range s.holders {
		if epoch := epochOf(h); epoch != 0 {
			if epoch < s.highest || len(nodes) > 0 || s.table.Owner(someZone) != event.East {
				s.t.Fatalf("%s publishes under %x, after %x, beside %v", node, epoch, s.highest, nodes)
			}
			nodes, s.highest = append(nodes, node), epoch
		}
	}
	return nodes
}

func (s *stage) await(limit time.Duration, nodes ...string) {
	s.t.Helper()
	if !s.RunUntil(limit, func() bool { return slices.Equal(s.publishers(), nodes) }) {
		s.t.Fatalf("%v publish after %v, not %v", s.publishers(), limit, nodes)
	}
}

func TestTheLeaseMovesOnSilenceAndComesBack(t *testing.T) {
	for seed := range uint64(20) {
		s := newStage(t, seed)
		s.await(2*time.Second, "a")
		first := s.highest
		if s.RunUntil(10*time.Second, func() bool { return len(s.publishers()) == 0 || s.highest != first }) {
			t.Fatal("the lease lapsed with nothing wrong")
		}
		s.cutOff = "a"
		s.await(2200*time.Millisecond, "b")
		s.cutOff = ""
		s.await(2*time.Second, "a")
	}
}

func TestAZoneLeavesOnlyOnceItsPublisherHasStopped(t *testing.T) {
	for _, cutOff := range []string{"", "a"} {
		s := newStage(t, 1)
		s.await(2*time.Second, "a")
		s.cutOff = cutOff
		s.commit(&leasepb.Change{HandOver: []uint64{uint64(someZone)}})
		if !s.RunUntil(3*time.Second, func() bool { return len(s.publishers()) == 0 && s.table.Owner(someZone) == event.West }) {
			t.Fatalf("with %q cut off, the zone never left", cutOff)
		}
		s.commit(&leasepb.Change{TakeOver: true})
		s.cutOff = ""
		s.await(3*time.Second, "a")
	}
}

func TestALaterRenewalDefeatsAnExpiry(t *testing.T) {
	table := NewTable(event.East, new(settings.Default()), nil)
	renew := func(seq uint64) *leasepb.Change {
		return &leasepb.Change{Renewals: []*leasepb.Renewal{{Session: 1, Seq: seq, Bids: []*leasepb.Bid{{Load: 1}}}}}
	}
	table.Apply(renew(1), 0)
	expiry := &leasepb.Change{Expiries: table.Expired(time.Minute, 0)}
	table.Apply(renew(2), time.Minute)
	table.Apply(expiry, time.Minute)
	if len(expiry.Expiries) != 1 || len(table.Snapshot().Holdings) != 1 {
		t.Fatal("the session was expired on a renewal that had been replaced")
	}
}

func TestARebuildKeepsOwnersAndRaisesTerms(t *testing.T) {
	home := func(z event.Cell) event.Region { return event.Region(z & 1) }
	before := zone.Table{10: 2, 11: 7, 12: 3, zone.AllOf(event.West): 4}
	after := before.Renew(home, before.Top()+1)
	for z := event.Cell(10); z < 16; z++ {
		if was, is := before.Term(z, home(z)), after.Term(z, home(z)); is.Owner() != was.Owner() || is <= 7 {
			t.Errorf("zone %d went from term %d to %d", z, was, is)
		}
	}
}

// The entries that an override loses may have moved a range on, under a higher term.
func TestAnOverrideRevivesNoOldTerm(t *testing.T) {
	cluster := settings.Default()
	bid := func(session, seq uint64, bids ...*leasepb.Bid) *leasepb.Renewal {
		return &leasepb.Renewal{Session: session, Seq: seq, Bids: bids}
	}
	lost := NewTable(event.East, &cluster, nil)
	lost.Apply(&leasepb.Change{Renewals: []*leasepb.Renewal{bid(1, 1, &leasepb.Bid{Load: 1})}}, 0)
	stale := NewTable(event.East, &cluster, lost.Snapshot())
	lost.Apply(&leasepb.Change{Renewals: []*leasepb.Renewal{bid(1, 2), bid(2, 1, &leasepb.Bid{Load: 1})}}, 0)
	_, before := lost.Grant(2)

	stale.Apply(&leasepb.Change{Overrides: 1, Renewals: []*leasepb.Renewal{bid(1, 3, &leasepb.Bid{Load: 1})}}, 0)
	if _, after := stale.Grant(1); after.Holdings[0].Term <= before.Holdings[0].Term {
		t.Fatalf("term %d came after %d", after.Holdings[0].Term, before.Holdings[0].Term)
	}
}

func TestAHolderYieldsOnlyToABidThatIsWorthIt(t *testing.T) {
	rank := func(f Fitness, place uint32) uint32 { return uint32(f)*places + place }
	for name, c := range map[string]struct {
		holder, other uint32
		yields        bool
	}{
		"the plan prefers the other":       {rank(Steady, 1), rank(Steady, 0), true},
		"the holder was late":              {rank(Recovering, 0), rank(Steady, 1), true},
		"both were late":                   {rank(Recovering, 1), rank(Recovering, 0), false},
		"the holder is far behind":         {rank(Lagging, places-1), rank(Recovering, 1), true},
		"the preferred one has just begun": {rank(Steady, 1), rank(Recovering, 0), false},
	} {
		table := NewTable(event.East, new(settings.Default()), nil)
		for i, rank := range []uint32{c.holder, c.other} {
			table.Apply(&leasepb.Change{Renewals: []*leasepb.Renewal{{Session: uint64(1 + i), Seq: 1, Bids: []*leasepb.Bid{{Load: 1, Rank: rank}}}}}, 0)
		}
		if _, g := table.Grant(1); len(g.Holdings) != 1 || (len(g.Yield) > 0) != c.yields {
			t.Errorf("%s: it is granted %v", name, g)
		}
	}
}

// On a busy machine, or just after a restart, no standby is Steady within the time that a node has to stop.
func TestAStoppingNodeWaitsForNoSteadySuccessor(t *testing.T) {
	for name, c := range map[string]struct {
		stopping, successor Fitness
		other               plan.Member
		yields              bool
	}{
		"the successor has just begun":  {stopping: Steady, successor: Recovering, yields: true},
		"both were late":                {stopping: Recovering, successor: Recovering, yields: true},
		"both lag":                      {stopping: Lagging, successor: Lagging, yields: true},
		"the successor is on probation": {stopping: Steady, successor: Recovering, other: plan.Member{Slow: plan.Stalls}, yields: true},
		"only the successor lags":       {stopping: Recovering, successor: Lagging},
		"both are stopping":             {stopping: Steady, successor: Recovering, other: plan.Member{Down: true}},
	} {
		c.other.Name = "b"
		view := &plan.View{Local: &plan.Plan{Members: []plan.Member{{Name: "a", Down: true}, c.other},
			Shards: []plan.Shard{{Nodes: []string{"log"}}}, Ranges: []plan.Range{{Replicas: []string{"b", "a"}}}}}
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 1)
			s.wantsOf = map[string]Candidacy{"a": {0: {Load: 1, Fitness: c.stopping}}, "b": {0: {Load: 1, Fitness: c.successor}}}
			s.cutOff = "b"
			s.await(2*time.Second, "a")
			s.cutOff = ""
			for _, h := range s.holders {
				h.Receive(actor.Addr{}, view)
			}
			holder := "a"
			if c.yields {
				holder = "b"
			}
			s.await(1500*time.Millisecond, holder)
			if s.RunUntil(10*time.Second, func() bool { return !slices.Contains(s.publishers(), holder) }) {
				t.Fatalf("%s didn't keep the lease", holder)
			}
		})
	}
}

func TestOnlyTheHoldersNextStepIsAccepted(t *testing.T) {
	cluster := new(settings.Default())
	table := NewTable(event.East, cluster, nil)
	renew := func(session uint64) *leasepb.Change {
		return &leasepb.Change{Renewals: []*leasepb.Renewal{{Session: session, Seq: 1, Bids: []*leasepb.Bid{{Load: 1}}}}}
	}
	try := func(what string, term, seq, digest uint64, want bool) {
		t.Helper()
		step := &leasepb.Step{Term: term, Seq: seq}
		if table.Accepts(step, digest) != want {
			t.Fatalf("%s: accepted is %t", what, !want)
		} else if want {
			table.Advance(step)
		}
	}
	table.Apply(renew(1), 0)
	table.Apply(renew(2), 0)
	digest := table.digest
	try("the first", 1, 1, digest, true)
	table = NewTable(event.East, cluster, table.Snapshot())
	try("its rival", 1, 1, digest, false)
	try("one after a gap", 1, 3, digest, false)
	try("the second", 1, 2, digest, true)
	table.Apply(&leasepb.Change{HandOver: []uint64{uint64(zone.AllOf(event.East))}}, 0)
	try("one that hasn't heard of a zone's leaving", 1, 3, digest, false)
	table.Apply(&leasepb.Change{Expiries: []*leasepb.Expiry{{Session: 1, Seq: 1}}}, 0)
	try("a deposed holder's", 1, 3, table.digest, false)
	try("its successor's", 2, 1, table.digest, true)
}

// A rebuild renews each zone that has a term of its own, and that used to keep the zone from going home with the rest.
func TestHandingOverAHomeTakesEveryZoneOfIt(t *testing.T) {
	cluster := settings.Default()
	cluster.ZoneHomes = map[event.Cell]event.Region{someZone: event.West}
	table := NewTable(event.East, &cluster, &leasepb.Table{Zones: EncodeZones(zone.Table{someZone: 4})})
	table.Apply(&leasepb.Change{TakeOver: true}, 0)
	table.Apply(&leasepb.Change{TwinRebuilt: true}, 0)
	if table.Apply(&leasepb.Change{HandOver: []uint64{uint64(zone.AllOf(event.West))}}, 0); table.Owner(someZone) != event.West || table.Keeps(zone.AllOf(event.West)) {
		t.Fatal(table.Zones())
	}
}

func TestTheRangeTermStaysOutOfTheZoneTerm(t *testing.T) {
	table := NewTable(event.East, new(settings.Default()), nil)
	for overrides := uint64(1); overrides <= 256; overrides++ {
		table.Apply(&leasepb.Change{Overrides: overrides, OverrideEra: termsPerOverride/2 - 1,
			Renewals: []*leasepb.Renewal{{Session: 1, Seq: overrides, Bids: []*leasepb.Bid{{Load: 1}}}}}, 0)
		_, grant := table.Grant(1)
		if granted := len(grant.Holdings) > 0; granted != (overrides < 256) || granted && EpochOf(2, grant.Holdings[0].Term).ZoneTerm() != 2 {
			t.Errorf("override %d is followed by the grant of %v", overrides, grant.Holdings)
		}
		if table.OutOfOverrides() != (overrides >= 255) {
			t.Errorf("out of overrides after %d: %t", overrides, table.OutOfOverrides())
		}
	}
}

// The log's entries may be trimmed before or after the upgrade.
func TestATableRemembersThatVersionOnePriced(t *testing.T) {
	cluster := &settings.Cluster{Shards: 1, Ranges: 1}
	for name, c := range map[string]struct {
		snapshot *leasepb.Table
		priced   int64
		want     bool
	}{
		"by an entry":   {nil, 1, true},
		"by a snapshot": {&leasepb.Table{Floors: [][]byte{{}}}, 0, true},
		"it never did":  {nil, 0, false},
	} {
		table := NewTable(event.East, cluster, c.snapshot)
		table.Apply(&leasepb.Change{Renewals: []*leasepb.Renewal{{Session: 1, Seq: 1, Bids: []*leasepb.Bid{{Load: 1, Priced: c.priced}}}}}, 0)
		if _, grant := NewTable(event.East, cluster, table.Snapshot()).Grant(1); grant.FromVersionOne != c.want {
			t.Errorf("%s: got %v", name, grant)
		}
	}
}
