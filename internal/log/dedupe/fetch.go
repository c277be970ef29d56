package dedupe

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/dedupe/dedupepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A snapshot or a rebuild brings blocks without their annexes, and a file may be damaged. The replica then asks each other one in
// turn, and then the twin's, for a block at a time and the newest first. What all of them say that they lack is given up:
// those records are judged as if their sender had vouched for them.

const (
	twinBytesPerSecond = 2 << 20
	maxAnswering       = 8
)

type fetcher struct {
	table  *Table
	peers  []actor.Addr
	helped map[actor.Addr]bool // when they were last asked; those of a region are asked before its others

	wanted   *block
	digests  []byte       // of that, so far
	toAsk    []actor.Addr // the first is being asked, if asking
	silent   bool         // one didn't answer
	asking   bool
	askAgain time.Duration
	passed   map[*block]bool // those that a silent peer may have, until the others have had their turn

	answering int
}

// fetch asks the next question, if it is time.
func (k *Keeper) fetch() {
	now := k.env.Uptime()
	if now < k.askAgain || len(k.lacking) == 0 || len(k.peers) == 0 || k.table.heldBytes() > 8*blockDigestBytes {
		return
	}
	if k.asking {
		delete(k.helped, k.toAsk[0])
		k.toAsk, k.silent, k.asking = k.toAsk[1:], true, false
	}
	if len(k.toAsk) == 0 || !slices.Contains(k.lacking, k.wanted) {
		k.pick()
	}
	k.asking, k.askAgain = true, now+timing.Report
	if k.toAsk[0].Region != k.env.Self().Region {
		k.askAgain = now + timing.Stuck + timing.Crossing(k.wanted.annex.size)
	}
	k.env.Send(k.toAsk[0], &dedupepb.Query{Id: k.wanted.annex.name.short(), Block: k.wanted.data})
}

func (k *Keeper) pick() {
	next := slices.DeleteFunc(slices.Clone(k.lacking), func(b *block) bool { return k.passed[b] })
	if len(next) == 0 || k.passed == nil {
		next, k.passed = k.lacking, map[*block]bool{}
	}
	k.wanted, k.toAsk = next[len(next)-1], slices.Clone(k.peers)
	k.silent = k.peers[len(k.peers)-1].Region == k.env.Self().Region // the twin's are yet to be known
	k.passed[k.wanted], k.digests = true, make([]byte, k.wanted.annex.size)
	rank := func(peer actor.Addr) (rank int) {
		if peer.Region != k.env.Self().Region {
			rank = 2
		}
		if !k.helped[peer] {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(k.toAsk, func(a, b actor.Addr) int { return rank(a) - rank(b) })
}

// Take hears an answer, which may come late over a narrow link.
func (k *Keeper) Take(from actor.Addr, answer *dedupepb.Digests) {
	if k.wanted == nil || answer.Id != k.wanted.annex.name.short() {
		return
	}
	whole := k.merge(string(answer.Digests))
	switch {
	case whole:
		k.toAsk = nil
	case k.asking && from == k.toAsk[0]:
		k.toAsk = k.toAsk[1:]
	default:
		return
	}
	k.asking, k.askAgain = false, 0
	if from.Region != k.env.Self().Region && !k.Hurry {
		k.askAgain = k.env.Uptime() + time.Duration(len(answer.Digests))*(time.Second/twinBytesPerSecond)
	}
	k.helped[from] = len(answer.Digests) > 0
	if (whole || len(k.toAsk) == 0 && !k.silent) && slices.Contains(k.lacking, k.wanted) {
		if !whole {
			k.env.Logger().Warn("no replica of either region has the digests of some events; a reuse of their identities may pass for a duplicate")
		}
		k.wanted.annex.held.Store(new(string(k.digests)))
		k.table.noteHeld(k.wanted)
		k.lacking = slices.DeleteFunc(k.lacking, func(b *block) bool { return b == k.wanted })
		delete(k.passed, k.wanted)
		k.wanted, k.digests, k.toAsk = nil, nil, nil
	}
	k.fetch()
}

// merge reports whether every record now has its digests.
func (f *fetcher) merge(theirs string) (whole bool) {
	if len(theirs) != len(f.digests) {
		return false
	}
	ours := string(f.digests)
	whole = true
	for _, r := range f.wanted.all {
		if r.apartBytes() > 0 && unknown(r.in(ours)) {
			copy(f.digests[r.at:], r.in(theirs))
			whole = whole && !unknown(r.in(theirs))
		}
	}
	return whole
}

// Answer looks for another replica's digests in a table.
func (k *Keeper) Answer(to actor.Addr, q *dedupepb.Query, t *Table) {
	if k.answering == maxAnswering {
		return
	}
	k.answering++
	view, answer := t.View(), &dedupepb.Digests{Id: q.Id}
	k.env.Go(func() {
		if b, err := parseBlock(q.Block); err == nil && b.annex != nil {
			answer.Digests = view.digestsFor(b)
		}
	}, func() {
		k.answering--
		k.env.Send(to, answer)
	})
}
