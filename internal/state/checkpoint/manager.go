// Package checkpoint keeps ranges' checkpoints on this node's disk, and copies
// them between nodes so that each is on three.
package checkpoint

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
	"github.com/twinsurge/twinsurge/internal/settings"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Config sets up a Manager. Numbers left at zero take their defaults.
type Config struct {
	Cluster *settings.Cluster
	FS      vfs.FS
	Dir     string // made if missing; the Manager's alone

	Interval time.Duration // between checkpoints; 15 s. Every other period follows from it.

	DiskReserve  int64         // bytes of the disk that are kept for rounds of checkpoints: see room.go
	LogBytes     func() int64  // how much of the disk the node's logs take; may be nil
	LowOnInodes  func() bool   // may be nil
	ThirdCopyLag time.Duration // that of the logs' feed.Tracker; zero is no limit

	Scrubs *scrub.Disk // shares findings of damage with the disk's other stores; may be nil

	Background actor.Background // for commits between rounds

	// Publishes reports whether this node holds a range's lease, and is fit to keep it. If it is nil, no standby is passive.
	Publishes func(event.Range) bool
	// Busy reports whether the node counts enough events for its standbys to be passive.
	Busy func() bool
	// Late reports whether the node has been late with its prices in the last few seconds.
	Late func() bool
	// Starved reports whether the node keeps being late.
	Starved func() bool
	// Footprint measures a range that this node publishes, for its standby. Reserve takes such a measure at the standby.
	Footprint func(event.Range) Footprint
	Reserve   func(event.Range, Footprint)
}

// Manager is the actor.Checkpoints actor. It saves the ranges that run on this
// node, fetches those that it lacks or only keeps, and drops those that have moved.
//
// Once a log is trimmed, checkpoints are the only copy of its events. So,
// whatever the plan says:
//   - A checkpoint is reported or offered only when it is durable, and every
//     block of it has been verified since the node started.
//   - It is replaced only by one at or past it in every shard, unless it has
//     first been reported lost.
//   - It is dropped only when three other nodes say that they hold one at or
//     past it, and are meant to under a plan no older than ours. Of two nodes
//     that count on each other, at most one can hear that. A disk that
//     is full may also drop one that two other nodes have left far behind.
//
// Every message and timer only records a fact; reconcile then decides what to do.
type Manager struct {
	env      actor.Env
	cfg      Config
	patience time.Duration   // how long a peer is waited for
	view     *plan.View      // nil until there is a plan
	unfit    map[string]bool // its members that should publish nothing

	store    *store        // nil until opened
	verifyBy time.Duration // when verifying starts at the latest; never, once it has
	verified bool
	passes   *scrub.Reader
	holdings []*holding // in order of range
	attempts uint64
	wakeAt   time.Duration

	stranger  int // where the search among unplanned members goes on
	writer    writer
	fetcher   fetcher
	server    server
	loan      loan
	ballast   ballast
	heartbeat heartbeat
	awaited   atomic.Int64
}

const never = time.Duration(math.MaxInt64)

// damageFound is sent by a reader that met a damaged piece.
type damageFound struct{}

// NewManager returns at once, and opens the store in the background.
func NewManager(env actor.Env, cfg Config) *Manager {
	cfg.Interval = cmp.Or(cfg.Interval, timing.Checkpoint)
	c := &Manager{env: env, cfg: cfg, patience: max(cfg.Interval/15, 300*time.Millisecond), wakeAt: never, passes: cfg.Scrubs.NewReader()}
	// Until they have found their turns, a random phase keeps nodes from writing all at once.
	c.writer.roundAt = env.Uptime() + time.Duration(env.Rand().Int64N(int64(cfg.Interval)))
	env.After(0, c.open)
	return c
}

// Close releases the store's files. Call it once the node's actors have stopped.
func (c *Manager) Close() {
	if c.store != nil {
		c.store.close()
	}
}

// Receive implements actor.Actor.
func (c *Manager) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *plan.View:
		c.replan(m)
	case Loaded:
		c.loaded(m)
	case Lost:
		c.lost(m)
	case Dropped:
		if h := c.holding(m.Range); h != nil && h.attempt == m.Attempt {
			h.attempt, h.live, h.askAt = 0, nil, 0
		}
	case Preloaded:
		h := c.holding(m.Range)
		if h == nil || h.standby.preloaded {
			return
		}
		h.standby.preloaded = true
	case Hurry:
		for _, h := range c.holdings {
			h.hurry = h.hurry || !h.inCommit // the commit that is under way will free the memory
		}
		c.writer.hurryAt = min(c.writer.hurryAt, c.writer.lastCut+c.cfg.Interval/15)
	case SaveNow:
		c.writer.roundAt = 0
	case Behind:
		c.writer.roundAt = min(c.writer.roundAt, c.writer.lastRound+c.cfg.Interval/2)
	case damageFound:
		c.assess()
	case *pb.Ask:
		c.answer(from, m)
	case *pb.Offers:
		c.takeOffers(from, m)
	case *pb.Heartbeat:
		c.hearHeartbeat(from, m)
	case *pb.Advanced:
		c.sourceAdvanced(from)
	case *pb.Fetch:
		c.queueFetch(from, m)
	case *pb.Fetched:
		c.takeFetched(from, m)
	}
	c.reconcile()
}

