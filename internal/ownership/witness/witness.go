// Package witness lets a region take over its twin's zones with no operator.
//
// Zones have one owner each, so a cut needs no vote. Only a takeover does, and each
// pair of twin logs holds its own. A region that is bound publishes only while it has
// timed support from its twin or the witness. It is taken over only when both have let
// theirs lapse, and whatever support it gets afterwards comes with the new zone table.
//
// A region that lacks one supporter asks the other to make it exempt. It then needs no
// support and can't be taken over, until it binds itself again. So two faults in turn
// stop nothing, and a cluster without a witness is simply exempt for ever.
//
// A dormant log neither asks for support nor gives any, and the witness refuses a life that a later one has replaced.
//
// Witness is the third site's part, and Support that of a log's leader, which is both
// asker and supporter. Neither does any I/O. models/witness.pml checks the rules.
package witness

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
)

const (
	// maxPairs leaves room for a few clusters of the most shards, and for their rebuilds.
	maxPairs = 1024
	// A pair that has been silent this long is forgotten, which to it is a restart of the witness.
	forgetAfter = time.Hour
	// So is one that has been silent this long but for lives that were replaced.
	forgetReplacedAfter = 10 * time.Second
)

// Witness keeps everything in memory. One that has just started knows neither what its predecessor
// promised nor whom it fenced, so it does nothing for a region until it has heard from the twin.
// Only one may run for a cluster at a time. It is not safe for concurrent use.
type Witness struct {
	random *rand.Rand
	pairs  map[pairKey]*pair
}

type pairKey struct {
	shard        uint32
	incarnations [2]uint64 // by region
}

func keyOf(name *witnesspb.Pair) pairKey {
	return pairKey{name.GetShard(), [2]uint64{event.East: name.GetEastIncarnation(), event.West: name.GetWestIncarnation()}}
}

type pair struct {
	issuer  uint64
	answers int64
	regions [2]record
}

func (p *pair) silence(now time.Duration) time.Duration {
	return now - max(p.regions[event.East].heardAt, p.regions[event.West].heardAt)
}

// record is what the witness knows of one region's log.
type record struct {
	heardAt time.Duration
	stance  *leasepb.Stance
	zones   *leasepb.Zones
	// actedOn is the last answer that the log has committed an entry upon, and
	// lastFence the last that let it take over. Zero is none.
	actedOn, lastFence int64
	// leader issued the last ask, and ledFrom is the first answer that it was given.
	leader  uint64
	ledFrom int64
	// life is the floor of the latest life that either log has said to be admitted. An earlier one has been replaced.
	life uint32
}

// settled reports whether the record shows every takeover that the region has made or may yet make. An echo comes only
// after a commit, so it is also proof that the record is newer than this witness, and not a deposed leader's word.
func (r *record) settled() bool { return r.actedOn >= max(r.lastFence, 1) }

// vouches reports whether the record will do for a twin that was dead, and was first answered again at restart.
// An operator's takeover needs no fence, so only a later echo shows that there was none. Silence doesn't:
// a region that has lost the witness may be running, and may have been told to take over.
func (r *record) vouches(restart int64) bool { return r.actedOn > restart }

// check tells the twin every zone that the region has taken by now, if that is known. It promises nothing, and so changes nothing.
func (r *record) check(ask *witnesspb.Ask) *witnesspb.Answer {
	answer := &witnesspb.Answer{Ask: ask.Ticket, OnlyZones: true}
	if r.settled() {
		answer.Zones = r.zones
	}
	return answer
}

// New returns a witness that has heard nobody.
func New(random *rand.Rand) *Witness { return &Witness{random: random, pairs: map[pairKey]*pair{}} }

