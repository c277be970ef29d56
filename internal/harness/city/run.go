package city

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/backtest"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const (
	pingLife = 30 * time.Second

	nightBegins event.Second = 1_801_450_800 // 22:00 in New York

	fill   = 900 // seconds, which fill the windows
	settle = 30  // seconds more, before the prices are measured

	// The concert begins this long before the end, and its crowd keeps coming for half of that.
	concertBefore = 2 * time.Minute
)

// Policy is one to try.
type Policy struct {
	Name  string
	Rules []*apiv1.Rule
}

// Trial is a backtest of one night.
type Trial struct {
	Seed     uint64
	Duration time.Duration
	Policies []Policy
	Progress io.Writer
}

// Outcome has the default price first, and then the policies.
type Outcome struct {
	Seed      uint64    `json:"seed,string"`
	Qualities []Quality `json:"policies"`

	city   *City
	night  Night
	prices []Prices
}

// Run measures Duration of the night.
func (t *Trial) Run(ctx context.Context) (*Outcome, error) {
	if t.Duration <= concertBefore {
		return nil, fmt.Errorf("the duration must be over %v, for the concert", concertBefore)
	}
	test, err := t.backtest()
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(t.Progress, "playing the night of seed %d\n", t.Seed)
	out := &Outcome{Seed: t.Seed, city: New(t.Seed)}
	out.night.From = (nightBegins + fill + settle).Millis()
	out.night.To = out.night.From + event.Millis(t.Duration.Truncate(time.Second).Milliseconds())
	out.night.Concert = out.night.To - event.Millis(concertBefore.Milliseconds())
	events := backtest.NewEvents(1, false)
	defer events.Close()
	if err := out.city.play(ctx, out.night, events.Writer()); err != nil {
		return nil, err
	}
	for range test.Policies {
		prices := Prices{}
		for _, cell := range out.city.Cells {
			prices[cell] = nil
		}
		out.prices = append(out.prices, prices)
	}
	test.OnPrices = out.record
	if _, err := test.Run(ctx, events); err != nil {
		return nil, err
	}
	for i, policy := range test.Policies {
		q := out.city.Measure(out.prices[i], out.night)
		q.Policy = policy.Name
		out.Qualities = append(out.Qualities, q)
	}
	return out, nil
}

func (t *Trial) backtest() (*backtest.Backtest, error) {
	test := &backtest.Backtest{Cluster: new(settings.Default())}
	test.Cluster.PingLife = pingLife
	for _, p := range append([]Policy{{Name: "default"}}, t.Policies...) {
		policy := proto.CloneOf(&apiv1.Policy{Rules: p.Rules})
		for _, r := range policy.Rules {
			r.Product = "" // the city has only one
		}
		book, err := register.Book(policy, nil, test.Cluster.ForPolicy())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.Name, err)
		}
		test.Policies = append(test.Policies, backtest.Policy{Name: p.Name, Book: book})
	}
	return test, nil
}

func (c *City) play(ctx context.Context, n Night, w *backtest.Writer) error {
	for at := nightBegins; at <= (n.To+reversedWithin).Second() && ctx.Err() == nil; at++ {
		for _, e := range c.Step(at, n.Concert.Second() <= at && at < ((n.Concert+n.To)/2).Second()) {
			if err := w.Add(&e, 0); err != nil {
				return err
			}
		}
	}
	return cmp.Or(ctx.Err(), w.Flush())
}

// record leaves out the cells around the city, which smoothing may reach.
func (o *Outcome) record(published []backtest.Publication) error {
	for _, p := range published {
		if changes, inCity := o.prices[p.Of][p.Cell]; inCity {
			o.prices[p.Of][p.Cell] = append(changes, Change{p.Published, p.Previous, p.Value})
		}
	}
	return nil
}
