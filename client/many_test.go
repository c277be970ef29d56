package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

// The buffer holds a small part of the batches, and one of them is larger than all of it and crosses a page.
func TestEachOfManyBatchesGetsItsOwnAck(t *testing.T) {
	t.Parallel()
	ctx, _, c := dial(t, client.Config{MaxBufferedEvents: 300})
	one := []client.Event{{Time: client.Millis(time.Now().UnixMilli()), Cell: 0x892a100d2c3ffff, Actor: 1, Kind: client.RideRequest}}
	batches := make([]client.Batch, 700)
	for i := range batches {
		batches[i] = client.Batch{Source: fmt.Sprint("id/", i), Events: slices.Repeat(one, 1+i%3)}
	}
	batches[350].FirstSeq, batches[350].Events = 1<<16-10, slices.Repeat(one, 1000)
	var answered sync.WaitGroup
	answered.Add(len(batches))
	if err := c.SendManyAsync(ctx, batches, func(i int, ack client.Ack, err error) {
		defer answered.Done()
		if err != nil || ack.Accepted != len(batches[i].Events) {
			t.Errorf("batch %d of %d events: %+v, %v", i, len(batches[i].Events), ack, err)
		}
	}); err != nil {
		t.Fatal(err)
	}
	answered.Wait()
}
