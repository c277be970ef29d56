// Package demo runs a cluster on this machine under the traffic of two cities,
// and shows what happens to the counts and a price when it is broken.
package demo

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/uber/h3-go/v4"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// Demo is a cluster with traffic. It can be broken at any time, from any
// goroutine: Cut, Heal, Kill, Start and Add are those of the cluster.
type Demo struct {
	*local.Cluster
	dir     string
	cells   []event.Cell // of both cities
	traffic *traffic
	capped  atomic.Bool
	capping sync.Mutex
	stop    func()
}

// Open starts a cluster in config.Dir, which must be new, and the traffic.
func Open(ctx context.Context, config local.Config) (*Demo, error) {
	t := &traffic{source: "demo-" + rand.Text(), sent: make(map[event.Cell]uint64), cities: [2]*city{
		event.East: newCity("New York", event.East, 40.7505, -73.9934),
		event.West: newCity("San Francisco", event.West, 37.7680, -122.3877),
	}}
	config.NodeFlags = append(slices.Clone(config.NodeFlags), "--zone-home", zoneHomes(t.cities))
	cluster, err := local.Up(ctx, config)
	if err != nil {
		return nil, err
	}
	d := &Demo{Cluster: cluster, dir: config.Dir, traffic: t, cells: slices.Concat(t.cities[0].cells, t.cities[1].cells), stop: func() {}}
	for r := range t.clients {
		region := event.Region(r).String()
		if t.clients[r], err = client.Dial(ctx, client.Config{URLs: cluster.URLs(region), Region: region, Pinned: true}); err != nil {
			d.Close()
			return nil, err
		}
	}
	for _, c := range t.clients { // the second changes nothing, and has that client learn of it
		if _, err = c.DeclareSignal(ctx, etaSignal, "count", "sum"); err == nil {
			t.eta, err = c.Signal(etaSignal)
		}
		if err != nil {
			d.Close()
			return nil, err
		}
	}
	sending, cancel := context.WithCancel(context.Background())
	var sender sync.WaitGroup
	sender.Go(func() { t.run(sending) })
	d.stop = func() { cancel(); sender.Wait() }
	return d, nil
}

// zoneHomes puts each city's zones in its own region.
func zoneHomes(cities [2]*city) string {
	var homes []string
	for _, c := range cities {
		for _, cell := range c.cells {
			homes = append(homes, fmt.Sprintf("%s=%s", cell.Zone(), c.home))
		}
	}
	slices.Sort(homes)
	return strings.Join(slices.Compact(homes), ",")
}

// Close stops the traffic and the cluster.
func (d *Demo) Close() {
	d.stop()
	for _, c := range d.traffic.clients {
		if c != nil {
			c.Close()
		}
	}
	d.Down()
}

// Stadium returns the cell where concerts are. East prices it.
func (d *Demo) Stadium() event.Cell { return d.traffic.cities[event.East].stadium() }

// Concert has a crowd leave the stadium and ask for rides, for that long.
func (d *Demo) Concert(length time.Duration) {
	d.traffic.concertEnds.Store(time.Now().Add(length).UnixMilli())
}

// Cap has the west hold the prices around the stadium down to capTo.
func (d *Demo) Cap(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, capPatience)
	defer cancel()
	d.capping.Lock()
	defer d.capping.Unlock()
	if d.capped.Load() {
		return nil // two presses set one cap
	}
	var around []string
	for _, cell := range h3.Cell(d.Stadium()).GridDisk(capRings) {
		around = append(around, cell.String())
	}
	_, err := d.traffic.clients[event.West].SetCap(ctx, &apiv1.SetCapRequest{Max: capTo, Areas: around, Reason: "a storm is coming"})
	d.capped.Store(err == nil)
	return err
}

const capTo, capRings = 1.5, 3

const capPatience = 30 * time.Second

// Lift has the west, which sets the demo's cap, end every cap that it knows.
func (d *Demo) Lift(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, capPatience)
	defer cancel()
	west := d.traffic.clients[event.West]
	caps, err := west.Caps(ctx)
	for i := 0; i < len(caps) && err == nil; i++ {
		_, err = west.LiftCap(ctx, caps[i].Id)
	}
	if err == nil {
		d.capped.Store(false)
	}
	return err
}

// Audit holds the traffic still for a moment, and fails unless both regions
// count exactly what was sent, in every cell. It waits out a cut.
func (d *Demo) Audit(ctx context.Context) (events uint64, _ error) {
	return d.traffic.audit(ctx, d.cells)
}

// Scene is the demo at one moment.
type Scene struct {
	Cut     bool
	Sent    uint64
	Regions [2]Sight // by event.Region
}

// Sight is what one region says.
type Sight struct {
	Answered bool
	Counted  uint64
	Partial  bool
	Price    *apiv1.Multiplier // of the stadium; nil if refused
	Refusal  client.Reason
	ETA      time.Duration // the mean at the stadium in the last minute
}

// Look asks both regions, and gives up on one that stays silent.
func (d *Demo) Look(ctx context.Context) Scene {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	scene := Scene{Cut: len(d.Status().CutFrom) > 0}
	var reads sync.WaitGroup
	for r, c := range d.traffic.clients {
		sight := &scene.Regions[r]
		reads.Go(func() {
			readings, err := c.Cells(ctx, d.cells, client.ReadOptions{})
			sight.Answered = err == nil
			for _, reading := range readings {
				sight.Counted += eventsIn(reading)
				sight.Partial = sight.Partial || reading.Partial
				if eta := reading.Windows[0].Signals[etaSignal]; reading.Cell == d.Stadium().String() && eta.GetCount() > 0 {
					sight.ETA = time.Duration(eta.GetSum()/int64(eta.GetCount())) * time.Second
				}
			}
		})
		reads.Go(func() {
			price, err := c.Multiplier(ctx, d.Stadium())
			sight.Price, sight.Refusal = price, client.ReasonOf(err)
		})
	}
	reads.Wait()
	scene.Sent = d.traffic.totalSent()
	return scene
}

func eventsIn(cell *apiv1.Cell) uint64 {
	t := cell.Totals
	return t.GetDriverAvailable() + t.GetDriverBusy() + t.GetRideRequest() + t.GetTripCompleted() + cell.SignalTotals[etaSignal].GetTotals().GetCount()
}
