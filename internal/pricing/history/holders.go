package history

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
)

// holder is a range's term in one region. Those begin at another number in each life of a log.
type holder struct {
	region event.Region
	term   uint32
}

// tenure is the commit times of a holder's first and last records.
type tenure struct{ first, last event.Millis }

type holders map[holder]tenure

func (hs holders) note(h holder, t tenure) {
	if known, ok := hs[h]; ok {
		t = tenure{min(t.first, known.first), max(t.last, known.last)}
	}
	hs[h] = t
}

// replaced reports whether a reader's holder was lost, and another has since published behind the reader's place.
// That one's epochs may be lower than those which the reader has.
func (hs holders) replaced(passed holder, place event.Millis, losses gaps.List) bool {
	if _, kept := hs[passed]; kept || passed.term == 0 {
		return false
	}
	var began event.Millis
	for h, t := range hs {
		if h.region == passed.region && t.first <= place {
			began = max(began, t.first)
		}
	}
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
