package replica

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica/deputypb"
)

var (
	stadiumRange = stadium.Range(cluster.Ranges)
	partnerAddr  = addr(actor.State).At("b")
)

func (g *rig) requestBriefing() {
	g.host.Receive(partnerAddr, &deputypb.Request{Wants: []*deputypb.Want{{Range: uint32(stadiumRange)}}})
}

// firstBriefing starts a series under term 2, for the process with that session.
func firstBriefing(session uint64) *deputypb.Briefing {
	return &deputypb.Briefing{Bulletins: []*deputypb.Bulletin{{Range: uint32(stadiumRange), Series: 1, Term: 2, Session: session,
		Quotes:  []*deputypb.Quote{{Cell: uint64(stadium), Value: 20, Version: 7}},
		Voucher: &deputypb.Voucher{Lasts: int64(time.Second)}}}}
}

// briefNow has the stadium, where nothing happens, priced at 2.0 by a step of this moment.
func (g *rig) briefNow(change func(*deputypb.Bulletin)) {
	m := firstBriefing(g.host.session)
	b := m.Bulletins[0]
	b.Asked, b.Turn, b.Priced, b.Read = int64(g.host.env.Uptime()), int64(g.Now()), int64(g.Now()), int64(g.Now())
	change(b)
	g.host.Receive(partnerAddr, m)
}

func newStandby(t *testing.T) *rig {
	g := newRig(t).quiet()
	g.leases.term.Store(0)
	g.start().ready(5 * time.Second).Run(12 * time.Second)
	return g
}

// Nobody can publish it until it is released, which a voucher would put off.
func TestARangeThatOwesAFloorIsNotVouchedFor(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	g.requestBriefing()
	if g.Run(1200 * time.Millisecond); g.leases.vouched[stadiumRange] == 0 {
		t.Fatal("no voucher was given with nothing wrong")
	}
	clear(g.leases.vouched)
	g.leases.floor.Store(int64(g.TrueTime() + 60_000))
	g.requestBriefing()
	if g.Run(1200 * time.Millisecond); g.leases.vouched[stadiumRange] != 0 {
		t.Fatal("prices that may not be published were vouched for")
	}
}

func TestADeputyHeedsOnlyRecentBulletinsOfALaterOwnerForItsOwnProcess(t *testing.T) {
	for name, change := range map[string]func(*deputypb.Bulletin){
		"":                func(*deputypb.Bulletin) {},
		"another process": func(b *deputypb.Bulletin) { b.Session++ },
		"an old request":  func(b *deputypb.Bulletin) { b.Asked -= int64(overdue) },
		"an older term":   func(b *deputypb.Bulletin) { b.Term = 1 },
		"out of a series": func(b *deputypb.Bulletin) { b.Seq = 1 },
	} {
		g := newStandby(t)
		g.leases.lapsed = 1
		g.briefNow(change)
		repeated, _, ok := g.host.Repeat(stadium)
		g.leases.term.Store(3)
		if own, err := g.host.Multiplier(stadium); err != nil || ok != (name == "") || ok != (own.Version == 7) || ok && repeated.Quote != own.Quote {
			t.Errorf("%s: it repeats %+v, %t, and publishes %+v, %v", name, repeated, ok, own, err)
		}
	}
}

func TestADeputyThatGetsTheLeaseGoesOnFromThePublishersLastStep(t *testing.T) {
	g := newStandby(t)
	briefed := g.Now()
	g.briefNow(func(*deputypb.Bulletin) {})
	g.Run(200 * time.Millisecond)
	if fitness := g.candidacy[stadiumRange].Fitness; fitness != lease.InStep {
		t.Errorf("it bids with fitness %d", fitness)
	}
	g.leases.term.Store(3)
	seen, _ := g.subscribe()
	g.Run(5 * time.Second)
	if s := *seen; len(s) != 3 || s[0].Value != 20 || s[1].Value != 15 || s[1].Previous != 20 || s[2].Value != 10 || s[2].Version != 9 ||
		s[1].Published-briefed < 1000 || s[1].Published-briefed > 1300 {
		t.Errorf("briefed at %d, it published %+v", briefed, s)
	}
}

