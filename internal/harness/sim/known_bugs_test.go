//go:build !race

package sim

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// showBug is scenario for a bug that is still open. Some seed must fail with symptom, and no seed with anything else.
// The pattern must match the whole failure, so make it say as much of the cause as it can.
// Once the bug is fixed, call scenario in its place.
func showBug(t *testing.T, id, symptom string, bend func(*shape), script func(r *run, east, west *region)) {
	bug := known.Bug(t, id)
	for seed := range uint64(3) {
		switch err := playScenario(t, seed, bend, script); {
		case err == nil:
		case isOnly(symptom, err):
			bug.Errorf("seed %d: %v", seed, err)
		default:
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func isOnly(symptom string, err error) bool {
	return regexp.MustCompile(`^(?:` + symptom + `)$`).MatchString(err.Error())
}

// A run joins a wrong answer to the failure that ended it.
func TestAMarkHidesNoOtherFailure(t *testing.T) {
	late := errors.New("a price was 2100 ms old")
	for err, want := range map[error]bool{
		late: true,
		errors.Join(errors.New("a read counted 3 of 4"), late): false,
		fmt.Errorf("panic: %w", late):                          false,
		fmt.Errorf("%w, and wrong", late):                      false,
	} {
		if got := isOnly(`a price was \d+ ms old`, err); got != want {
			t.Errorf("%q is taken for the symptom: %v", err, got)
		}
	}
}

// A price that is 10 s old, or that is withheld for 2 s, has another cause than a slow node.
const aFewSecondsLate = `a price was \d{4} ms old and windows \d{1,4} ms, and none was given for 1?\d{1,3} ms`

func TestAMovingPriceStaysFreshThoughEveryDiskIsSlow(t *testing.T) {
	slow := func(s *shape) {
		calmRegions(3, 1)(s)
		s.disk = 400 * ms
	}
	showBug(t, "PRICE-35", aFewSecondsLate, slow, func(_ *run, east, _ *region) { east.expectAMovingPriceFresh(func() {}) })
}

// As TestAPublisherThatIsShortOfCPULosesItsPrices, but no node can relieve the publisher. Each counts for a sixth of the time.
func TestAMovingPriceStaysFreshThoughEveryNodeIsShortOfCPU(t *testing.T) {
	showBug(t, "STATE-46", aFewSecondsLate, calmRegions(3, 1), func(_ *run, east, _ *region) {
		east.expectAMovingPriceFresh(func() {
			for _, n := range east.nodes {
				n.Stall(actor.State, 1700*ms)
			}
		})
	})
}

// expectAMovingPriceFresh watches a price for 20 s, and calls disturb about every 2 s.
func (g *region) expectAMovingPriceFresh(disturb func()) {
	g.run.prices = audit.NewPrices(10000) // the policy has larger steps than the default
	cells, release := g.holdStill()
	defer release()
	g.climbSlowly(cells[0])
	for range 10 {
		disturb()
		if _, price, windows, wait := g.worstAges(cells[0], 2030*ms); price >= timing.Partial {
			g.run.fail(fmt.Errorf("a price was %d ms old and windows %d ms, and none was given for %d ms", price, windows, wait))
		}
	}
}

// calmRegions have right clocks, a sound network, the default lease, and hardly any events but the script's.
func calmRegions(nodes, ranges int) func(*shape) {
	return func(s *shape) {
		s.wildClocks, s.weather, s.skew, s.sendEvery = false, world.Weather{}, 0, time.Minute
		s.local, s.far, s.disk, s.replaceAfter = ms, 40*ms, ms, time.Hour
		s.nodes, s.cluster.Ranges, s.cluster.Lease, s.cluster.MaxAge = nodes, ranges, 2*time.Second, time.Hour
	}
}

// holdStill lets the leases settle, keeps the plan as it is until release, and returns cells that the region prices.
func (g *region) holdStill() (cells []event.Cell, release func()) {
	r := g.run
	r.pass(15 * time.Second)
	centre, _ := r.border()
	return slices.DeleteFunc(around(centre, 6), func(c event.Cell) bool { return r.shape.cluster.Home(c.Zone()) != g.id }), stopCoordinator(g, 0)
}

// askEveryNode has every node asked for a price, which a frozen one answers as it wakes.
func (r *run) askEveryNode(cell event.Cell, d time.Duration) {
	for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(10 * ms) {
		for _, n := range r.nodes() {
			n.do(func() { r.readPrice(n, cell) })
		}
	}
}

// copyDisks stops a region, copies its disks and starts it again. It returns a function that starts the region on those copies.
func (g *region) copyDisks() (putBack func()) {
	var copies []diskCopy
	goBack := g.noteCopy()
	for _, n := range g.nodes {
		n.Reboot()
		copies = append(copies, n.copyDisk())
	}
	for _, n := range g.nodes {
		n.start()
	}
	return func() {
		goBack()
		g.forfeited, g.unmended = true, true
		for i, c := range copies {
			g.nodes[i].restore(c)
			g.nodes[i].start()
		}
		g.watchHistory(15 * time.Second)
	}
}
