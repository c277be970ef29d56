package forward

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAnOutboxLetsParcelsLeaveWhenTheFirstIsDue(t *testing.T) {
	const ms = time.Millisecond
	type posting struct {
		at     time.Duration
		pace   pace
		events int
		bytes  int
	}
	for name, c := range map[string]struct {
		posts []posting
		want  []string
	}{
		"alone":          {[]posting{{3 * ms, atOnce, 1, 0}, {4 * ms, atOnce, 1, 0}}, []string{"1 at 3ms", "1 at 4ms"}},
		"on the beat":    {[]posting{{3 * ms, onBeat, 1, 0}, {49 * ms, onBeat, 1, 0}, {51 * ms, onBeat, 1, 0}}, []string{"2 at 50ms", "1 at 100ms"}},
		"a few":          {[]posting{{3 * ms, onHalfBeat, 1, 0}, {26 * ms, onHalfBeat, 1, 0}}, []string{"1 at 25ms", "1 at 50ms"}},
		"plenty":         {[]posting{{3 * ms, onBeat, 1, 0}, {9 * ms, onBeat, plentyOfEvents, 0}}, []string{"2 at 25ms"}},
		"a Go client's":  {[]posting{{3 * ms, onBeat, 1, 0}, {9 * ms, withBurst, 1, 0}, {9 * ms, onBeat, 1, 0}}, []string{"3 at 10ms"}},
		"a large parcel": {[]posting{{3 * ms, onBeat, 1, 0}, {4 * ms, onBeat, 1, maxSharedBytes}}, []string{"1 at 4ms", "1 at 50ms"}},
		"a full call":    {slices.Repeat([]posting{{3 * ms, onBeat, 1, 0}}, MaxSharers+1), []string{"128 at 3ms", "1 at 50ms"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, left := time.Now(), make(chan string, len(c.posts))
			o := outbox{deliver: func(parcels []parcel) { left <- fmt.Sprint(len(parcels), " at ", time.Since(start)) }}
			for _, p := range c.posts {
				time.Sleep(p.at - time.Since(start))
				span := event.Span{Summary: event.Summary{Count: p.events}, Block: make([]byte, p.bytes)}
				o.post(parcel{parts: []Part{{Spans: []event.Span{span}}}}, p.pace, time.Now())
			}
			time.Sleep(time.Second)
			var got []string
			for len(left) > 0 {
				got = append(got, <-left)
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s: parcels left as %q, want %q", name, got, c.want)
			}
		})
	}
}

func TestOnlyACrowdOfWritersWaitsForAWholeBeat(t *testing.T) {
	var w writers
	start := time.Now()
	enter := func(gathered bool, after time.Duration, want pace) {
		t.Helper()
		if got := w.Enter(gathered, start.Add(after)); got != want {
			t.Fatalf("writer %d has the pace %d, want %d", w.storing.Load(), got, want)
		}
	}
	for range 100 {
		enter(false, 0, atOnce)
		w.Leave()
	}
	enter(true, 0, atOnce)
	enter(true, 0, withBurst)
	for range crowdSize - 3 {
		enter(false, 0, onHalfBeat)
	}
	enter(false, 0, onBeat)
	enter(true, 0, withBurst)
	for range crowdSize + 1 {
		w.Leave()
	}
	enter(false, timing.Beat, onBeat) // the first after a beat
	w.Leave()
	enter(false, crowdMemory, atOnce)
}
