package recovery

import (
	"errors"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// disks is a log whose every proposal commits at once. A copy of it is a backup.
type disks struct {
	state            *recoverypb.State
	entries, events  []event.Millis // commit times
	merged, lastSeen event.Millis   // of the twin's log: the position, and the last entry with events
	trimmed          event.Millis
	minorities       uint64
}

func (d *disks) closed() event.Millis { return slices.Max(append(slices.Clip(d.entries), 0)) }

func (d *disks) Lacks(commit event.Millis) bool {
	return commit > d.trimmed && !slices.Contains(d.entries, commit)
}

func (d *disks) Owed(after, through event.Millis) (event.Millis, event.Millis) {
	owed := slices.DeleteFunc(slices.Clone(d.events), func(t event.Millis) bool { return t <= after || t > through })
	if len(owed) == 0 {
		return 0, 0
	}
	return slices.Min(owed) - 1, slices.Max(owed)
}

func (d *disks) NeedsOfTwin(through event.Millis) bool { return through > d.merged }

type side struct {
	disks
	*Life
	born   time.Duration
	voters int
	slow   event.Millis // its clocks

	floorRecorded uint32
	opened        []bool // Terms.Unclean, at each opening
}

type world struct {
	*testing.T
	now        time.Duration
	lives      uint64
	east, west *side
	cut        bool
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, now: time.Hour}
	w.east = w.start(disks{})
	w.west = w.start(disks{})
	w.run(time.Second)
	w.want(w.east, Admitted)
	w.want(w.west, Admitted)
	return w
}

func (w *world) elect(d disks, overridden bool) *side {
	w.lives++
	life := Lead(d.state, Election{Life: w.lives, Overridden: overridden, Minorities: d.minorities, Closed: d.closed(), Uptime: w.now})
	return &side{disks: d, Life: life, born: w.now, voters: 3}
}

func (w *world) start(d disks) *side { return w.elect(d, false) }

func (w *world) facts(s *side) Facts {
	return Facts{Uptime: w.now, Age: w.now - s.born, Voters: s.voters, Closed: s.closed(), OwnsTime: s.closed() != 0,
		Now: event.Millis(w.now.Milliseconds()) - s.slow, Received: s.merged}
}

// commit makes one entry. A log's time begins once it is admitted.
func (w *world) commit(s *side) {
	f := w.facts(s)
	terms := s.Step(f, 32)
	if terms.Recorded {
		s.floorRecorded = terms.TwinFloor
	}
	if terms.Opened {
		s.opened = append(s.opened, terms.Unclean)
	}
	s.disks.state = s.State()
	if f.Closed != 0 || s.Stage() == Admitted {
		s.entries = append(slices.Clip(s.entries), max(f.Now, f.Closed+1))
	}
}

func (w *world) greeting(from *side) *recoverypb.Greeting {
	g := from.Greet(from.disks.state)
	if g != nil {
		g.Position = int64(from.merged)
		g.LastEvents = int64(from.lastSeen)
		g.Trimmed = int64(from.trimmed)
		g.NowMs = int64(w.facts(from).Now)
	}
	return g
}

func (w *world) ship(from, to *side) {
	to.Hear(w.greeting(from), &to.disks, w.now)
	if from.Exchanges(from.disks.state) && to.Exchanges(to.disks.state) {
		to.merged = from.closed()
		to.lastSeen = slices.Max(append(slices.Clip(from.events), 0))
	}
}

func (w *world) run(d time.Duration, others ...*side) {
	for end := w.now + d; w.now < end; w.now += timing.Poll {
		w.commit(w.west)
		for _, east := range append(others, w.east) {
			if w.commit(east); !w.cut {
				w.ship(w.west, east)
				w.ship(east, w.west)
			}
		}
	}
}

func (w *world) send(s *side) {
	w.Helper()
	if !s.Serves(s.disks.state) {
		w.Fatalf("the log refuses events, and waits for %q", s.Awaits(w.facts(s)))
	}
	w.commit(s)
	s.events = append(slices.Clip(s.events), s.closed())
	w.run(time.Second)
}

func (w *world) want(s *side, stage recoverypb.Stage) {
	w.Helper()
	if s.Stage() != stage || s.Serves(s.disks.state) != (stage == Resumed || stage == Admitted) {
		w.Fatalf("the life is in %v and waits for %q; want %v", s.Stage(), s.Awaits(w.facts(s)), stage)
	}
}

