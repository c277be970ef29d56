package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/operator"
)

const (
	dialTimeout = time.Minute
	// notice is how far ahead the schedule is changed, so that no source has passed the change.
	notice = time.Second
	// settleLimit ends the wait for a cluster that never gets level; the figures then show it.
	settleLimit = 5 * time.Minute
	// ackLimit is how long after the end a batch may still be retried.
	ackLimit = 3 * time.Minute
	// maxNotes bounds each list of things that went wrong.
	maxNotes = 100
)

// run is one machine's part, in progress.
type run struct {
	Config
	traffic *traffic.Traffic
	cluster *local.Cluster // nil if it is remote
	hosts   []int          // in slow-hosts, the cores that have a node and a neighbour
	meter   meter
	began   time.Time

	senders [2][]*client.Client // as an application would have them: they fail over
	pinned  [2]*client.Client   // for reads that are checked, and for resends that must reach that region
	reading [2][]*client.Client // for the load's reads
	probing [2][]way            // what the probes are sent by
	away    [2]way              // what resends are sent by that must reach that region
	dialled [2]atomic.Int64     // plain clients, which take the nodes in turn

	rush rush

	tasks       sync.WaitGroup // everything that sends or times
	filling     sync.WaitGroup // sources that haven't caught up with the clock
	acked       atomic.Uint64
	lag         atomic.Int64  // the age of the watermark last read
	doubting    atomic.Int64  // watchers that have yet to see their region level again
	phase       atomic.Value  // in words
	unsettled   sync.Once     // reports the first batch that failed
	refusals    sync.Map      // the kinds that have been reported
	latestBurst atomic.Uint64 // its cell
	processes   processes

	mu     sync.Mutex
	record Record
	// The overload scenario's load by slot, and the batches that it has given up on.
	paces          []pace
	unsettledTicks map[unsettledTick]bool
}

// Run plays one machine's part.
func Run(ctx context.Context, cfg Config) (*Record, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	r := &run{Config: cfg, began: time.Now(), unsettledTicks: map[unsettledTick]bool{}}
	var err error
	from := cmp.Or(cfg.rampStart(), r.began).Add(-cfg.Fill)
	if r.traffic, err = traffic.New(cfg.spec(from)); err != nil {
		return nil, err
	}
	r.record = Record{Version: recordVersion, Part: cfg.Part, Load: cfg.Load, From: r.traffic.From, Skipped: map[int][]traffic.Ticks{}}
	r.say("%s at scale %g, seed %d", cfg.Scenario, cfg.Scale, cfg.Seed)
	if !cfg.remote() {
		remove, err := r.startCluster(ctx)
		if err != nil {
			return nil, err
		}
		defer remove()
	}
	r.record.Load.ReadPort = r.usesReadPort()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	if err := r.announce(ctx); err != nil {
		return nil, err
	}
	if err := r.putPolicy(ctx); err != nil {
		return nil, err
	}
	if r.measure(ctx); ctx.Err() == nil {
		r.conclude(ctx)
	}
	return &r.record, ctx.Err()
}

func (r *run) putPolicy(ctx context.Context) error {
	if len(r.Rules) == 0 || r.Part != 0 {
		return nil
	}
	policy, err := r.pinned[event.East].Policy(ctx)
	if err == nil {
		_, err = r.pinned[event.East].PutPolicy(ctx, policy.Version, r.Rules)
	}
	return err
}

func (r *run) startCluster(ctx context.Context) (remove func(), err error) {
	if r.Scenario == SlowHosts {
		if err := r.chooseHosts(ctx); err != nil {
			return nil, err
		}
	}
	ownCores := r.hosts
	if r.Scenario == Stragglers && r.NodeCores != "" {
		if ownCores, err = parseCores(r.NodeCores); err != nil {
			return nil, err
		}
	}
	if r.Scenario == Flood && r.NodeCores != "" {
		cores, err := parseCores(r.NodeCores)
		if err != nil {
			return nil, err
		}
		r.record.NodeCores = len(cores)
	}
	dir, err := os.MkdirTemp(r.Dir, "twinsurge-bench-")
	if err != nil {
		return nil, err
	}
	r.say("starting a cluster in %s", dir)
	r.cluster, err = local.Up(ctx, r.inDomains(local.Config{Dir: dir, Binary: r.Binary, Nodes: r.Nodes, NodeFlags: r.nodeFlags(),
		NodeCores: r.NodeCores, OwnCores: ownCores, JoinCores: r.JoinCores, Faults: r.Scenario == PausedOwner, Progress: r.waiting}))
	if err != nil {
		return nil, err
	}
	r.URLs = [2][]string{r.cluster.URLs("east"), r.cluster.URLs("west")}
	r.ReadURLs = readURLs(r.cluster.Nodes())
	return func() {
		if r.cluster.Down(); !r.Keep {
			os.RemoveAll(dir)
		}
	}, nil
}

func (r *run) products() event.Products { return r.pinned[event.East].Grid().Products }

