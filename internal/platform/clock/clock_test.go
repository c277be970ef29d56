package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// bench is a clock whose machine, and whose five peers, can each be wrong.
type bench struct {
	*Steady
	uptime  time.Duration
	wrong   [6]time.Duration // its own first
	remotes int              // the last so many
	keepers int              // the first so many peers go by their machines
}

func newBench(wrong [6]time.Duration) *bench {
	b := &bench{wrong: wrong}
	b.Steady = New(func() time.Time { return b.machine(0) }, func() time.Duration { return b.uptime })
	return b
}

func (b *bench) machine(i int) time.Time {
	return time.Unix(1_800_000_000, 0).Add(b.uptime + b.wrong[i])
}

func (b *bench) run(d time.Duration) {
	for end := b.uptime + d; b.uptime < end; b.Adjust() {
		b.uptime += timing.Heartbeat
		for i := 1; i < len(b.wrong); i++ {
			b.Observe(fmt.Sprint(i), Word{Wall: b.machine(i), Kept: i <= b.keepers}, i >= len(b.wrong)-b.remotes)
		}
	}
}

func (b *bench) offBy() time.Duration {
	return time.UnixMilli(int64(b.Now())).Sub(b.machine(0)) + b.wrong[0]
}

func (b *bench) expect(t *testing.T, after, wantError time.Duration) {
	t.Helper()
	b.run(after)
	if got := b.offBy(); got != wantError {
		t.Fatalf("the clock is off by %v, not %v", got, wantError)
	}
}

func TestSmallCorrectionsAreFollowedAndJumpsAreNot(t *testing.T) {
	b := newBench([6]time.Duration{})
	b.wrong[0] = 100 * time.Millisecond
	b.expect(t, time.Second, 100*time.Millisecond)
	b.wrong[0] = time.Hour
	b.expect(t, time.Hour, 100*time.Millisecond)
	b.wrong = [6]time.Duration{-time.Hour, -time.Hour, -time.Hour} // a whole region
	b.expect(t, time.Hour, 100*time.Millisecond)
}

func TestANodeThatStartsWrongTakesItsPeersTime(t *testing.T) {
	newBench([6]time.Duration{time.Hour}).expect(t, time.Second, 0)
}

func TestAJumpThatTheOtherRegionCanNotConfirmIsFollowedInTheEnd(t *testing.T) {
	b := newBench([6]time.Duration{})
	b.expect(t, time.Second, 0)
	for i := range b.wrong {
		b.wrong[i] = time.Hour
	}
	b.expect(t, patience-time.Minute, 0)
	b.expect(t, 2*time.Minute, time.Hour)
}

func TestAStepForwardInBothRegionsIsFollowedSoon(t *testing.T) {
	for _, c := range []struct {
		step, after time.Duration
		clocks      int
	}{
		{28 * time.Second, 5 * time.Second, 6},
		{time.Hour, time.Minute, 6},
		{-time.Hour, patience, 6},
		{28 * time.Second, patience, 5}, // one of the other region's has stayed
	} {
		b := newBench([6]time.Duration{})
		b.remotes = 2
		b.expect(t, time.Second, 0)
		for i := range c.clocks {
			b.wrong[i] = c.step
		}
		b.expect(t, c.after-time.Second, 0)
		b.expect(t, 5*time.Second, c.step)
		if vouched := b.Word().Vouched; vouched != (c.after < patience) {
			t.Errorf("%+v: vouched is %t", c, vouched)
		}
		b.wrong[0] += time.Hour
		b.expect(t, timing.Heartbeat, c.step)
		if vouched := b.Word().Vouched; vouched {
			t.Errorf("%+v: it vouches for a second jump", c)
		}
	}
}

// A region with a node down, or with fewer nodes, used to follow the other's wrong clocks within seconds.
func TestAStepOfTheOtherRegionAloneIsNotFollowedSoon(t *testing.T) {
	for _, own := range []time.Duration{0, time.Minute} {
		b := newBench([6]time.Duration{})
		b.remotes = 4
		b.expect(t, time.Second, 0)
		b.wrong = [6]time.Duration{own, 0, time.Minute, time.Minute, time.Minute, time.Minute}
		b.expect(t, patience-time.Minute, 0)
	}
}

func TestARegionThatStartedWrongIsPutRightAtOnce(t *testing.T) {
	b := newBench([6]time.Duration{time.Hour, time.Hour, time.Hour, time.Hour})
	b.remotes = 2
	b.expect(t, time.Second, time.Hour)
	b.wrong = [6]time.Duration{}
	b.expect(t, remembered, 0)
}

func TestALargerRegionDoesNotCarryTheOtherAhead(t *testing.T) {
	b := newBench([6]time.Duration{0, 0, time.Hour, time.Hour, time.Hour, time.Hour})
	b.remotes = 4
	b.expect(t, 2*patience, 0)
}

