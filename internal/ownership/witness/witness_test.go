package witness

import (
	"math/rand/v2"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// These are the races that an exemption hides from the simulator, since it usually comes first.

const period = 3 * time.Second

// sites is two leaders and a witness on one clock, whose messages pass only when a test says.
type sites struct {
	now     time.Duration
	witness *Witness
	leaders [2]*Support
	tables  [2]*lease.Table
}

// newSites returns with both regions bound.
func newSites(t *testing.T) *sites {
	s := &sites{now: time.Second, witness: New(rand.New(rand.NewPCG(1, 2)))}
	for r := range s.tables {
		s.tables[r] = lease.NewTable(event.Region(r), new(settings.Default()), nil)
		s.elect(event.Region(r))
	}
	s.meet(t)
	return s
}

// meet passes messages until both regions are bound.
func (s *sites) meet(t *testing.T) {
	for range 6 {
		for _, r := range []event.Region{event.East, event.West} {
			s.greet(r)
			s.hear(r, s.ask(r))
		}
	}
	if state := s.leaders[event.West].State(s.tables[event.West], s.now); state != apiv1.WitnessReady {
		t.Fatalf("the witness is %s", state)
	}
}

func (s *sites) elect(r event.Region) {
	wall := func() event.Millis { return event.Millis(s.now.Milliseconds()) }
	s.leaders[r] = NewSupport(Config{Region: r, Period: period, HasWitness: true, Nonce: uint64(s.now) + uint64(r), Wall: wall}, s.tables[r], s.now)
}

func (s *sites) commit(r event.Region) {
	change := new(leasepb.Change)
	decision := s.leaders[r].Decide(s.tables[r], change, event.Millis(s.now.Milliseconds()), false, s.now)
	s.tables[r].Apply(change, s.now)
	s.leaders[r].Committed(decision)
}

func (s *sites) greet(from event.Region) {
	ask, answer := s.leaders[from].Greet(s.tables[from], s.now)
	s.leaders[from.Twin()].TwinAsked(ask, s.now)
	s.leaders[from.Twin()].TwinAnswered(answer)
	s.commit(from.Twin())
}

func (s *sites) ask(r event.Region) *witnesspb.Answer {
	return s.askAs(r, func(*witnesspb.Ask) {})
}

func (s *sites) askAs(r event.Region, amend func(*witnesspb.Ask)) *witnesspb.Answer {
	s.now += period / asksPerPeriod
	ask := s.leaders[r].AskWitness(s.tables[r], s.now)
	amend(ask)
	return s.witness.Answer(ask, s.now)
}

func (s *sites) hear(r event.Region, answer *witnesspb.Answer) {
	s.leaders[r].WitnessAnswered(answer, s.now)
	s.commit(r)
}

func TestWhatComesOfAFence(t *testing.T) {
	const east, west = event.East, event.West
	for name, test := range map[string]struct {
		meanwhile func(*sites) // while the fence is on its way to the west
		takesOver bool
	}{
		"nothing":                     {func(*sites) {}, true},
		"the west hears the east":     {func(s *sites) { s.greet(east) }, false},
		"the west has a new leader":   {func(s *sites) { s.elect(west); s.now += 2 * period }, false},
		"a later answer overtakes it": {func(s *sites) { s.ask(east); s.hear(west, s.ask(west)) }, false},
	} {
		s := newSites(t)
		s.now += period
		fence := s.ask(west)
		if !fence.Fenced {
			t.Fatal("a silent region was not fenced")
		}
		test.meanwhile(s)
		if s.hear(west, fence); s.tables[west].Borrowed() != test.takesOver {
			t.Errorf("%s: taken over: %t", name, !test.takesOver)
		}
	}
}

func TestARegionThatTheWitnessHearsIsNotFenced(t *testing.T) {
	s := newSites(t)
	s.now += period
	s.ask(event.East)
	if s.ask(event.West).Fenced {
		t.Error("it was")
	}
}

func TestANewLeaderWaitsOutTheSupportThatTheLastOneGave(t *testing.T) {
	s := newSites(t)
	s.now += period
	s.greet(event.East)
	s.elect(event.West)
	if s.hear(event.West, s.ask(event.West)); s.tables[event.West].Borrowed() {
		t.Error("it took over at once")
	}
}

func TestALogThatWentBackIsNotExemptByItsOldStance(t *testing.T) {
	s := newSites(t)
	s.tables[event.East] = lease.NewTable(event.East, new(settings.Default()), nil)
	s.elect(event.East)
	s.hear(event.East, s.ask(event.East))
	if left := s.leaders[event.East].Left(s.tables[event.East], s.now+period); left > 0 {
		t.Errorf("it may publish for %v past its support", left)
	}
}

// The west may be running without the witness, and have been told to take over.
func TestARegionThatWasDownGetsNoSupportWhileItsTwinIsSilent(t *testing.T) {
	s := newSites(t)
	s.now += 2 * period
	s.elect(event.East)
	restarted := func() *witnesspb.Answer {
		return s.askAs(event.East, func(ask *witnesspb.Ask) { ask.Restarted = true })
	}
	if restarted().Supports {
		t.Error("it was supported on the west's old record")
	}
	s.hear(event.West, s.ask(event.West))
	if s.ask(event.West); !restarted().Supports {
		t.Error("it got no support once the west had spoken")
	}
}

func TestAReplacedLifeIsRefusedAndCountsAsSilent(t *testing.T) {
	s := newSites(t)
	s.tables[event.West].Apply(&leasepb.Change{TwinLife: 34}, s.now)
	s.tables[event.West].Apply(&leasepb.Change{Level: true}, s.now)
	s.ask(event.West)
	s.now += 2 * period
	if answer := s.ask(event.East); answer.Supports || answer.Fenced {
		t.Errorf("the old life got %v", answer)
	}
	if answer := s.witness.Answer(s.leaders[event.East].Check(s.tables[event.East], 1), s.now); answer.Zones != nil {
		t.Error("a read of the old life was confirmed")
	}
	if !s.ask(event.West).Fenced {
		t.Error("the old life holds off a takeover")
	}
}

func TestALogThatARebuildReplacedIsRefused(t *testing.T) {
	s := newSites(t)
	s.askAs(event.West, func(ask *witnesspb.Ask) { ask.Pair, ask.Life = &witnesspb.Pair{EastIncarnation: 7}, 34 })
	s.now += 2 * period
	if answer := s.ask(event.East); answer.Supports || answer.Fenced {
		t.Errorf("the old log got %v", answer)
	}
}

func TestAClusterThatWasRestoredGetsItsWitnessBack(t *testing.T) {
	s := newSites(t)
	s.askAs(event.West, func(ask *witnesspb.Ask) { ask.Life, ask.TwinLife = 34, 66 })
	s.now += forgetReplacedAfter
	s.meet(t)
}

func TestANewLifeIsNotTakenOverUntilTheTablesAreLevel(t *testing.T) {
	s := newSites(t)
	west := s.tables[event.West]
	west.Apply(&leasepb.Change{TwinLife: 34}, s.now)
	s.now += period
	if s.hear(event.West, s.ask(event.West)); west.Borrowed() {
		t.Error("it was taken over from a floor that it may not know")
	}
	west.Apply(&leasepb.Change{Level: true}, s.now)
	if s.hear(event.West, s.ask(event.West)); !west.Borrowed() {
		t.Error("it was not taken over afterwards")
	}
}
