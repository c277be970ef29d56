package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestALeapIsInDoubtUntilMostEventsBearTheNewTime(t *testing.T) {
	const start, leap event.Millis = 1_800_000_000_000, 20_000
	for name, c := range map[string]struct {
		ages []event.Millis // by the log's time, of the events that come with each entry
		want time.Duration
	}{
		"most are timely":           {[]event.Millis{0, 9000, leap}, time.Second},
		"one sender is as wrong":    {[]event.Millis{0, leap, leap}, 20 * time.Minute},
		"nothing is sent meanwhile": {nil, 20 * time.Minute},
	} {
		u := unseenTime{offset: start}
		var now time.Duration
		for u.advance(start, start+leap, now); u.leap != nil; u.advance(start, start+leap+millis(now), now) {
			for _, age := range c.ages {
				u.hearEvents([]event.Span{{Summary: event.Summarize(0, []event.Event{{Time: start + leap + millis(now) - age}})}}, now)
			}
			now += timing.Poll
		}
		if now.Truncate(time.Second) != c.want {
			t.Errorf("if %s, the doubt ends after %v, not %v", name, now, c.want)
		}
	}
}