func (w *world) wantWait(s *side, what string) {
	w.Helper()
	if got := s.Awaits(w.facts(s)); got != what || s.Serves(s.disks.state) {
		w.Fatalf("the life is in %v and waits for %q; want it to wait for %q", s.Stage(), got, what)
	}
}

const admittedWithin = 4 * time.Second

func TestARestartedLogIsDormantUntilItsTwinAdmitsIt(t *testing.T) {
	w := newWorld(t)
	w.send(w.east)
	w.cut = true
	w.send(w.east)
	w.east = w.start(w.east.disks)
	if w.east.Serves(w.east.disks.state) || w.greeting(w.east) != nil {
		t.Fatal("before its first entry, the new life passes for the old one")
	}
	w.run(time.Minute)
	w.wantWait(w.east, apiv1.DormantTwin)
	w.cut = false
	w.west.floorRecorded = 0
	w.run(time.Second)
	w.want(w.east, Admitted)
	if w.west.floorRecorded != 32 || !slices.Equal(w.east.opened, []bool{false}) {
		t.Errorf("the twin recorded the floor %d, and the terms were opened as %v", w.west.floorRecorded, w.east.opened)
	}
}

func TestDormantTwinsAdmitEachOther(t *testing.T) {
	w := newWorld(t)
	w.send(w.east)
	w.send(w.west)
	w.east = w.start(w.east.disks)
	w.west = w.start(w.west.disks)
	w.run(2 * time.Second)
	w.wantWait(w.east, apiv1.DormantSettling)
	w.run(admittedWithin - 2*time.Second)
	w.want(w.east, Admitted)
	w.want(w.west, Admitted)
}

func TestOldDisksAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		since           func(w *world, backup *disks)
		events, trimmed bool
	}{
		"for an event that crossed": {since: func(w *world, _ *disks) { w.send(w.east) }, events: true},
		"for a life that the twin recorded": {since: func(w *world, _ *disks) {
			w.east = w.start(w.east.disks)
			w.run(admittedWithin)
		}},
		"for entries that the twin has trimmed": {trimmed: true, since: func(w *world, _ *disks) {
			w.run(time.Second)
			w.west.trimmed = w.east.merged
		}},
		"for a proposal that only they committed": {since: func(w *world, backup *disks) {
			backup.entries = append(slices.Clip(backup.entries), backup.closed()+1)
			backup.events = []event.Millis{backup.closed()}
			w.run(time.Second)
		}},
		"though a slow clock gives them an entry at the lost one's time": {events: true, since: func(w *world, backup *disks) {
			w.send(w.east)
			again := w.start(*backup)
			again.slow = w.facts(again).Now - w.west.lastSeen
			w.commit(again)
			*backup = again.disks
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			backup := w.east.disks
			c.since(w, &backup)
			latest := w.east.disks
			w.east = w.start(backup)
			w.run(admittedWithin)
			w.want(w.east, Refused)
			if got := w.east.State().Refusal; got.LacksOwnEvents != c.events || got.LacksTrimmed != c.trimmed {
				t.Errorf("the refusal is {%v}", got)
			}
			w.cut = true
			w.east = w.start(w.east.disks)
			if err := w.east.MayResume(w.facts(w.east)); !errors.Is(err, ErrRefused) {
				t.Errorf("after a restart in a cut, resuming gives %v", err)
			}
			w.cut = false
			w.east = w.start(latest)
			w.run(admittedWithin)
			w.want(w.east, Admitted)
		})
	}
}

func TestAnOverrideWaitsForTheOtherReplicasToLapseAndForASecondVoter(t *testing.T) {
	w := newWorld(t)
	laggard := w.east.disks
	laggard.minorities++
	w.run(time.Second) // only empty entries are lost
	w.east = w.elect(laggard, true)
	w.run(time.Second)
	w.east = w.start(w.east.disks) // a restart doesn't hide the override
	w.east.voters = 1
	w.run(timing.Lapse - time.Second)
	w.wantWait(w.east, apiv1.DormantSettling)
	w.run(time.Minute)
	w.wantWait(w.east, apiv1.DormantVoters)
	w.east.voters = 2
	if err := w.east.MayResume(w.facts(w.east)); !errors.Is(err, ErrMinority) {
		t.Errorf("resuming gives %v", err)
	}
	w.run(time.Second)
	if w.want(w.east, Admitted); !slices.Equal(w.east.opened, []bool{true}) {
		t.Errorf("the terms were opened as %v", w.east.opened)
	}
}

