package publisher

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// If the log lost a replica's last step from before an override, and that had not crossed the link, the regions'
// histories differ, and nobody else can tell. The claim that follows an override mends only the boards.
// So the replica asks after that step until the log has answered, and its checkpoints keep the question.

// noteOverride comes before a step is applied.
func (r *priced) noteOverride(s *board.Step) {
	if last := r.Commit(r.region); s.Region == r.region && last != 0 && lease.Overridden(r.Term(r.region), s.Term) {
		r.Kept[r.region] = append(r.Kept[r.region], last)
	}
}

// reportKept has the range's log record a loss of prices, if this replica's history is not the log's.
func (p *Publisher) reportKept(id event.Range, r *priced, locked replica.Locked) {
	for _, commit := range r.Kept[r.region] {
		p.tellLog(&leasepb.Kept{Range: uint32(id), CommitMs: int64(commit)})
	}
	if locked.Missed() {
		p.tellLog(&leasepb.Kept{Range: uint32(id), Missed: true})
	}
}

func (p *Publisher) tellLog(kept *leasepb.Kept) {
	s := event.Range(kept.Range).LeaseShard(p.Cluster.Shards)
	for _, node := range p.view.Local.LogNodes(s) {
		p.env.Send(p.env.Self().Sibling(actor.Log, s).At(node), kept)
	}
}

// settleKept takes the log's answer.
func (r *priced) settleKept(commit event.Millis) {
	r.Kept[r.region] = slices.DeleteFunc(r.Kept[r.region], func(kept event.Millis) bool { return kept == commit })
}
