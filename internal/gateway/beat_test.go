package gateway

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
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
		"a full call":    {slices.Repeat([]posting{{3 * ms, onBeat, 1, 0}}, maxSharers+1), []string{"128 at 3ms", "1 at 50ms"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, left := time.Now(), make(chan string, len(c.posts))
			o := outbox{deliver: func(parcels []parcel) { left <- fmt.Sprint(len(parcels), " at ", time.Since(start)) }}
			for _, p := range c.posts {
				time.Sleep(p.at - time.Since(start))
				span := event.Span{Summary: event.Summary{Count: p.events}, Block: make([]byte, p.bytes)}
				o.post(parcel{parts: []part{{spans: []event.Span{span}}}}, p.pace, time.Now())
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
		if got := w.enter(gathered, start.Add(after)); got != want {
			t.Fatalf("writer %d has the pace %d, want %d", w.storing.Load(), got, want)
		}
	}
	for range 100 {
		enter(false, 0, atOnce)
		w.leave()
	}
	enter(true, 0, atOnce)
	enter(true, 0, withBurst)
	for range crowdSize - 3 {
		enter(false, 0, onHalfBeat)
	}
	enter(false, 0, onBeat)
	enter(true, 0, withBurst)
	for range crowdSize + 1 {
		w.leave()
	}
	enter(false, timing.Beat, onBeat) // the first after a beat
	w.leave()
	enter(false, crowdMemory, atOnce)
}

func TestPlainWritesLeaveOnTheBeatUnlessTheyAreAlone(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		n := w.nodes[event.East][0]
		took := func(source string) time.Duration {
			start := time.Now()
			if _, err := n.send(packed(source, 0, someEvents(10))); err != nil {
				t.Error(err)
			}
			return time.Since(start)
		}
		for i := range 20 {
			took(fmt.Sprint("finds the leaders ", i))
		}
		for i := range 20 {
			if d := took(fmt.Sprint("alone ", i)); d > receiptLinger {
				t.Errorf("a lone write took %v", d)
			}
		}
		for range crowdSize { // stand for writes that the log has yet to commit
			n.writers.enter(false, time.Now())
		}
		var senders sync.WaitGroup
		for i := range 40 {
			time.Sleep(3 * time.Millisecond)
			senders.Go(func() {
				wait := untilMultiple(time.Now(), timing.Beat)
				if d := took(fmt.Sprint("crowd ", i)); d < wait || d > wait+receiptLinger {
					t.Errorf("a write %v before the beat took %v", wait, d)
				}
			})
		}
		senders.Wait()
		time.Sleep(untilMultiple(time.Now(), timing.Beat) + time.Millisecond)
		start, req := time.Now(), connect.NewRequest(&apiv1.SendRequest{Batches: []*apiv1.Batch{packed("gathered", 0, someEvents(10))}})
		req.Header().Set(apiv1.GatheredHeader, "true")
		if _, err := n.client.Send(t.Context(), req); err != nil || time.Since(start) > burstLinger+receiptLinger {
			t.Errorf("a write that was gathered already got %v after %v", err, time.Since(start))
		}
		if stored := len(w.events()); stored != 810 {
			t.Errorf("%d events were stored, want 810", stored)
		}
	})
}
