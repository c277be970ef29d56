package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/harness/local"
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
)

func (l *Load) crowded() bool { return l.Crowd || l.Scenario == Concert }

// scripted reports whether the run causes faults itself, and so ends when they are over.
func (r *run) scripted() bool { return r.cluster != nil && r.Scenario != Steady }

func (r *run) scheduleFrom(start time.Time) {
	after := func(d time.Duration) event.Millis { return traffic.Millis(start.Add(d)) }
	s := traffic.Schedule{Start: after(0), End: after(r.Duration), Crowd: traffic.Never}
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
		s.Changes = []traffic.RateChange{{At: after(r.FaultAt), Factor: rate / r.rate()}, {At: after(r.FaultAt + r.FaultFor), Factor: 1}}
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
	if !r.scripted() {
		return
	}
	script := map[string]func(context.Context) error{Concert: r.playConcert, LongCut: r.playCut,
		PausedOwner: r.playPausedOwner, KillNode: r.playKill, FreezeNode: r.playFreeze}[r.Scenario]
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
	added := make(chan error)
	for _, region := range []string{"east", "west"} {
		go func() { _, err := r.cluster.Add(ctx, region, 1); added <- err }()
	}
	if err := errors.Join(<-added, <-added); err != nil {
		return err
	}
	node, err := r.publisher(ctx, r.traffic.ConcertCell())
	if err != nil {
		return err
	}
	r.say("removing %s, which prices the concert", node)
	return r.cluster.Remove(ctx, node)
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
	return r.cluster.WaitReady(ctx)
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
