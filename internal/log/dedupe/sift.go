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
//
// Records that overlap hold the same events, unless the later one came with a clash. So a digest that
// differs is proof of a reuse, whatever other records say, if its record or theirs is after lastClash.
func Sift(firstSeq uint64, events []event.Event, overlaps []Record, lastClash event.Millis) []Verdict {
	verdicts := make([]Verdict, len(events))
	var differing []Record
	for _, r := range overlaps {
		if from, to := r.Within(firstSeq, len(events)); r.size() == to-from {
			verdict := Duplicate
			if event.Summarize(firstSeq+uint64(from), events[from:to]).Digest != r.Digest {
				verdict, differing = Reused, append(differing, r)
			}
			raise(verdicts[from:to], verdict)
		}
	}
	for _, r := range overlaps {
		if from, to := r.Within(firstSeq, len(events)); r.size() > to-from {
			byTimes := r.judgeTimes(firstSeq, events)
			for _, d := range differing {
				for i, to := d.Within(firstSeq, len(events)); i < to && max(r.Stamp, d.Stamp) > lastClash; i++ {
					byTimes[i] = min(byTimes[i], Reused)
				}
			}
			for i := from; i < to; i++ {
				verdicts[i] = max(verdicts[i], byTimes[i])
			}
		}
	}
	return verdicts
}

func raise(verdicts []Verdict, to Verdict) {
	for i := range verdicts {
		verdicts[i] = max(verdicts[i], to)
	}
}

// judgeTimes calls each event that r covers a duplicate, unless its time is outside r's.
func (r Record) judgeTimes(firstSeq uint64, events []event.Event) []Verdict {
	verdicts := make([]Verdict, len(events))
	for i, to := r.Within(firstSeq, len(events)); i < to; i++ {
		if verdicts[i] = Duplicate; events[i].Time < r.Earliest || events[i].Time > r.Latest {
			verdicts[i] = Reused
		}
	}
	return verdicts
}

func (r Record) size() int { return int(r.Last-r.First) + 1 }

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
