package publisher

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// kept is a replica's last step from before an override. If the log lost it before it had crossed the link, the
// regions' histories differ, and nobody else can tell. The claim that follows an override mends only the boards.
type kept struct {
	commit event.Millis
	until  time.Duration // it is reported from its first tick until then, since no answer comes
}

// noteOverride comes before a step is applied.
func (r *priced) noteOverride(s *board.Step) {
	if last := r.Commit(r.region); s.Region == r.region && last != 0 && lease.Overridden(r.Term(r.region), s.Term) {
		r.kept = kept{commit: last}
	}
}

func (p *Publisher) reportKept(id event.Range, k *kept) {
	if k.commit == 0 || !p.view.Allows(3) {
		return
	}
	if k.until == 0 {
		k.until = p.tickedAt + timing.Restart
	}
	if p.askAfter(id, k.commit); p.tickedAt > k.until {
		*k = kept{}
	}
}

// askAfter has the range's log record a loss of prices, if it has no entry at that commit time.
func (p *Publisher) askAfter(id event.Range, commit event.Millis) {
	if commit == 0 || !p.view.Allows(3) {
		return
	}
	s := id.LeaseShard(p.Cluster.Shards)
	for _, node := range p.view.Local.LogNodes(s) {
		p.env.Send(p.env.Self().Sibling(actor.Log, s).At(node), &leasepb.Kept{CommitMs: int64(commit)})
	}
}
