package test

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

func TestTheGoClientCountsEachBatchAndPointsAtABadEvent(t *testing.T) {
	c := newCluster(t)
	// The long beat makes the batches share requests.
	sender, err := client.Dial(c.patiently(), client.Config{URLs: c.URLs(east), Pinned: true, GatherWrites: 500 * time.Millisecond, Patience: time.Minute})
	must(t, err)
	defer sender.Close()
	cell, _ := client.ParseCell(cells[0])
	events := slices.Repeat([]client.Event{{Time: client.Millis(time.Now().UnixMilli()), Cell: cell}}, 100)
	const sources, first = 20, 1<<16 - 10 // so that a batch is split between shards
	sendAll := func(length func(source int) int, check func(source int, ack client.Ack)) {
		var all sync.WaitGroup
		for i := range sources {
			all.Go(func() {
				ack, err := sender.Send(c.patiently(), client.Batch{Source: fmt.Sprint(i), FirstSeq: first, Events: events[:length(i)]})
				if err != nil {
					t.Error(err)
				}
				check(i, ack)
			})
		}
		all.Wait()
	}
	sendAll(func(i int) int { return 1 + i }, func(int, client.Ack) {})
	sendAll(func(int) int { return 15 }, func(i int, ack client.Ack) {
		if known := min(1+i, 15); ack.Duplicates != known || ack.Accepted != 15-known {
			t.Errorf("15 events, of which %d were known, got %+v", known, ack)
		}
	})

	events[42].Time -= 2 * 3600 * 1000
	_, err = sender.Send(c.patiently(), client.Batch{Source: "late", FirstSeq: first, Events: events})
	got, ok := errors.AsType[*client.Error](err)
	if !ok || got.Reason != client.TooOld || got.BadEvent == nil || *got.BadEvent != (client.BadEvent{Index: 42, Field: "time_ms", Event: events[42]}) ||
		!strings.HasPrefix(got.Message, "events[42].time_ms: ") {
		t.Errorf("got %v, %+v", err, got)
	}
}
