package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestEventsForARefusedCellHoldUpNoOthers(t *testing.T) {
	const batches, size = 100, 1000
	inMadeUpTime(t, client.Config{MaxBufferedEvents: batches * size / 5, Patience: 5 * time.Second}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		cells := h3.Cell(0x862a100d7ffffff).Children(9)
		f.newCell.Store(uint64(cells[1]))
		events := slices.Repeat([]client.Event{{Time: client.Millis(time.Now().UnixMilli()), Cell: client.Cell(cells[0]), Kind: event.RideRequest, Actor: 1}}, size)
		events[size/2].Cell = client.Cell(cells[1])
		acks := make(chan client.Ack, batches)
		for i := range uint64(batches) {
			if err := c.SendAsync(ctx, client.Batch{Source: "a", FirstSeq: i * size, Events: events}, func(ack client.Ack, err error) {
				if err != nil && ctx.Err() == nil {
					t.Error(err)
				}
				acks <- ack
			}); err != nil {
				t.Fatalf("batch %d: %v", i, err)
			}
		}
		for f.stored() < batches*(size-1) && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if f.stored() != batches*(size-1) || len(acks) > 0 {
			t.Fatalf("while the cell is refused, %d events are stored and %d batches acknowledged", f.stored(), len(acks))
		}
		f.newCell.Store(0)
		for range batches {
			if ack := <-acks; ack.Accepted+ack.Duplicates != size {
				t.Errorf("an ack is %+v", ack)
			}
		}
		for seq := range uint64(batches * size) {
			if got := f.events[identity{"a", seq}]; got != events[seq%size] {
				t.Fatalf("seq %d is %+v", seq, got)
			}
		}
	})
}

// REC-28
func TestABufferOfEventsForARefusedCellHoldsUpNoOthers(t *testing.T) {
	const buffer, usual, refused = 1000, 0x892a100d2c3ffff, 0x892a100d67bffff
	ctx, f, c := dial(t, client.Config{MaxBufferedEvents: buffer})
	f.newCell.Store(refused)
	outcomes := map[string]chan error{"a": make(chan error, 1), "b": make(chan error, 1)}
	send := func(ctx context.Context, source string, cell client.Cell, n int) error {
		e := client.Event{Time: client.Millis(time.Now().UnixMilli()), Cell: cell, Kind: event.RideRequest, Actor: 1}
		return c.SendAsync(ctx, client.Batch{Source: source, Events: slices.Repeat([]client.Event{e}, n)}, func(_ client.Ack, err error) { outcomes[source] <- err })
	}
	if err := send(ctx, "a", refused, buffer); err != nil {
		t.Fatal(err)
	}
	soon, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if err := send(soon, "b", usual, 1); err != nil {
		t.Fatalf("an event for a known cell is not taken: %v", err)
	}
	if refusal, other := <-outcomes["a"], <-outcomes["b"]; client.ReasonOf(refusal) != client.Overloaded || other != nil {
		t.Errorf("the refused events ended with %v, and the other with %v", refusal, other)
	}
}
