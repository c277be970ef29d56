package lease

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// epochAfter returns the first epoch of a zone of the east after an override with that count, at that time of day.
func epochAfter(overrides uint64, at time.Time) Epoch {
	cluster := settings.Default()
	table := NewTable(event.East, &cluster, nil)
	table.Apply(&leasepb.Change{Overrides: overrides, OverrideEra: uint64(at.UnixMilli() / 10),
		Renewals: []*leasepb.Renewal{{Session: 1, Seq: 1, Bids: []*leasepb.Bid{{Range: 0, Load: 1}}}}}, 0)
	_, grant := table.Grant(1)
	return EpochOf(1, grant.Holdings[0].Term)
}

// Every clock is right. The two overrides are an hour apart, and the second knows nothing of the first.
func TestOverridesAreInOrderByRightClocks(t *testing.T) {
	bug := known.Bug(t, "PRICE-12")
	day := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	for at := day; at.Before(day.AddDate(0, 0, 1)); at = at.Add(time.Hour) {
		if first, second := epochAfter(1, at), epochAfter(1, at.Add(time.Hour)); second <= first {
			bug.Errorf("an override at %v gives epoch %#x, and one an hour later %#x", at, first, second)
		}
	}
}
