package serve

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// After farHedge, a read's messages are taken for lost, and sent again whatever the budget of hedges.
	farHedge = timing.Heartbeat
	// farGap is the least time between two questions to another site.
	farGap = 10 * time.Millisecond
	// In a region of more nodes than this, a bound log's leader asks the twin and the witness for all of them.
	// Otherwise the witness would hear from every node about every log.
	mostAskingFar = 6
)

// query is one standing question to one log: what this node holds there, or else what the caps are.
type query struct {
	*Confirmer
	shard    event.Shard
	onlyCaps bool
	waiting  []waiter // oldest first

	// The leader's latest answer. readIndex is nil unless a quorum read can renew it.
	confirmed *lease.Confirmed
	readIndex *leasepb.ReadIndex
	bound     *leasepb.Bound
	answered  uint64 // its round
	source    string // who gave it, or passed it on

	witness struct {
		from  uint64 // earlier rounds named another pair or life
		seq   uint64
		zones zone.Table
	}

	probed, hedged, askedLeader, askedReplicas attempt
}

// attempt is the last round in which something was sent.
type attempt struct {
	seq uint64
	at  time.Duration
}

// tally is what the rounds since the leader's answer have shown of that answer.
type tally struct {
	// The answer still held when round own began, as far as this region's log goes, and when round through began, in all.
	own, through uint64
	closed       event.Millis
	// doubt is the latest round in which a voter or the witness may have known better.
	doubt uint64
}

func (q *query) tally() tally {
	region := q.env.Self().Region
	t := q.voters.tally(region, q.shard, q.readIndex, (*leasepb.Position).GetChanged)
	if q.bound == nil {
		return t
	}
	// A region that was paused as a whole would agree with itself. Either the twin or the witness will do, as for support.
	twin := q.voters.tally(region.Twin(), q.shard, q.bound.Twin, (*leasepb.Position).GetZonesChanged)
	elsewhere := twin.through
	t.doubt = max(t.doubt, twin.doubt)
	if q.confirmed.Knows(q.witness.zones) {
		elsewhere = max(elsewhere, q.witness.seq)
	} else {
		t.doubt = max(t.doubt, q.witness.seq)
	}
	t.through = min(t.own, elsewhere)
	return t
}

// settle resolves the reads for which the leader's answer has been renewed.
func (q *query) settle() {
	if len(q.waiting) == 0 || q.readIndex == nil {
		return
	}
	if t := q.tally(); q.waiting[0].after < t.through {
		q.release(q.confirmed.Renewed(t.closed), func(w waiter) bool { return w.after < t.through && !w.need.Steps })
	}
}

func (q *query) release(c *lease.Confirmed, due func(waiter) bool) {
	q.waiting = slices.DeleteFunc(q.waiting, func(w waiter) bool {
		if !due(w) {
			return false
		}
		w.resolve(c)
		return true
	})
}

// pursue takes this query's part in the round that has just begun, and reports whether any read waits.
func (q *query) pursue() bool {
	now := q.env.Uptime()
	if q.release(nil, func(w waiter) bool { return now-w.since >= lease.InquiryPatience }); len(q.waiting) == 0 {
		return false
	}
	for i := len(q.waiting) - 1; i >= 0 && q.waiting[i].after == q.seq-1; i-- {
		q.waiting[i].since = now // the wait for a round says nothing of the voters
	}
	oldest, newest := q.waiting[0], q.waiting[len(q.waiting)-1]
	waited := now - oldest.since
	if q.onlyCaps && q.relay.inUse {
		if q.relay.mayBypass(q, now) {
			q.askLeader(newest, q.askedLeader.seq > q.answered, now)
		}
		return true
	}
	if q.readIndex == nil {
		q.askLeader(newest, false, now)
		return true
	}

	t, delay := q.tally(), q.voters.trip.hedgeDelay()
	late := waited >= delay && t.own <= oldest.after
	sinceHedge := min(waited, now-q.hedged.at)
	hedging := late && (sinceHedge >= farHedge || sinceHedge >= delay && q.pace.spendHedge())
	if hedging {
		q.hedged = attempt{q.seq, now}
		q.voters.probeAll(q.env.Self().Region, q.shard, q.readIndex)
	}
	if q.probed.seq <= newest.after && (q.bound == nil || now-q.probed.at >= farGap) {
		q.probed = attempt{q.seq, now}
		q.probe()
	}

	doubted := t.doubt > q.answered
	noMajority := hedging && waited >= 2*delay || late && q.voters.majoritySilent(q.readIndex)
	if doubted || noMajority || waited >= farHedge || q.bound != nil && q.bound.Twin == nil {
		q.askLeader(newest, doubted || waited >= timing.Beat, now)
		return true
	}
	for _, w := range slices.Backward(q.waiting) {
		if w.need.Steps {
			q.askLeader(w, now-w.since >= timing.Poll, now)
			break
		}
	}
	return true
}

