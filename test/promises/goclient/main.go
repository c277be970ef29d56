// Goclient uses the Go client until its input ends, and prints in JSON what it sent and which promises the client broke.
//
//	goclient COUNTED_CELLS PRICED_CELLS URL...
//
// The cells are separated by commas. The scenario go_client causes the faults, and does the recount.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

// record is the program's output.
type record struct {
	Trips, Fares map[string]int // produced, by cell
	Caps         []string       // the reasons of the caps that were acknowledged
	Answers      map[string]int // by call
	Broken       [][3]string    // promise, rule and text

	mu      sync.Mutex
	highest prices
}

// prices has a multiplier for each cell.
type prices map[string]*apiv1.Multiplier

func main() {
	counted := parseCells(os.Args[1])
	priced := parseCells(os.Args[2])
	areas := strings.Split(os.Args[2], ",")
	running, stop := context.WithCancel(context.Background())
	c := must(client.Dial(running, client.Config{URLs: os.Args[3:], Region: "east"}))
	pinned := must(client.Dial(running, client.Config{URLs: os.Args[3:], Region: "east", Pinned: true}))
	mirror := must(c.Mirror(running, areas, client.MirrorOptions{}))
	r := &record{Trips: map[string]int{}, Fares: map[string]int{}, Answers: map[string]int{}, highest: prices{}}

	var workers sync.WaitGroup
	repeat := func(pause, timeout time.Duration, work func(context.Context)) {
		workers.Go(func() {
			for running.Err() == nil {
				ctx, cancel := context.WithTimeout(running, timeout)
				work(ctx)
				cancel()
				time.Sleep(pause)
			}
		})
	}
	read := func(call string, ask func(context.Context) []*apiv1.Multiplier) {
		repeat(20*time.Millisecond, 3*time.Second, func(ctx context.Context) {
			floor := r.floor()
			r.checkOrder(call, floor, ask(ctx)...)
		})
	}
	producers := map[string]*client.Producer{"free": c.NewProducer(client.ProducerConfig{}), "pinned": pinned.NewProducer(client.ProducerConfig{})}
	for name, producer := range producers {
		for range 4 {
			repeat(20*time.Millisecond, time.Second, func(ctx context.Context) { r.produce(ctx, name, producer, counted) })
		}
	}
	repeat(time.Second, 20*time.Second, func(ctx context.Context) { r.setCap(ctx, c, counted[0]) })
	read("Multiplier", func(ctx context.Context) []*apiv1.Multiplier {
		m, _ := c.Multiplier(ctx, priced[rand.IntN(len(priced))])
		return []*apiv1.Multiplier{m}
	})
	read("Multipliers", func(ctx context.Context) (all []*apiv1.Multiplier) {
		answers, _ := c.Multipliers(ctx, priced)
		for _, answer := range answers {
			all = append(all, answer.Multiplier)
		}
		return all
	})
	read("ReadArea", func(ctx context.Context) []*apiv1.Multiplier {
		answer, _ := c.ReadArea(ctx, areas, client.AreaOptions{})
		return answer.GetMultipliers()
	})
	read("Mirror", func(context.Context) []*apiv1.Multiplier {
		surges, _ := mirror.Surges()
		return surges
	})
	workers.Go(func() { r.watch(running, c) })

	must(io.Copy(io.Discard, os.Stdin))
	stop()
	workers.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for name, producer := range producers {
		if err := producer.Flush(ctx); err != nil {
			log.Fatalf("the %s producer: %v", name, err)
		}
	}
	must(0, json.NewEncoder(os.Stdout).Encode(r))
}

// produce sends trips with random fares, so that a lost one and a doubled one don't cancel out.
func (r *record) produce(ctx context.Context, name string, producer *client.Producer, cells []client.Cell) {
	events := make([]client.Event, 50)
	for i := range events {
		events[i] = client.Event{Time: client.Millis(time.Now().UnixMilli()), Cell: cells[rand.IntN(len(cells))], Kind: client.TripCompleted, Actor: 1, FareCents: rand.Uint32N(10_000)}
	}
	receipt, err := producer.Produce(ctx, events...)
	if err != nil {
		return
	}
	ack, err := receipt.Wait(ctx) // the sending goes on after ctx ends
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, event := range events {
		r.Trips[event.Cell.String()]++
		r.Fares[event.Cell.String()] += int(event.FareCents)
	}
	if err == nil {
		r.Answers[name+" "+ack.Region]++
	}
}

func (r *record) setCap(ctx context.Context, c *client.Client, cell client.Cell) {
	reason := fmt.Sprint("go client ", rand.Uint64())
	if _, err := c.SetCap(ctx, &apiv1.SetCapRequest{Max: 4, Areas: []string{cell.String()}, Reason: reason}); err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.Caps = append(r.Caps, reason)
	}
}

func (r *record) watch(ctx context.Context, c *client.Client) {
	floor := r.floor()
	for m, err := range c.Watch(ctx, 0) {
		if err != nil && ctx.Err() == nil {
			log.Fatal("the watch ended: ", err)
		}
		r.checkOrder("Watch", floor, m)
		floor = r.floor()
	}
}

// floor returns the highest publication of each cell that the client has given so far.
func (r *record) floor() prices {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.highest)
}

func (r *record) checkOrder(call string, floor prices, answers ...*apiv1.Multiplier) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range answers {
		if m == nil {
			continue
		}
		r.Answers[call]++
		if older(m, floor[m.Cell]) {
			r.Broken = append(r.Broken, [3]string{"P62", "client_went_back", fmt.Sprintf("%s gave %v after %v", call, m, floor[m.Cell])})
		}
		if older(r.highest[m.Cell], m) {
			r.highest[m.Cell] = m
		}
	}
}

func older(a, b *apiv1.Multiplier) bool {
	return a.GetEpoch() < b.GetEpoch() || a.GetEpoch() == b.GetEpoch() && a.GetVersion() < b.GetVersion()
}

func parseCells(list string) (cells []client.Cell) {
	for hex := range strings.SplitSeq(list, ",") {
		cells = append(cells, must(client.ParseCell(hex)))
	}
	return cells
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
