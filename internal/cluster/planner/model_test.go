package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
)

// region is a model of the data plane that obeys the plan blindly: it drops a
// copy as soon as it is told to. So it shows any step that the planner takes
// too early, which real nodes would hide by refusing.
type region struct {
	t         testing.TB
	cfg       Config
	rng       *rand.Rand
	now       time.Duration
	planner   *Planner
	plan      *plan.Plan
	settled   bool
	machines  map[string]*machine
	named     int
	domains   int
	label     func(*machine, int) // renames a new machine, given its number
	rates     []float64
	readRates []float64 // by range; the lease holder answers them
	noise     float64
	staggered bool          // while no move is in progress, each machine reports once an Interval, at a moment of its own
	lease     []string      // by range
	voters    [][]string    // by shard, the leader first
	copyTime  time.Duration // added to each step of a copy
	copied    int           // copies begun since the first plan
}

type machine struct {
	plan.Member
	cores              int
	busy               float64
	runDelay, slowSync time.Duration
	behind             time.Duration // how far its replicas trail the logs
	streams            int
	reads              map[int]float64 // answered so far, by range
	dead, stopping     bool
	reported           time.Duration
	following          *plan.Plan
	copies             map[int]*modelCopy
}

type modelCopy struct{ storedAt, servingAt time.Duration } // servingAt is zero on a keeper

func newRegion(t testing.TB, nodes, shards, ranges int, options ...func(*region)) *region {
	w := &region{t: t, cfg: Config{Shards: shards, Ranges: ranges, Expect: nodes}, rng: rand.New(rand.NewPCG(1, 2)),
		machines: map[string]*machine{}, rates: make([]float64, ranges), readRates: make([]float64, ranges),
		lease: make([]string, ranges), voters: make([][]string, shards)}
	for _, option := range options {
		option(w)
	}
	w.planner = New(w.cfg, 0)
	w.add(nodes)
	w.settle(time.Minute)
	w.copied = 0
	return w
}

func name(i int) string { return fmt.Sprintf("n%03d", i) }

func (w *region) add(count int) {
	for range count {
		w.named++
		m := &machine{Member: plan.Member{Name: name(w.named)}, cores: 1, copies: map[int]*modelCopy{}, reads: map[int]float64{}}
		if w.domains > 0 {
			m.Domain = fmt.Sprint("rack", w.named%w.domains)
		}
		if w.label != nil {
			w.label(m, w.named)
		}
		w.machines[m.Name] = m
	}
}

func (w *region) remove(name string) error {
	next, err := w.planner.Remove(w.plan, name, w.now)
	if err == nil {
		w.plan = next
	}
	return err
}

func (w *region) run(d time.Duration) {
	w.t.Helper()
	for end := w.now + d; w.now < end; {
		w.step()
	}
}

// settle runs until nothing is due, and returns how long that took.
func (w *region) settle(limit time.Duration) time.Duration {
	w.t.Helper()
	start := w.now
	for w.step(); !w.settled; w.step() {
		if w.now-start > limit {
			w.t.Fatalf("not settled after %v: %q", limit, Moves(w.plan))
		}
	}
	return w.now - start
}

func (w *region) step() {
	w.t.Helper()
	w.now += Pace(len(w.machines))
	for i, name := range slices.Sorted(maps.Keys(w.machines)) {
		m := w.machines[name]
		if m.dead {
			continue
		}
		if report := w.report(m); w.reportsNow(i) {
			w.planner.Observe(report, w.now)
			m.reported = w.now
		}
	}
	previous := w.plan
	w.plan, w.settled = w.planner.Next(w.plan, w.now)
	if w.plan != nil {
		w.check(previous)
		w.obey()
	}
}

func (w *region) reportsNow(machine int) bool {
	pace := Pace(len(w.machines))
	return !w.staggered || w.plan.Moving() || (int(w.now/pace)+2*machine)%int(Interval(len(w.machines))/pace) == 0
}

func (w *region) report(m *machine) Report {
	r := Report{Member: m.Member, Cores: m.cores, Busy: m.busy, Stopping: m.stopping, RunDelay: m.runDelay, SlowSync: m.slowSync, Streams: m.streams}
	if m.following != nil {
		r.Version = m.following.Version
	}
	for _, i := range slices.Sorted(maps.Keys(m.copies)) {
		c, status := m.copies[i], &apiv1.RangeCopy{Range: uint32(i), State: "fetching"}
		if w.now >= c.storedAt {
			status.CheckpointMs, status.State = 1, "catching_up"
			if c.servingAt == 0 {
				status.State = keeping
			}
		}
		if w.serves(m.Name, i) {
			status.State, status.EventsPerS = serving, w.rates[i]*(1+w.noise*(2*w.rng.Float64()-1))
			status.Watermarks = &apiv1.Watermarks{East: w.commitTime() - m.behind.Milliseconds()}
		}
		if w.lease[i] == m.Name {
			status.PublisherTerm = 1
			m.reads[i] += w.readRates[i] * Pace(len(w.machines)).Seconds()
		}
		status.Reads = uint64(m.reads[i])
		r.Ranges = append(r.Ranges, status)
	}
	for i, voters := range w.voters {
		if len(voters) > 0 && voters[0] == m.Name && w.quorate(voters) {
			r.Shards = append(r.Shards, &apiv1.ShardStatus{Shard: uint32(i), Role: leader, Voters: slices.Clone(voters), ClosedMs: w.commitTime()})
		}
	}
	return r
}