// connect makes the clients, which last until ctx ends.
func (r *run) connect(ctx context.Context) (err error) {
	buffered := 1 << 21
	if r.impatient() { // room for all that is due in giveUpAfter
		buffered <<= 4
	}
	dial := func(region event.Region, pinned bool) (c *client.Client) {
		limited, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		if err == nil {
			c, err = client.Dial(limited, client.Config{URLs: r.URLs[region], Region: region.String(), Pinned: pinned,
				Token: r.Token, TLS: r.TLS, MaxBufferedEvents: max(1<<16, buffered/r.Clients), Retrying: r.noteRefusal(region)})
		}
		if err == nil {
			context.AfterFunc(ctx, c.Close)
		}
		if err == nil && r.Signals > 0 {
			_, err = c.FreshGrid(limited)
		}
		return c
	}
	r.pinned = [2]*client.Client{dial(event.East, true), dial(event.West, true)}
	if err == nil && len(r.Products) > 0 && !slices.Equal(slices.Sorted(slices.Values(r.products())), slices.Sorted(slices.Values(r.Products))) {
		return fmt.Errorf("the cluster's products are %q, not %q", r.products(), r.Products)
	}
	if err == nil {
		err = r.declareSignals(ctx)
	}
	for _, p := range r.traffic.ProbersOf(r.Part) {
		for range r.Clients {
			r.senders[p.Region] = append(r.senders[p.Region], dial(p.Region, false))
		}
		for range r.ownReadingClients() {
			r.reading[p.Region] = append(r.reading[p.Region], dial(p.Region, !r.Unpinned))
		}
		if r.reading[p.Region] == nil {
			r.reading[p.Region] = []*client.Client{r.pinned[p.Region]}
		}
		for _, c := range r.senders[p.Region] {
			r.probing[p.Region] = append(r.probing[p.Region], r.wayIn(ctx, p.Region, c))
		}
	}
	for region, c := range r.pinned {
		r.away[region] = r.wayIn(ctx, event.Region(region), c)
	}
	return err
}

// measure fills the windows, plays the scenario, and waits for the last answers.
func (r *run) measure(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var observers sync.WaitGroup
	defer observers.Wait()
	defer cancel()
	r.phase.Store("filling")
	observers.Go(func() { r.showProgress(ctx) })
	observers.Go(func() { r.monitor(ctx) })
	observers.Go(func() { r.timeWaking(ctx) })
	r.scheduleRamp(r.rampStart())
	if !r.StartAt.IsZero() {
		r.scheduleFrom(r.StartAt)
	}
	r.startSources(ctx)
	if r.StartAt.IsZero() {
		r.filling.Wait()
		r.scheduleRamp(time.Now().Add(notice))
	} else {
		sleepUntil(ctx, r.StartAt.Add(-r.Settle-r.Ramp)) // reads would only slow the fill
	}
	dismiss := r.startNeighbours(ctx)
	r.startReaders(ctx)
	r.startWatchers(ctx)
	if r.Ramp > 0 {
		r.phase.Store("ramping")
		sleepUntil(ctx, time.Now().Add(r.Ramp))
	}
	r.phase.Store("settling")
	if r.StartAt.IsZero() {
		r.awaitLevel(ctx, r.Settle, settleLimit)
		r.scheduleFrom(time.Now().Add(2 * notice).Truncate(time.Second))
	}
	r.startProbes(ctx)
	r.startStreams(ctx)

	sleepUntil(ctx, r.start())
	r.phase.Store("measuring")
	cpu := ownCPU()
	r.play(ctx)
	sleepUntil(ctx, r.end())
	r.record.SenderCPU = ownCPU() - cpu
	dismiss()
	r.phase.Store("finishing")
	limit := time.AfterFunc(ackLimit, cancel)
	defer limit.Stop()
	r.tasks.Wait()
	limit.Reset(patience)
	r.resendUnsettled(ctx)
	r.record.Schedule, r.record.Slots = *r.traffic.Schedule(), r.meter.export(r.end())
}

func (r *run) start() time.Time { return traffic.Time(r.traffic.Schedule().Start) }
func (r *run) end() time.Time   { return traffic.Time(r.traffic.Schedule().End) }

func (r *run) region(region event.Region) operator.Region {
	return operator.Region{URLs: r.URLs[region], HTTP: r.HTTP}
}

// note changes the record.
func (r *run) note(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// violate records a wrong answer.
func (r *run) violate(format string, args ...any) {
	r.list(&r.record.Violations, "WRONG: ", format, args)
}

// fail records that the run isn't going as planned.
func (r *run) fail(format string, args ...any) { r.list(&r.record.Failures, "FAILED: ", format, args) }

func (r *run) list(notes *[]string, prefix, format string, args []any) {
	r.note(func(*Record) {
		if len(*notes) < maxNotes {
			*notes = append(*notes, fmt.Sprintf(format, args...))
			r.say(prefix+format, args...)
		}
	})
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%4.0fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) showProgress(ctx context.Context) {
	for before := r.acked.Load(); sleepUntil(ctx, time.Now().Add(slotLength)); {
		acked, lately := r.acked.Load(), time.Now().Add(-slotLength/2)
		line := fmt.Sprintf("%-10s %9.0f events/s", r.phase.Load(), float64(acked-before)/slotLength.Seconds())
		if lag := r.lag.Load(); lag > 0 {
			line += fmt.Sprintf("   watermark %d ms old", lag)
		}
		for _, name := range []metric{ackTime, readTime, freshFar, priceTime, senderLag} {
			if p99 := r.meter.recent(name, lately); p99 > 0 {
				line += fmt.Sprintf("   %s p99 %.0f ms", name, milliseconds(p99))
			}
		}
		r.say("%s", line)
		before = acked
	}
}

// sleepUntil reports false if ctx ended first.
func sleepUntil(ctx context.Context, t time.Time) bool {
	if wait := time.Until(t); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// awaitTurn waits until something is due, and reports whether it is still part of the run.
func (r *run) awaitTurn(ctx context.Context, due time.Time) bool {
	return due.Before(r.end()) && sleepUntil(ctx, due) && due.Before(r.end())
}
