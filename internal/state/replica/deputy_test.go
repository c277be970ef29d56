package replica

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/state/replica/deputypb"
)

var (
	stadiumRange = stadium.Range(cluster.Ranges)
	partnerAddr  = addr(actor.State).At("b")
)

func (g *rig) requestBriefing() {
	g.host.Receive(partnerAddr, &deputypb.Request{Wants: []*deputypb.Want{{Range: uint32(stadiumRange)}}})
}

// firstBriefing starts a series, under a voucher for the process with that session.
func firstBriefing(session uint64) *deputypb.Briefing {
	return &deputypb.Briefing{Bulletins: []*deputypb.Bulletin{{Range: uint32(stadiumRange), Series: 1,
		Quotes:  []*deputypb.Quote{{Cell: uint64(stadium), Value: 20, Version: 7}},
		Voucher: &deputypb.Voucher{Term: 1, Session: session, Lasts: int64(time.Second)}}}}
}

// Nobody can publish it until it is released, which a voucher would put off.
func TestARangeThatOwesAFloorIsNotVouchedFor(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	g.requestBriefing()
	if g.Run(1200 * time.Millisecond); g.leases.vouched[stadiumRange] == 0 {
		t.Fatal("no voucher was given with nothing wrong")
	}
	clear(g.leases.vouched)
	g.leases.floor.Store(int64(g.TrueTime() + 60_000))
	g.requestBriefing()
	if g.Run(1200 * time.Millisecond); g.leases.vouched[stadiumRange] != 0 {
		t.Fatal("prices that may not be published were vouched for")
	}
}

func TestADeputyHeedsOnlyVouchersForItsOwnProcess(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	g.leases.term.Store(0)
	for _, session := range []uint64{g.host.session + 1, g.host.session} {
		m := firstBriefing(session)
		m.Bulletins[0].Series = session
		g.host.Receive(partnerAddr, m)
		if p, _, ok := g.host.Repeat(stadium); ok != (session == g.host.session) || ok && p.Version != 7 {
			t.Errorf("process %d, under a voucher for %d, gives %+v, %t", g.host.session, session, p, ok)
		}
	}
}

func FuzzPeerMessages(f *testing.F) {
	add := func(request *deputypb.Request, briefing *deputypb.Briefing) {
		a, _ := proto.Marshal(request)
		b, _ := proto.Marshal(briefing)
		f.Add(a, b)
	}
	add(&deputypb.Request{Wants: []*deputypb.Want{{Range: uint32(stadiumRange)}}}, firstBriefing(0))
	add(&deputypb.Request{Asked: math.MinInt64, Wants: []*deputypb.Want{{Range: 1 << 31}, {Series: 1}}},
		&deputypb.Briefing{Bulletins: []*deputypb.Bulletin{{Range: 1 << 16}, {Quotes: []*deputypb.Quote{{}}}, {Series: 1, Seq: math.MaxUint64},
			{Series: 2, Priced: math.MinInt64, Quotes: []*deputypb.Quote{{Value: math.MaxUint32}}, Voucher: &deputypb.Voucher{Term: 1, Lasts: math.MinInt64}}}})
	f.Fuzz(func(t *testing.T, requestBytes, briefingBytes []byte) {
		request, briefing := new(deputypb.Request), new(deputypb.Briefing)
		if proto.Unmarshal(requestBytes, request) != nil || proto.Unmarshal(briefingBytes, briefing) != nil {
			return
		}
		g := newRig(t).start()
		g.host.session = 0
		for _, term := range []uint64{1, 1, 0} { // before it has loaded, as the publisher, and as the standby
			g.leases.term.Store(term)
			g.host.Receive(partnerAddr, request)
			g.host.Receive(partnerAddr, briefing)
			for _, cell := range []event.Cell{stadium, 0} {
				g.host.Repeat(cell)
			}
			g.ready(5 * time.Second).Run(1200 * time.Millisecond)
		}
		g.checkLevel()
	})
}
