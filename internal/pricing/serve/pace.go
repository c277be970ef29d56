package serve

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// messagesPerCore is how many a node may send and receive in a second to confirm reads, its own and
	// others'. It is half of what a one-core machine can handle (journal/runs/separate-machines.md).
	// Few nodes come near it, since each goes at the pace of the busiest that it probes.
	messagesPerCore = 1500
	// Rounds are at least roundGap apart, and at most longestGap.
	roundGap, longestGap = 2 * time.Millisecond, timing.Beat
	// questionMessages is what a question to a leader is charged: the eight of a ReadIndex, twice, since a leader names no gap of its own.
	questionMessages = 16

	// A node earns one hedge in roundsPerHedge rounds, and saves up no more than savedHedges.
	roundsPerHedge, savedHedges = 10, 16
	// leastHedgeDelay is the delay of a hedge on a fast network.
	leastHedgeDelay = 10 * time.Millisecond
)

// pace spaces a node's rounds by what they cost, and keeps its budget of hedges.
//
// The node adds up the messages of one round of its own and one of each node that probes it, and asks all those nodes
// for the gap at which that sum comes to messagesPerCore. A round is followed by the longest gap that any node in it wants.
type pace struct {
	perMessage time.Duration

	probers      map[site]int // the messages of each one's round, since countedSince
	countedSince time.Duration
	served       int // their sum, in the period before

	messages int           // of the round that is being made
	wanted   time.Duration // by the nodes in that round
	last     int           // messages of the last round that had any
	gap      time.Duration // after that round

	hedgeDebt int // in rounds
}

func newPace(cores int) pace {
	return pace{perMessage: time.Second / time.Duration(messagesPerCore*max(cores, 1)), probers: map[site]int{}, gap: roundGap}
}

// messagesOf counts a probe and its answers.
func messagesOf(p *leasepb.Probe) int {
	if p.Caps {
		return 3
	}
	return 2
}

func (p *pace) noteProbe(from site, probe *leasepb.Probe, now time.Duration) {
	p.recount(now)
	p.probers[from] = max(p.probers[from], messagesOf(probe))
}

func (p *pace) recount(now time.Duration) {
	if now-p.countedSince < 2*longestGap {
		return
	}
	p.countedSince = now
	p.served = 0
	for _, messages := range p.probers {
		p.served += messages
	}
	clear(p.probers)
}

// own returns the gap that this node wants.
func (p *pace) own() time.Duration { return time.Duration(p.served+p.last) * p.perMessage }

// charge adds messages to the round that is being made, and the gap that their receiver wants.
func (p *pace) charge(messages int, wanted time.Duration) {
	p.messages += messages
	p.wanted = max(p.wanted, wanted)
}

// endRound returns the time until the next.
func (p *pace) endRound(now time.Duration) time.Duration {
	if p.recount(now); p.messages > 0 {
		p.last = p.messages
		p.gap = min(max(p.own(), p.wanted, roundGap), longestGap)
		p.hedgeDebt = max(p.hedgeDebt-1, 0)
	}
	p.messages = 0
	p.wanted = 0
	return p.gap
}

func (p *pace) spendHedge() bool {
	if p.hedgeDebt >= roundsPerHedge*savedHedges {
		return false
	}
	p.hedgeDebt += roundsPerHedge
	return true
}

// roundTrip estimates how long a probe takes, as TCP does (RFC 6298).
type roundTrip struct{ mean, deviation time.Duration }

func (r *roundTrip) observe(took time.Duration) {
	took = min(took, 2*r.hedgeDelay()) // one voter that was paused says little of the others
	r.deviation += ((took - r.mean).Abs() - r.deviation) / 4
	r.mean += (took - r.mean) / 8
}

// hedgeDelay returns the time after which an answer is late.
func (r *roundTrip) hedgeDelay() time.Duration {
	return min(max(r.mean+4*r.deviation, r.mean*3/2, leastHedgeDelay), farHedge)
}
