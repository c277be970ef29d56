package ingest

import (
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// escrows keep room in the ranges for the twin's events that have yet to be merged.
type escrows struct {
	cells, windows budget.Escrow
	behind         bool // the twin's log was, at the last measure
}

// keepRoomForTwin takes the escrows out of a new measure of the room. A twin that has been taken over is held to be dead.
func (a *accountant) keepRoomForTwin() {
	if a.windows == budget.Unlimited {
		return
	}
	e := &a.escrows
	e.behind = a.Tip.Closed()-a.Tip.TwinClosed() > timing.Overloaded && a.Applied.Ownership().TwinOwnsAny()
	a.cells.Free -= e.cells.Kept(a.cells.Used, a.estimated(budget.Cells, a.cells, budget.Others), !e.behind)
	a.windows.Free -= e.windows.Kept(a.windows.Used, a.estimated(budget.Windows, a.windows, budget.Others), !e.behind)
}

// writeLevelUse keeps a new leader from granting half of what is left again.
func (a *accountant) writeLevelUse(entry *shardpb.Entry) {
	e, recorded := &a.escrows, a.Applied.LevelUse().GetWindowBytes() != 0
	switch {
	case a.windows == budget.Unlimited:
	case e.behind && !recorded:
		entry.LevelUse = &shardpb.LevelUse{Cells: e.cells.Level, WindowBytes: e.windows.Level}
	case !e.behind && recorded:
		entry.LevelUse = new(shardpb.LevelUse)
	}
}

// mergeFits reports whether the windows have room for all that every shard may have merged since the ranges measured them.
// A backlog comes faster than they report, and would otherwise use up the overdraft.
func (a *accountant) mergeFits() bool {
	const mostBytesPerWeight = 10 // a new rider, until the next checkpoint
	unreported := int64(a.Shards()) * (a.earlier.merged + a.recent.merged) * mostBytesPerWeight
	return unreported <= max(a.allWindows.Free, 0)+a.allWindows.Used/32
}
