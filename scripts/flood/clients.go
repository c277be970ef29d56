package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/plain"
)

// mostOpen bounds the flooder's connections, as its own machine would.
const mostOpen = 4000

// attacks are the ways to flood. Each runs until ctx ends.
var attacks = map[string]func(ctx context.Context, c *cluster, m *meter){
	// A city's events, packed.
	"packed": plainly(20_000, packed(someEvents)),
	// Equal events, of which 50,000 pack into 50 bytes.
	"equal": plainly(50_000, packed(func(n int) []event.Event { return slices.Repeat(someEvents(1), n) })),
	"json":  plainly(1000, inJSON),
	"tiny":  plainly(1, inJSON),
	"reads": plainly(1000, func(n int) func(uint64) request {
		cells := make([]string, n)
		for i := range cells {
			cells[i] = someCell().String()
		}
		body := must(json.Marshal(map[string]any{"cells": cells}))
		return func(uint64) request { return request{"/v1/cells:read", "application/json", body} }
	}),
	// Events as messages, on thirty gRPC streams. A refusal slows only the batch that met it.
	"streams": func(ctx context.Context, c *cluster, m *meter) {
		const size = 1000
		senders := make([]*plain.Client, 30)
		for i := range senders {
			senders[i] = plain.New(ctx, plain.Config{Protocol: plain.GRPCStreams, URLs: c.URLs["east"], First: i, Token: c.Flooder, TLS: c.trust()})
		}
		events := everySecond(ctx, func() []event.Event { return someEvents(size) })
		pace(ctx, *rate/size, mostOpen, func() { m.add(tally{offered: size}) }, func(i uint64) {
			patience, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if _, err := senders[int(i)%len(senders)].Send(patience, batch("flooder", i, events())); err == nil {
				m.add(tally{taken: size})
			}
		})
	},
	"go": func(ctx context.Context, c *cluster, m *meter) {
		const size = 5000
		regions := []*client.Client{c.goClient(c.Flooder, "east")}
		if *both {
			regions = append(regions, c.goClient(c.Flooder, "west"))
		}
		events := everySecond(ctx, func() []event.Event { return someEvents(size) })
		pace(ctx, *rate/size, mostOpen, func() { m.add(tally{offered: size}) }, func(i uint64) {
			if _, err := regions[int(i)%len(regions)].Send(ctx, batch("flooder", i, events())); err == nil {
				m.add(tally{taken: size})
			}
		})
	},
}

type request struct {
	path, contentType string
	body              []byte
}

// plainly floods over HTTP. prepare does the costly part of making requests of that size, once a second.
func plainly(size int, prepare func(size int) func(i uint64) request) func(context.Context, *cluster, *meter) {
	return func(ctx context.Context, c *cluster, m *meter) {
		urls, caller := c.URLs["east"], c.caller(c.Flooder)
		if *both {
			urls = slices.Concat(urls, c.URLs["west"])
		}
		maker := everySecond(ctx, func() func(uint64) request { return prepare(size) })
		pace(ctx, *rate/float64(size), mostOpen, func() {}, func(i uint64) {
			m.add(tally{offered: size})
			r := maker()(i)
			if _, err := caller.call(urls[int(i)%len(urls)]+r.path, r.contentType, r.body); err == nil {
				m.add(tally{taken: size})
			}
		})
	}
}

func packed(events func(int) []event.Event) func(int) func(uint64) request {
	return func(size int) func(uint64) request {
		block := event.NewSpan("flooder", 0, events(size)).Block
		return func(i uint64) request {
			b := batch("flooder", i, nil)
			return request{"/twinsurge.v1.Surge/Send", "application/proto",
				must(proto.Marshal(&apiv1.SendRequest{Batches: []*apiv1.Batch{{Source: b.Source, FirstSeq: b.FirstSeq, Packed: block}}}))}
		}
	}
}

func inJSON(size int) func(uint64) request { return jsonFrom("flooder", size) }

func jsonFrom(sender string, size int) func(uint64) request {
	var list []string
	for _, e := range someEvents(size) {
		list = append(list, fmt.Sprintf(`{"time_ms":%d,"cell":"%v","kind":"DRIVER_AVAILABLE","actor":%d}`, e.Time, e.Cell, e.Actor))
	}
	events := strings.Join(list, ",")
	return func(i uint64) request {
		return request{"/v1/events", "application/json",
			fmt.Appendf(nil, `{"batches":[{"source":"%s-%d","first_seq":%d,"events":[%s]}]}`, sender, i%16, i/16*uint64(size), events)}
	}
}

// batch gives each of a sender's batches a page of seqs to itself, and so a shard at random.
func batch(sender string, i uint64, events []event.Event) client.Batch {
	return client.Batch{Source: sender, FirstSeq: i << event.PageBits, Events: events}
}

