package clock

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Every machine steps back an hour. The benches' clocks start that far ahead, so the error that is left tells whether it was followed.
func TestAStepBackIsFollowedAtOnceIfItLooksLikeACorrection(t *testing.T) {
	const step, none = time.Hour, time.Duration(1)
	for name, c := range map[string]struct {
		leapt, senders time.Duration
		remotes        int
		followed       bool
	}{
		"it undoes a leap":                    {step + 10*time.Second, none, 2, true},
		"it undoes a leap, in a cut":          {step, none, 0, true},
		"the senders had that time all along": {0, 0, 2, true},
		"it undoes a leap, and some are late": {step, -step / 2, 2, true},
		"nothing speaks for it":               {0, none, 2, false},
		"it is longer than the outage was":    {step / 2, none, 2, false},
		"the senders keep the old time":       {2 * step, step, 2, false},
		"the senders replay old events":       {0, -step / 2, 2, false},
		"the senders are less late than that": {0, step / 5, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench([6]time.Duration{step, step, step, step, step, step})
			b.remotes = c.remotes
			b.Leapt(event.Millis(c.leapt.Milliseconds()))
			b.expect(t, time.Minute, step)
			b.wrong = [6]time.Duration{}
			if c.senders != none {
				b.Stamped(event.Millis(b.machine(0).Add(c.senders).UnixMilli()))
			}
			want := step
			if c.followed {
				want = 0
			}
			b.expect(t, remembered, want)
		})
	}
}

func TestAStepBackThatTheOtherRegionOpposesIsNoCorrection(t *testing.T) {
	b := newBench([6]time.Duration{})
	b.remotes = 2
	b.Leapt(event.Millis(time.Hour.Milliseconds()))
	b.expect(t, time.Minute, 0)
	b.wrong = [6]time.Duration{-time.Minute, -time.Minute, -time.Minute, -time.Minute}
	b.expect(t, time.Minute, 0)
}

// stepsBack returns a bench whose logs have seen an outage of an hour, once its machines have gone back ten minutes.
func stepsBack(t *testing.T, remotes int) *bench {
	b := newBench([6]time.Duration{})
	b.remotes = remotes
	b.Leapt(event.Millis(time.Hour.Milliseconds()))
	b.expect(t, time.Minute, 0)
	for i := range b.wrong {
		b.wrong[i] = -10 * time.Minute
	}
	return b
}

// With no sender, a wrong step back after an outage gives a node the same readings as the correction of clocks that were ahead.
// So it is followed, and the node is behind its logs, but for no longer than its machine is wrong.
func TestAWrongStepBackThatLooksLikeACorrectionIsFollowedUntilItIsUndone(t *testing.T) {
	b := stepsBack(t, 2)
	b.expect(t, remembered, b.wrong[0])
	b.wrong = [6]time.Duration{}
	b.expect(t, remembered, 0)
}

func TestAWrongStepBackAfterARebootIsNotFollowed(t *testing.T) {
	bug := known.Bug(t, "LOG-30")
	b := stepsBack(t, 2)
	if b.run(remembered); b.offBy() != 0 {
		bug.Errorf("the node's time is off by %v, and so behind its logs", b.offBy())
	}
}

// The senders have since fallen silent.
func TestAWrongStepBackIsNotFollowedOnceAnEventHasBorneTheOutageOut(t *testing.T) {
	b := stepsBack(t, 2)
	wrong := b.wrong
	b.wrong = [6]time.Duration{}
	b.Stamped(b.Now())
	b.expect(t, time.Minute, 0)
	b.wrong = wrong
	b.expect(t, patience-time.Minute, 0)
}

