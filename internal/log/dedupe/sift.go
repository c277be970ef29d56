package dedupe

import (
	"cmp"
	"iter"
	"slices"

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
// Where it covers a whole record, or the record has a digest of each event, the digests must match;
// elsewhere only times can be compared.
//
// A digest that differs is proof that an identity has been given to two events, so no other
// record's times outrank it. Another's digest does: a batch that either region took is a duplicate.
func Sift(firstSeq uint64, events []event.Event, overlaps []Record) []Verdict {
	byDigests, verdicts := judge(firstSeq, events, overlaps)
	for i := range verdicts {
		verdicts[i] = cmp.Or(byDigests[i], verdicts[i])
	}
	return verdicts
}

// SiftAfterClash is Sift for records that may hold two versions, both acknowledged. A digest that differs may then be the
// other version's doing, so it outranks that one's times only in a span that may have the bounds of the record's batch.
func SiftAfterClash(firstSeq uint64, events []event.Event, overlaps []Record) []Verdict {
	byDigests, verdicts := judge(firstSeq, events, overlaps)
	decisive := mayHaveBeenABatch(firstSeq, byDigests, overlaps)
	for i, verdict := range byDigests {
		if decisive && verdict != New || verdict > verdicts[i] {
			verdicts[i] = verdict
		}
	}
	return verdicts
}

// mayHaveBeenABatch reports whether the span is all known without the records that overlap one which differs.
// A batch's record leaves out what was known when it came, and no record of that overlaps it.
func mayHaveBeenABatch(firstSeq uint64, byDigests []Verdict, overlaps []Record) bool {
	known := slices.Clone(byDigests)
	for _, r := range overlaps {
		if from, to := r.Within(firstSeq, len(known)); !slices.Contains(byDigests[from:to], Reused) {
			raise(known[from:to], Duplicate)
		}
	}
	return !slices.Contains(known, New)
}

// judge returns what the records say that the span covers wholly, and what the others do.
func judge(firstSeq uint64, events []event.Event, overlaps []Record) (byDigests, byTimes []Verdict) {
	byDigests, byTimes = make([]Verdict, len(events)), make([]Verdict, len(events))
	for _, r := range overlaps {
		switch from, to := r.Within(firstSeq, len(events)); {
		case r.Digests != "":
			for i := from; i < to; i++ {
				byDigests[i] = max(byDigests[i], r.JudgeEvent(firstSeq, events, i))
			}
		case r.Size() > to-from:
			for i := from; i < to; i++ {
				byTimes[i] = max(byTimes[i], r.JudgeTime(events[i].Time))
			}
		case r.Differs(firstSeq, events):
			raise(byDigests[from:to], Reused)
		default:
			raise(byDigests[from:to], Duplicate)
		}
	}
	return byDigests, byTimes
}

func raise(verdicts []Verdict, to Verdict) {
	for i := range verdicts {
		verdicts[i] = max(verdicts[i], to)
	}
}

// JudgeEvent is for a record that has Digests, and covers the i-th event of a span.
func (r Record) JudgeEvent(firstSeq uint64, events []event.Event, i int) Verdict {
	at := digestBytes * int(uint16(firstSeq)+uint16(i)-r.First)
	if r.Digests[at:at+digestBytes] != string(appendDigest(make([]byte, 0, digestBytes), firstSeq, events, i)) {
		return Reused
	}
	return Duplicate
}

// JudgeTime calls an event that r covers a duplicate, unless its time is outside r's.
func (r Record) JudgeTime(t event.Millis) Verdict {
	if t < r.Earliest || t > r.Latest {
		return Reused
	}
	return Duplicate
}

// Differs reports whether a span of the same page covers the whole of r, with other content.
func (r Record) Differs(firstSeq uint64, events []event.Event) bool {
	from, to := r.Within(firstSeq, len(events))
	return r.Size() == to-from && event.Summarize(firstSeq+uint64(from), events[from:to]).Digest != r.Digest
}

// Size returns how many events r describes.
func (r Record) Size() int { return int(r.Last-r.First) + 1 }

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
