// Package gaps keeps lists of the spans of commit time that a region has given up, which no watermark covers.
//
// A list is in order of region and then of time, and no two of its gaps touch. Neither a list nor a gap is ever changed in place.
package gaps

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// maxPerRegion bounds a list. Beyond it the two oldest gaps become one, so a list may overstate a loss and never hides one.
const maxPerRegion = 16

// List is some gaps.
type List = []*apiv1.Gap

// Of returns the list that has the commit times in (after, through].
func Of(region event.Region, after, through event.Millis) List {
	if through <= after {
		return nil
	}
	return List{{Region: region.String(), AfterMs: int64(after), ThroughMs: int64(through)}}
}

// Lost returns the list for disks that were given up, whose commit times lay after one time. They ended before now
// only if their clocks were right, so the gap is open-ended. It is never empty, as its through_ms is what tells of the loss.
func Lost(region event.Region, after, now event.Millis) List {
	list := Of(region, after, max(now, after+1))
	list[0].OpenEnded = true
	return list
}

// Growing returns the list that has every commit time after one, unless that is zero. It must be Grown before anyone is shown it.
func Growing(region event.Region, after event.Millis) List {
	if after == 0 {
		return nil
	}
	list := Lost(region, after, after)
	list[0].Growing = true
	return list
}

// Grown returns a list whose growing gaps reach a watermark.
func Grown(list List, watermark event.Millis) List {
	var more List
	for _, gap := range list {
		if gap.Growing {
			more = append(more, covering(gap, &apiv1.Gap{ThroughMs: int64(watermark)}))
		}
	}
	return Union(list, more)
}

// Accepted returns the list which says that resent events of every gap until now may count twice.
// The log that accepts a range doesn't know the gaps of the other logs that the range has read, so Union marks those.
func Accepted(region event.Region, now event.Millis) List {
	list := Of(region, now, now+1)
	list[0].MayCountTwice = true
	return list
}

// Union returns a list that covers both.
func Union(a, b List) List {
	if len(b) == 0 {
		return a
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y *apiv1.Gap) int {
		return cmp.Or(cmp.Compare(x.Region, y.Region), cmp.Compare(x.AfterMs, y.AfterMs))
	})
	markAccepted(all)
	var union List
	first := 0 // of the present region's gaps
	for _, gap := range all {
		switch last := len(union) - 1; {
		case last < 0 || union[last].Region != gap.Region:
			first = len(union)
			union = append(union, gap)
		case gap.AfterMs <= union[last].ThroughMs:
			union[last] = covering(union[last], gap)
		default:
			union = append(union, gap)
		}
		if len(union)-first > maxPerRegion {
			union = slices.Replace(union, first, first+2, covering(union[first], union[first+1]))
		}
	}
	return union
}

// markAccepted replaces each gap that begins before one with MayCountTwice by a copy that has it too.
func markAccepted(list List) {
	var until int64
	for _, gap := range list {
		if gap.MayCountTwice {
			until = max(until, gap.ThroughMs)
		}
	}
	for i, gap := range list {
		if gap.AfterMs < until && !gap.MayCountTwice {
			list[i] = covering(gap, &apiv1.Gap{MayCountTwice: true})
		}
	}
}

func covering(earlier, later *apiv1.Gap) *apiv1.Gap {
	return &apiv1.Gap{Region: earlier.Region, AfterMs: earlier.AfterMs, ThroughMs: max(earlier.ThroughMs, later.ThroughMs),
		OpenEnded: earlier.OpenEnded || later.OpenEnded, MayCountTwice: earlier.MayCountTwice || later.MayCountTwice, Growing: earlier.Growing || later.Growing}
}

// Since returns the gaps that end at or after a time.
func Since(list List, t event.Millis) (recent List) {
	for _, gap := range list {
		if gap.ThroughMs >= int64(t) {
			recent = append(recent, gap)
		}
	}
	return recent
}

// OpenEnded returns the gaps for disks that were given up.
func OpenEnded(list List) List {
	return slices.DeleteFunc(slices.Clone(list), func(gap *apiv1.Gap) bool { return !gap.OpenEnded })
}

// CountedTwice returns the gaps whose resent events may count twice.
func CountedTwice(list List) (marked List) {
	for _, gap := range list {
		if gap.MayCountTwice {
			marked = append(marked, gap)
		}
	}
	return marked
}

// Digest is the same for equal lists, and zero for an empty one.
func Digest(list List) (sum uint32) {
	for _, gap := range list {
		span := binary.AppendVarint(binary.AppendVarint([]byte(gap.Region), gap.AfterMs), gap.ThroughMs)
		sum = crc32.Update(sum, crc32.IEEETable, strconv.AppendBool(strconv.AppendBool(span, gap.OpenEnded), gap.MayCountTwice))
	}
	return sum
}
