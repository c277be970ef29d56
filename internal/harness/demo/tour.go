package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// An act that hasn't shown what it says by this long after its time has failed.
const actPatience = 2 * time.Minute

// act is one part of the tour. It lasts for its share of the time, and then
// until the scene shows what its words say.
type act struct {
	words string
	share float64
	begin func(context.Context) error
	shown func(Scene) bool
}

func (d *Demo) acts(length time.Duration) []act {
	whole := func(s Scene) bool {
		east, west := s.Regions[event.East], s.Regions[event.West]
		return east.Counted > 0 && west.Counted > 0 && !east.Partial && !west.Partial && west.Price != nil
	}
	return []act{{
		words: "New York's traffic goes to east and San Francisco's to west. One batch in ten is sent to both.",
		share: 0.1, begin: surely(func() {}), shown: whole,
	}, {
		words: "A concert ends in New York. East prices the stadium, and west answers by asking east.\n" +
			"Its mean eta comes from a signal that the demo has declared, and rises with the crowd.",
		share: 0.2, begin: surely(func() { d.Concert(length*2/3 + actPatience/4) }),
		shown: func(s Scene) bool { return s.Regions[event.West].Price.GetMultiplier() >= 2 },
	}, {
		words: "A storm is coming. An operator in the west caps the stadium's price, and the east obeys at once.",
		share: 0.1, begin: d.Cap,
		shown: func(s Scene) bool { return s.Regions[event.East].Price.GetCap() != "" },
	}, {
		words: "The cap is lifted, and the price climbs again by steps.",
		share: 0.05, begin: d.Lift,
		shown: func(s Scene) bool { return s.Regions[event.East].Price.GetMultiplier() > capTo },
	}, {
		words: "The link is cut. Both regions go on counting, and say that it is partial.\n" +
			"East goes on pricing the stadium. West refuses to, rather than guess.",
		share: 0.25, begin: surely(d.Cut),
		shown: func(s Scene) bool {
			east, west := s.Regions[event.East], s.Regions[event.West]
			return east.Partial && west.Partial && east.Price.GetPartial() && west.Refusal == client.NotOwner
		},
	}, {
		words: "The link heals. Each region merges what it missed, and what both took counts once.",
		share: 0.15, begin: surely(d.Heal), shown: whole,
	}}
}

func surely(do func()) func(context.Context) error {
	return func(context.Context) error { do(); return nil }
}

// Tour tells the story of a concert, a cap and a cut in about that time, and ends
// with an audit. It fails if the cluster doesn't do as it is said to.
func (d *Demo) Tour(ctx context.Context, out io.Writer, length time.Duration) error {
	for _, a := range d.acts(length) {
		fmt.Fprintf(out, "\n%s\n\n", a.words)
		if err := d.play(ctx, out, a, time.Duration(a.share*float64(length))); err != nil {
			return err
		}
	}
	d.Concert(0)
	ctx, cancel := context.WithTimeout(ctx, actPatience)
	defer cancel()
	events, err := d.Audit(ctx)
	if err != nil {
		return fmt.Errorf("the audit failed: %w", err)
	}
	fmt.Fprintf(out, "\nWith the traffic held still: %s events sent, %[1]s counted in east, %[1]s in west.\nEach of the %s cells is exactly right in both.\n",
		count(events), count(uint64(len(d.cells))))
	return nil
}

func (d *Demo) play(ctx context.Context, out io.Writer, a act, length time.Duration) error {
	if err := a.begin(ctx); err != nil {
		return err
	}
	end := time.Now().Add(length)
	for scene := range d.scenes(ctx, out, time.Second) {
		if time.Now().After(end) && a.shown(scene) {
			return nil
		}
		if time.Since(end) > actPatience {
			return errors.New("the cluster didn't do as the demo said it would")
		}
	}
	return context.Canceled
}

// Linger invites the user to break things, and shows the scene until ctx ends
// or the cluster is taken down.
func (d *Demo) Linger(ctx context.Context, out io.Writer, program, consoleURL string) {
	fmt.Fprintf(out, `
The traffic goes on until Ctrl-C. Your turn, at %[5]s or from another terminal:

  curl %[3]s/v1/cells/%[4]s
  %[1]s status --dir %[2]s
  %[1]s policy set --target 'eta_mean_60 / 180.0' --dir %[2]s
  %[1]s cluster kill --dir %[2]s east-1
  %[1]s cluster add --dir %[2]s --region west
  %[1]s compare --dir %[2]s

`, program, d.dir, d.Node("west-1").ReadURL, d.Stadium(), consoleURL)
	for range d.scenes(ctx, out, 5*time.Second) {
	}
}

const columns = "  %-9v%-6v%11v   %-22v%-22v%-19v%-21v%v\n"

// scenes prints and yields a scene at each interval.
func (d *Demo) scenes(ctx context.Context, out io.Writer, interval time.Duration) iter.Seq[Scene] {
	return func(yield func(Scene) bool) {
		fmt.Fprintf(out, columns, "time", "link", "sent", "counted in east", "counted in west", "stadium, in east", "in west", "mean eta")
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
			case <-d.Ended():
				return
			case <-ctx.Done():
				return
			}
			s, link := d.Look(ctx), "up"
			if s.Cut {
				link = "CUT"
			}
			east, west := s.Regions[event.East], s.Regions[event.West]
			fmt.Fprintf(out, columns, time.Now().Format(time.TimeOnly), link, count(s.Sent), east.counted(), west.counted(), east.price(), west.price(), east.ETA)
			if !yield(s) {
				return
			}
		}
	}
}

func (s Sight) counted() string {
	switch {
	case !s.Answered:
		return "no answer"
	case s.Partial:
		return count(s.Counted) + " partial"
	}
	return count(s.Counted)
}

func (s Sight) price() string {
	switch {
	case s.Price == nil && s.Refusal == "":
		return "no answer"
	case s.Price == nil:
		return "refused: " + string(s.Refusal)
	case s.Price.Cap != "" && !s.Price.Partial:
		return fmt.Sprintf("×%.1f capped", s.Price.Multiplier)
	case s.Price.Partial:
		return fmt.Sprintf("×%.1f partial", s.Price.Multiplier)
	}
	return fmt.Sprintf("×%.1f", s.Price.Multiplier)
}

func count(n uint64) string { return humanize.Comma(int64(n)) }
