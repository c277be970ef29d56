// Package replica hosts a node's copies of ranges: it loads them, feeds them and reads from them.
package replica

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// linger is how long a range that has moved is still served, while routes catch up.
	linger = timing.Fresh
	// parallelEvents is the amount of work that repays waking another core.
	parallelEvents = 16 << 10
	// A frame that is younger than this gets two cores at most, however large, unless it is of a backlog and the cores have room.
	keepingUp event.Millis = 150
	endOfTime              = event.Millis(math.MaxInt64)
)

// Config sets up a Host.
type Config struct {
	Cluster *settings.Cluster
	Prices  LoadPrices
	// Rules is kept up to date with the caps and the policy in the log.
	Rules *rule.Source
	// MaxUnsaved bounds the memory of events that no checkpoint holds yet, however large the ranges; 1 GiB if zero.
	MaxUnsaved int64
	// Memory says what the node has, for its reports to the logs; nil sets no limits.
	Memory func() budget.Memory
	// FreeDisk and Busy are for those reports too. The first leaves out the disk's reserve.
	FreeDisk func() (bytes int64, known bool)
	Busy     actor.Busy
	// Loaders is the most ranges that may be loading at once; 1 if zero. See Host.loaders.
	Loaders int
	// ColdLoad is how long a takeover may spend, on every loader, loading the passive standbys that were left cold.
	ColdLoad time.Duration
	// Cores is how many the node has; 1 if zero.
	Cores int
	// Background is for loading a range that others serve meanwhile.
	Background actor.Background
	// Yield, unless nil, lets whatever waits for the caller's core go first.
	Yield func()
}

// follower is a *feed.Follower.
type follower interface {
	actor.Actor
	Follow(event.Range, []feed.Position)
	FollowOnly(event.Range, []bool)
	Extend(event.Range, []feed.Position)
	SetCounted(event.Range, event.Shard, [2]event.Millis)
	Unfollow(event.Range)
	PullNow()
	Strained(bool)
	Saved(event.Range, []feed.Position)
	Loading(event.Range, []feed.Position)
}

// Host is the actor.State actor. The checkpoint.Manager beside it tells it
// which ranges to run, and from what.
//
// Reads never pass through the actor: they take the lock of the one range that
// they need. A range that has just loaded answers nothing until it is level with
// the log. From then on it answers however far behind it falls, and its watermarks
// say how far that is. It stops only while a log may have run ahead: see pace.
type Host struct {
	env      actor.Env
	cfg      Config
	region   event.Region
	node     string
	follower follower
	recounts *window.RecountSpace

	slots    []atomic.Pointer[running] // by range
	running  []*running                // the same, without the gaps
	heads    []event.Millis            // the latest commit time heard of, by shard
	paces    []pace                    // by shard
	queued   []checkpoint.Load
	wanted   map[event.Range]uint64 // the attempt being loaded, if it is still wanted
	queuedAt []time.Duration        // by range: when its last load was asked for
	loading  [priorities]int
	parked   []parked
	retrying bool // a timer will call loadNext

	preloads   map[event.Range]*preload
	preloading bool
	eventRate  atomic.Int64
	measured   checkpoint.Footprints // of the running ranges
	reserved   checkpoint.Footprints // of their publishers, for the standbys

	servedElsewhere []atomic.Bool // by range
	superseded      []atomic.Bool // by range: a log that is being refilled has turned its last load away
	waking          []atomic.Bool // by range: it was passive, and has yet to serve
	orphaned        []bool        // by range: see checkpoint.Load
	starting        atomic.Bool
	lagging         atomic.Bool
	drainsUntil     atomic.Int64 // an uptime: see Draining

	lastHead, lastHeadAt atomic.Int64   // see LogTime
	sharedHeads          []atomic.Int64 // heads, for other goroutines

	startedAt time.Duration
	ticking   bool
	warnedAt  time.Duration // of being behind

	mu      sync.Mutex // guards what Status and Ready read
	plan    *plan.Plan
	reports map[event.Range]checkpoint.Report
}

