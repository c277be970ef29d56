package history

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
)

// A region that is resumed on old disks uses commit times again under its old zone terms. But its ranges' terms
// begin at a number that is its life's own. So a reader also keeps the range's term of the last step that it has passed.

// holder is a range's term in one region.
type holder struct {
	region event.Region
	term   uint32
}

// holders has the commit time of each one's first record.
type holders map[holder]event.Millis

// last returns the term of a region's last holder to begin by a commit time, and when it did.
func (hs holders) last(region event.Region, by event.Millis) (term uint32, began event.Millis) {
	for h, first := range hs {
		if h.region == region && first <= by && (first > began || first == began && h.term > term) {
			term, began = h.term, first
		}
	}
	return term, began
}

// replaced reports whether a reader's holder was lost, and another has since published behind the reader's place.
func (hs holders) replaced(passed holder, place event.Millis, losses gaps.List) bool {
	if _, kept := hs[passed]; kept || passed.term == 0 {
		return false
	}
	_, began := hs.last(passed.region, place)
	afterLoss := false
	for _, loss := range losses {
		if loss.Region == passed.region.String() {
			if afterLoss = int64(began) > loss.AfterMs; !afterLoss {
				break
			}
		}
	}
	return afterLoss
}
