package backtest

import (
	"encoding/xml"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const (
	centre event.Cell   = 0x892a100d2c3ffff
	began  event.Millis = 1_801_420_200_000
)

func backtestOf(rules ...string) *Backtest {
	b := &Backtest{Cluster: new(settings.Default()), WindowsEvery: 60, OnPrices: func([]Publication) error { return nil }}
	for _, text := range rules {
		var policy apiv1.Policy
		must(0, protojson.Unmarshal([]byte(`{"rules": [`+text+`]}`), &policy))
		b.Policies = append(b.Policies, Policy{text, must(register.Book(&policy, nil, b.Cluster.ForPolicy()))})
	}
	return b
}

// recount returns a cell's windows at the end of a tick's second, of the events before the tick. Actors are below 64.
func recount(events []event.Event, tick event.Millis) (windows [3]window.Window) {
	for w, length := range window.Lengths {
		var actors [event.Kinds]uint64
		for _, e := range events {
			if e.Time < tick && e.Time.Second() > (tick-1).Second()-length {
				windows[w].ByKind[e.Kind]++
				windows[w].FareCents += uint64(e.FareCents)
				actors[e.Kind] |= 1 << e.Actor
			}
		}
		windows[w].Drivers = uint64(bits.OnesCount64(actors[event.DriverAvailable]))
		windows[w].Riders = uint64(bits.OnesCount64(actors[event.RideRequest]))
	}
	return windows
}

type key struct {
	policy int
	cell   event.Cell
}

// plainly prices every cell at every tick from a recount, and lists the windows of each minute too.
func plainly(b *Backtest, quotes map[key]board.Quote, byCell map[event.Cell][]event.Event, from, to event.Millis) (lines []string) {
	var cells []event.Cell
	for cell := range byCell {
		around := grid.Around(cell)
		cells = append(cells, around[:]...)
	}
	slices.Sort(cells)
	cells = slices.Compact(cells)
	heard := map[key]rule.Hundredths{}
	for tick := from; tick <= to; tick += board.Tick {
		inputs := make([]rule.Inputs, len(cells))
		for i, cell := range cells {
			windows := recount(byCell[cell], tick)
			for n, w := range windows {
				inputs[i].Drivers[n], inputs[i].Riders[n] = uint32(w.Drivers), uint32(w.Riders)
				inputs[i].Requests[n], inputs[i].Trips[n] = w.ByKind[event.RideRequest], w.ByKind[event.TripCompleted]
			}
			if tick%60_000 == 0 && windows != [3]window.Window{} {
				lines = append(lines, fmt.Sprint(tick, cell, windows))
			}
		}
		said := map[key]rule.Hundredths{}
		for n, policy := range b.Policies {
			for i, cell := range cells {
				terms, in, sum := policy.Book.At(tick).For(cell), &inputs[i], rule.Hundredths(0)
				for neighbour := range grid.Neighbours(cell) {
					sum += max(rule.Par, heard[key{n, neighbour}])
				}
				own := terms.Own(in)
				if own != rule.Failed && own != max(rule.Par, heard[key{n, cell}]) {
					said[key{n, cell}] = own
				}
				q, priced := quotes[key{n, cell}]
				if !priced {
					q = board.Unpublished(cell)
				}
				target, _ := terms.Target(own, rule.MeanOf(sum, 6))
				if next, moved := q.Toward(terms.Goal(q.Value, target), terms, tick-1); moved {
					quotes[key{n, cell}] = next
					lines = append(lines, fmt.Sprint(tick, cell, n, next.Previous, next.Value, terms.Label, terms.Weigh(&in.Riders), terms.Weigh(&in.Drivers), terms.Receipt(in, own, rule.MeanOf(sum, 6)).Values()))
				}
			}
		}
		for k, own := range said {
			heard[k] = own
		}
	}
	return lines
}

func TestEveryPriceAndWindowIsThatOfARecount(t *testing.T) {
	rules := []string{"", `{"target": "math.sqrt((requests_60 + trips_300) / drivers_60)", "smoothing": 0.5, "deadband": 0.2}`,
		fmt.Sprintf(`{"areas": ["%v"], "smoothing": 0.8, "step": 0.1}, {"max": 2}`, centre),
		fmt.Sprintf(`{"areas": ["%v", "%v"], "min": 1.25, "tick": 0.03, "smoothing": 0.1}`, centre, grid.Around(centre)[5]),
		fmt.Sprintf(`{"areas": ["%v"], "from_ms": %d, "until_ms": %d, "min": 3, "smoothing": 0.4, "label": "concert"}, {"smoothing": 0.4, "switchback": {"every_ms": 7100, "seed": 7,
			"arms": [{"label": "control"}, {"label": "off", "max": 1}, {"label": "trips", "target": "trips_60 / 3.0", "tick": 0.01}]}}`, grid.Around(centre)[6], began+30_100, began+50_000)}
	random := rand.New(rand.NewPCG(3, 4))
	var all []event.Event
	var want []string
	quotes := map[key]board.Quote{}
	const years = 5 * 365 * 86_400_000
	for _, from := range []event.Millis{began - years, began} {
		all = append(all, event.Event{Time: from - 1, Cell: centre, Kind: event.DriverBusy}) // so that the first tick is known
		byCell := map[event.Cell][]event.Event{centre: {all[len(all)-1]}}
		for range 400 {
			e := event.Event{Time: from + event.Millis(250+random.IntN(400)*250-random.IntN(2)+random.IntN(2)*random.IntN(250)), Cell: grid.Around(centre)[random.IntN(3)],
				Kind: []event.Kind{event.DriverAvailable, event.DriverBusy, event.TripCompleted, event.RideRequest}[min(random.IntN(7), 3)], Actor: random.Uint64N(64)}
			if e.Kind == event.TripCompleted {
				e.FareCents = random.Uint32()
			}
			byCell[e.Cell] = append(byCell[e.Cell], e)
			all = append(all, e)
		}
		want = append(want, plainly(backtestOf(rules...), quotes, byCell, from, min(from+1_050_000, began+120_000))...)
	}
	all = append(all, event.Event{Time: began + 120_000, Cell: centre, Kind: event.DriverBusy})

	var results []*Result
	for parts := 1; parts <= 3; parts++ {
		b, got := backtestOf(rules...), []string(nil)
		b.eager = parts > 1
		b.OnPrices = func(published []Publication) error {
			for _, p := range published {
				if p.Published <= began+120_000 {
					got = append(got, fmt.Sprint(p.Published, p.Cell, p.Of, p.Previous, p.Value, p.Label, p.Demand, p.Supply, p.Receipt.Values()))
				}
			}
			return nil
		}
		b.OnWindows = func(readings []Reading) error {
			for _, r := range readings {
				got = append(got, fmt.Sprint(r.End, r.Cell, r.Windows))
			}
			return nil
		}
		events := NewEvents(parts, parts == 3)
		defer events.Close()
		events.runEvents = []int{runEvents, 7, 600}[parts-1]
		w := events.Writer()
		for range 1 + parts/3 { // with keys, every event comes twice
			for _, i := range random.Perm(len(all)) {
				must(0, w.Add(&all[i], uint64(i)))
			}
		}
		must(0, w.Flush())
		results = append(results, must(b.Run(t.Context(), events)))
		for _, lines := range [][]string{got, want} { // the prices first, and then the windows
			slices.SortStableFunc(lines, func(a, b string) int { return strings.Count(a, "{") - strings.Count(b, "{") })
		}
		for i := range max(len(got), len(want)) {
			if i >= min(len(got), len(want)) || got[i] != want[i] {
				t.Fatalf("in %d parts, after %d lines:\ngot  %v\nwant %v", parts, i, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
			}
		}
		if last := results[parts-1]; !reflect.DeepEqual(last, results[0]) || last.Events != int64(len(all)) || last.Policies[1].FailedCells == 0 {
			t.Errorf("in %d parts the result is %+v, and in one %+v", parts, last, results[0])
		}
	}
}

// Riders come to an empty cell, as in docs/concepts/price.md: each adds 0.2, and takes half of that back after a minute.
func TestTheSummaryIsOfThePricesThatRequestsMet(t *testing.T) {
	events := NewEvents(2, false)
	defer events.Close()
	w := events.Writer()
	for rider, second := range []event.Millis{0, 2, 4, 6, 63} {
		must(0, w.Add(&event.Event{Time: began + 1000*second, Cell: centre, Kind: event.RideRequest, Actor: uint64(rider)}, 0))
	}
	must(0, w.Flush())
	b := backtestOf("")
	b.Policies[0].Name = "<a&b>"
	b.WarmUp = 1000
	r := must(b.Run(t.Context(), events))
	// After the warm-up the price goes to 1.4, 1.6, 1.8, 1.7, 1.6 and 1.8.
	want := Summary{"<a&b>", 5.8 / 4, 1, 1.6, 1.8, 6, 5.0 / 6, 0, nil, r.Policies[0].means, slices.Repeat([]float64{1}, 63)}
	if r.Requests != 4 || !reflect.DeepEqual(r.Policies[0], want) {
		t.Errorf("got %d requests and %+v, want %+v", r.Requests, r.Policies[0], want)
	}
	var chart struct {
		Legend []string   `xml:"text"`
		Lines  []struct{} `xml:"g>polyline"`
	}
	if err := xml.Unmarshal(r.Chart(), &chart); err != nil || len(chart.Lines) != 2 || !slices.Equal(chart.Legend, []string{"<a&b>"}) {
		t.Errorf("the chart has %+v, %v", chart, err)
	}
}

func TestThePastIsForgotten(t *testing.T) {
	w := must(newWindows(new(settings.Default())))
	defer w.Close()
	var kept []int
	for second := began.Second(); len(kept) < 4; second++ {
		w.Advance(second, second)
		for range 10 {
			w.Apply([]event.Event{{Time: second.Millis(), Cell: centre, Kind: event.RideRequest, Actor: seeded.Rand.Uint64()}})
		}
		if second%60 == 0 {
			must(0, w.save())
		}
		if (second-began.Second())%3600 == 3599 {
			size := int(w.UnsavedBytes())
			for _, piece := range w.pieces {
				size += len(piece)
			}
			kept = append(kept, size)
		}
	}
	if kept[3] > kept[0]*3/2 {
		t.Errorf("hour by hour, the past takes %v bytes", kept)
	}
}
