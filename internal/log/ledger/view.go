package ledger

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Head is the end of a leader's log: the ledger's frontier, moved on by the entries in flight. Only the shard's actor holds one.
type Head struct{ tip Tip }

// Tip is the read-only side of a Head.
type Tip struct {
	frontier
	inFlight []*shardpb.Entry
}

// NewHead returns the Head of a leader that has applied every earlier entry.
func NewHead(applied *Ledger) *Head { return &Head{Tip{frontier: applied.frontier}} }

// Tip returns a view that follows the Head.
func (h *Head) Tip() *Tip { return &h.tip }

// Propose moves the Head past an entry.
func (h *Head) Propose(e *shardpb.Entry) {
	if e.Closed > 0 && event.Millis(e.Closed) <= h.tip.closed {
		panic(fmt.Sprintf("ledger: commit time %d doesn't follow %d", e.Closed, h.tip.closed))
	}
	if event.Millis(e.TwinClosed) < h.tip.twinClosed && !h.tip.StartsOver(e) {
		panic(fmt.Sprintf("ledger: the twin's offset goes back from %d to %d", h.tip.twinClosed, e.TwinClosed))
	}
	if e.Closed == 0 && len(e.Accepted)+len(e.Merged)+len(e.Steps) > 0 {
		panic("ledger: an entry has events or prices, and no commit time")
	}
	h.tip.advance(e)
	h.tip.inFlight = append(h.tip.inFlight, e)
}

// Commit drops the oldest entry in flight.
func (h *Head) Commit(e *shardpb.Entry) {
	if len(h.tip.inFlight) == 0 || h.tip.inFlight[0] != e {
		panic("ledger: entries were committed out of order")
	}
	h.tip.inFlight = slices.Delete(h.tip.inFlight, 0, 1)
}

// InFlight returns the entries that are proposed and not committed, oldest first.
func (t *Tip) InFlight() []*shardpb.Entry { return t.inFlight }

// NextEntry returns an entry that changes nothing.
func (t *Tip) NextEntry() *shardpb.Entry {
	return &shardpb.Entry{TwinClosed: int64(t.twinClosed), TwinSaw: int64(t.twinSaw), Checkpointed: int64(t.checkpointed)}
}

// Env is the part of an actor.Env that a stage may use. A stage can't send, set a timer, start work or read the time of day.
type Env interface {
	Uptime() time.Duration
	Self() actor.Addr
	Rand() *rand.Rand
	Logger() *slog.Logger
}

// View is all that a leader's stages share. The shard's actor keeps it current, and the stages only read it.
type View struct {
	Env
	Region  event.Region
	Cluster *settings.Cluster
	Plan    *plan.View

	Tip     *Tip   // as of the last entry proposed
	Applied *State // as of the last entry committed
	History *History

	Disk    *Disk
	Readers *feed.Tracker // the progress of the region's ranges
	Idle    bool          // the log commits only at each timing.IdleBeat
}

// Shards returns how many of the region's logs take events.
func (v *View) Shards() int { return max(v.Cluster.Shards, v.Plan.Local.OpenShards()) }

// Disk is a replica's last measure of its disk.
type Disk struct {
	Free        int64
	MergedSince int64       // bytes of the twin's that were merged after the measure
	ForEvents   budget.Room // of this region
	KeptForTwin int64       // for the twin's backlog
	Replicas    int         // of any log, that the plan puts on this node
}

// Delay is how far the region is behind its log.
type Delay struct {
	// How far many ranges lag, and how far the slowest does, beyond what is ordinary: see feed.Lag.
	Lag, WorstLag event.Millis
	CommitWait    time.Duration // of the oldest entry in flight
}

// Elections counts a log's unclean elections, and names the era of the last.
type Elections struct{ Unclean, Era uint64 }

// NewTo reports whether there has been an unclean election that a pairing doesn't record.
func (e Elections) NewTo(p *shardpb.Pairing) bool {
	return e.Unclean > 0 && e.Era != p.GetOverrideEra()
}

// Message is an effect: a stage returns it, and the shard's actor sends it.
type Message struct {
	To   actor.Addr
	Body proto.Message
}

// EntryAt returns the entry at a commit time, be it committed or in flight.
func (v *View) EntryAt(commit event.Millis) (*shardpb.Entry, error) {
	if int64(commit) <= v.Tip.pairing.ShadowFrom {
		return nil, wal.ErrTrimmed // a rebuilt log has only the dedupe records of these
	}
	if i := slices.IndexFunc(v.Tip.inFlight, func(e *shardpb.Entry) bool { return event.Millis(e.Closed) == commit }); i >= 0 {
		return v.Tip.inFlight[i], nil
	}
	return v.History.Entry(commit)
}

// TwinAt returns the address of a shard's twin on a node of the other region.
func TwinAt(self actor.Addr, node string) actor.Addr {
	to := self.At(node)
	to.Region = to.Region.Twin()
	return to
}

// TwinReplicas returns the nodes of a shard's twin, if the other region's plan is known.
func TwinReplicas(view *plan.View, shard event.Shard) []string {
	if view.Twin != nil && int(shard) < len(view.Twin.Shards) {
		return view.Twin.LogNodes(shard)
	}
	return nil
}
