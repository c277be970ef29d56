package gateway

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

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
		for range 100 { // stand for writes that the log has yet to commit
			n.peers.Writers.Enter(false, time.Now())
		}
		var senders sync.WaitGroup
		for i := range 40 {
			time.Sleep(3 * time.Millisecond)
			senders.Go(func() {
				wait := untilBeat()
				if d := took(fmt.Sprint("crowd ", i)); d < wait || d > wait+receiptLinger {
					t.Errorf("a write %v before the beat took %v", wait, d)
				}
			})
		}
		senders.Wait()
		time.Sleep(untilBeat() + time.Millisecond)
		start, req := time.Now(), connect.NewRequest(&apiv1.SendRequest{Batches: []*apiv1.Batch{packed("gathered", 0, someEvents(10))}})
		req.Header().Set(apiv1.GatheredHeader, "true")
		if _, err := n.client.Send(t.Context(), req); err != nil || time.Since(start) > 2*time.Millisecond {
			t.Errorf("a write that was gathered already got %v after %v", err, time.Since(start))
		}
		if stored := len(w.events()); stored != 810 {
			t.Errorf("%d events were stored, want 810", stored)
		}
	})
}

func untilBeat() time.Duration { return time.Until(time.Now().Truncate(timing.Beat).Add(timing.Beat)) }
