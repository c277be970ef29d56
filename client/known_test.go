package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestABufferOfEventsForARefusedCellHoldsUpNoOthers(t *testing.T) {
	const buffer, usual, refused = 1000, 0x892a100d2c3ffff, 0x892a100d67bffff
	bug := known.Bug(t, "REC-28")
	ctx, f, c := dial(t, client.Config{MaxBufferedEvents: buffer})
	f.newCell.Store(refused)
	send := func(ctx context.Context, source string, cell client.Cell, n int) error {
		e := client.Event{Time: client.Millis(time.Now().UnixMilli()), Cell: cell, Kind: event.RideRequest, Actor: 1}
		return c.SendAsync(ctx, client.Batch{Source: source, Events: slices.Repeat([]client.Event{e}, n)}, func(client.Ack, error) {})
	}
	if err := send(ctx, "a", refused, buffer); err != nil {
		t.Fatal(err)
	}
	soon, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if err := send(soon, "b", usual, 1); err != nil {
		bug.Errorf("an event for a known cell is not taken: %v", err)
	}
}
