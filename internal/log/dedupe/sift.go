package dedupe

import (
	"iter"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Verdict is what becomes of one event of a span that overlaps earlier ones.
type Verdict uint8

// Later verdicts outrank earlier ones: where the regions each accepted their
// own version of an identity, a resend of either is a duplicate.
const (
	New       Verdict = iota
	Reused            // its identity is known, with other content
	Duplicate         // its identity is known, and nothing says that its content differs
)

// Sift judges each event of a resend against the records that it overlaps.
// Where it covers a whole record, the digests must match; elsewhere only times
// can be compared.
func Sift(firstSeq uint64, events []event.Event, overlaps []Record) []Verdict {
	verdicts := make([]Verdict, len(events))
	for _, r := range overlaps {
		from, to := r.Within(firstSeq, len(events))
		whole := to-from == int(r.Last-r.First)+1
		differs := whole && event.Summarize(firstSeq+uint64(from), events[from:to]).Digest != r.Digest
		for i := from; i < to; i++ {
			if t := events[i].Time; differs || t < r.Earliest || t > r.Latest {
				verdicts[i] = max(verdicts[i], Reused)
			} else {
				verdicts[i] = Duplicate
			}
		}
	}
	return verdicts
}

// Within returns the part [from, to) of a span of the same page that r covers.
func (r Record) Within(firstSeq uint64, count int) (from, to int) {
	first := int(uint16(firstSeq))
	return max(int(r.First)-first, 0), min(int(r.Last)-first+1, count)
}

// Runs yields each longest stretch [from, to) of equal verdicts.
func Runs(verdicts []Verdict) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for from, to := 0, 0; from < len(verdicts); from = to {
			for to < len(verdicts) && verdicts[to] == verdicts[from] {
				to++
			}
			if !yield(from, to) {
				return
			}
		}
	}
}