// someCell returns one of the 117,649 cells of a zone.
func someCell() event.Cell {
	cell := uint64(0x892a1000003ffff)
	for digit := range 6 {
		cell |= rand.Uint64N(7) << (18 + 3*digit)
	}
	return event.Cell(cell)
}

func someEvents(n int) []event.Event {
	events, now := make([]event.Event, n), event.Millis(time.Now().UnixMilli())
	for i := range events {
		events[i] = event.Event{Time: now - rand.N[event.Millis](1000), Cell: someCell(), Kind: rand.N(event.TripCompleted), Actor: rand.Uint64N(1 << 40)}
	}
	return events
}

// beOrdinary sends and reads until ctx ends.
func (c *cluster) beOrdinary(ctx context.Context, m *meter) {
	const perSecond = 60
	var running sync.WaitGroup
	defer running.Wait()
	each := func(call func(i uint64, start time.Time)) {
		running.Go(func() { pace(ctx, perSecond, mostOpen, func() {}, func(i uint64) { call(i, time.Now()) }) })
	}
	urls, caller := slices.Concat(c.URLs["east"], c.URLs["west"]), c.caller(c.Ordinary)
	each(func(i uint64, start time.Time) {
		r := jsonFrom("plain", 10)(i)
		_, err := caller.call(urls[int(i)%len(urls)]+r.path, r.contentType, r.body)
		m.note(tally{plainAcks: []time.Duration{time.Since(start)}}, err)
	})
	each(func(i uint64, start time.Time) {
		var cell struct {
			Partial   bool
			Watermark int64 `json:"watermark_ms,string"`
		}
		body, err := caller.call(urls[int(i)%len(urls)]+"/v1/cells/"+someCell().String(), "", nil)
		if err == nil {
			err = json.Unmarshal(body, &cell)
		}
		t := tally{reads: []time.Duration{time.Since(start)}, oldest: time.Since(time.UnixMilli(cell.Watermark)).Round(time.Millisecond)}
		if cell.Partial {
			t.partial = 1
		}
		m.note(t, err)
	})
	for region := range c.URLs {
		sender := c.goClient(c.Ordinary, region)
		each(func(i uint64, start time.Time) {
			patience, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			_, err := sender.Send(patience, batch(region, i, someEvents(int(*ordinary/perSecond))))
			m.note(tally{goAcks: []time.Duration{time.Since(start)}}, err)
		})
	}
}

// problems returns what an operator would be told.
func (c *cluster) problems() (all []string) {
	var status struct{ Problems []struct{ What string } }
	body, err := c.caller(c.Ordinary).call(c.URLs["east"][0]+"/v1/status", "", nil)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	if err != nil {
		return []string{err.Error()}
	}
	for _, p := range status.Problems {
		all = append(all, p.What)
	}
	return all
}

// pace starts calls at a rate, whatever becomes of them, and waits for them once ctx ends.
// It calls due for each, and leaves out those that would make more than limit at once.
func pace(ctx context.Context, perSecond float64, limit int64, due func(), call func(i uint64)) {
	var open atomic.Int64
	var calls sync.WaitGroup
	defer calls.Wait()
	for i, start := uint64(0), time.Now(); ctx.Err() == nil; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(float64(i) / perSecond * float64(time.Second)))))
		if due(); open.Load() < limit {
			open.Add(1)
			calls.Go(func() {
				defer open.Add(-1)
				call(i)
			})
		}
	}
}

// everySecond returns a function that gives the latest thing made, so that events stay recent.
func everySecond[T any](ctx context.Context, build func() T) func() T {
	var latest atomic.Pointer[T]
	latest.Store(new(build()))
	go pace(ctx, 1, 1, func() {}, func(uint64) { latest.Store(new(build())) })
	return func() T { return *latest.Load() }
}

func (c *cluster) goClient(token, region string) *client.Client {
	return must(client.Dial(context.Background(), client.Config{URLs: c.URLs[region], Pinned: true, Token: token, TLS: c.trust()}))
}

// caller is a plain HTTP client with a token.
type caller struct {
	*http.Client
	token string
}

func (c *cluster) caller(token string) caller {
	var dialer net.Dialer
	if token == c.Flooder {
		dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(*from)}
	}
	return caller{&http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: c.trust(), MaxIdleConnsPerHost: mostOpen}}, token}
}

// call posts body, or gets if there is none.
func (c caller) call(url, contentType string, body []byte) ([]byte, error) {
	req := must(http.NewRequest(http.MethodGet, url, bytes.NewReader(body)))
	if req.Header.Set("Authorization", "Bearer "+c.token); body != nil {
		req.Method = http.MethodPost
		req.Header.Set("Content-Type", contentType)
	}
	res, err := c.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	answer, err := io.ReadAll(res.Body)
	if err == nil && res.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", res.Status, bytes.TrimSpace(answer))
	}
	return answer, err
}
