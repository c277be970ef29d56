package client

import (
	"context"
	"testing"
	"time"
)

func TestAnOverloadedNodeIsSentLittleMoreThanItTakesAndThenAllAgain(t *testing.T) {
	const perSecond, capacity = 5000, 500
	var throttle readThrottle
	now, why := time.Now(), &Error{Reason: Overloaded}
	second := func(takes float64) (sent, taken int) {
		credit := 0.0
		for range perSecond {
			now = now.Add(time.Second / perSecond)
			if credit = min(credit+takes/perSecond, takes/10); throttle.refusal(now) != nil {
				continue
			}
			if sent++; credit < 1 {
				throttle.refused(why, now)
			} else {
				credit--
				taken++
			}
		}
		return sent, taken
	}
	for range 3 {
		second(capacity)
	}
	if sent, taken := second(capacity); sent > capacity*2 || taken < capacity*9/10 {
		t.Errorf("in the overload, %d were sent and %d taken", sent, taken)
	}
	for range 4 {
		second(2 * perSecond)
	}
	if sent, _ := second(2 * perSecond); sent < perSecond {
		t.Errorf("4 s after it, %d were sent", sent)
	}
}

func TestALaneThatStandsSendsItsNewestDeadlinesFirstAndDropsWhatIsGivenUp(t *testing.T) {
	timed, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	laneOf := func(ctx context.Context, waited time.Duration) *lane {
		l := new(lane)
		for i := range 3 {
			p := piece{delivery: &delivery{ctx: ctx}, first: i, events: maxRequestEvents, queuedAt: time.Now().Add(-waited)}
			l.pieces = append(l.pieces, p)
			l.queued += p.weight()
		}
		return l
	}
	for name, c := range map[string]struct {
		*lane
		want int
	}{"standing": {laneOf(timed, time.Minute), 2}, "moving": {laneOf(timed, -time.Minute), 0}, "with no deadlines": {laneOf(context.Background(), time.Minute), 0}} {
		if taken := c.take(); len(taken) != 1 || taken[0].first != c.want || len(c.pieces) != 2 {
			t.Errorf("a lane that is %s sent %v", name, taken)
		}
	}
	l := laneOf(timed, 0)
	if cancel(); len(l.takeAbandoned()) != 3 || l.queued != 0 {
		t.Errorf("%d pieces are still queued", len(l.pieces))
	}
}
