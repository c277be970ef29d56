package lease

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func TestANewHolderIsToldHowFarTheLastHadPriced(t *testing.T) {
	cluster := new(settings.Default())
	table := NewTable(event.East, cluster, nil)
	renew := func(session, seq uint64, priced int64) {
		table.Apply(&leasepb.Change{Renewals: []*leasepb.Renewal{{Session: session, Seq: seq, Bids: []*leasepb.Bid{{Load: 1, Priced: priced}}}}}, 0)
	}
	renew(1, 1, 1000)
	renew(1, 2, 2000)
	renew(2, 1, 9000) // a standby's prices were never seen
	table = NewTable(event.East, cluster, table.Snapshot())
	table.Apply(&leasepb.Change{Expiries: []*leasepb.Expiry{{Session: 1, Seq: 2}}}, 0)
	if _, grant := table.Grant(2); len(grant.Holdings) != 1 || grant.Holdings[0].Floor != 2000 {
		t.Fatal(grant)
	}
}
