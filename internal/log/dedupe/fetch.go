package dedupe

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/dedupe/dedupepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A snapshot or a rebuild brings blocks without their annexes, and a file may be damaged. The replica then asks each other one in
// turn, and then the twin's, block by block and the newest first. What all of them say that they lack is given up:
// those records are judged as if their sender had vouched for them.

const (
	twinBytesPerSecond = 2 << 20
	maxAnswering       = 8
	maxSearches        = maxAnswering / 2 // the other replicas ask too
	smallSearches      = 64 << 10         // bytes
)

type fetcher struct {
	table  *Table
	peers  []actor.Addr
	helped map[actor.Addr]bool // when they were last asked; those of a region are asked before its others

	searches   []*search
	pausedTill time.Duration   // to keep to twinBytesPerSecond
	passed     map[*block]bool // those that a silent peer may have, until the others have had their turn

	answering int
}

// A search is for one block's digests.
type search struct {
	wanted   *block
	digests  []byte       // so far
	toAsk    []actor.Addr // the first is being asked, unless askAgain is zero
	silent   bool         // one didn't answer
	askAgain time.Duration
}

// fetch asks the questions whose time has come.
func (k *Keeper) fetch() {
	now := k.env.Uptime()
	if now < k.pausedTill || len(k.peers) == 0 || k.table.heldBytes() > 8*blockDigestBytes {
		return
	}
	for _, s := range k.searches {
		if s.askAgain != 0 && now >= s.askAgain {
			delete(k.helped, s.toAsk[0])
			s.toAsk, s.silent, s.askAgain = s.toAsk[1:], true, 0
		}
	}
	k.searches = slices.DeleteFunc(k.searches, func(s *search) bool { return len(s.toAsk) == 0 || !slices.Contains(k.lacking, s.wanted) })
	for k.maySearch() {
		s := k.pick()
		if s == nil {
			break
		}
		k.searches = append(k.searches, s)
	}
	for _, s := range k.searches {
		if s.askAgain != 0 {
			continue
		}
		s.askAgain = now + timing.Report
		if s.toAsk[0].Region != k.env.Self().Region {
			s.askAgain = now + timing.Stuck + timing.Crossing(k.soughtBytes())
		}
		k.env.Send(s.toAsk[0], &dedupepb.Query{Id: s.wanted.annex.name.short(), Block: s.wanted.data})
	}
}

// maySearch lets small blocks share a round trip while a rebuild waits for them.
func (k *Keeper) maySearch() bool {
	return len(k.searches) == 0 || k.Hurry && len(k.searches) < maxSearches && k.soughtBytes() < smallSearches
}

func (f *fetcher) soughtBytes() (size int) {
	for _, s := range f.searches {
		size += len(s.digests)
	}
	return size
}

// pick returns nil if no block is left to seek. Answers go by the annex's name, so two of one name take turns.
func (k *Keeper) pick() *search {
	unsought := slices.DeleteFunc(slices.Clone(k.lacking), func(b *block) bool {
		return slices.ContainsFunc(k.searches, func(s *search) bool { return s.wanted.annex.name == b.annex.name })
	})
	if len(unsought) == 0 {
		return nil
	}
	next := slices.DeleteFunc(slices.Clone(unsought), func(b *block) bool { return k.passed[b] })
	if len(next) == 0 || k.passed == nil {
		next, k.passed = unsought, map[*block]bool{}
	}
	s := &search{wanted: next[len(next)-1], toAsk: slices.Clone(k.peers)}
	s.silent = k.peers[len(k.peers)-1].Region == k.env.Self().Region // the twin's are yet to be known
	k.passed[s.wanted], s.digests = true, make([]byte, s.wanted.annex.size)
	rank := func(peer actor.Addr) (rank int) {
		if peer.Region != k.env.Self().Region {
			rank = 2
		}
		if !k.helped[peer] {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(s.toAsk, func(a, b actor.Addr) int { return rank(a) - rank(b) })
	return s
}

// Take hears an answer, which may come late over a narrow link.
func (k *Keeper) Take(from actor.Addr, answer *dedupepb.Digests) {
	i := slices.IndexFunc(k.searches, func(s *search) bool { return answer.Id == s.wanted.annex.name.short() })
	if i < 0 {
		return
	}
	s := k.searches[i]
	whole := s.merge(string(answer.Digests))
	switch {
	case whole:
		s.toAsk = nil
	case s.askAgain != 0 && from == s.toAsk[0]:
		s.toAsk = s.toAsk[1:]
	default:
		return
	}
	s.askAgain = 0
	if from.Region != k.env.Self().Region && !k.Hurry {
		k.pausedTill = k.env.Uptime() + time.Duration(len(answer.Digests))*(time.Second/twinBytesPerSecond)
	}
	k.helped[from] = len(answer.Digests) > 0
	if (whole || len(s.toAsk) == 0 && !s.silent) && slices.Contains(k.lacking, s.wanted) {
		if !whole {
			k.env.Logger().Warn("no replica of either region has the digests of some events; a reuse of their identities may pass for a duplicate")
		}
		s.wanted.annex.held.Store(new(string(s.digests)))
		k.table.noteHeld(s.wanted)
		k.lacking = slices.DeleteFunc(k.lacking, func(b *block) bool { return b == s.wanted })
		delete(k.passed, s.wanted)
		k.searches = slices.Delete(k.searches, i, i+1)
	}
	k.fetch()
}

// merge reports whether every record now has its digests.
func (s *search) merge(theirs string) (whole bool) {
	if len(theirs) != len(s.digests) {
		return false
	}
	ours := string(s.digests)
	whole = true
	for _, r := range s.wanted.all {
		if r.apartBytes() > 0 && unknown(r.in(ours)) {
			copy(s.digests[r.at:], r.in(theirs))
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
