package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// writer schedules the store's commits, one at a time. Each takes all that is
// ready: this node's own cuts when a round is due, and whatever has been fetched.
type writer struct {
	busy      bool
	roundAt   time.Duration
	lastRound time.Duration // when it began
	lastCut   time.Duration // the same, extra rounds included
	hurryAt   time.Duration // the earliest time for an extra round
	flushAt   time.Duration // when finished transfers stop waiting for the others; zero if none has
	sweepAt   time.Duration // the earliest time for the next sweep, so that reads of what the last one found unused can finish
	cramped   bool          // a copy waits for room, so upkeep and sweeps don't wait for a round
	slow      bool          // the last round took so long that the next does no upkeep
	scrubbing bool
	storing   int64 // fetched bytes in the running commit
}

// job is one commit. While it runs, only its goroutine touches it.
type job struct {
	store   *store
	pieces  []stagedPiece
	entries []*entry
	pinned  []*Manifest
	sweep   bool
	upkeep  bool
	effort  effort // of that
	giveWay func()
	err     error
}

// entry is one range's part in a job: a cut of live, or else a fetched manifest.
type entry struct {
	holding  *holding // for the actor only
	live     Live
	floor    *Manifest // a cut below this isn't saved
	base     *Manifest // the floor if that is sound, and otherwise empty
	cut      Cut
	names    *registerpb.Numbers
	manifest *Manifest
	set      bool
	err      error
}

func (c *Manager) write() {
	w := &c.writer
	if w.busy {
		return
	}
	round := c.due(w.roundAt)
	hurry := slices.ContainsFunc(c.holdings, func(h *holding) bool { return h.hurry && h.advancing() }) && c.due(w.hurryAt)
	sweep := (round || w.cramped) && c.due(w.sweepAt)
	if !round && !hurry && !sweep && !c.flushDue() {
		return
	}
	j, start := c.gather(round, hurry, sweep), c.env.Uptime()
	w.busy, w.flushAt = true, 0
	if sweep {
		w.sweepAt, w.cramped = start+c.cfg.Interval/5, false
		c.loan.sweeps--
	}
	if round {
		w.lastRound, w.roundAt = start, start+c.untilTurn()
	}
	if round || hurry {
		w.lastCut, w.hurryAt = start, start+c.cfg.Interval/5
	}
	c.background(j.run, func() {
		w.busy, w.storing = false, 0
		c.finish(j)
		c.yieldRoom()
		if round {
			w.slow = c.env.Uptime()-start > c.cfg.Interval/3
			c.scrub()
		}
	})
	c.fetch() // there is room again
}

// untilTurn returns the time from a round that starts now to the next.
//
// Members take turns by the time of day, evenly spaced. So a range's replicas checkpoint at different
// times, and a round that an overload slows has seconds to spare. A node that is out of turn
// finds its way back by shorter waits, never a longer one. A wrong clock loses only the spacing.
func (c *Manager) untilTurn() time.Duration {
	spare := c.cfg.Interval / 15 // so that even one node's round may be slower than its last
	period, self, members := c.cfg.Interval-spare, c.env.Self(), c.view.Local.Members
	place := slices.IndexFunc(members, func(m plan.Member) bool { return m.Name == self.Node })
	// The twin's turns fall between ours, in case they share a machine.
	turn := period * time.Duration(2*place+int(self.Region)) / time.Duration(2*max(len(members), 1))
	late := (time.Duration(c.env.Now())*time.Millisecond - turn + spare) % period
	return period - min(max(late-spare, 0), period/2)
}

// flushDue gathers finished transfers into few commits.
func (c *Manager) flushDue() bool {
	var finished, running bool
	for _, h := range c.holdings {
		if t := h.transfer; t != nil {
			finished, running = finished || t.done(), running || !t.done()
		}
	}
	if finished && c.writer.flushAt == 0 {
		c.writer.flushAt = c.env.Uptime() + c.patience
	}
	return c.fetcher.size >= stagedBytes || finished && (!running || c.due(c.writer.flushAt))
}

func (c *Manager) gather(round, hurry, sweep bool) *job {
	j := &job{store: c.store, pieces: c.fetcher.staged, sweep: sweep, upkeep: (round || sweep) && !c.writer.slow,
		effort: effortFor(c.unclaimed(), c.cfg.DiskReserve)}
	j.effort.joins = c.cfg.LowOnInodes != nil && c.cfg.LowOnInodes()
	if !round { // upkeep in haste stays clear of the room without which the logs would stop
		j.effort.bytes = min(j.effort.bytes, c.unclaimed()-c.cfg.DiskReserve/12)
	}
	// A commit between rounds can wait until the next round is near, unless a rebuild waits for it.
	until := c.writer.roundAt - c.patience
	urgent := round || slices.ContainsFunc(c.holdings, func(h *holding) bool { return h.stuck.rebuiltFrom != 0 })
	j.giveWay = c.cfg.Background.While(func() bool { return !urgent && c.env.Uptime() < until })
	c.writer.storing, c.fetcher.staged, c.fetcher.size = c.fetcher.size, nil, 0
	for _, h := range c.holdings {
		if h.pinned != nil {
			j.pinned = append(j.pinned, h.pinned)
		}
		if t := h.transfer; t != nil && t.done() {
			h.transfer = nil
			if h.improvedBy(t.manifest) {
				h.inCommit, j.entries = true, append(j.entries, &entry{holding: h, manifest: t.manifest})
			} else {
				c.failTransfer(h)
			}
		}
		if h.advancing() && !h.inCommit && (round || hurry && h.hurry) {
			h.inCommit, h.hurry = true, false
			e := &entry{holding: h, live: h.live, floor: c.savedOrEmpty(h), base: h.saved}
			if current := c.cfg.Cluster.Current(); current.LastDeclared() != 0 || e.floor.Names != nil {
				e.names = catalog.JoinNumbers(catalog.NumbersOf(current, 0, 0), e.floor.Names)
			}
			if !h.sound() {
				e.base = c.empty(h.id)
			}
			j.entries = append(j.entries, e)
		}
	}
	return j
}

