package publisher

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// answerCensus tells the log that keeps the policies and caps which of them this node's prices name. That takes no lease.
func (p *Publisher) answerCensus(leader actor.Addr, census *registerpb.Census) {
	if p.counting { // a slow disk is not given the same work again
		return
	}
	answer := &registerpb.CensusReturn{Id: census.Id, Watermarks: map[uint32]int64{}}
	present, past := map[board.Basis]bool{}, map[board.Basis]bool{}
	views := make([]*history.View, p.Cluster.Ranges)
	for id := range views {
		p.with(event.Range(id), func(r *priced, locked replica.Locked) {
			var last board.Basis
			for q := range r.All {
				if q.Basis != last {
					last = q.Basis
					present[last] = true
				}
			}
			views[id] = new(r.history.View())
			if marks, lacking := locked.PriceWatermarks(p.region); !lacking {
				answer.Watermarks[uint32(id)] = int64(slices.Min(marks[:]))
			}
		})
	}
	p.counting = true
	p.env.Go(func() {
		for id, view := range views {
			if view != nil && view.Bases(past) != nil { // as when a checkpoint has replaced a segment meanwhile
				delete(answer.Watermarks, uint32(id))
			}
		}
		answer.Present = namesIn(present)
		answer.Past = namesIn(past)
	}, func() {
		p.counting = false
		p.env.Send(leader, answer)
	})
}

func namesIn(bases map[board.Basis]bool) *registerpb.Names {
	var policies, caps []uint64
	for basis := range bases {
		policies = append(policies, basis.Policy)
		caps = append(caps, basis.Cap)
	}
	return &registerpb.Names{Policies: distinctNames(policies), Caps: distinctNames(caps)}
}

// distinctNames leaves out zero, which names nothing.
func distinctNames(names []uint64) []uint64 {
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name uint64) bool { return name == 0 })
}
