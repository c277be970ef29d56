// Package load is the traffic of a chaos run: awkward but legal senders, and
// readers that hop over every node. It speaks plain JSON, shares no code with
// the client library, and records every call without judging any.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// Bounds on work in flight. The load is open-loop up to them, so that requests
// pile up at a frozen node, and new work is skipped beyond them.
const (
	maxSends    = 1024
	maxReads    = 2048
	maxRereads  = 64
	retryPause  = 200 * time.Millisecond
	anyRegion   = -1
	streamCount = 4
)

// A Node is where requests can go.
type Node struct {
	Name, URL string
	ReadURL   string // empty unless its read port is known
	Region    int
}

// Config describes the traffic.
type Config struct {
	Seed            uint64
	EventsPerSecond int
	MaxAge          time.Duration
	// Steer sets caps, changes the policy and declares signals, which would harm a cluster that others use.
	Steer bool
	// Products and FreeDrivers say that the cluster has record.Products, and a life for pings.
	Products, FreeDrivers bool
	// Cluster is the name that every call is addressed to, if it is known.
	Cluster string
	// Nodes lists the nodes, dead or alive, with at least one in each region.
	Nodes    func() []Node
	Recorder *record.Recorder
}

// A Load is one run's traffic.
type Load struct {
	Config
	caller
	city    city
	sources sources
	past    past
	fares   fares

	declared [len(record.DeclaredSignals)]atomic.Bool

	sends, reads, rereads slots
	work                  sync.WaitGroup

	// Every send holds its region's gate for reading, or else goes to the other.
	gates [2]sync.RWMutex
}

// New prepares the traffic that the seed stands for.
func New(config Config) *Load {
	random := rand.New(rand.NewPCG(config.Seed, 1))
	return &Load{
		Config: config, caller: newCaller(config.Recorder, config.Cluster),
		city: newCity(random, config.Products), sources: newSources(random), fares: fares{byCell: map[string]*sample{}},
		sends: make(slots, maxSends), reads: make(slots, maxReads), rereads: make(slots, maxRereads),
	}
}

// Zones lists the zones that the traffic touches.
func (l *Load) Zones() []Zone { return l.city.zones }

// Run starts new work until stop is closed, and then returns once every send is
// settled. When ctx ends, it gives up on those.
func (l *Load) Run(ctx context.Context, stop <-chan struct{}) {
	streaming, endStreams := context.WithCancel(ctx)
	for i := range uint64(streamCount) {
		l.work.Go(func() { l.watch(streaming, "", rand.New(rand.NewPCG(l.Seed, 100+i))) })
	}
	for i := 0; l.Products && i < len(record.Products); i++ {
		l.work.Go(func() { l.watch(streaming, record.Products[i], rand.New(rand.NewPCG(l.Seed, 150+uint64(i)))) })
	}
	for region := 0; l.Steer && region < len(record.Regions); region++ {
		l.work.Go(func() { l.steer(ctx, streaming, region, rand.New(rand.NewPCG(l.Seed, 200+uint64(region)))) })
	}
	l.startAreas(ctx, streaming)
	l.work.Go(func() { l.crowds(ctx, streaming) })
	if l.Steer {
		l.startSignals(ctx, streaming)
	}
	random := rand.New(rand.NewPCG(l.Seed, 2))
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			l.startSends(ctx, random)
			l.startReads(ctx, random)
		case <-stop:
			endStreams()
			l.work.Wait()
			return
		}
	}
}

const tick = 10 * time.Millisecond

// due is true about perSecond times a second, if it is asked every tick.
func due(random *rand.Rand, perSecond float64) bool {
	return random.Float64() < perSecond*tick.Seconds()
}

type slots chan struct{}

func (s slots) take() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s slots) release() { <-s }

// start runs work with randomness of its own, unless too much is in flight.
func (l *Load) start(in slots, random *rand.Rand, work func(*rand.Rand)) {
	own := rand.New(rand.NewPCG(random.Uint64(), 0))
	if in.take() {
		l.work.Go(func() {
			defer in.release()
			work(own)
		})
	}
}

// Divert has all sends go to the other region until restore is called. It returns
// when none is in flight to this one.
func (l *Load) Divert(region int) (restore func()) {
	l.gates[region].Lock()
	return l.gates[region].Unlock
}

func (l *Load) sendTo(ctx context.Context, random *rand.Rand, region int, since record.Time, send *record.Send) *record.Call {
	region = l.enterGate(region)
	defer l.gates[region].RUnlock()
	return l.send(ctx, l.pickNode(random, region), since, send)
}

func (l *Load) enterGate(preferred int) (region int) {
	for region = preferred; !l.gates[region].TryRLock(); {
		region = 1 - region
	}
	return region
}

func (l *Load) pickNode(random *rand.Rand, region int) Node {
	return pick(random, slices.DeleteFunc(slices.Clone(l.Nodes()), func(n Node) bool {
		return region != anyRegion && n.Region != region
	}))
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func upTo(random *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(most)))
}

