package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

// refusedIn returns the indexes of the events that an error lists as refused.
func refusedIn(t *testing.T, err error) (indexes []int) {
	t.Helper()
	refused, ok := errors.AsType[*client.Refused](err)
	if !ok {
		if err != nil {
			t.Errorf("got %v", err)
		}
		return nil
	}
	for _, e := range refused.Events {
		bad := e.BadEvent
		if indexes = append(indexes, bad.Index); (e.Reason == client.TooNew) != (bad.Event.Time > fakeNewest) ||
			!strings.HasPrefix(e.Message, fmt.Sprintf("events[%d].time_ms: %d is more", bad.Index, bad.Event.Time)) {
			t.Errorf("%+v got %v", bad, e)
		}
	}
	return indexes
}

func TestARefusedEventCostsOnlyItself(t *testing.T) {
	for _, every := range []int{1, 5, 200, 40_000} {
		t.Run(fmt.Sprint("one in ", every), func(t *testing.T) {
			ctx, f, c := dial(t, patient)
			const first = 65_000 // so that the batch is in pieces
			events := someEvents(40_000)
			var want []int
			for i := range events {
				if events[i].Time = []client.Millis{1, fakeNewest}[i%2]; i%every == every-1 {
					events[i].Time = []client.Millis{client.Millis(i - len(events)), client.Millis(fakeNewest + len(events) - i)}[len(want)%2]
					want = append(want, i)
				}
			}
			p := c.NewProducer(client.ProducerConfig{Source: "s", FirstSeq: first})
			ack, err := must(p.Produce(ctx, events...)).Wait(ctx)
			if got := refusedIn(t, err); !slices.Equal(got, want) || !slices.Equal(refusedIn(t, p.Flush(ctx)), want) {
				t.Errorf("%d events are given as refused, and not the %d", len(got), len(want))
			}
			if sound := len(events) - len(want); f.stored() != sound || ack.Accepted != sound || f.sends(0) > 60 {
				t.Errorf("of %d sound events %d are stored, in %d requests, with %+v", sound, f.stored(), f.sends(0), ack)
			}
			for id, e := range f.events {
				if id.seq != first+e.Actor {
					t.Fatalf("event %d has the seq %d", e.Actor, id.seq)
				}
			}
		})
	}
}

func TestEachCallerOfAProducerIsToldOfItsOwnEvents(t *testing.T) {
	ctx, f, c := dial(t, patient)
	p := c.NewProducer(client.ProducerConfig{Linger: time.Minute})
	var produced, told sync.WaitGroup
	produced.Add(20)
	for caller := range 20 {
		events := someEvents(3)
		var want []int
		if caller < 3 {
			events[caller].Time, want = -1, []int{caller}
		}
		told.Go(func() {
			receipt := must(p.Produce(ctx, events...))
			produced.Done()
			produced.Wait()
			if got := refusedIn(t, p.Flush(ctx)); len(got) != 3 {
				t.Errorf("caller %d: Flush gives %v as refused", caller, got)
			}
			if _, err := receipt.Wait(ctx); !slices.Equal(refusedIn(t, err), want) {
				t.Errorf("caller %d: its receipt gives %v", caller, err)
			}
		})
	}
	if told.Wait(); f.stored() != 57 {
		t.Errorf("%d of 57 sound events are stored", f.stored())
	}
}

// The second Flush may be that of the event's own sender.
func TestEveryFlushReportsAFailureUntilItIsDismissed(t *testing.T) {
	ctx, f, c := dial(t, patient)
	p := c.NewProducer(client.ProducerConfig{})
	must(p.Produce(ctx, client.Event{Time: -1, Cell: someCell}))
	for _, err := range []error{p.Flush(ctx), p.Flush(ctx), p.Dismiss()} {
		if client.ReasonOf(err) != client.TooOld {
			t.Errorf("got %v", err)
		}
	}
	if err := p.Flush(ctx); err != nil {
		t.Errorf("once it is dismissed, got %v", err)
	}

	must(p.Produce(ctx, client.Event{Time: -1, Cell: someCell}))
	if got := refusedIn(t, p.Flush(ctx)); !slices.Equal(got, []int{1}) {
		t.Errorf("the second event is given as %v", got)
	}
	f.each(0, func(n *fakeNode) { n.refusal.Store(new(client.Forbidden)) })
	must(p.Produce(ctx, someEvents(1)...))
	for range 2 {
		if err := p.Flush(ctx); client.ReasonOf(err) != client.Forbidden {
			t.Errorf("with an event neither stored nor listed, got %v", err)
		}
	}
}

func TestABacklogAtTheLimitOfAgeGetsAheadOfIt(t *testing.T) {
	ctx, f, c := dial(t, patient)
	events := someEvents(1000)
	for i := range events {
		events[i].Time = client.Millis(1 + i)
	}
	f.ageing.Store(10)
	_, err := c.SendEach(ctx, client.Batch{Source: "s", Events: events})
	if refused := len(refusedIn(t, err)); refused > 300 || refused+f.stored() != len(events) {
		t.Errorf("%d events are stored, and %d refused", f.stored(), refused)
	}
}

// The first attempt stores all three, and each later one finds another too old.
func TestARefusedEventSaysIfAnEarlierAttemptMayHaveStoredIt(t *testing.T) {
	for _, lost := range []int64{0, 1} {
		ctx, f, c := dial(t, client.Config{Patience: time.Hour})
		events := someEvents(3)
		events[0].Time, events[1].Time, events[2].Time = 15, 25, fakeNewest
		f.oldest.Store(10 - 10*lost)
		f.ageing.Store(10)
		f.acksToLose.Store(lost)
		p := c.NewProducer(client.ProducerConfig{})
		_, waited := must(p.Produce(ctx, events...)).Wait(ctx)
		for _, err := range []error{waited, p.Flush(ctx)} {
			refused, ok := errors.AsType[*client.Refused](err)
			if !ok || len(refused.Events) != 2 || f.stored() != int(1+2*lost) {
				t.Fatalf("with %d acks lost, %d events are stored, and it gave %v", lost, f.stored(), err)
			}
			for _, e := range refused.Events {
				if e.BadEvent.MaybeStored != (lost > 0) {
					t.Errorf("with %d acks lost, it gave %+v", lost, e.BadEvent)
				}
			}
		}
	}
}

func TestASourceThatIsNotUTF8IsRefusedAtOnce(t *testing.T) {
	ctx, _, c := dial(t, patient)
	source := ("x" + strings.Repeat("é", 64))[:128]
	_, sent := c.Send(ctx, client.Batch{Source: source, Events: someEvents(1)})
	_, produced := c.NewProducer(client.ProducerConfig{Source: source}).Produce(ctx, someEvents(1)...)
	if client.ReasonOf(sent) != client.Invalid || client.ReasonOf(produced) != client.Invalid {
		t.Errorf("got %v, and %v", sent, produced)
	}
}
