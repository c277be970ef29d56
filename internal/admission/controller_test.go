package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var errFull = refusal.Exhausted("intake", "full")

func TestRefusalsLeaveAtOnceUnlessTheyFlood(t *testing.T) {
	c, now := New(1, 1<<20), time.Now()
	hold := func(f Flow) time.Duration { return c.Refuse(f, errFull, Cost{Arrived: now, BodyBytes: 1000}, now) }
	for range 100 {
		if now = now.Add(10 * time.Millisecond); hold(flooder) > 0 {
			t.Fatal("one refusal of a hundred a second was held")
		}
	}
	// A client that comes straight back.
	start, refusals := now, 0
	for ; now.Sub(start) < time.Second && refusals < 1e6; refusals++ {
		now = now.Add(hold(flooder))
	}
	if cost := time.Duration(refusals) * requestCost; cost > time.Second/refusalShare {
		t.Errorf("%d refusals in a second", refusals)
	}
	if held := hold(writer); held > 0 {
		t.Errorf("another client's refusal was held for %v", held)
	}
}

func TestTheListOfTheRefusedIsShortAndKeepsTheWorst(t *testing.T) {
	var r Refusals
	now := time.Now()
	for i := range 1000 {
		r.Count(flooder.Client, "CPU", now)
		r.Count(Client(fmt.Sprint("address ", i)), "CPU", now)
	}
	if list := r.List(now); len(list) != maxRefused || list[0] != (Refused{flooder.Client, "CPU", 1000, now}) {
		t.Errorf("listed %v", list)
	}
	if list := r.List(now.Add(timing.Lately + 1)); list != nil {
		t.Errorf("later, listed %v", list)
	}
}