// New returns a Host of no ranges yet.
func New(env actor.Env, cfg Config) *Host {
	cfg.MaxUnsaved = cmp.Or(cfg.MaxUnsaved, 1<<30)
	h := &Host{env: env, cfg: cfg, region: env.Self().Region, node: env.Self().Node,
		slots: make([]atomic.Pointer[running], cfg.Cluster.Ranges), heads: make([]event.Millis, event.MaxShards),
		servedElsewhere: make([]atomic.Bool, cfg.Cluster.Ranges), queuedAt: make([]time.Duration, cfg.Cluster.Ranges),
		superseded: make([]atomic.Bool, cfg.Cluster.Ranges),
		paces:      make([]pace, event.MaxShards), wanted: map[event.Range]uint64{}, reports: map[event.Range]checkpoint.Report{}}
	h.startedAt = env.Uptime()
	h.sharedHeads = make([]atomic.Int64, event.MaxShards)
	h.waking = make([]atomic.Bool, cfg.Cluster.Ranges)
	h.orphaned = make([]bool, cfg.Cluster.Ranges)
	h.preloads = map[event.Range]*preload{}
	h.recounts = newRecountSpace(&cfg)
	h.follower = feed.NewFollower(env, cfg.Cluster, (*sink)(h), cfg.Rules)
	return h
}

// Close frees every range. Call it once the node's actors have stopped.
func (h *Host) Close() {
	for _, r := range h.running {
		h.slots[r.id].Store(nil)
		r.stop()
	}
	for _, p := range h.parked {
		p.windows.Close()
	}
	for _, p := range h.preloads {
		p.close()
	}
	h.running, h.parked, h.preloads = nil, nil, nil
}

// Receive implements actor.Actor.
func (h *Host) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case checkpoint.Load:
		h.load(m)
	case checkpoint.Unload:
		if h.retire(m.Range); !m.Moved {
			h.drop(h.slots[m.Range].Load())
		}
	case []checkpoint.Report:
		h.record(m)
		h.preloadNext()
	case *feedpb.ListCells:
		h.listCells(from, m)
	case *plan.View:
		h.mu.Lock()
		h.plan = m.Local
		h.mu.Unlock()
		h.noteWhoServes()
		h.noteStarting()
		h.follower.Receive(from, msg)
	default:
		h.follower.Receive(from, msg)
	}
}

func (h *Host) tellManager(msg any) { h.env.Send(h.env.Self().Sibling(actor.Checkpoints, 0), msg) }

func (h *Host) record(reports []checkpoint.Report) {
	for _, report := range reports {
		var at []feed.Position
		if report.Saved != nil {
			at = slices.Clone(report.Saved.At)
		}
		h.follower.Saved(report.Range, at)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, report := range reports {
		if h.reports[report.Range] = report; report.Role == checkpoint.Gone {
			delete(h.reports, report.Range)
		}
	}
}

// Bereft reports whether no node was found to have a checkpoint of a range that is to run here, or none but the twin's will do.
func (h *Host) Bereft(id event.Range) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.reports[id].Bereft || h.superseded[id].Load()
}

func (h *Host) retire(id event.Range) {
	h.waking[id].Store(false)
	h.endLoad(id)
	if r := h.slots[id].Load(); r != nil && !r.retired {
		r.mu.Lock()
		r.retired = true
		r.mu.Unlock()
		h.env.After(linger, func() { h.drop(r) })
	}
}

// drop stops r, unless it has been stopped already.
func (h *Host) drop(r *running) {
	if r == nil || !h.slots[r.id].CompareAndSwap(r, nil) {
		return
	}
	h.follower.Unfollow(r.id)
	h.running = slices.DeleteFunc(h.running, func(other *running) bool { return other == r })
	r.stop()
}

// each calls fn for n ranges, on a core for each parallelEvents at stake. So
// catching up takes all of them, and keeping up leaves some free for reads.
func (h *Host) each(n, events int, fn func(i int)) {
	var next atomic.Int64
	h.env.Parallel(min(n, 1+events/parallelEvents), func(int) {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			fn(i)
		}
	})
}

