package lease

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

// FuzzTable applies any change to any snapshot. No range may get two holders.
func FuzzTable(f *testing.F) {
	renewals := []*leasepb.Renewal{{Session: 1, Seq: 1, Bids: []*leasepb.Bid{{Load: 1, Rank: 1}}}, {Session: 2, Seq: 1, Bids: []*leasepb.Bid{{Load: 1}}}}
	zones := &leasepb.Zones{Zones: []uint64{uint64(someZone)}, Terms: []uint32{4}}
	f.Add(marshal(&leasepb.Table{Sessions: renewals[:1], Holdings: []*leasepb.Holding{{Session: 1, Load: 1, Term: 1}}, LastTerm: 1, Leaving: zones}),
		marshal(&leasepb.Change{Renewals: renewals, Expiries: []*leasepb.Expiry{{Session: 1, Seq: 2}}, Learned: zones,
			HandOver: zones.Zones, TakeOver: true, TwinRebuilt: true, Overrides: 1}))
	f.Fuzz(func(t *testing.T, snapshotBytes, changeBytes []byte) {
		snapshot, change := new(leasepb.Table), new(leasepb.Change)
		if proto.Unmarshal(snapshotBytes, snapshot) != nil || proto.Unmarshal(changeBytes, change) != nil {
			return
		}
		table, holders := NewTable(event.East, new(settings.Default()), snapshot), map[uint32]uint64{}
		for _, session := range table.Apply(change, 0) {
			_, grant := table.Grant(session)
			for _, h := range grant.Holdings {
				if other, held := holders[h.Range]; held && other != session {
					t.Fatalf("range %d is granted to sessions %d and %d", h.Range, other, session)
				}
				holders[h.Range] = session
			}
		}
		if saved := table.Snapshot(); !proto.Equal(saved, NewTable(event.East, table.cluster, saved).Snapshot()) {
			t.Fatal("the table changes when it is saved and restored")
		}
	})
}

// FuzzGrant hands a running Holder a grant for its latest renewal, with any fields changed.
func FuzzGrant(f *testing.F) {
	f.Add(marshal(&leasepb.Grant{Holdings: []*leasepb.Holding{{Load: 1, Term: 9}, {Range: 1 << 30}}, Yield: []uint32{0, 7},
		ZonesDigest: 1, Zones: &leasepb.Zones{Zones: []uint64{1, 2}, Terms: []uint32{3}}}), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, shard uint8) {
		s := newStage(t, 1)
		s.await(2*time.Second, "a")
		h := s.holders["a"]
		grant := &leasepb.Grant{Session: h.session, Seq: h.shards[0].seq, Stamp: int64(h.Tenure(0, 1).Stamp) + 1}
		if (proto.UnmarshalOptions{Merge: true}).Unmarshal(data, grant) != nil {
			return
		}
		s.cutOff = "a"
		h.Receive(actor.Addr{Node: "log", Service: actor.Log, Shard: event.Shard(shard)}, grant)
		if s.Run(h.cluster.Lease); epochOf(h) != 0 {
			t.Fatal("a grant lasted longer than a lease")
		}
	})
}