func (j *job) run() {
	// Cutting is quick, and locks one range at a time. Doing it all first leaves
	// the ranges at nearly the same positions, so they replay the log together.
	for _, e := range j.entries {
		if e.live != nil {
			e.cut = e.live.Cut(e.base)
		}
	}
	b := j.store.begin()
	for _, piece := range j.pieces {
		b.add(idOf(piece.data), piece.data, piece.transient)
		j.giveWay()
	}
	for _, e := range j.entries {
		if e.cut != nil && e.cut.At().covers(e.floor.At) {
			e.encode(b)
			j.giveWay()
		}
		e.set = e.manifest != nil && b.set(e.manifest)
	}
	if j.upkeep {
		b.relocate(j.pinned, j.effort)
	}
	j.err = b.commit()
	for _, e := range j.entries {
		if e.cut != nil {
			e.cut.End(e.set && j.err == nil)
		}
	}
	if j.sweep {
		j.store.sweep(j.pinned)
	}
}

// encode holds the new pieces until the cut has said which are transient.
func (e *entry) encode(b *batch) {
	fresh := map[window.PieceID][]byte{}
	pieces, err := e.cut.Encode(func(data []byte) (window.PieceID, error) {
		id, err := checkedID(data)
		fresh[id] = data
		return id, cmp.Or(err, b.err)
	})
	if err != nil {
		if !errors.Is(err, b.err) {
			e.err = fmt.Errorf("range %d: %w", e.floor.Range, err)
		}
		return
	}
	for _, p := range pieces {
		if data, ok := fresh[p.ID]; ok {
			b.add(p.ID, data, p.Transient)
		}
	}
	e.manifest = &Manifest{Range: e.floor.Range, At: e.cut.At(), Pieces: pieces, Names: e.names}
}

func (c *Manager) finish(j *job) {
	var holders []string
	for _, e := range j.entries {
		h := e.holding
		h.inCommit = false
		switch {
		case e.err != nil:
			c.env.Logger().Error("can't encode a checkpoint", "err", e.err)
		case j.err != nil || !e.set:
			h.noRoom = e.live != nil && errors.Is(j.err, syscall.ENOSPC)
			h.askBy(c.env.Uptime() + 3*c.patience)
		case e.live == nil:
			c.adopt(h, e.manifest)
		default:
			h.install(e.manifest, c.env.Now())
			h.advancedAt = c.env.Uptime()
			if h.live == e.live {
				h.stuck = stuck{}
			}
			holders = append(holders, c.view.Local.Ranges[h.id].Keepers...)
			if c.env.Uptime() < c.heartbeat.busyUntil {
				holders = append(holders, c.view.Local.Ranges[h.id].Replicas...)
			}
		}
	}
	c.assess()
	slices.Sort(holders)
	for _, node := range slices.Compact(holders) {
		if node != c.env.Self().Node {
			c.env.Send(c.env.Self().At(node), &pb.Advanced{})
		}
	}
	if j.err != nil {
		c.writeFailed(j.err)
	}
}

func (c *Manager) adopt(h *holding, m *Manifest) {
	if m == h.saved { // mended in place, under the range if it is running
		h.pinned = nil
		return
	}
	c.unload(h) // it stands on the pieces of the manifest that is replaced
	h.install(m, c.env.Now())
	h.adoptedAt = c.env.Uptime()
	// As a rebuild begins, all the twin's checkpoints are from before it. Their pieces
	// are a head start, but a load would be stranded, and might find that out a minute later.
	if m.At.Least() < h.stuck.rebuiltFrom {
		h.stuck.addDeadEnd(m.At)
		h.stuck.since, h.askAt = h.adoptedAt, 0
	}
}

// writeFailed tries the round again soon, and stops fetching what can't be stored.
func (c *Manager) writeFailed(err error) {
	c.env.Logger().Error("can't save checkpoints; will try again", "err", err)
	retry := c.env.Uptime() + c.cfg.Interval/3
	c.writer.roundAt = min(c.writer.roundAt, retry)
	for _, h := range c.holdings {
		if h.transfer != nil {
			h.transfer, h.askAt = nil, retry
		}
		if errors.Is(err, syscall.ENOSPC) { // what has been fetched so far may be what fills the disk
			h.pinned = nil
		}
	}
}

// reread verifies every pack after damage was found anywhere on the disk. The
// suspicion lasts until the pieces have also left the packs that are damaged.
func (c *Manager) reread() {
	w := &c.writer
	switch {
	case w.scrubbing || !c.passes.Suspects():
	case c.passes.Due():
		w.scrubbing = true
		c.passes.Begin()
		c.background(c.store.verify, func() {
			w.scrubbing = false
			c.assess()
		})
	case !c.store.needsSuspectPack():
		c.passes.End()
	}
}

// scrub runs beside the commits, so that it never delays one.
func (c *Manager) scrub() {
	w := &c.writer
	if w.scrubbing || w.slow || !c.verified {
		return
	}
	w.scrubbing = true
	c.background(c.store.scrub, func() {
		w.scrubbing = false
		c.assess()
	})
}