// sink is the Host as its Follower sees it.
type sink Host

func (s *sink) Apply(frame feed.Frame) {
	h, now, events := (*Host)(s), s.env.Now(), 0
	frame.Parts = slices.DeleteFunc(frame.Parts, func(p feed.Part) bool { return p.Astray && h.takeBack(p.Range, frame.Shard) })
	h.heads[frame.Shard] = max(h.heads[frame.Shard], frame.Head)
	h.lastHead.Store(int64(h.heads[frame.Shard]))
	h.sharedHeads[frame.Shard].Store(int64(h.heads[frame.Shard]))
	h.lastHeadAt.Store(int64(h.env.Uptime()))
	for _, part := range frame.Parts {
		events += count(part.Events)
		h.extend(h.slots[part.Range].Load(), frame.Integrity.Shards)
		h.slots[part.Range].Load().takeFloors(frame.Integrity.Floors)
	}
	draining := h.noteDrain(&frame)
	if idleInDrain := draining && h.cfg.Busy.Share() < actor.BusyEnough; now-frame.Through.Closed < keepingUp && !idleInDrain {
		events = min(events, parallelEvents)
	}
	samples := make([]*digestpb.Sample, len(frame.Parts))
	h.each(len(frame.Parts), events, func(i int) {
		part := &frame.Parts[i]
		r := h.slots[part.Range].Load()
		from := r.at[frame.Shard]
		r.apply(&frame, part)
		samples[i] = r.meter.Take(part.Step(h.region, frame.Shard, from, frame.Through))
		if samples[i] != nil {
			samples[i].Strayed = r.strayed()
			samples[i].Alone = h.reports[r.id].Alone
		}
		if draining {
			h.yieldInDrain(&frame)
		}
	})
	h.sendSamples(samples)
	if slices.ContainsFunc(frame.Parts, func(p feed.Part) bool { return p.Astray }) {
		h.tellManager(checkpoint.SaveNow{})
	}
	for _, part := range frame.Parts {
		r := h.slots[part.Range].Load()
		h.follower.SetCounted(r.id, frame.Shard, r.at[frame.Shard].Counted)
		h.heard(r, frame.Shard)
	}
}

// heard notes that a shard's log carries on from where r was loaded. Until all
// have, the checkpoint may yet be stranded, or be the twin's, with the regions'
// closed times the other way round.
func (h *Host) heard(r *running, shard event.Shard) {
	if r.unheard == nil {
		return
	}
	if r.unheard[shard] = false; !slices.Contains(r.unheard, true) {
		r.unheard = nil
		h.superseded[r.id].Store(false)
		h.tellManager(checkpoint.Loaded{Range: r.id, Attempt: r.origin.Attempt, Live: r})
	}
}

// takeBack starts a range over if it has read that log tentatively or in a dormant life, and reports whether it did.
// It is for a log that doesn't go on from the range, which then says nothing against the checkpoint.
func (h *Host) takeBack(id event.Range, shard event.Shard) bool {
	r := h.slots[id].Load()
	if r == nil || !r.tentative[shard] && !r.integrity[shard].Unconfirmed {
		return false
	}
	h.startOver(r)
	return true
}

// startOver has r loaded again from its latest checkpoint.
func (h *Host) startOver(r *running) {
	h.drop(r)
	h.tellManager(checkpoint.Dropped{Range: r.id, Attempt: r.origin.Attempt})
}

func (s *sink) Stranded(id event.Range, shard event.Shard, rebuiltFrom event.Millis) {
	h := (*Host)(s)
	if r := h.slots[id].Load(); r != nil && !h.takeBack(id, shard) {
		h.drop(r)
		if rebuiltFrom != 0 {
			h.superseded[id].Store(true)
		}
		h.tellManager(checkpoint.Lost{Range: id, Attempt: r.origin.Attempt, At: r.at, RebuiltFrom: rebuiltFrom})
	}
}
