package lease

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// twins is one shard's table in each region. someZone's founding home is the east.
type twins struct {
	*testing.T
	founding settings.Cluster
	cluster  *settings.Cluster
	tables   [2]*Table
}

func newTwins(t *testing.T) *twins {
	p := &twins{T: t, founding: settings.Default()}
	p.founding.ZoneHomes = map[event.Cell]event.Region{someZone: event.East}
	p.cluster = p.founding.ForNode()
	p.tables = [2]*Table{NewTable(event.East, p.cluster, nil), NewTable(event.West, p.cluster, nil)}
	return p
}

func (p *twins) apply(r event.Region, c *leasepb.Change) { p.tables[r] = after(p.tables[r], r, c) }

func (p *twins) move(from event.Region) {
	p.apply(from, &leasepb.Change{HandOver: []uint64{uint64(someZone)}})
}

func (p *twins) setHome(at event.Millis, home event.Region) {
	amended, err := p.founding.Amended(settings.Changes{At: at, HomesAt: map[event.Cell]event.Millis{someZone: at}, Values: settings.Values{"zone-home": someZone.String() + "=" + home.String()}})
	if err != nil {
		p.Fatal(err)
	}
	p.cluster.Hear(amended)
}

func (p *twins) newLife(r event.Region) {
	floor := uint32(max(p.tables[r].Top(), p.tables[r.Twin()].Top()) + LifeStride)
	p.apply(r.Twin(), &leasepb.Change{TwinLife: floor})
	p.apply(r, &leasepb.Change{Life: floor, Renew: true})
}

// decide does what a leader does while the tables are level.
func (p *twins) decide(r event.Region) {
	if table := p.tables[r]; table.ZonesDigest() == p.tables[r.Twin()].ZonesDigest() {
		c := &leasepb.Change{Level: table.AwaitsLevel()}
		table.Rehome(c, p.tables[r.Twin()].Arrived())
		table.RepeatMoves(c)
		p.apply(r, c)
	}
}

// settle returns someZone's owner once the logs have heard each other.
func (p *twins) settle() event.Region {
	for round := range 8 {
		r := event.Region(round % 2)
		p.apply(r, &leasepb.Change{Learned: p.tables[r.Twin()].Zones()})
		p.decide(r)
	}
	if east, west := p.tables[event.East], p.tables[event.West]; east.ZonesDigest() != west.ZonesDigest() || len(east.moves)+len(west.moves) > 0 {
		p.Fatalf("the tables never rest: %v and %v", east.Snapshot(), west.Snapshot())
	}
	return p.tables[event.East].Owner(someZone)
}

func TestARenewalUndoesNoHandover(t *testing.T) {
	const east, west = event.East, event.West
	for name, test := range map[string]struct {
		owner  event.Region
		script func(*twins)
	}{
		"the twin has yet to hear": {west, func(p *twins) { p.move(east); p.newLife(west) }},
		"a holder has yet to hear": {west, func(p *twins) {
			p.apply(east, &leasepb.Change{Renewals: []*leasepb.Renewal{{Session: 1, Seq: 1}}})
			p.move(east)
			p.newLife(east)
			p.apply(east, &leasepb.Change{Expiries: []*leasepb.Expiry{{Session: 1, Seq: 1}}})
		}},
		"the twin withholds a new home's zone": {west, func(p *twins) {
			p.setHome(1, west)
			p.decide(east)
			p.apply(west, &leasepb.Change{Learned: p.tables[west].Withhold(p.tables[east].Zones())})
			p.newLife(west)
		}},
		"the zone has yet to follow its home after a takeover": {west, func(p *twins) {
			p.setHome(1, west)
			p.settle()
			p.apply(east, &leasepb.Change{Borrow: true})
			p.apply(east, &leasepb.Change{HandBack: true})
			p.newLife(east)
		}},
		"the twin has handed it back": {east, func(p *twins) {
			p.move(east)
			p.apply(west, &leasepb.Change{Learned: p.tables[east].Zones()})
			p.move(west)
			p.apply(east, &leasepb.Change{Learned: p.tables[west].Zones()})
			p.newLife(east)
		}},
		"a takeover calls it off":   {east, func(p *twins) { p.move(east); p.newLife(west); p.apply(east, &leasepb.Change{TakeOver: true}) }},
		"a later home calls it off": {east, func(p *twins) { p.setHome(1, west); p.decide(east); p.newLife(west); p.setHome(2, east) }},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTwins(t)
			test.script(p)
			if got := p.settle(); got != test.owner {
				t.Errorf("the zone is the %v's", got)
			}
		})
	}
}

func TestAZoneFollowsAHomeThatChangesBack(t *testing.T) {
	const east, west = event.East, event.West
	for name, script := range map[string]func(*twins){
		"during the first handover": func(p *twins) {
			p.apply(east, &leasepb.Change{Renewals: []*leasepb.Renewal{{Session: 1, Seq: 1}}})
			p.decide(east)
			p.setHome(2, east)
			p.decide(west)
			p.apply(east, &leasepb.Change{Expiries: []*leasepb.Expiry{{Session: 1, Seq: 1}}})
		},
		"as its owner loses its disks": func(p *twins) {
			p.settle()
			p.setHome(2, east)
			p.tables[west] = NewTable(west, p.cluster, nil)
			p.newLife(east)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTwins(t)
			p.setHome(1, west)
			script(p)
			if p.settle() != east {
				t.Errorf("the zone's home is the east, and it stays in the west")
			}
		})
	}
}

func TestAnOperatorsMoveOutlastsTheDisksOfEitherRegion(t *testing.T) {
	for lost := range event.Region(2) {
		p := newTwins(t)
		p.setHome(1, event.West)
		p.settle()
		p.move(event.West)
		p.settle()
		p.tables[lost] = NewTable(lost, p.cluster, nil)
		if p.newLife(lost.Twin()); p.settle() != event.East {
			t.Errorf("the rebuild of the %v has undone the move", lost)
		}
	}
}