func (w *region) commitTime() int64 { return (time.Hour + w.now).Milliseconds() }

func (w *region) alive(name string) bool { return !w.machines[name].dead }

func (w *region) serves(name string, i int) bool {
	c := w.machines[name].copies[i]
	return c != nil && c.servingAt != 0 && w.now >= c.servingAt && w.alive(name)
}

func (w *region) quorate(voters []string) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voters), func(v string) bool { return !w.alive(v) })) > len(voters)
}

func (w *region) obey() {
	for _, m := range w.machines {
		if !m.dead {
			m.following = w.plan
			maps.DeleteFunc(m.copies, func(i int, _ *modelCopy) bool { return !slices.Contains(w.plan.Holders(event.Range(i)), m.Name) })
		}
	}
	for i, g := range w.plan.Ranges {
		w.obeyRange(i, g)
	}
	for i, s := range w.plan.Shards {
		w.obeyShard(i, s)
	}
}

func (w *region) obeyRange(i int, g plan.Range) {
	delay := func() time.Duration { return w.copyTime + time.Duration(100+w.rng.IntN(900))*time.Millisecond }
	for _, name := range slices.Concat(g.Replicas, g.Keepers) {
		m := w.machines[name]
		if m.dead {
			continue
		}
		if m.copies[i] == nil {
			m.copies[i] = &modelCopy{storedAt: w.now + delay()}
			w.copied++
		}
		if c := m.copies[i]; !slices.Contains(g.Replicas, name) {
			c.servingAt = 0
		} else if c.servingAt == 0 {
			c.servingAt = max(w.now, c.storedAt) + delay()
		}
	}
	if at := slices.IndexFunc(g.Replicas, func(name string) bool { return w.serves(name, i) }); at >= 0 && (w.lease[i] == "" || w.rng.IntN(2) == 0) {
		w.lease[i] = g.Replicas[at]
	}
}

// obeyShard makes at most one change of voters, adding before it removes.
func (w *region) obeyShard(i int, s plan.Shard) {
	voters := w.voters[i]
	if voters == nil {
		voters = s.Founders
	}
	if w.quorate(voters) && w.rng.IntN(3) == 0 {
		missing, extra := without(s.Nodes, voters...), without(voters, s.Nodes...)
		if at := slices.IndexFunc(missing, w.alive); at >= 0 {
			voters = union(voters, missing[at:at+1])
		} else if len(missing) == 0 && len(extra) > 0 {
			voters = without(voters, extra[0])
		}
	}
	for _, name := range slices.Concat(s.Nodes, voters) {
		if w.alive(name) && slices.Contains(voters, name) {
			voters = union([]string{name}, voters)
			break
		}
	}
	w.voters[i] = voters
}

// check holds each plan against what the machines have, before they obey it.
func (w *region) check(previous *plan.Plan) {
	w.t.Helper()
	if err := w.plan.Check(w.cfg.Shards, w.cfg.Ranges); err != nil {
		w.t.Fatal(err)
	}
	for i, g := range w.plan.Ranges {
		var stored, kept, served, stillServed int
		for _, name := range w.plan.Holders(event.Range(i)) {
			if c := w.machines[name].copies[i]; c != nil && w.now >= c.storedAt {
				kept++
			}
		}
		for name, m := range w.machines {
			if c := m.copies[i]; c != nil && w.now >= c.storedAt {
				stored++
				if w.serves(name, i) && slices.Contains(previous.Ranges[i].Replicas, name) {
					served++
				}
				// No planner can know of a death before a report is overdue.
				unmissed := c.servingAt != 0 && m.reported >= c.servingAt && w.now-m.reported <= Pace(len(w.machines))+500*time.Millisecond
				if (w.serves(name, i) || unmissed) && slices.Contains(g.Replicas, name) {
					stillServed++
				}
			}
		}
		if kept < min(stored, plan.Copies) || stillServed < min(served, replicas) {
			w.t.Fatalf("range %d %+v keeps %d of %d checkpoints and %d of %d replicas", i, g, kept, stored, stillServed, served)
		}
		if holder := w.lease[i]; holder != "" && w.serves(holder, i) && !slices.Contains(g.Replicas, holder) {
			w.t.Fatalf("range %d %+v drops %s while it publishes", i, g, holder)
		}
	}
	for i, voters := range w.voters {
		if unlisted := without(voters, w.plan.LogNodes(event.Shard(i))...); len(unlisted) > 0 {
			w.t.Fatalf("shard %d %+v drops the voters %v", i, w.plan.Shards[i], unlisted)
		}
	}
}

// shares counts each node's range replicas.
func (w *region) shares() map[string]int {
	counts := map[string]int{}
	for _, g := range w.plan.Ranges {
		for _, name := range g.Replicas {
			counts[name]++
		}
	}
	return counts
}
