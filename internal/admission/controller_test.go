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
	hold := func(f Flow) time.Duration { return c.Refuse(f, errFull, Waste{Arrived: now, BodyBytes: 1000}, now) }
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

func TestASenderThatNeverWaitsIsRefusedBeforeItsBodyIsRead(t *testing.T) {
	const each = time.Millisecond
	c, now := New(1, 1<<20), time.Now()
	var computed time.Duration
	for range 100_000 { // ten seconds of them, and ten cores' worth
		now = now.Add(100 * time.Microsecond)
		waste := Waste{Arrived: now}
		if c.Enter(flooder, now) == nil {
			c.Leave(flooder)
			waste.Computed, computed = each, computed+each
		}
		c.Refuse(flooder, errFull, waste, now)
	}
	if computed > 650*time.Millisecond || computed < time.Second/2 {
		t.Errorf("its requests computed for %v in 10 s", computed)
	}
	for _, other := range []Flow{writer, {flooder.Client, Read}} {
		if refused := c.Enter(other, now); refused != nil {
			t.Errorf("%v: %v", other, refused)
		}
	}
	if refused := c.Enter(flooder, now.Add(longestBan)); refused != nil {
		t.Errorf("after it has stopped: %v", refused)
	}
}

func TestACrowdIsBoundedOnlyWhileTheNodeStarves(t *testing.T) {
	c := New(1, 1<<20)
	admitted := func(f Flow, arrivals int) (n int) {
		for range arrivals {
			if c.Enter(f, time.Now()) == nil {
				n++
			}
		}
		return n
	}
	c.Observe(time.Second)
	if n := admitted(flooder, 1000); n != 1000 {
		t.Fatalf("after a short stall, %d of 1000 were let in", n)
	}
	for range 10 {
		c.Observe(starvedWait)
	}
	for range 1000 {
		c.Leave(flooder)
	}
	if n := admitted(flooder, 1000); n != leastWindow {
		t.Fatalf("a starved node let in %d", n)
	}
	if n := admitted(writer, 100); n != 100 {
		t.Fatalf("and %d of another client's 100", n)
	}
	for range 100 {
		c.Leave(writer)
	}
	for range 40 {
		c.Observe(0)
	}
	if n := admitted(flooder, 1000); n != 1000 {
		t.Fatalf("four seconds later, %d of 1000 were let in", n)
	}
}

func TestAModestClientIsNotTheFirstThatANewWindowRefuses(t *testing.T) {
	c := New(1, 1<<20)
	for range 1000 {
		c.Enter(flooder, time.Now())
	}
	for range 10 {
		c.Observe(starvedWait)
	}
	for i := range 100 {
		if refused := c.Enter(writer, time.Now()); refused != nil {
			t.Fatalf("with %d in progress: %v", i, refused)
		}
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

func TestAFewLargeRequestsDoNotShutOutManySmallOnes(t *testing.T) {
	c, now := New(1, 256<<20), time.Now()
	for range leastWindow / 2 {
		c.Enter(flooder, now)
		c.Memory.Take(flooder.Client, 1<<20)
		c.Enter(writer, now)
	}
	for range starvedSamples {
		c.Observe(time.Second)
	}
	for range leastWindow / 2 {
		if refused := c.Enter(writer, now); refused != nil {
			t.Fatal(refused)
		}
	}
	if c.Enter(flooder, now) == nil {
		t.Error("another large one was let in")
	}
}