func (q *query) probe() {
	region := q.env.Self().Region
	q.voters.probeMajority(q.shard, q.readIndex)
	if q.bound == nil {
		return
	}
	q.voters.probeAll(region.Twin(), q.shard, q.bound.Twin)
	if q.HasWitness {
		q.env.Send(actor.TheWitness, &witnesspb.Ask{OnlyZones: true, Region: uint32(region), Life: q.bound.Life,
			Ticket: &witnesspb.Ticket{Issuer: q.Session + uint64(q.shard), Number: int64(q.seq)},
			Pair:   &witnesspb.Pair{Shard: uint32(q.shard), EastIncarnation: q.bound.EastIncarnation, WestIncarnation: q.bound.WestIncarnation}})
	}
}

// askLeader makes sure that a question has left since a read came, and repeats one that may have been lost.
// If the leader is in doubt, it asks every replica, but only once in a retry. Followers pass on a question about the caps.
func (q *query) askLeader(w waiter, everyReplica bool, now time.Duration) {
	delay, retry := q.voters.trip.hedgeDelay(), timing.Poll
	if q.onlyCaps {
		retry = timing.Beat
	}
	retry = max(retry, delay)
	switch age := now - q.askedLeader.at; {
	case q.askedLeader.seq > w.after && age < retry, q.askedLeader.seq > q.answered && age < delay:
		return
	}
	nodes := []string{q.source}
	inDoubt := everyReplica || q.source == "" || now-q.waiting[0].since >= retry
	if inDoubt && (q.askedReplicas == attempt{} || now-q.askedReplicas.at >= retry) {
		q.askedReplicas = attempt{q.seq, now}
		nodes = q.view.Local.LogNodes(q.shard)
	} else if q.source == "" {
		return
	}
	q.askedLeader = attempt{q.seq, now}
	q.pace.charge(questionMessages, 0)
	for _, node := range nodes {
		q.env.Send(q.env.Self().Sibling(actor.Log, q.shard).At(node), &leasepb.Question{Session: q.Session, Seq: q.seq, OnlyCaps: q.onlyCaps})
	}
}

func (q *query) hearLeader(from string, msg *leasepb.Confirmation) {
	seq := msg.Question.GetSeq()
	if seq <= q.answered {
		return
	}
	if was, is := q.bound, msg.Bound; was.GetLife() != is.GetLife() || was.GetEastIncarnation() != is.GetEastIncarnation() || was.GetWestIncarnation() != is.GetWestIncarnation() {
		q.witness.from = q.seq + 1
		q.witness.seq = 0
		q.witness.zones = nil
		q.probed = attempt{}
	}
	q.confirmed = lease.NewConfirmed(q.Cluster, msg)
	q.readIndex = msg.ReadIndex
	if q.bound = msg.Bound; q.bound != nil && len(q.view.Local.Members) > mostAskingFar {
		q.readIndex = nil
	}
	q.answered = seq
	q.source = from
	q.release(q.confirmed, func(w waiter) bool { return w.after < seq })
	q.settle()
}

func (q *query) hearWitness(seq uint64, zones *leasepb.Zones) {
	if seq >= q.witness.from && seq > q.witness.seq {
		q.witness.seq = seq
		q.witness.zones = lease.DecodeZones(zones)
		q.settle()
	}
}
