package quorum

import (
	"go.etcd.io/raft/v3"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// Logs that damage has cut short at different entries may still hold every entry between them. So before it stands,
// a candidate lengthens its log with its own remnants, and with those that its survey brings.
//
// It takes one as Raft takes a leader's entry: only after the entry that it followed, and only if that advances the log.
// So the log is always a prefix of one that some leader had, and the candidate is no more than a stranger on an old disk.

// offerRemnants returns those that may be of use to a log that ends at last.
func (g *Group) offerRemnants(last wal.ID) (offer []*quorumpb.Copy) {
	for _, r := range g.log.Remnants(last, maxInflightBytes) {
		c := encodeCopy(r.Entry)
		c.AfterTerm, c.Lineage = r.After, encodeLineage(r.Lineage)
		offer = append(offer, c)
	}
	return offer
}

// takeRemnants reports whether it took any, which ends the campaign.
func (g *Group) takeRemnants(offer []*quorumpb.Copy) (took bool) {
	for _, c := range offer {
		e, state, written := decodeCopy(c), g.log.State(), decodeLineage(c.GetLineage())
		before, held := g.log.Header(e.Index - 1)
		fork := state.Lineage.Fork
		givenUp := written.Term < state.Lineage.Term && (e.Term > fork.Term || e.Index > fork.Index)
		if !held || before.Term != c.GetAfterTerm() || e.Index <= g.applied || !g.log.Last().Before(e.ID) || max(e.Term, written.Term) > maxTerm || givenUp {
			continue
		}
		g.host.writeAppendTime(g.env.Uptime())
		g.log.Append(g.env.Uptime(), e)
		state.Term, took = max(state.Term, e.Term), true
		g.log.SetState(state)
		if written.Term > state.Lineage.Term {
			g.adopt(written)
		}
	}
	if took {
		g.env.Logger().Info("took back entries that damage had cut off", "through", g.log.Last())
		g.proof.formerIDs, g.proof.oath = nil, oath{}
		g.becomeStranger(raft.None)
		g.afterSync(func() { g.nextSurvey = 0 })
	}
	return took
}
