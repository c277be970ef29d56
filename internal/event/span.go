package event

import (
	"iter"
	"math"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// PageBits sets the size of a page: the 65,536 consecutive seqs of one source
// that share a log shard, and so a dedupe table.
const PageBits = 16

// MaxSourceBytes bounds the length of a source's name.
const MaxSourceBytes = 128

// Shard numbers one of a region's replicated logs.
type Shard uint32

// ShardOf returns the shard that takes the event (source, seq), the same in
// both regions, in a cluster that was founded with so many. Logs that are added later move no
// identity: only a Spread source uses them. Stored data depends on this function: it may never change.
func ShardOf(source string, seq uint64, founding int) Shard {
	return Shard(mix(xxhash.Sum64String(source)+seq>>PageBits) % uint64(max(founding, SpreadOf(source))))
}

// MaxShards bounds a region's logs.
const MaxShards = 128

// The marks end in random letters, so that no name has one by accident, nor any that an earlier release has stored.
// Version 5 took spreadMark after a number above narrowShards as no tag, and stored such names. So those numbers have wideMark.
const (
	spreadMark, narrowShards = "shards-q7xk2vn9plw4", 64
	wideMark                 = "shards-m3zt8cr5hdj6"
)

// Spread returns the name of another source, whose pages are spread over so many shards.
func Spread(source string, shards int) string {
	mark := spreadMark
	if shards > narrowShards {
		mark = wideMark
	}
	return source + "~" + strconv.Itoa(shards) + mark
}

// SpreadOf returns the number that Spread has put anywhere in a source's name, or zero. Of several, it is the first
// that is up to narrowShards, or else the first.
func SpreadOf(source string) int {
	if shards := numberBefore(spreadMark, source, narrowShards); shards != 0 {
		return shards
	}
	return numberBefore(wideMark, source, MaxShards)
}

// numberBefore returns the number between a tilde and the first such mark, or zero if there is none up to most.
func numberBefore(mark, source string, most uint64) int {
	before, _, marked := strings.Cut(source, mark)
	if !marked {
		return 0
	}
	tilde := strings.LastIndexByte(before, '~')
	shards, err := strconv.ParseUint(before[tilde+1:], 10, 8)
	if tilde < 0 || err != nil || shards > most {
		return 0
	}
	return int(shards)
}

// Pages cuts a batch at page boundaries, and yields each part with its first seq.
func Pages[E any](firstSeq uint64, events []E) iter.Seq2[uint64, []E] {
	return func(yield func(uint64, []E) bool) {
		for seq, rest := firstSeq, events; len(rest) > 0; {
			n := min(len(rest), 1<<PageBits-int(seq%(1<<PageBits)))
			if !yield(seq, rest[:n]) {
				return
			}
			seq, rest = seq+uint64(n), rest[n:]
		}
	}
}

// Span is one or more consecutive events of one source, within one page: the
// unit that the log stores, deduplicates and ships.
type Span struct {
	Source   string
	FirstSeq uint64
	Summary
	Block []byte // the events, packed by AppendBlock

	// Reserved lets its events into a page that is reserved. With no events, it asks to reserve its page. It is not stored.
	Reserved bool
	// DigestEach has the dedupe table keep a digest of each event, beside the span's.
	DigestEach bool
	// LostAt, unless zero, says that a disk has given the span back. It is the commit time that it had in the region that accepted it.
	LostAt Millis
}

// NewSpan packs events, which must lie within one page.
func NewSpan(source string, firstSeq uint64, events []Event) Span {
	return Span{Source: source, FirstSeq: firstSeq, Summary: Summarize(firstSeq, events), Block: AppendBlock(nil, events)}
}

// Part packs the events [from, to) of those that the span has.
func (s *Span) Part(events []Event, from, to int) Span {
	part := NewSpan(s.Source, s.FirstSeq+uint64(from), events[from:to])
	part.DigestEach, part.LostAt = s.DigestEach, s.LostAt
	return part
}

// Summary is what is remembered of a span's content once its events are gone.
type Summary struct {
	Count            int
	Earliest, Latest Millis
	Digest           uint32 // depends on each event and its seq, not on how they were packed
}

// Summarize describes the events that start at firstSeq.
func Summarize(firstSeq uint64, events []Event) Summary {
	s := Summary{Count: len(events), Earliest: math.MaxInt64, Latest: math.MinInt64}
	var sum uint64
	for i := range events {
		e := &events[i]
		s.Earliest, s.Latest = min(s.Earliest, e.Time), max(s.Latest, e.Time)
		h := mix(uint64(e.Cell) + (firstSeq+uint64(i))*0x9e3779b97f4a7c15)
		h = mix(h+e.Actor) + uint64(e.Time)
		sum += mix(h + (uint64(e.Kind/Kinds)<<34|uint64(e.FareCents)<<2|uint64(e.Kind%Kinds))*0xd6e8feb86659fd93)
	}
	s.Digest = uint32(sum >> 32)
	return s
}
