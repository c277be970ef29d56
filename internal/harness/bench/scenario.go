package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/operator"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const (
	// overloadFactor multiplies the rate of the fill. That waits for each ack, and
	// so finds only about half of what the cluster can take; a gate checks that
	// the load came to three times what was taken.
	overloadFactor = 8
	frozenLeases   = 4
	slowSync       = 100 * time.Millisecond
	// recoveryWatch is how long a run goes on after an overload: the time allowed, and enough to see that it held.
	recoveryWatch = recoveryAllowed + worstOf
	// patience bounds a wait for the cluster to drain, or to move a node's share.
	patience = 20 * time.Minute
	// servedSample cells miss one of 128 ranges about once in twenty runs.
	servedSample = 1000
)

func (l *Load) crowded() bool { return l.Crowd || l.Scenario == Concert || l.Scenario == Stadium }

// calm reports whether the scenario has no fault, or one that lasts the whole run.
func (l *Load) calm() bool {
	return slices.Contains([]string{Steady, Rush, Large, SlowHosts, Stragglers}, l.Scenario)
}

// scripted reports whether the run causes faults itself, and so ends when they are over.
func (r *run) scripted() bool {
	return r.cluster != nil && !r.calm() || r.impatient()
}

func (r *run) scheduleFrom(start time.Time) {
	after := func(d time.Duration) event.Millis { return traffic.Millis(start.Add(d)) }
	s := traffic.Schedule{Start: after(0), End: after(r.Duration), Crowd: traffic.Never, Changes: slices.Clip(r.traffic.Schedule().Changes)}
	if r.scripted() {
		s.End = traffic.Never
	}
	if r.crowded() {
		s.Crowd = after(r.FaultAt)
	}
	for i, factor := range r.Steps {
		s.Changes = append(s.Changes, traffic.RateChange{At: after(r.Duration * time.Duration(i) / time.Duration(len(r.Steps))), Factor: factor})
	}
	if r.Scenario == PausedOwner {
		rate := cmp.Or(r.Overload, overloadFactor*max(r.rate(), r.record.FillRate))
		s.Changes = append(s.Changes, traffic.RateChange{At: after(r.FaultAt), Factor: rate / r.rate()}, traffic.RateChange{At: after(r.FaultAt + r.FaultFor), Factor: 1})
		r.say("the overload will be %.0f events/s", rate)
	}
	r.meter.startAt(start)
	r.traffic.Reschedule(s)
}

// play causes the scenario's faults, if the cluster is the run's own, and sets the end.
func (r *run) play(ctx context.Context) {
	if r.crowded() && r.Part == 0 {
		cell := r.traffic.ConcertCell()
		node, err := r.publisher(ctx, cell)
		r.say("the concert is in cell %s, priced by %s", cell, cmp.Or(node, fmt.Sprint(err)))
	}
	if r.Scenario == SlowHosts {
		r.countRefusedReads(ctx)
	}
	if r.Scenario == Stragglers {
		r.playStragglers(ctx)
	}
	if !r.scripted() {
		return
	}
	script := map[string]func(context.Context) error{Concert: r.playConcert, Stadium: r.playConcert, LongCut: r.playCut, KillDomain: r.playKillDomain, Overload: r.playOverload, Flood: r.playFlood, Growth: r.playGrowth,
		PausedOwner: r.playPausedOwner, KillNode: r.playKill, FreezeNode: r.playFreeze, KillRegion: r.playKillRegion}[r.Scenario]
	if sleepUntil(ctx, r.start().Add(r.FaultAt)) {
		if err := script(ctx); err != nil && ctx.Err() == nil {
			r.fail("the scenario stopped: %v", err)
		}
	}
	s := *r.traffic.Schedule()
	slots := (max(r.Duration, time.Since(r.start())+slotLength) + slotLength - 1) / slotLength
	s.End = traffic.Millis(r.start().Add(slots * slotLength))
	r.traffic.Reschedule(s)
}

// publisher returns the node that prices a cell of the east.
func (r *run) publisher(ctx context.Context, cell event.Cell) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	m, err := r.pinned[event.East].Multiplier(ctx, cell)
	return m.GetOwnerNode(), err
}

// victim returns the publisher of a cell that is both watched and audited.
func (r *run) victim(ctx context.Context) (string, error) {
	return r.publisher(ctx, r.traffic.ProbersOf(0)[0].Watched[0])
}

// fault keeps something wrong for so long.
func (r *run) fault(ctx context.Context, what string, length time.Duration, cause, undo func() error) error {
	r.say("%s for %v", what, length)
	began := time.Now()
	if err := cause(); err != nil {
		return err
	}
	sleepUntil(ctx, began.Add(length))
	r.note(func(record *Record) { record.Fault = Span{traffic.Millis(began), traffic.Millis(time.Now())} })
	r.say("no longer %s", what)
	return undo()
}

