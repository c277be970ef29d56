package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestALeapIsInDoubtUntilMostEventsBearTheNewTime(t *testing.T) {
	const start, leap event.Millis = 1_800_000_000_000, 20_000
	const forGood = time.Hour
	for name, c := range map[string]struct {
		ages []event.Millis // by the log's time, of the events that come with each entry
		want time.Duration
	}{
		"most are timely":           {[]event.Millis{0, 9000, leap}, time.Second},
		"one sender is as wrong":    {[]event.Millis{0, leap, leap}, forGood},
		"nothing is sent meanwhile": {nil, 20 * time.Minute},
	} {
		u := unseenTime{offset: start}
		d := disputes{last: start + 1}
		var now time.Duration
		for u.advance(start, start+leap, now); u.leap != nil && now < forGood; u.advance(start, start+leap+millis(now), now) {
			for _, age := range c.ages {
				d.note(u.hearEvents([]event.Span{{Summary: event.Summarize(0, []event.Event{{Time: start + leap + millis(now) - age}})}}, now))
			}
			u.lapse(&d, start+leap+millis(now))
			now += timing.Poll
		}
		if now.Truncate(time.Second) != c.want {
			t.Errorf("if %s, the doubt ends after %v, not %v", name, now, c.want)
		}
	}
}

func TestAFastUptimeConfirmsNoLeapButACorrectedClockDoes(t *testing.T) {
	const by event.Millis = 4000
	leap, clock := &leasepb.Leap{ToMs: 1}, event.Millis(1_800_000_000_000)
	var f shortfall
	seen := f.keepBehind(clock-by, clock, leap)
	for range 10_000 {
		clock += 200
		seen = f.keepBehind(seen+204, clock, leap)
	}
	if clock-seen != by {
		t.Errorf("the seen time is %d ms behind the clock, not %d", clock-seen, by)
	}
	if got := f.keepBehind(seen, clock-by, leap); got != seen {
		t.Errorf("a clock that is put right takes the seen time back by %d ms", seen-got)
	}
}
