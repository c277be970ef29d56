package kafka

import (
	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// byOwner has a time for each region's publications, which reach a sink apart in a cut.
type byOwner [2]int64

func (times *byOwner) of(m *apiv1.Multiplier) *int64 {
	if m.OwnerRegion == event.West.String() {
		return &times[1]
	}
	return &times[0]
}

// madeMs returns when a record's owner published it, or took it up.
func madeMs(r *apiv1.ScanHistoryResponse_Record) int64 {
	if r.Restated {
		return r.CommitMs
	}
	return r.Multiplier.PublishedMs
}

// expiry keeps one range's sink from going back to publications that retention may have removed, and a consumer seen.
// Of those that a cell without records has, it lets only the last through.
type expiry struct {
	beforeMs   byOwner // zero once the range is written up to the present
	last       map[string]*apiv1.ScanHistoryResponse_Record
	passedOver int
	heldFrom   string // the cursor of the first page that last may have a record of
}

// resumeAt returns where a later sink must go on if this one stops within the page at a cursor. It comes before sift.
func (e *expiry) resumeAt(cursor string) string {
	if len(e.last) == 0 {
		e.heldFrom = cursor
	}
	return e.heldFrom
}

// sift returns what to write of a page, and in the end how many publications it has passed over that may never have been written.
func (e *expiry) sift(page *apiv1.ScanHistoryResponse, p *position) (records []*apiv1.ScanHistoryResponse_Record, passedOver int) {
	if e.beforeMs == (byOwner{}) {
		return page.Records, 0
	}
	for _, r := range page.Records {
		m, key := r.Multiplier, string(keyOf(r.Multiplier))
		_, inTopic := p.written[key]
		switch held := e.last[key].GetMultiplier(); {
		case inTopic || madeMs(r) >= *e.beforeMs.of(m):
			if held != nil {
				records = append(records, e.last[key])
				delete(e.last, key)
			}
			records = append(records, r)
		case held == nil:
			e.last[key] = r
		default:
			if e.passedOver++; (stamp{epoch: held.Epoch, version: held.Version}).precedes(m) {
				e.last[key] = r
			}
		}
	}
	if page.More {
		return records, 0
	}
	for _, r := range e.last {
		records = append(records, r)
	}
	passedOver = e.passedOver
	*e = expiry{}
	return records, passedOver
}
