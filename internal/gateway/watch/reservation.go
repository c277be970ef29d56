package watch

import (
	"time"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
)

// A warrant speaks only for the publications that were in force when it was made. If warrants
// take longer to come than a cell takes to publish again, its newest publication is always too
// new. A subscriber then reserves one, and is given that once a warrant has caught up with it.

// reservation is a publication that was its cell's newest when last was its region's last step.
type reservation struct {
	Publication
	last reign
}

func (r *reservation) memoryBytes() int { return int(unsafe.Sizeof(*r)) + len(r.Receipt) }

// choose decides on a cell's newest publication, and may put a reserved one in its place.
func (h *Hub) choose(s *Subscriber, newest *Publication, now time.Time) verdict {
	v := h.judge(s, newest, now)
	kept, found := s.reserved[newest.Cell]
	switch {
	case v == give || v == omit:
		s.unreserve(newest.Cell)
		return v
	case !found:
		if v == early {
			h.reserve(s, newest)
		}
		return v
	case kept.Version == newest.Version:
		return v
	}
	earlier := outdated
	if kept.Epoch >= h.epochs[kept.Cell.Zone()][h.cluster.RangeOf(kept.Cell)] {
		earlier = h.judgeAsOf(s, &kept.Publication, kept.last, now)
	}
	if earlier == wait || earlier == early {
		return v
	}
	s.unreserve(newest.Cell)
	h.reserve(s, newest)
	if earlier != give {
		return v
	}
	*newest = kept.Publication
	return giveEarlier
}

// reserve keeps a cell's newest publication for a subscriber, unless memory for streams is short.
func (h *Hub) reserve(s *Subscriber, newest *Publication) {
	r := reservation{*newest, h.reigns[newest.Region][h.cluster.RangeOf(newest.Cell)]}
	if h.budget.Used() < h.reserveBytes && s.budget.Take(s.client, r.memoryBytes()) == nil {
		s.reserved[r.Cell] = r
	}
}

func (s *Subscriber) unreserve(cell event.Cell) {
	if r, found := s.reserved[cell]; found {
		s.budget.Give(s.client, r.memoryBytes())
		delete(s.reserved, cell)
	}
}
