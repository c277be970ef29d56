package lease

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// confirmVersion is the cluster version from which leaders answer a Question.
	confirmVersion = 3
	questionGap    = 4 * time.Millisecond
)

// Confirm asks a Holder what this node has in a shard. A Tenure goes by the machine's clocks, and a hypervisor can
// stop both. So a price is given out only if it is covered by the answer to a Confirm that was sent after the read began.
// Done is called once, as the Holder's actor, with nil if the log doesn't answer.
type Confirm struct {
	Shard event.Shard
	Done  func(*Confirmed)
}

// Confirmed is what a node held, and the zones' terms, at some moment after a Confirm was sent. It never changes.
type Confirmed struct {
	cluster *settings.Cluster // nil if the log can't be asked, and the clocks must do
	terms   map[event.Range]uint64
	zones   zone.Table
	closed  event.Millis
}

// Unasked covers every price.
var Unasked = new(Confirmed)

// Covers reports whether nobody had a later epoch for the cell. A nil Confirmed covers nothing.
func (c *Confirmed) Covers(cell event.Cell, epoch Epoch) bool {
	if c == nil || c.cluster == nil {
		return c != nil
	}
	term, held := c.terms[cell.Range(c.cluster.Ranges)]
	return held && EpochOf(epoch.ZoneTerm(), term) == epoch && c.zones.Term(cell.Zone(), c.cluster.Home(cell.Zone())) <= epoch.ZoneTerm()
}

// Within reports whether the log had not passed a commit time. Zero stands for no limit.
func (c *Confirmed) Within(limit event.Millis) bool { return limit == 0 || c.closed <= limit }

func (h *Holder) newInquiry(s event.Shard) Inquiry[Confirmed] {
	return Inquiry[Confirmed]{Env: h.env, Gap: questionGap, Retry: timing.Poll, Ask: func(seq uint64, late bool) {
		nodes := []string{h.shards[s].leader}
		if late || nodes[0] == "" {
			nodes = h.view.Local.LogNodes(s)
		}
		for _, node := range nodes {
			h.env.Send(h.env.Self().Sibling(actor.Log, s).At(node), &leasepb.Question{Session: h.session, Seq: seq})
		}
	}}
}

func (h *Holder) confirm(c *Confirm) {
	switch {
	case h.view == nil:
		c.Done(nil)
	case !h.view.Allows(confirmVersion):
		c.Done(Unasked)
	default:
		h.shards[c.Shard].inquiry.Await(c.Done)
	}
}

func (h *Holder) confirmed(s event.Shard, msg *leasepb.Confirmation) {
	if msg.Question.GetSession() != h.session {
		return
	}
	c := &Confirmed{cluster: h.cluster, terms: make(map[event.Range]uint64, len(msg.Holdings)), zones: DecodeZones(msg.Zones), closed: event.Millis(msg.ClosedMs)}
	for _, held := range msg.Holdings {
		c.terms[event.Range(held.Range)] = held.Term
	}
	h.shards[s].inquiry.Answer(msg.Question.GetSeq(), c)
}

// Confirmation answers a question. twinZones is nil unless the twin may have taken zones that the table has yet to learn of.
func (t *Table) Confirmation(q *leasepb.Question, twinZones *leasepb.Zones, closed event.Millis) *leasepb.Confirmation {
	c := &leasepb.Confirmation{Question: q, Zones: EncodeZones(t.zones.Merge(DecodeZones(twinZones))), ClosedMs: int64(closed)}
	if s := t.sessions[q.Session]; s != nil {
		for _, bid := range s.Bids {
			if h := t.holdings[event.Range(bid.Range)]; h != nil && h.Session == q.Session {
				c.Holdings = append(c.Holdings, h)
			}
		}
	}
	return c
}