// The machines were an hour ahead and are put right, but for that of one sender in seven. The nodes keep their time, and prices are partial.
func TestACorrectionIsDeclaredWhileOneSenderKeepsTheWrongTime(t *testing.T) {
	const step = time.Hour
	b := newBench([6]time.Duration{step, step, step, step, step, step})
	b.remotes = 2
	b.Leapt(event.Millis(step.Milliseconds()))
	if b.expect(t, time.Minute, step); b.SteppedBack() != 0 {
		t.Errorf("before any step it tells of one of %d ms", b.SteppedBack())
	}
	b.wrong = [6]time.Duration{}
	for i := range int(time.Minute / timing.Heartbeat) {
		stamp := b.machine(0)
		if i%7 == 0 {
			stamp = stamp.Add(step)
		}
		b.Stamped(event.Millis(stamp.UnixMilli()))
		b.run(timing.Heartbeat)
	}
	if off := b.offBy(); off.Milliseconds() != int64(b.SteppedBack()) {
		t.Errorf("a minute later the clock is off by %v, and tells of %d ms", off, b.SteppedBack())
	}
}

// A step forward waits, in a cut for ten minutes, and nothing is served meanwhile.
func TestAStepBackThatWasWrongEndsWhenItIsUndone(t *testing.T) {
	for _, remotes := range []int{0, 2} {
		b := stepsBack(t, remotes)
		wrong := b.wrong
		for range 10 {
			b.wrong = wrong
			b.expect(t, remembered, wrong[0])
			b.wrong = [6]time.Duration{}
			b.expect(t, timing.Heartbeat, 0)
		}
	}
}

// Otherwise a sender whose clock is right would be told for good that its events are too new.
func TestTheTimeBeforeACorrectionIsARivalForAWhile(t *testing.T) {
	b := stepsBack(t, 2)
	b.expect(t, remembered, b.wrong[0])
	if got, want := b.Rivals(), b.Now()-event.Millis(b.wrong[0].Milliseconds()); !slices.Contains(got, want) {
		t.Errorf("the rivals are %v, without %d", got, want)
	}
	if b.expect(t, patience, b.wrong[0]); b.Rivals() != nil {
		t.Errorf("the rivals are still %v", b.Rivals())
	}
}

// A phone that is late, or a source that replays a topic, sends between the live events.
func TestLateEventsDoNotHideSendersThatKeepTheOldTime(t *testing.T) {
	for _, late := range []time.Duration{10 * time.Minute, 30 * time.Minute} {
		b := stepsBack(t, 2)
		for i := range 300 {
			age := late
			if i%7 == 0 {
				age = 0
			}
			b.Stamped(b.Now() - event.Millis(age.Milliseconds()))
			b.expect(t, timing.Heartbeat, 0)
		}
	}
}

// Every machine steps 20 s ahead. Logs that followed it would serve nothing for that long once it is undone.
func TestAStepForwardIsFollowedUnlessTheSendersKeepTheOldTime(t *testing.T) {
	const step = 20 * time.Second
	for name, c := range map[string]struct {
		stamp func(i int) time.Duration // how far the ith event is past the old time
		want  time.Duration
	}{
		"all keep the old time":   {func(int) time.Duration { return 0 }, 0},
		"one has the new":         {func(i int) time.Duration { return time.Duration(i%7/6) * step }, step},
		"they replay old events":  {func(int) time.Duration { return -time.Minute }, step},
		"they drain their queues": {func(i int) time.Duration { return min(time.Duration(i)*timing.Heartbeat, step) }, step},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench([6]time.Duration{})
			b.remotes = 2
			b.expect(t, time.Minute, 0)
			b.wrong = [6]time.Duration{step, step, step, step, step, step}
			for i := range int(timing.Gone / timing.Heartbeat) {
				b.Stamped(event.Millis(b.machine(0).Add(c.stamp(i) - step).UnixMilli()))
				b.run(timing.Heartbeat)
			}
			if got := b.offBy(); got != c.want || b.Latest() != event.Millis(b.machine(0).UnixMilli()) {
				t.Errorf("the clock is off by %v, not %v, or answers aren't judged by the later time", got, c.want)
			}
			b.expect(t, timing.Gone, step) // the senders have stopped
		})
	}
}
