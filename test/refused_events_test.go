package test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// onRequest skips a test for which CI has no time. Those of this file have quick counterparts, in client and internal/gateway.
func onRequest(t *testing.T) {
	if os.Getenv("TWINSURGE_SLOW") == "" {
		t.Skip("set TWINSURGE_SLOW to run it")
	}
}

func (c *cluster) dialEast() *client.Client {
	sender, err := client.Dial(c.patiently(), client.Config{URLs: c.URLs(east)})
	must(c.t, err)
	c.t.Cleanup(sender.Close)
	return sender
}

func shiftedRide(hex string, actor uint64, shift time.Duration) client.Event {
	cell, _ := client.ParseCell(hex)
	return client.Event{Time: client.Millis(time.Now().Add(shift).UnixMilli()), Cell: cell, Kind: client.RideRequest, Actor: actor}
}

// Each goroutine produces one event to a shared Producer, and calls Flush to learn that it is stored.
// One of the events comes from a phone whose clock is five minutes fast.
func TestFlushVouchesOnlyForStoredEvents(t *testing.T) {
	onRequest(t)
	c := newCluster(t)
	producer := c.dialEast().NewProducer(client.ProducerConfig{Linger: time.Second}) // so that they are sure to share a batch
	const senders = 20
	var produced, flushed sync.WaitGroup
	produced.Add(senders)
	outcomes := make([]error, senders)
	for i := range senders {
		flushed.Go(func() {
			e := shiftedRide(cells[i], 1, 0)
			if i == 0 {
				e = shiftedRide(cells[i], 1, 5*time.Minute)
			}
			_, err := producer.Produce(t.Context(), e)
			produced.Done()
			if produced.Wait(); err == nil {
				err = producer.Flush(t.Context())
			}
			outcomes[i] = err
		})
	}
	flushed.Wait()
	var told, lost int
	for i, err := range outcomes {
		if err == nil {
			if told++; c.totalsSoFar(cells[i]).RideRequest != 1 {
				lost++
			}
		}
	}
	if lost > 0 {
		t.Errorf("Flush returned nil to %d of %d senders, and the events of %d of those are not stored", told, senders, lost)
	}
}

// A sender that is left with a part of its sound events stored can only produce them all again.
func TestAReceiptIsNotPartlyStoredAcrossAPage(t *testing.T) {
	onRequest(t)
	c := newCluster(t)
	producer := c.dialEast().NewProducer(client.ProducerConfig{})
	produce := func(events []client.Event) error {
		receipt, err := producer.Produce(t.Context(), events...)
		if err == nil {
			_, err = receipt.Wait(c.patiently())
		}
		return err
	}
	for range 65 { // the next thousand then straddle seq 65,536
		must(t, produce(slices.Repeat([]client.Event{shiftedRide(cells[1], 1, 0)}, 1000)))
	}
	sound := slices.Repeat([]client.Event{shiftedRide(cells[0], 1, 0)}, 999)
	err := produce(append(slices.Clone(sound), shiftedRide(cells[2], 1, 5*time.Minute)))
	stored := c.totalsSoFar(cells[0]).RideRequest
	if stored != 0 && stored != 999 {
		must(t, produce(sound))
		t.Errorf("the receipt says %q, yet %d of its 999 sound events are stored; produced again, the 999 count as %d", err, stored, c.totalsSoFar(cells[0]).RideRequest)
	}
}

// One caller's source is not UTF-8, as when a name is cut to 128 bytes in the middle of a letter.
func TestASourceThatIsNotUTF8StopsNoOtherSender(t *testing.T) {
	onRequest(t)
	c := newCluster(t)
	sender := c.dialEast()
	odd := sender.NewProducer(client.ProducerConfig{Source: ("x" + strings.Repeat("é", 64))[:128]})
	var mu sync.Mutex
	var failures []error
	var all sync.WaitGroup
	const rounds, sources = 40, 32 // so that some share its log shard
	for round := range rounds {
		odd.Produce(t.Context(), shiftedRide(cells[1], 1, 0)) // it may refuse
		for i := range sources {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				if _, err := sender.Send(ctx, client.Batch{Source: fmt.Sprint("sound-", i), FirstSeq: uint64(round), Events: []client.Event{shiftedRide(cells[0], 1, 0)}}); err != nil {
					mu.Lock()
					defer mu.Unlock()
					failures = append(failures, err)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
	}
	all.Wait()
	if len(failures) > 0 {
		t.Errorf("%d of %d sound Sends to a healthy cluster got no ack in 20 s; the first: %v", len(failures), rounds*sources, failures[0])
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if err := odd.Flush(ctx); ctx.Err() != nil {
		t.Errorf("the odd source is still being retried: %v", err)
	}
}

// Every machine's time of day steps five minutes forward, as when they have been paused, and the senders' records
// bear the new time. docs/reference/edge-cases.md says that such a step costs only freshness.
func TestAStepOfTheClocksMakesNoDeadLetters(t *testing.T) {
	onRequest(t)
	p := &pipeline{broker: startBroker(t), cluster: &cluster{t: t, dir: clusterDir(t), faults: true}}
	p.launch("--zone-home", zone+"=east")
	p.producer = p.broker.client()
	p.broker.create(1, "rides", "rides.dead")
	p.connector("source", "rides", "--group", "rides")
	p.waitUntilHealthy()
	time.Sleep(5 * time.Second)
	const step, written = 5 * time.Minute, 60
	for _, node := range p.Nodes() {
		p.afflict(node.Name, faults.Faults{ClockOffset: step})
	}
	for i := range written {
		e := event{TimeMs: time.Now().Add(step).UnixMilli(), Cell: cells[0], Kind: "RIDE_REQUEST", Actor: uint64(i)}
		must(t, p.producer.ProduceSync(t.Context(), jsonRecord(e)).FirstErr())
		time.Sleep(250 * time.Millisecond)
	}
	eventually(t, "the source has read the topic", func() error {
		offsets, ends := p.broker.committed("rides", "rides")
		return unless(offsets == ends, "it is at %d of %d", offsets, ends)
	})
	if letters := p.broker.follow("rides.dead")(); len(letters) > 0 {
		t.Errorf("%d of %d sound records are dead letters, and %d are counted; the first: %s: %s",
			len(letters), written, p.totalsSoFar(cells[0]).RideRequest, header(letters[0], "reason"), header(letters[0], "message"))
	}
}
