package quorum

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// settle returns once every disk says that the roster has been committed twice. Only a later entry carries that word.
func (w *trio) settle() {
	w.Run(time.Second)
	w.write("settled")
	w.Run(time.Second)
}

func (w *trio) freeze(long time.Duration, diaries ...*diary) {
	for _, d := range diaries {
		d.frozen = true
	}
	w.Run(long)
	for _, d := range diaries {
		d.frozen = false
		for _, deliver := range d.queued {
			deliver()
		}
		d.queued = nil
	}
}

func TestWhatEndsALife(t *testing.T) {
	const goesOn, restarted, lapsed = quorumpb.Cause_CAUSE_UNSPECIFIED, quorumpb.Cause_CAUSE_RESTARTED, quorumpb.Cause_CAUSE_LAPSED
	const brief, long = timing.Lapse - 5*time.Second, timing.Lapse + time.Second
	for _, c := range []struct {
		name   string
		want   quorumpb.Cause
		script func(*trio)
	}{
		{"one loses power for long", goesOn, func(w *trio) { w.cutPower(w.a); w.Run(long); w.start(w.a) }},
		{"one is frozen for long", goesOn, func(w *trio) { w.freeze(long, w.leader()) }},
		{"all are frozen briefly", goesOn, func(w *trio) { w.freeze(brief, w.a, w.b, w.c) }},
		{"all crash briefly", goesOn, func(w *trio) { w.crash(w.a, w.b, w.c); w.Run(brief); w.start(w.a, w.b, w.c) }},
		{"all crash when long idle", goesOn, func(w *trio) { w.Run(long); w.crash(w.a, w.b, w.c); w.start(w.a, w.b) }},
		{"two crash and one loses power", goesOn, func(w *trio) { w.crash(w.a, w.b); w.cutPower(w.c); w.start(w.a, w.b, w.c) }},
		{"two lose power beside one that runs", restarted, func(w *trio) { w.cutPower(w.a, w.b); w.start(w.a, w.b) }},
		{"all lose power", restarted, func(w *trio) { w.cutPower(w.a, w.b, w.c); w.start(w.a, w.b, w.c) }},
		{"all crash for long", lapsed, func(w *trio) { w.crash(w.a, w.b, w.c); w.Run(long); w.start(w.a, w.b, w.c) }},
		{"and their clocks are set back", lapsed, func(w *trio) { w.crash(w.a, w.b, w.c); w.Run(long); w.Skew = -long; w.start(w.a, w.b, w.c) }},
		{"all are frozen for long", lapsed, func(w *trio) { w.freeze(long, w.a, w.b, w.c) }},
		{"all are paused with their uptime", lapsed, func(w *trio) { w.Skew = long }},
		{"all are apart for long", lapsed, func(w *trio) {
			w.Lose = func(_, _ actor.Addr, _ proto.Message) bool { return true }
			w.Run(long + timing.Silence)
			w.Lose = nil
		}},
		{"two are abandoned", quorumpb.Cause_CAUSE_OVERRIDDEN, func(w *trio) { w.crash(w.a, w.b); w.c.Abandon([]string{"a", "b"}, nil) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			eachSeed(t, func(w *trio) {
				w.settle()
				first := w.leader().Life()
				if first.ID == 0 || first.Cause != quorumpb.Cause_CAUSE_FOUNDED {
					w.t.Fatalf("the first life is %v", first)
				}
				c.script(w)
				w.Run(3 * time.Second)
				w.write("after")
				w.Run(3 * time.Second)
				for _, d := range w.running() {
					if got := d.Life(); c.want == goesOn && got != first || c.want != goesOn && (got.ID == first.ID || got.Cause != c.want) {
						w.t.Errorf("%s is in life %v, after %v", d.name, got, first)
					}
				}
			})
		})
	}
}

func TestAnOverrideByAMinorityIsRememberedInLaterLives(t *testing.T) {
	w := newTrio(t, 1)
	w.strandMajority()
	w.b.Abandon([]string{"a"}, nil)
	w.c.Abandon([]string{"a"}, nil)
	if w.write("by two"); w.leader().Life().Minorities != 0 {
		t.Fatalf("two of three began life %v", w.leader().Life())
	}
	w.start(w.a)
	w.wantEverywhere("first", "by two")
	w.cutPower(w.a, w.b)
	w.Run(2 * time.Second)
	w.c.Abandon([]string{"a", "b"}, nil)
	w.write("by one")
	w.start(w.a, w.b)
	w.wantEverywhere("first", "by two", "by one")
	w.Run(time.Second)
	w.cutPower(w.a, w.b, w.c)
	w.start(w.a, w.b, w.c)
	w.write("by all")
	if life := w.leader().Life(); life.Minorities != 1 || life.Cause != quorumpb.Cause_CAUSE_RESTARTED {
		t.Fatalf("the life is %v", life)
	}
}

// The marks that are written after a power cut prove nothing about the time before it.
func TestACrashAtAnyMomentAfterAPowerCutBringsNoLifeBack(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 5 * time.Millisecond {
		w := newTrio(t, uint64(delay))
		w.settle()
		first := w.leader().Life()
		w.cutPower(w.a, w.b, w.c)
		w.start(w.a, w.b, w.c)
		w.Run(delay)
		w.crash(w.a, w.b, w.c)
		w.start(w.a, w.b, w.c)
		if w.write("after"); w.leader().Life().ID == first.ID {
			t.Fatalf("the life went on after a crash at %v", delay)
		}
	}
}

// REC-7. Either might have been restored from before it acknowledged an entry that only the third has.
func TestReplicasWhoseUptimeStoodStillWaitForTheThird(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.settle()
		w.crash(w.c)
		w.Run(5 * time.Second)
		w.Skew = timing.Lapse + time.Second
		w.Run(10 * time.Second)
		if w.a.Leader() != "" || w.b.Leader() != "" {
			w.t.Fatal("the two went on alone")
		}
		w.start(w.c)
		w.write("by all")
	})
}
