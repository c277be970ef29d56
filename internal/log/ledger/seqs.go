package ledger

import (
	"iter"

	"github.com/twinsurge/twinsurge/internal/event"
)

// SeqSet is a set of identities. Asking about a span costs the same whatever the set holds.
type SeqSet map[seqWord]uint64

// seqWord stands for 64 seqs of a source, one to a bit.
type seqWord struct {
	source string
	index  uint64
}

// wordsOf yields the bits of count seqs from first, which are all of one page.
func wordsOf(source string, first uint64, count int) iter.Seq2[seqWord, uint64] {
	return func(yield func(seqWord, uint64) bool) {
		for seq, left := first, uint64(count); left > 0; {
			bits := min(64-seq%64, left)
			if !yield(seqWord{source, seq / 64}, (1<<bits-1)<<(seq%64)) {
				return
			}
			seq += bits
			left -= bits
		}
	}
}

// Add puts a span's identities in the set.
func (set SeqSet) Add(s *event.Span) {
	for word, bits := range wordsOf(s.Source, s.FirstSeq, s.Count) {
		set[word] |= bits
	}
}

// HasAny reports whether any of count seqs from first is in the set.
func (set SeqSet) HasAny(source string, first uint64, count int) bool {
	for word, bits := range wordsOf(source, first, count) {
		if set[word]&bits != 0 {
			return true
		}
	}
	return false
}

// Meets reports whether any of a span's identities is in the set.
func (set SeqSet) Meets(s *event.Span) bool { return set.HasAny(s.Source, s.FirstSeq, s.Count) }