// It would be handed the lease with a floor that it can't reach, and nobody would publish until it had given it back.
func TestADeputyThatTrailsThePublisherDoesNotOutbidIt(t *testing.T) {
	g := newStandby(t)
	g.speed = 0
	g.Run(1500 * time.Millisecond)
	g.briefNow(func(*deputypb.Bulletin) {})
	g.Run(200 * time.Millisecond)
	if p, _, ok := g.host.Repeat(stadium); !ok || p.Version != 7 || g.candidacy[stadiumRange].Fitness != lease.OutOfStep {
		t.Errorf("it repeats %+v, %t, and bids %+v", p, ok, g.candidacy[stadiumRange])
	}
}

func TestADeputyThatGetsTheLeaseLateStepsAMovingPriceFirst(t *testing.T) {
	g := newStandby(t)
	g.briefNow(func(*deputypb.Bulletin) {})
	g.Run(1900 * time.Millisecond)
	g.leases.term.Store(3)
	if p, err := g.host.Multiplier(stadium); err == nil {
		t.Errorf("it gave a watermark %d ms old", g.Now()-p.Watermark)
	}
	g.Run(slot)
	if p, err := g.host.Multiplier(stadium); err != nil || p.Value != 15 || p.Previous != 20 {
		t.Errorf("a slot later it gave %+v, %v", p, err)
	}
}

func TestADeputyStaysWithTheLatestOwner(t *testing.T) {
	g := newStandby(t)
	g.briefNow(func(b *deputypb.Bulletin) { b.Term = 3 })
	g.briefNow(func(b *deputypb.Bulletin) { b.Series, b.Quotes[0].Version = 2, 6 })
	if p, _, _ := g.host.Repeat(stadium); p.Epoch != 3 || p.Version != 7 {
		t.Errorf("it repeats %+v", p)
	}
}

func TestADeputyThatHearsNothingPricesByItself(t *testing.T) {
	g := newStandby(t)
	g.briefNow(func(*deputypb.Bulletin) {})
	for _, want := range []price.Tenths{20, 20, 20, 15, 10} {
		if got := g.host.slots[stadiumRange].Load().board.Quote(stadium); got.Value != want {
			t.Fatalf("it has %+v, not %d", got, want)
		}
		g.Run(900 * time.Millisecond)
	}
	if _, _, ok := g.host.Repeat(stadium); ok || g.candidacy[stadiumRange].Fitness != lease.OutOfStep {
		t.Errorf("it still repeats (%t), or bids %+v", ok, g.candidacy[stadiumRange])
	}
	g.briefNow(func(*deputypb.Bulletin) {})
	if g.Run(200 * time.Millisecond); g.candidacy[stadiumRange].Fitness != lease.InStep || !g.candidacy[stadiumRange].Ahead {
		t.Errorf("briefed again by the publisher that fell silent, it bids %+v", g.candidacy[stadiumRange])
	}
}

// Another holder had started at the target, far below. Chaos seed 2451679832 saw 1.6 go back to 3.6.
func TestAFormerHolderDoesNotBringBackPricesThatAreOnTheirWay(t *testing.T) {
	t.Run("just loaded", func(t *testing.T) { regainLease(t, newRig(t).quiet().start().ready(5*time.Second)) })
	t.Run("long in step", func(t *testing.T) { regainLease(t, newStandby(t)) })
}

func regainLease(t *testing.T, g *rig) {
	g.leases.term.Store(0)
	g.briefNow(func(b *deputypb.Bulletin) { b.Quotes[0].Value = 50 })
	g.leases.term.Store(3)
	g.Run(1500 * time.Millisecond)
	g.leases.term.Store(0)
	if g.Run(2 * time.Second); g.candidacy[stadiumRange].Fitness != lease.OutOfStep {
		t.Errorf("without the lease it bids %+v", g.candidacy[stadiumRange])
	}
	g.leases.floor.Store(int64(g.TrueTime() - 1000))
	g.leases.term.Store(5)
	var p Publication
	published := func() (ok bool) {
		var err error
		p, err = g.host.Multiplier(stadium)
		return err == nil
	}
	if !g.RunUntil(2*time.Second, published) || p.Value != 10 {
		t.Errorf("with the lease again it publishes %+v", p)
	}
}

// The lease has already taken 2 s to run out, of the 3 that a multiplier may be missing.
func TestADeputyThatMissedADeadPublishersLastStepsRestartsAtOnce(t *testing.T) {
	for phase := range time.Duration(10) {
		g := newStandby(t)
		g.briefNow(func(*deputypb.Bulletin) {})
		floor := g.TrueTime() + 2000
		g.Run(4*time.Second + phase*slot)
		g.leases.floor.Store(int64(floor))
		g.leases.term.Store(3)
		g.Run(2 * slot)
		if p, err := g.host.Multiplier(stadium); err != nil || p.Value != 10 || p.Published > g.Now() {
			t.Errorf("at %d it gives %+v, %v", g.Now(), p, err)
		}
	}
}