// Sleep reports whether it slept for all of d.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// ReadFinal reads every cell from every node that answers, at one window end
// that is past everything sent, once the watermarks have passed it.
func (l *Load) ReadFinal(ctx context.Context) error {
	end := record.Now().MS()/1000*1000 + 2000
	Sleep(ctx, 3*time.Second)
	for {
		var lagging error
		var answered [2]bool
		for _, call := range l.readEverywhere(ctx, record.Read{Cells: l.city.all, WindowEndMS: end, MinWatermarkMS: end}) {
			answered[call.Region] = answered[call.Region] || call.OK()
			if call.OK() && slices.ContainsFunc(call.Read.Answers, func(c record.Cell) bool { return c.WatermarkMS < end }) {
				lagging = fmt.Errorf("%s has not drained", call.Node)
			}
		}
		if answered != [2]bool{true, true} {
			lagging = fmt.Errorf("the regions that answer are %v", answered)
		}
		if lagging == nil {
			break
		} else if !Sleep(ctx, time.Second) {
			return lagging
		}
	}
	l.readEverywhere(ctx, record.Read{Cells: l.city.all, WindowEndMS: end, MinWatermarkMS: end, Final: true})
	if l.Steer {
		l.listFinal(ctx)
	}
	l.readHistories(ctx, end)
	return nil
}

// readHistories reads each cell's from both regions, and from other nodes for as long as it isn't whole.
func (l *Load) readHistories(ctx context.Context, end int64) {
	const span, attempts = 55 * time.Minute, 20 // of the hour that a cluster keeps
	var readers errgroup.Group
	readers.SetLimit(8)
	for i, cell := range l.city.all {
		readers.Go(func() error {
			random := rand.New(rand.NewPCG(l.Seed, 300+uint64(i)))
			for region := range record.Regions {
				for range attempts {
					h := &record.History{Cell: cell, FromMS: end - span.Milliseconds(), ToMS: end}
					call := &record.Call{History: h}
					l.call(ctx, l.pickNode(random, region), call, pathOf(cell, "/multipliers", url.Values{"from_ms": {fmt.Sprint(h.FromMS)}, "to_ms": {fmt.Sprint(end)}}), nil, h)
					if call.OK() && !h.Partial {
						l.readPast(ctx, random, region, h)
						break
					} else if !Sleep(ctx, retryPause) {
						break
					}
				}
			}
			return nil
		})
	}
	_ = readers.Wait()
}

// readPast asks what was in force at, or soon after, some of a history's publications, and at the as_of_ms of some reads.
func (l *Load) readPast(ctx context.Context, random *rand.Rand, region int, h *record.History) {
	const samples = 4
	ask := func(at int64, read *record.Fare) {
		if h.FromMS <= at && at <= h.ToMS {
			past := &record.Past{Cell: h.Cell, AtMS: at, Read: read}
			l.call(ctx, l.pickNode(random, region), &record.Call{Past: past}, pathOf(h.Cell, "/multiplier", url.Values{"at_ms": {fmt.Sprint(at)}}), nil, &past.Answer)
		}
	}
	for range min(samples, len(h.Publications)) {
		ask(h.Publications[random.IntN(len(h.Publications))].PublishedMS+random.Int64N(8)*125, nil)
	}
	for _, read := range l.fares.of(h.Cell) {
		ask(read.AsOfMS, &read)
	}
}

// readEverywhere puts one read to every node: to one after another, unless there are many.
func (l *Load) readEverywhere(ctx context.Context, read record.Read) []*record.Call {
	const nodesPerReader = 16
	nodes := l.Nodes()
	calls := make([]*record.Call, len(nodes))
	var readers sync.WaitGroup
	for first := 0; first < len(nodes); first += nodesPerReader {
		readers.Go(func() {
			for i := first; i < min(first+nodesPerReader, len(nodes)); i++ {
				node := nodes[i]
				node.URL = apiv1.RegionURL(node.URL, record.Regions[node.Region]) // or the twin could answer for a region that is behind
				calls[i] = l.read(ctx, node, 0, new(read))
			}
		})
	}
	readers.Wait()
	return calls
}

// CheckUnused fails if an earlier run has left events in this seed's cells.
func (l *Load) CheckUnused(ctx context.Context) error {
	var answer struct{ Cells []record.Cell }
	var err error
	for _, node := range l.Nodes() {
		if err = l.Ask(ctx, node.URL+"/v1/cells:read", ManyCells(l.city.all), &answer); err == nil {
			break
		}
	}
	if slices.ContainsFunc(answer.Cells, func(c record.Cell) bool { return c.Totals != record.Counts{} }) {
		return fmt.Errorf("the cells of seed %d already hold events; use another seed", l.Seed)
	}
	return err
}
