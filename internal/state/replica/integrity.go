package replica

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A log that has lost entries harms a range in one of two ways. If the range had not read them, it
// lacks their events, and its watermark must stay before them. If it had, it has strayed: the log
// takes a resend of those events for new, so the range may count them twice, which no watermark
// can make right. Its counts are then refused until the regions have been compared and found equal.

var errStrayed = refusal.New(refusal.Unsound,
	"this region has lost entries that the cell's range had counted, so its counts may be wrong: ask the other region, and see 'twinsurge status'")

// follow moves the range to the end of a frame.
func (r *running) follow(frame *feed.Frame, astray, skipped bool) {
	was, at := r.at[frame.Shard], &r.at[frame.Shard]
	// A copy that was stopped or behind had no part in the comparisons made meanwhile, so only a later one clears it.
	strayed, away := was.Strayed, r.unheard != nil || frame.Head-was.Closed > timing.Partial
	if astray || strayed != 0 && away {
		strayed = max(strayed, frame.Head)
	}
	first := r.unheard != nil && r.unheard[frame.Shard]
	r.tentative[frame.Shard] = frame.Dated && (r.tentative[frame.Shard] || first || frame.Through.Closed != was.Closed)
	*at, r.integrity[frame.Shard] = was.Then(frame.Through), frame.Integrity
	at.PastHole = frame.Integrity.MayLackPrices() || frame.Integrity.Unheard // an operator's word may be false
	// A region that is rebuilt from this copy can't mend it, and would ask for rebuilds without end.
	at.Missed = was.Missed && was.Incarnation == at.Incarnation || astray && (was.PastHole || skipped) && frame.Shard == r.leaseShard()
	// Under slow clocks an override can open before the last saved step, and the Prices take its steps for a replay.
	if at.Foreseen > frame.Head && at.Overridden > r.origin.At[frame.Shard].Overridden && !frame.Integrity.Unconfirmed && !frame.Dated {
		at.Missed = true
	}
	if astray {
		at.Counted = was.Astray(r.region)
	}
	if strayed != 0 && !r.agreedAfter(strayed) {
		at.Strayed = strayed
	} else if at.Counted != ([2]event.Millis{}) && !r.mayBeAccepted() {
		at.Counted = [2]event.Millis{}
	}
}

func (r *running) leaseShard() event.Shard { return r.id.LeaseShard(r.cluster.Shards) }

// mayBeAccepted reports whether an operator's word may have cleared the range, and not a sound copy. It then still counts what the log lacks.
func (r *running) mayBeAccepted() bool {
	return gaps.CountedTwice(r.integrity[r.leaseShard()].Gaps) != nil
}

// agreedAfter reports whether the range was found to count what the twin does after that time, and has no resend to fear.
func (r *running) agreedAfter(t event.Millis) bool {
	return r.unheard == nil && r.integrity[r.leaseShard()].Agreed > t && !slices.ContainsFunc(r.integrity, feed.Integrity.MayLackEvents)
}

// strayedAt returns the time after which the regions must be found equal, or zero if the range has not strayed.
func (r *running) strayedAt() (t event.Millis) {
	for _, at := range r.at {
		t = max(t, at.Strayed)
	}
	return t
}

func (r *running) strayed() bool { return r.strayedAt() != 0 }

// missed outlasts the comparison that clears the counts, since no digest covers prices.
func (r *running) missed() bool { return r.at[r.leaseShard()].Missed }

// vouch returns the range's watermarks, held before any hole of that kind.
func (r *running) vouch(here event.Region, mayLack func(feed.Integrity) bool) Watermarks {
	if r.strayed() { // the log knows how far it is intact itself, and not where this copy left it
		return Watermarks{1, 1}
	}
	w := r.reached(here)
	w[here] = min(w[here], r.vouched())
	for s, log := range r.integrity {
		if mayLack(log) {
			log.IntactThrough, log.TwinIntactThrough = r.floored(s, log.IntactThrough, log.TwinIntactThrough)
			w[here] = min(w[here], max(log.IntactThrough, 1)) // zero is for a log that has yet to begin
			w[here.Twin()] = min(w[here.Twin()], max(log.TwinIntactThrough, 1))
		}
	}
	return w
}

// vouched returns the latest time that any of the logs vouches for. One is enough to show that it has come.
func (r *running) vouched() (latest event.Millis) {
	for _, log := range r.integrity {
		latest = max(latest, cmp.Or(log.Vouched, endOfTime))
	}
	return latest
}

func (r *running) watermarks(here event.Region) Watermarks {
	return r.vouch(here, feed.Integrity.MayLackEvents)
}

// Scope says what a range's watermarks stand for.
type Scope struct {
	Lives [2]uint32 // by region; each changes with the life of any of that region's logs
	Gaps  gaps.List // commit times that they pass over
}

// scope leaves out the gaps that ended before a time.
func (r *running) scope(here event.Region, since event.Millis) (s Scope) {
	for i := range r.integrity {
		log := &r.integrity[i]
		s.Lives[here] ^= log.Life
		s.Lives[here.Twin()] ^= log.TwinLife
		s.Gaps = gaps.Union(s.Gaps, gaps.Since(r.gapsOf(i), since))
	}
	return s
}

// gapsOf returns a log's gaps, as far as the range has read that log.
func (r *running) gapsOf(log int) gaps.List {
	return gaps.Grown(r.integrity[log].Gaps, max(r.at[log].Closed, r.at[log].TwinClosed))
}

// Losses returns the gaps for disks that were given up. They change only with a log's word, even if they are growing.
func (l Locked) Losses() (all gaps.List) {
	for i := range l.r.integrity {
		all = gaps.Union(all, l.r.integrity[i].Gaps)
	}
	return gaps.OpenEnded(all)
}

// Scope returns that of the PriceWatermarks, with the gaps from a time on.
func (l Locked) Scope(here event.Region, since event.Millis) Scope { return l.r.scope(here, since) }

// watermark is the least of them, whichever region this is.
func (r *running) watermark() event.Millis { return r.watermarks(event.East).Least() }

func (r *running) lacksEvents() bool {
	return slices.ContainsFunc(r.integrity, func(log feed.Integrity) bool { return log.LacksEvents })
}

// PriceWatermarks returns the times up to which the Prices have each region's steps, as a
// node of that region has them, and whether steps may be lost that a cursor must not pass.
func (l Locked) PriceWatermarks(here event.Region) (_ Watermarks, lacking bool) {
	if l.Strayed() {
		return Watermarks{1, 1}, true
	}
	return l.r.vouch(here, feed.Integrity.MayLackPrices), slices.ContainsFunc(l.r.integrity, feed.Integrity.MayLackKeptPrices)
}

// Strayed reports whether the Windows may count an event twice, or the Prices lack a step.
func (l Locked) Strayed() bool { return l.r.strayed() || l.r.missed() }

// Missed reports whether the range may have missed steps, and the log has yet to record a loss of prices.
func (l Locked) Missed() bool {
	s := l.r.leaseShard()
	return l.r.at[s].Missed && !l.r.integrity[s].LacksPrices
}

// Abstains reports whether no price is to be made from the Windows, which lack events that the twin has.
func (l Locked) Abstains() bool {
	return slices.ContainsFunc(l.r.integrity, func(log feed.Integrity) bool { return log.Abstains })
}