// A concert paused a multiplier for 2.2 s, with hundreds of needless handovers.
func TestAMoveMakesNobodyALaggard(t *testing.T) {
	for name, c := range map[string]struct {
		placed plan.Range
		want   bool
	}{
		"at rest":                   {plan.Range{Replicas: []string{"b", "a"}}, true},
		"in a move":                 {plan.Range{Replicas: []string{"c", "a", "b"}, Goal: []string{"c", "a", "d"}}, false},
		"the publisher is left out": {plan.Range{Replicas: []string{"c", "a"}}, false},
		"this node is left out":     {plan.Range{Replicas: []string{"b", "c"}}, false},
	} {
		g := newStandby(t)
		g.briefNow(func(*deputypb.Bulletin) {})
		g.tellPlan(plan.Member{}, plan.Member{}, c.placed)
		if g.Run(2 * time.Second); g.host.laggards.nodes["b"].shunnedUntil > 0 != c.want {
			t.Errorf("%s: a silent publisher is %+v", name, g.host.laggards.nodes["b"])
		}
		g.host.laggards.nodes["b"] = laggard{shunnedUntil: time.Hour}
		if got := g.host.overtakes(g.host.slots[stadiumRange].Load(), lease.InStep, 0); got != c.want {
			t.Errorf("%s: it overtakes a laggard: %t", name, got)
		}
	}
}

// One of an earlier version doesn't say how far it has read.
func TestOnlyADeputyThatIsKnownToTrailStaysShunned(t *testing.T) {
	for _, says := range []bool{true, false} {
		g := newRig(t).start().ready(5 * time.Second)
		until, want := g.host.env.Uptime()+time.Second, &deputypb.Want{Range: uint32(stadiumRange)}
		g.host.laggards.nodes[partnerAddr.Node] = laggard{shunnedUntil: until}
		if says {
			want.Read = int64(g.TrueTime() - 1000)
		}
		g.host.Receive(partnerAddr, &deputypb.Request{Wants: []*deputypb.Want{want}})
		if longer := g.host.laggards.nodes[partnerAddr.Node].shunnedUntil > until; longer != says {
			t.Errorf("after %v, shunned for longer: %t", want, longer)
		}
	}
}

func FuzzPeerMessages(f *testing.F) {
	add := func(request *deputypb.Request, briefing *deputypb.Briefing) {
		a, _ := proto.Marshal(request)
		b, _ := proto.Marshal(briefing)
		f.Add(a, b)
	}
	timely := firstBriefing(0)
	timely.Bulletins[0].Asked = int64(time.Hour)
	add(&deputypb.Request{Wants: []*deputypb.Want{{Range: uint32(stadiumRange)}}}, timely)
	add(&deputypb.Request{Asked: math.MinInt64, Wants: []*deputypb.Want{{Range: 1 << 31}, {Series: 1}}},
		&deputypb.Briefing{Bulletins: []*deputypb.Bulletin{{Range: 1 << 16}, {Quotes: []*deputypb.Quote{{}}}, {Series: 1, Seq: math.MaxUint64},
			{Series: 2, Term: 2, Asked: math.MaxInt64, Priced: math.MinInt64, Turn: math.MaxInt64, Read: math.MaxInt64,
				Quotes: []*deputypb.Quote{{Value: math.MaxUint32}}, Voucher: &deputypb.Voucher{Lasts: math.MinInt64}}}})
	f.Fuzz(func(t *testing.T, requestBytes, briefingBytes []byte) {
		request, briefing := new(deputypb.Request), new(deputypb.Briefing)
		if proto.Unmarshal(requestBytes, request) != nil || proto.Unmarshal(briefingBytes, briefing) != nil {
			return
		}
		g := newRig(t).start()
		g.host.session = 0
		for _, term := range []uint64{1, 1, 0} { // before it has loaded, as the publisher, and as the standby
			g.leases.term.Store(term)
			g.host.Receive(partnerAddr, request)
			g.host.Receive(partnerAddr, briefing)
			for _, cell := range []event.Cell{stadium, 0} {
				g.host.Repeat(cell)
			}
			g.ready(5 * time.Second).Run(1200 * time.Millisecond)
		}
		g.checkLevel()
	})
}