// background runs work outside the actor, then done and whatever follows from it.
func (c *Manager) background(work, done func()) {
	c.env.Go(work, func() {
		done()
		c.reconcile()
	})
}

// open lets ranges load before the store is verified, since every read is checked anyway.
func (c *Manager) open() {
	var s *store
	var err error
	var ballast int64
	env, self := c.env, c.env.Self()
	c.background(func() {
		ballast = leftBallast(c.cfg.FS, c.ballastPath())
		s, err = openStore(c.cfg.FS, c.cfg.Dir, c.cfg.Cluster, func() { env.Send(self, damageFound{}) })
	}, func() {
		if c.ballast.bytes = ballast; err != nil {
			c.env.Logger().Error("can't open the checkpoint store; will try again", "err", err)
			c.env.After(c.patience, c.open)
			return
		}
		c.store, s.passes = s, c.passes
		for r, m := range s.held() {
			c.hold(r).saved = m
		}
		c.replan(c.view)
		c.assess()
		c.verifyBy = c.env.Uptime() + timing.Restart
	})
}

// verify starts once the ranges that this node is to publish have loaded. It reads
// several times as much as they do, and would take the disk and a core from them.
func (c *Manager) verify() {
	loading := func(h *holding) bool {
		return h.attempt != 0 && h.live == nil && slices.Index(c.view.Local.Ranges[h.id].Replicas, c.env.Self().Node) == 0
	}
	if c.verifyBy != never && (!slices.ContainsFunc(c.holdings, loading) || c.due(c.verifyBy)) {
		c.verifyBy = never
		c.background(c.store.verify, c.verifiedAll)
	}
}

func (c *Manager) verifiedAll() {
	c.verified = true
	c.assess()
	for _, h := range c.holdings {
		if h.saved != nil && h.savedAt == 0 {
			h.savedAt = c.env.Now()
		}
	}
}

// assess brings each holding up to date with what the store knows of its pieces.
func (c *Manager) assess() {
	for _, h := range c.holdings {
		damaged := h.saved != nil && len(c.store.lacking(h.saved)) > 0
		switch {
		case damaged && !h.damaged:
			c.env.Logger().Warn("a checkpoint is damaged; fetching it again", "range", h.id)
			h.damaged, h.repairTried, h.askAt = true, false, 0
		case !damaged && !h.inCommit: // what is replacing it may be lower, so it must stay lost
			h.damaged = false
		}
	}
}

func (c *Manager) search(r event.Range) (int, bool) {
	return slices.BinarySearchFunc(c.holdings, r, func(h *holding, r event.Range) int { return cmp.Compare(h.id, r) })
}

// holding returns nil if this node has nothing to do with r.
func (c *Manager) holding(r event.Range) *holding {
	if i, ok := c.search(r); ok {
		return c.holdings[i]
	}
	return nil
}

func (c *Manager) hold(r event.Range) *holding {
	i, ok := c.search(r)
	if !ok {
		c.holdings = slices.Insert(c.holdings, i, &holding{id: r, role: Leaving})
	}
	return c.holdings[i]
}

func (c *Manager) replan(view *plan.View) {
	if view == nil || view.Local == nil || len(view.Local.Ranges) != c.cfg.Cluster.Ranges {
		return
	}
	c.view, c.unfit = view, map[string]bool{}
	for _, m := range view.Local.Members {
		if m.Down || m.Slow != "" {
			c.unfit[m.Name] = true
		}
	}
	for r, placed := range view.Local.Ranges {
		role := roleIn(placed, c.env.Self().Node)
		if role == Leaving && c.holding(event.Range(r)) == nil {
			continue
		}
		h := c.hold(event.Range(r))
		if h.role != role && (h.role != Passive || role != Replica) {
			h.assume(role)
		}
		if h.source.Node != "" && !slices.Contains(placed.Replicas, h.source.Node) {
			h.source, h.askAt = actor.Addr{}, 0
		}
	}
}

