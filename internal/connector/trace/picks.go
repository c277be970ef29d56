package trace

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// A file leaves claims on a few of its events, and asks about more. See journal/repeated-records.md.
const (
	claimedByHash = 128
	askedByHash   = 128
	askedAtEnds   = 16 // of each end
	pickedMinutes = 64

	minute event.Millis = 60_000
)

// pick is an event that stands for its file.
type pick struct {
	event.Event
	line int
	hash uint32
}

// picks are the events by which files that share records find each other. Those with the lowest
// hashes are the same however the file is ordered or saved. Each minute's lowest finds a span of
// time that two large files share, and the ends find a few lines that they share.
type picks struct {
	lowest      []pick // in order of hash
	byMinute    map[event.Millis]pick
	first, last []pick // in the file's order; last may have up to twice as many as are asked about
}

func (p *picks) add(record Record) {
	next := pick{record.Event, record.Line, event.Summarize(0, []event.Event{record.Event}).Digest}
	if len(p.first) < askedAtEnds {
		p.first = append(p.first, next)
	}
	if p.last = append(p.last, next); len(p.last) == 2*askedAtEnds {
		p.last = slices.Delete(p.last, 0, askedAtEnds)
	}
	if len(p.lowest) < askedByHash || next.hash < p.lowest[askedByHash-1].hash {
		if at, known := slices.BinarySearchFunc(p.lowest, next, byHash); !known {
			p.lowest = slices.Insert(p.lowest, at, next)[:min(len(p.lowest)+1, askedByHash)]
		}
	}
	if p.byMinute == nil {
		p.byMinute = map[event.Millis]pick{}
	}
	if lowest, known := p.byMinute[next.Time/minute]; !known || next.hash < lowest.hash {
		p.byMinute[next.Time/minute] = next
	}
}

func byHash(a, b pick) int { return cmp.Compare(a.hash, b.hash) }

// claimed begins with the file's first event.
func (p *picks) claimed() []pick { return p.choose(1, claimedByHash) }

// asked includes all that are claimed.
func (p *picks) asked() []pick { return p.choose(askedAtEnds, askedByHash) }

// choose returns so many events of each end and of the lowest hashes, and those of the latest
// minutes. Each comes once, in the file's order.
func (p *picks) choose(atEnds, byHash int) []pick {
	chosen := slices.Concat(p.first[:min(atEnds, len(p.first))], p.last[max(len(p.last)-atEnds, 0):], p.lowest[:min(byHash, len(p.lowest))])
	minutes := slices.Sorted(maps.Keys(p.byMinute))
	for _, m := range minutes[max(len(minutes)-pickedMinutes, 0):] {
		chosen = append(chosen, p.byMinute[m])
	}
	slices.SortStableFunc(chosen, func(a, b pick) int { return cmp.Compare(a.line, b.line) })
	seen := map[event.Event]bool{}
	return slices.DeleteFunc(chosen, func(c pick) (again bool) {
		again, seen[c.Event] = seen[c.Event], true
		return again
	})
}