func TestASlowClockOpensNoLifeBehindTheTwinsTime(t *testing.T) {
	w := newWorld(t)
	backup := w.east.disks
	w.cut = true
	w.run(time.Minute)
	vouched := w.east.closed()
	w.cut = false
	w.east = w.start(backup)
	w.east.slow = 45_000
	w.run(10 * time.Second)
	w.wantWait(w.east, apiv1.DormantClock)
	for w.east.closed() <= vouched {
		w.want(w.east, Dormant)
		w.run(timing.Poll)
	}
	w.run(admittedWithin)
	w.want(w.east, Admitted)
}

func TestTheTwinAdmitsOneLifeAtATime(t *testing.T) {
	w := newWorld(t)
	old := w.east
	w.east = w.start(old.disks)
	w.run(time.Minute, old)
	w.wantWait(w.east, apiv1.DormantAdmission)
	w.want(old, Admitted)
	w.run(admittedWithin)
	w.want(w.east, Admitted)
	w.run(time.Second, old)
	w.want(old, Refused)
	w.want(w.east, Admitted)
}

func TestARequestIsVoidOnceTheTwinHasMovedOn(t *testing.T) {
	w := newWorld(t)
	copied := w.start(w.east.disks)
	w.run(admittedWithin, copied)
	late := w.greeting(copied)
	w.send(w.east)
	w.cut = true
	w.run(admittedWithin)
	w.west.Hear(late, &w.west.disks, w.now)
	if w.commit(w.west); late.Request == nil || w.west.State().Record.Life == late.Life {
		t.Fatalf("the twin recorded a life that lacks an event, on the request {%v}", late.Request)
	}
}

func TestARefusedLogAdmitsNobodyAndStopsNobody(t *testing.T) {
	w := newWorld(t)
	backup := w.west.disks
	w.send(w.west)
	w.west = w.start(backup)
	w.run(admittedWithin)
	w.want(w.west, Refused)
	w.send(w.east)
	w.east = w.start(w.east.disks)
	w.run(time.Minute)
	w.wantWait(w.east, apiv1.DormantTwinRefused)

	w.west.StartOver(0)
	w.west.disks = disks{}
	w.east.Survive(w.facts(w.east))
	w.east.lastSeen = 0
	w.run(time.Second)
	w.want(w.west, Admitted)
	if w.send(w.east); w.west.lastSeen == 0 {
		t.Error("nothing is shipped after the rebuild")
	}
}

func TestATwinThatLostItsRecordMakesItAgain(t *testing.T) {
	w := newWorld(t)
	backup := w.west.disks
	w.east = w.start(w.east.disks)
	w.run(admittedWithin)
	w.west = w.start(backup)
	w.run(admittedWithin)
	if w.send(w.east); w.west.lastSeen == 0 || len(w.east.opened) != 1 {
		t.Errorf("the twin has events up to %d, and the terms were opened %d times", w.west.lastSeen, len(w.east.opened))
	}
}

func TestAnOperatorsWordLastsForOneLife(t *testing.T) {
	w := newWorld(t)
	w.cut = true
	for range 2 * keptAncestors {
		w.east = w.start(w.east.disks)
		if w.want(w.east, Dormant); w.east.State().LatestDisks {
			t.Fatal("the word was restored with the disks")
		}
		w.east.Resume(w.facts(w.east), true)
		w.commit(w.east)
		w.send(w.east)
	}
	if n := len(w.east.State().Ancestors); n > 2 {
		t.Errorf("the log remembers %d lives", n)
	}
	w.cut = false
	w.run(admittedWithin)
	w.want(w.east, Admitted)
}

// The lone replica's greeting is always the last to come before the twin's next entry.
func TestALoneReplicaKeepsNoOtherLifeFromBeingAdmitted(t *testing.T) {
	w := newWorld(t)
	whole := w.start(w.east.disks)
	w.east = w.elect(w.east.disks, true)
	w.east.voters = 1
	w.run(admittedWithin, whole)
	w.want(whole, Admitted)
}