func roleIn(placed plan.Range, node string) Role {
	switch {
	case slices.Contains(placed.Replicas, node):
		return Replica
	case slices.Contains(placed.Keepers, node):
		return Keeper
	}
	return Leaving
}

func (c *Manager) reconcile() {
	defer c.tendBallast()
	if c.store == nil || c.view == nil {
		return
	}
	c.expireInquiries()
	c.expireRequests()
	c.beat()
	c.chooseStandbys()
	for _, h := range c.holdings {
		c.direct(h)
	}
	c.report() // before a write can replace what is reported lost
	c.holdings = slices.DeleteFunc(c.holdings, func(h *holding) bool { return h.role == Gone })
	if c.verify(); c.verified {
		c.reread()
		c.inquire()
		c.fetch()
		c.serve()
	}
	c.write()
	c.publishAwaited()
}

// due reports whether the time t has come, and if not, arranges to reconcile then.
func (c *Manager) due(t time.Duration) bool {
	wait := t - c.env.Uptime()
	if wait > 0 && t < c.wakeAt {
		c.wakeAt = t
		c.env.After(wait, func() {
			if c.wakeAt == t {
				c.wakeAt = never
				c.reconcile()
			}
		})
	}
	return wait <= 0
}

// direct loads or unloads a range as its role asks.
func (c *Manager) direct(h *holding) {
	if h.inCommit {
		return
	}
	switch {
	case h.role == Replica && h.attempt == 0 && h.sound():
		c.load(h, h.saved)
	case h.role == Keeper, h.role == Passive && h.live == nil: // one that runs goes on until it has the publisher's checkpoint
		c.unload(h)
	case h.role == Leaving && h.saved == nil && h.attempt == 0:
		h.role = Gone
	}
	if h.role == Leaving || !h.needsPeers() {
		h.transfer, h.pinned, h.awaits = nil, nil, 0
	}
}

func (c *Manager) tellState(msg any) { c.env.Send(c.env.Self().Sibling(actor.State, 0), msg) }

func (c *Manager) load(h *holding, m *Manifest) {
	c.attempts++
	h.attempt, h.live, h.inquiry, h.noRoom = c.attempts, nil, nil, false
	c.tellState(Load{Manifest: m, Attempt: h.attempt, Disk: c.store, Orphaned: h.standby.publisher != "" && h.standby.beatsLeft == 0})
}

func (c *Manager) unload(h *holding) {
	if h.attempt != 0 {
		h.attempt, h.live = 0, nil
		c.tellState(Unload{Range: h.id, Moved: h.role != Passive})
	}
}

func (c *Manager) loaded(m Loaded) {
	if h := c.holding(m.Range); h != nil && h.attempt == m.Attempt {
		h.live, h.hurry, h.bereft = m.Live, !h.sound() || h.standby.woken, false
		if h.standby.woken {
			h.standby.woken = false
			c.writer.hurryAt = c.env.Uptime() + timing.Beat // for the ranges that woke with it
		}
		h.advancedAt = c.env.Uptime()
		if h.sound() {
			h.stuck = stuck{}
		}
	}
}

func (c *Manager) lost(m Lost) {
	h := c.holding(m.Range)
	if h == nil || h.attempt != m.Attempt {
		return
	}
	c.assess()
	h.attempt, h.live, h.askAt = 0, nil, 0
	h.stuck.since, h.stuck.rebuiltFrom = c.env.Uptime(), m.RebuiltFrom
	h.bereft = h.bereft && m.RebuiltFrom == 0
	if h.sound() { // it was loaded from there, and nothing on the disk explains the failure
		h.stuck.addDeadEnd(h.saved.At)
	}
	if !h.damaged && m.At.Least() > 0 {
		h.stuck.addDeadEnd(m.At)
	}
}

func (c *Manager) report() {
	var changed []Report
	for _, h := range c.holdings {
		report := Report{Range: h.id, Role: h.role, Disk: c.store, Bereft: h.bereft, Alone: h.standby.aloneBeats > 0}
		if c.verified && h.sound() {
			report.Saved = h.saved
		}
		if report.Role == h.reported.Role && report.Saved == h.reported.Saved && report.Bereft == h.reported.Bereft && report.Alone == h.reported.Alone {
			continue
		}
		if h.sound() {
			report.Bytes = sizeOf(h.saved.Pieces)
		}
		if report.Saved != nil {
			report.SavedAt, report.AddedBytes = h.savedAt, h.added
		}
		h.reported, changed = report, append(changed, report)
	}
	if len(changed) > 0 {
		c.tellState(changed)
	}
}
