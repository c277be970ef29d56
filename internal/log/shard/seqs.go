package shard

import (
	"iter"

	"github.com/twinsurge/twinsurge/internal/event"
)

// seqSet is a set of identities. Asking about a span costs the same whatever the set holds, so that needs no part of Tuning.StepWork.
type seqSet map[seqWord]uint64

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
			seq, left = seq+bits, left-bits
		}
	}
}

func (set seqSet) add(s *event.Span) {
	for word, bits := range wordsOf(s.Source, s.FirstSeq, s.Count) {
		set[word] |= bits
	}
}

// hasAny reports whether any of count seqs from first is in the set.
func (set seqSet) hasAny(source string, first uint64, count int) bool {
	for word, bits := range wordsOf(source, first, count) {
		if set[word]&bits != 0 {
			return true
		}
	}
	return false
}

func (set seqSet) meets(s *event.Span) bool { return set.hasAny(s.Source, s.FirstSeq, s.Count) }
