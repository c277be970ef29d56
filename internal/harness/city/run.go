package city

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

const (
	pingLife = "30s"
	fill     = 900 // seconds, which fill the windows
	settle   = 30  // seconds for the prices to climb from 1.0

	// The concert begins this long before the end, and its crowd keeps coming for half of that.
	concertBefore = 2 * time.Minute
	sendEvery     = 100 // ms
)

// Policy is one to try.
type Policy struct {
	Name  string
	Rules []*apiv1.Rule
}

// Trial plays one night on a cluster of its own. Each policy gets a product, and every product the same events.
type Trial struct {
	Seed     uint64
	Duration time.Duration
	Policies []Policy
	Progress io.Writer

	city    *City
	clients [2]*client.Client
	sent    uint64
}

// Outcome has the default price first, and then the policies.
type Outcome struct {
	Seed      uint64    `json:"seed,string"`
	Qualities []Quality `json:"policies"`

	city   *City
	night  Night
	prices []Prices
}

// Run takes Duration, and about two minutes more.
func (t *Trial) Run(ctx context.Context) (*Outcome, error) {
	if t.Duration <= concertBefore {
		return nil, fmt.Errorf("the duration must be over %v, for the concert", concertBefore)
	}
	dir, err := os.MkdirTemp("", "twinsurge-city-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	products, rules := t.products()
	cluster, err := local.Up(ctx, local.Config{Dir: dir, NodeFlags: []string{"--ping-life", pingLife, "--products", strings.Join(products, ",")}})
	if err != nil {
		return nil, err
	}
	defer cluster.Down()
	for r := range t.clients {
		region := event.Region(r).String()
		if t.clients[r], err = client.Dial(ctx, client.Config{URLs: cluster.URLs(region), Region: region}); err != nil {
			return nil, err
		}
		defer t.clients[r].Close()
	}
	if _, err := t.clients[event.East].PutPolicy(ctx, 0, rules); err != nil {
		return nil, err
	}
	t.city = New(t.Seed)
	night, err := t.play(ctx)
	if err != nil {
		return nil, err
	}
	return t.judge(ctx, night)
}

// products names one for each policy, in alphabetical order, and holds its rules to it.
func (t *Trial) products() (names []string, rules []*apiv1.Rule) {
	for i, p := range t.Policies {
		names = append(names, fmt.Sprintf("p%02d", i))
		for _, r := range p.Rules {
			r = proto.CloneOf(r)
			r.Product, rules = names[i], append(rules, r)
		}
	}
	return names, rules
}

func (t *Trial) play(ctx context.Context) (n Night, _ error) {
	fmt.Fprintf(t.Progress, "seed %d: filling the windows\n", t.Seed)
	now := func() event.Millis { return event.Millis(time.Now().UnixMilli()) }
	at := now().Second() - fill
	for at < now().Second() {
		var events []event.Event
		for end := min(at+10, now().Second()); at < end; at++ {
			events = append(events, t.city.Step(at, false)...)
		}
		if err := t.send(ctx, events); err != nil {
			return n, err
		}
	}
	n.From = event.Millis(at+settle) * 1000
	n.To = n.From + event.Millis(t.Duration.Truncate(time.Second).Milliseconds())
	n.Concert = n.To - event.Millis(concertBefore.Milliseconds())
	fmt.Fprintf(t.Progress, "playing until %s\n", time.UnixMilli(int64(n.To+reversedWithin)).Format(time.TimeOnly))
	for ; at <= (n.To + reversedWithin).Second(); at++ {
		events := t.city.Step(at, n.Concert.Second() <= at && at < ((n.Concert+n.To)/2).Second())
		slices.SortFunc(events, func(a, b event.Event) int { return cmp.Compare(a.Time, b.Time) })
		for len(events) > 0 {
			time.Sleep(time.Until(time.UnixMilli(int64(events[0].Time + sendEvery))))
			due, _ := slices.BinarySearchFunc(events, now(), func(e event.Event, t event.Millis) int { return cmp.Compare(e.Time, t) })
			if err := t.send(ctx, events[:due]); err != nil {
				return n, err
			}
			events = events[due:]
		}
	}
	return n, nil
}

// send has the regions take turns.
func (t *Trial) send(ctx context.Context, events []event.Event) error {
	batch := client.Batch{Source: "city", FirstSeq: t.sent}
	for product := range event.Product(1 + len(t.Policies)) {
		for _, e := range events {
			e.Cell = e.Cell.For(product)
			batch.Events = append(batch.Events, e)
		}
	}
	t.sent += uint64(len(batch.Events))
	t.clients[0], t.clients[1] = t.clients[1], t.clients[0]
	_, err := t.clients[0].Send(ctx, batch)
	return err
}

func (t *Trial) judge(ctx context.Context, n Night) (*Outcome, error) {
	out := &Outcome{Seed: t.Seed, city: t.city, night: n}
	for product, policy := range append([]Policy{{Name: "default"}}, t.Policies...) {
		prices := Prices{}
		for _, cell := range t.city.Cells {
			history, err := t.clients[0].History(ctx, cell.For(event.Product(product)), 0, n.To+reversedWithin)
			if err != nil {
				return nil, err
			}
			prices[cell] = nil
			for _, m := range history.Publications {
				from, _ := rule.TenthsOf(m.Previous)
				to, _ := rule.TenthsOf(m.Multiplier)
				prices[cell] = append(prices[cell], Change{event.Millis(m.PublishedMs), from, to})
			}
		}
		q := t.city.Measure(prices, n)
		q.Policy = policy.Name
		out.Qualities, out.prices = append(out.Qualities, q), append(out.prices, prices)
	}
	return out, nil
}