// CI-101.
func TestARegionKeepsOneTimeWhomeverItsNodesHearFirst(t *testing.T) {
	for _, twin := range []time.Duration{-8 * time.Hour, 8 * time.Hour} {
		b := newBench([6]time.Duration{3: twin, twin, twin})
		b.remotes = 3
		b.uptime = time.Second
		for i := 3; i < 6; i++ {
			b.Observe(fmt.Sprint(i), Word{Wall: b.machine(i)}, true)
		}
		b.Adjust()
		b.expect(t, time.Minute, 0)
	}
}

func TestOneRightClockAndTheOtherRegionOutvoteTwoThatStartedAhead(t *testing.T) {
	b := newBench([6]time.Duration{time.Hour, time.Hour})
	b.remotes = 3
	b.expect(t, time.Second, 0)
}

// ORD-401. What waited in the node's sockets makes every peer and sender look slow by the pause.
func TestAPausedNodeDoesNotStepBackByWhatWaitedForIt(t *testing.T) {
	for _, pause := range []time.Duration{12 * time.Second, 2 * patience} {
		b := newBench([6]time.Duration{})
		b.remotes = 3
		b.expect(t, time.Second, 0)
		sent := b.machine(1)
		b.uptime += pause
		for i := 1; i < 6; i++ {
			b.Observe(fmt.Sprint(i), Word{Wall: sent}, i >= 3)
		}
		b.Stamped(event.Millis(sent.UnixMilli()))
		for range 100 {
			b.uptime += timing.Heartbeat
			if b.Adjust(); b.offBy() != 0 {
				t.Fatalf("after a pause of %v the clock is off by %v", pause, b.offBy())
			}
		}
	}
}

// LOG-11. A suspension stops Uptime, so every machine seems to have stepped. Only the peers' word tells the two apart.
func TestANodeThatAloneWasSuspendedInACutTakesItsPeersTimeAtOnce(t *testing.T) {
	const step = time.Minute
	for name, c := range map[string]struct {
		keepers   int
		own, want time.Duration
	}{
		"all go by its machine's time": {5, step, step},
		"one takes it for a jump":      {4, step, 0},
		"its machine has not stepped":  {5, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench([6]time.Duration{})
			b.expect(t, time.Second, 0)
			b.wrong, b.keepers = [6]time.Duration{c.own, step, step, step, step, step}, c.keepers
			b.expect(t, time.Second, c.want)
		})
	}
}

func TestANodeDoesNotSayThatItKeepsATimeWhichItTakesForAJump(t *testing.T) {
	b := newBench([6]time.Duration{})
	if b.run(time.Second); !b.Word().Kept {
		t.Error("it doubts a right clock")
	}
	if b.wrong[0] = time.Minute; b.Word().Kept {
		t.Error("it speaks for a jump")
	}
}

func TestRivalsAreTheTimesOfTheMachineAndOfARegion(t *testing.T) {
	for wrong, rivals := range map[[6]time.Duration]bool{
		{}:                             false,
		{1: time.Hour, 5: time.Hour}:   false,
		{0: time.Hour}:                 true,
		{1: time.Hour, 2: time.Hour}:   true,
		{4: -time.Hour, 5: -time.Hour}: true,
	} {
		b := newBench([6]time.Duration{})
		b.remotes = 3
		b.expect(t, time.Second, 0)
		b.wrong = wrong
		if b.expect(t, remembered, 0); (b.Rivals() != nil) != rivals {
			t.Errorf("with clocks off by %v, the rivals are %v", wrong, b.Rivals())
		}
	}
}

func TestLatestGoesByAStepThatHasYetToBeFollowed(t *testing.T) {
	const step = 13 * time.Second
	for name, c := range map[string]struct {
		wrong       [6]time.Duration
		after, want time.Duration
	}{
		"its own, before any peer is heard": {[6]time.Duration{step}, 0, step},
		"the rest of its region":            {[6]time.Duration{0, step, step}, timing.Heartbeat, step},
		"the other region":                  {[6]time.Duration{3: step, step, step}, timing.Heartbeat, step},
		"one peer of each region":           {[6]time.Duration{1: step, 4: step}, timing.Heartbeat, 0},
		"all, backward":                     {[6]time.Duration{-step, -step, -step, -step, -step, -step}, time.Second, 0},
	} {
		b := newBench([6]time.Duration{})
		b.remotes = 3
		b.run(time.Minute)
		b.wrong = c.wrong
		b.run(c.after)
		if got := time.Duration(b.Latest()-b.Now()) * time.Millisecond; got != c.want {
			t.Errorf("after a step of %s, Latest is %v past Now, not %v", name, got, c.want)
		}
		b.wrong = [6]time.Duration{}
		if b.run(remembered); b.Latest() != b.Now() {
			t.Errorf("a step of %s has been undone, and Latest is still %d ms past Now", name, b.Latest()-b.Now())
		}
	}
}