func (r *run) playConcert(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r.say("the crowd arrives; adding a node to each region")
	if err := r.timed("adding", &r.record.Add, func() error {
		added := make(chan error)
		for _, region := range []string{"east", "west"} {
			go func() { _, err := r.cluster.Add(ctx, region, 1); added <- err }()
		}
		return errors.Join(<-added, <-added)
	}); err != nil {
		return err
	}
	node, err := r.publisher(ctx, r.traffic.ConcertCell())
	if err != nil {
		return err
	}
	r.say("removing %s, which prices the concert", node)
	return r.timed("removing", &r.record.Remove, func() error { return r.cluster.Remove(ctx, node) })
}

// timed records how long something takes.
func (r *run) timed(what string, into *time.Duration, do func() error) error {
	began := time.Now()
	err := do()
	took := time.Since(began).Round(100 * time.Millisecond)
	r.note(func(*Record) { *into = took })
	r.say("%s took %v", what, took)
	return err
}

func (r *run) playCut(ctx context.Context) error {
	err := r.fault(ctx, "cutting the link", r.FaultFor, func() error { r.cluster.Cut(); return nil }, func() error { r.cluster.Heal(); return nil })
	r.awaitLevel(ctx, levelFor, patience)
	return err
}

func (r *run) playKill(ctx context.Context) error {
	node, err := r.victim(ctx)
	if err != nil {
		return err
	}
	kill := func() error { r.processes.sample(r.cluster); return r.cluster.Kill(node) }
	if err := r.fault(ctx, "keeping "+node+" dead", r.FaultFor, kill, func() error { return r.cluster.Start(node) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = r.timed("its return", &r.record.Restart, func() error { return r.cluster.WaitReady(ctx) })
	sleepUntil(ctx, time.Now().Add(2*worstOf)) // while leases and leaders go back to it
	return err
}

func (r *run) playKillRegion(ctx context.Context) error {
	each := func(do func(node string) error) (err error) {
		for _, n := range r.cluster.Nodes() {
			if n.Region == event.East.String() {
				err = errors.Join(err, do(n.Name))
			}
		}
		return err
	}
	kill := func() error { r.processes.sample(r.cluster); return each(r.cluster.Kill) }
	if err := r.fault(ctx, "keeping the east dead", r.FaultFor, kill, func() error { return each(r.cluster.Start) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := r.timed("serving every cell", &r.record.Restart, func() error { return r.awaitServed(ctx, event.East) }); err != nil {
		return err
	}
	return r.cluster.WaitReady(ctx)
}

// awaitServed returns once a region has answered a read of cells from all over, and then one of their multipliers.
func (r *run) awaitServed(ctx context.Context, region event.Region) error {
	var cells []event.Cell
	for seen := map[event.Cell]bool{}; len(seen) < servedSample && len(seen) < r.traffic.Cells/4; {
		if cell := r.traffic.Popular(region, rand.Uint64()); !seen[cell] {
			seen[cell], cells = true, append(cells, cell)
		}
	}
	return operator.Poll(ctx, nil, func() (string, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Second) // the client would otherwise back off for longer
		defer cancel()
		if _, err := r.pinned[region].Cells(ctx, cells, client.ReadOptions{}); err != nil {
			return err.Error(), nil
		}
		prices, err := r.pinned[region].Multipliers(ctx, cells)
		if err != nil || slices.ContainsFunc(prices, func(p client.Price) bool { return p.Err != nil }) {
			return "some multipliers are missing", nil
		}
		return "", nil
	})
}

func (r *run) playFreeze(ctx context.Context) error {
	err := r.freezeOwner(ctx, r.FaultFor)
	sleepUntil(ctx, time.Now().Add(worstOf))
	return err
}

func (r *run) freezeOwner(ctx context.Context, length time.Duration) error {
	node, err := r.victim(ctx)
	if err != nil {
		return err
	}
	return r.fault(ctx, "freezing "+node, length, func() error { return r.cluster.Stop(node) }, func() error { return r.cluster.Continue(node) })
}

// playPausedOwner slows another node's disk for as long as the overload lasts,
// so that while the owner is frozen no commit can go around the slow disk.
func (r *run) playPausedOwner(ctx context.Context) error {
	owner, err := r.victim(ctx)
	if err != nil {
		return err
	}
	nodes := r.cluster.Nodes()
	slow := nodes[slices.IndexFunc(nodes, func(n local.Node) bool { return n.Name != owner })]
	disk, over := faults.Control(slow.FaultsFile), r.start().Add(r.FaultAt+r.FaultFor)
	r.say("overloading, and slowing the disk of %s", slow.Name)
	limited, cancel := context.WithDeadline(ctx, over)
	defer cancel()
	err = errors.Join(disk.Update(func(f *faults.Faults) { f.SyncDelay = slowSync }), disk.Await(limited, faults.DiskSlowed))
	if sleepUntil(ctx, time.Now().Add(r.FaultFor/6)) && err == nil {
		err = r.freezeOwner(ctx, frozenLeases*settings.Default().Lease)
	}
	sleepUntil(ctx, over)
	err = errors.Join(err, disk.Update(func(f *faults.Faults) { f.SyncDelay = 0 }))
	r.say("the overload is over")
	sleepUntil(ctx, over.Add(recoveryWatch))
	return err
}
