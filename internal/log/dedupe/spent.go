package dedupe

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	maxSpentRuns  = 1 << 17
	spentRunBytes = 28
	// runPause of event time ends a run. The seqs after a longer pause may be another use of their source.
	runPause event.Millis = 60_000
)

// Spent outlines the records that a table has forgotten: their seqs and times, and nothing of their content.
// It tells whether an event from a disk that was long away has been counted, which no sender's request has to ask.
//
// It has every forgotten identity whose time is from on, or in a stretch that is kept. Its slices are only appended to, so a copy never changes.
type Spent struct {
	from   event.Millis
	kept   []Stretch // in order
	runs   []spentRun
	sorted bool
}

// spentRun is some consecutive seqs of a page, both ends included.
type spentRun struct {
	Page        uint64
	Times       Stretch
	First, Last uint16
}

type spentHead struct {
	From event.Millis
	Kept uint16
}

func pageOf(key Key) uint64 { return binary.LittleEndian.Uint64(key[:]) }

func (s Stretch) meets(other Stretch) bool { return s.From <= other.Through && other.From <= s.Through }

// Has reports whether a time is in the stretch.
func (s Stretch) Has(t event.Millis) bool { return s.meets(Stretch{t, t}) }

// absorb extends a run by another, if that continues or repeats it.
func (r *spentRun) absorb(next spentRun) bool {
	near := next.Times.meets(Stretch{r.Times.From - runPause, r.Times.Through + runPause})
	if next.Page != r.Page || next.First < r.First || int(next.First) > int(r.Last)+1 || !near {
		return false
	}
	r.Last = max(r.Last, next.Last)
	r.Times = Stretch{min(r.Times.From, next.Times.From), max(r.Times.Through, next.Times.Through)}
	return true
}

func (s *Spent) add(b *block) {
	shared := len(s.runs)
	for key, r := range b.all {
		run := spentRun{pageOf(key), Stretch{r.Earliest, r.Latest}, r.First, r.Last}
		if len(s.runs) == shared || !s.runs[len(s.runs)-1].absorb(run) {
			s.runs = append(s.runs, run)
		}
	}
	s.sorted = false
}

// sort gives the runs memory of their own, and joins those that it can.
func (s *Spent) sort() {
	all := sortedByHash(s.runs, func(r spentRun) uint64 { return r.Page }, func(a, b spentRun) int {
		if a.Page != b.Page {
			return cmp.Compare(a.Page, b.Page)
		}
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Times.From, b.Times.From))
	})
	s.runs, s.sorted = all[:0], true
	for _, run := range all {
		if len(s.runs) == 0 || !s.runs[len(s.runs)-1].absorb(run) {
			s.runs = append(s.runs, run)
		}
	}
}

// shorten leaves at most so many runs. It gives up the oldest times first, and those that are wanted last.
func (s *Spent) shorten(limit int, wanted []Stretch) {
	if s.sort(); len(s.runs) <= limit {
		return
	}
	var kept []Stretch
	for _, known := range s.times() {
		for _, w := range wanted {
			if w.meets(known) {
				kept = append(kept, Stretch{max(w.From, known.From), min(w.Through, known.Through)})
			}
		}
	}
	unwanted := func(r spentRun) bool { return !slices.ContainsFunc(s.kept, r.Times.meets) }
	var ends []event.Millis // of the runs that may go
	for s.kept = joined(kept); ; s.kept = s.kept[1:] {
		ends = ends[:0]
		for _, r := range s.runs {
			if unwanted(r) {
				ends = append(ends, r.Times.Through)
			}
		}
		if len(s.runs)-len(ends) <= limit {
			break
		}
	}
	slices.Sort(ends)
	cut := ends[len(s.runs)-limit-1]
	s.from = max(s.from, cut+1)
	s.runs = slices.DeleteFunc(s.runs, func(r spentRun) bool { return r.Times.Through <= cut && unwanted(r) })
}

// joined returns the same times in order, with no overlap.
func joined(all []Stretch) (apart []Stretch) {
	slices.SortFunc(all, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
	for _, s := range all {
		if last := len(apart) - 1; last >= 0 && s.From-1 <= apart[last].Through {
			apart[last].Through = max(apart[last].Through, s.Through)
		} else {
			apart = append(apart, s)
		}
	}
	return apart
}

func (s Spent) times() []Stretch { return append(slices.Clip(s.kept), Stretch{s.from, math.MaxInt64}) }

// Bytes is about the size of the encoding.
func (s Spent) Bytes() int { return len(s.runs) * spentRunBytes }

// Encode returns what Table.LoadSpent takes. It is never empty.
func (s Spent) Encode() (buf []byte) {
	for _, part := range []any{spentHead{s.from, uint16(len(s.kept))}, s.kept, s.runs} {
		buf, _ = binary.Append(buf, binary.LittleEndian, part)
	}
	return buf
}

// LoadSpent replaces the outline. An earlier release has stored none, and may have forgotten any time before unknownBefore.
func (t *Table) LoadSpent(encoded []byte, unknownBefore event.Millis) error {
	if t.spent = (Spent{from: unknownBefore}); len(encoded) == 0 {
		return nil
	}
	var head spentHead
	in := bytes.NewReader(encoded)
	err := binary.Read(in, binary.LittleEndian, &head)
	kept := make([]Stretch, head.Kept)
	err = errors.Join(err, binary.Read(in, binary.LittleEndian, kept))
	runs := make([]spentRun, in.Len()/spentRunBytes)
	if errors.Join(err, binary.Read(in, binary.LittleEndian, runs)) != nil || in.Len() > 0 {
		return errors.New("malformed outline of forgotten identities")
	}
	t.spent = Spent{from: head.From, kept: kept, runs: runs}
	return nil
}

// BoundSpent follows Forget. If the outline is full, it asks which event times are wanted most.
func (t *Table) BoundSpent(wanted func() []Stretch) {
	if len(t.spent.runs) >= maxSpentRuns {
		t.spent.shorten(maxSpentRuns/2, wanted())
	}
}

// Outlined returns the event times whose every identity is either in the table or in its outline.
func (t *Table) Outlined() []Stretch { return t.spent.times() }

// SiftSpent judges, by the outline, those events of a span that Sift has found new.
func (t *Table) SiftSpent(key Key, firstSeq uint64, events []event.Event, verdicts []Verdict) {
	if !t.spent.sorted {
		t.spent.sort()
	}
	runs, page := t.spent.runs, pageOf(key)
	byRuns := make([]Verdict, len(events))
	at, _ := slices.BinarySearchFunc(runs, page, func(r spentRun, page uint64) int { return cmp.Compare(r.Page, page) })
	for ; at < len(runs) && runs[at].Page == page; at++ {
		r := Record{First: runs[at].First, Last: runs[at].Last, Earliest: runs[at].Times.From, Latest: runs[at].Times.Through}
		for i, to := r.Within(firstSeq, len(events)); i < to; i++ {
			byRuns[i] = max(byRuns[i], r.JudgeTime(events[i].Time))
		}
		t.work++
	}
	for i := range verdicts {
		verdicts[i] = cmp.Or(verdicts[i], byRuns[i])
	}
}