// Answer returns the answer to an ask that came at now, by a clock that never jumps. It is nil if there is none.
func (w *Witness) Answer(ask *witnesspb.Ask, now time.Duration) *witnesspb.Answer {
	if ask.Region > uint32(event.West) || ask.PeriodMs <= 0 && !ask.OnlyZones {
		return nil
	}
	p := w.pair(ask.Pair, now)
	if p == nil {
		return nil
	}
	asker, twin := &p.regions[ask.Region], &p.regions[1-ask.Region]
	if ask.Life < asker.life {
		return w.refuse(ask, p, now)
	}
	if ask.OnlyZones {
		return twin.check(ask)
	}
	if ask.Life > asker.life {
		asker.life = ask.Life
		w.forgetEarlierPairs(ask)
	}
	twin.life = max(twin.life, ask.TwinLife)
	asker.heardAt, asker.stance, asker.zones = now, later(asker.stance, ask.Stance), lease.MergeZones(asker.zones, ask.Zones)
	if ask.ActedOn.GetIssuer() == p.issuer {
		asker.actedOn = max(asker.actedOn, ask.ActedOn.Number)
	}
	if p.answers++; asker.leader != ask.Ticket.GetIssuer() {
		asker.leader, asker.ledFrom = ask.Ticket.GetIssuer(), p.answers
	}
	answer := &witnesspb.Answer{Ask: ask.Ticket, Ticket: &witnesspb.Ticket{Issuer: p.issuer, Number: p.answers}}
	silent := now-twin.heardAt > time.Duration(ask.PeriodMs)*time.Millisecond
	if !twin.settled() || ask.Restarted && !twin.vouches(asker.ledFrom) {
		return answer
	}
	answer.Supports, answer.StanceSinceMs, answer.Zones = true, asker.stance.GetSinceMs(), twin.zones
	if ask.WantsFence && bound(twin.stance) && silent {
		answer.Fenced, asker.lastFence = true, p.answers
	}
	return answer
}

// refuse answers a life that has been replaced, and counts it as silent. A pair of which no later life is
// heard any more is forgotten, which is always safe, so that a cluster restored from a backup gets its witness back.
func (w *Witness) refuse(ask *witnesspb.Ask, p *pair, now time.Duration) *witnesspb.Answer {
	if p.silence(now) > forgetReplacedAfter {
		delete(w.pairs, keyOf(ask.Pair))
	}
	return &witnesspb.Answer{Ask: ask.Ticket, OnlyZones: ask.OnlyZones}
}

// forgetEarlierPairs drops the pairs that the asker's log was in before its twin was rebuilt.
// The replaced twin may yet wake, and would otherwise be supported on the asker's old record.
func (w *Witness) forgetEarlierPairs(ask *witnesspb.Ask) {
	present, r := keyOf(ask.Pair), ask.Region
	maps.DeleteFunc(w.pairs, func(key pairKey, p *pair) bool {
		return key.shard == present.shard && key.incarnations[r] == present.incarnations[r] && p.regions[r].life < ask.Life
	})
}

func (w *Witness) pair(name *witnesspb.Pair, now time.Duration) *pair {
	key := keyOf(name)
	if w.pairs[key] == nil {
		maps.DeleteFunc(w.pairs, func(_ pairKey, p *pair) bool { return p.silence(now) > forgetAfter })
		if len(w.pairs) < maxPairs {
			w.pairs[key] = &pair{issuer: w.random.Uint64() | 1}
		}
	}
	return w.pairs[key]
}

// Heard counts a region's logs that have asked since then, and those of them that are exempt.
func (w *Witness) Heard(region event.Region, since time.Duration) (logs, exempt int) {
	for _, p := range w.pairs {
		if r := &p.regions[region]; r.heardAt > max(since, 0) {
			if logs++; !bound(r.stance) {
				exempt++
			}
		}
	}
	return logs, exempt
}

func bound(s *leasepb.Stance) bool { return s.GetMode() == leasepb.Mode_MODE_BOUND }

// later returns the newer of two stances, since messages overtake each other.
func later(known, told *leasepb.Stance) *leasepb.Stance {
	if told.GetSinceMs() > known.GetSinceMs() {
		return told
	}
	return known
}
