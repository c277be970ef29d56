package catalog

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// pair is two regions' registers, which hear each other at once.
type pair struct {
	east, west *register.Register
	now        event.Millis
}

// declare returns the reason of the refusal, "" if there is none, or "waits".
func (p *pair) declare(d *pb.Declaration) string {
	founding := new(settings.Default())
	p.now += 1000
	p.east = Propose(p.east, requestsFor(d), nil, founding, register.Stamp{Region: event.East, Commit: p.now})
	p.west = p.west.Merge(p.east.Records()).Agree(event.West)
	p.east = p.east.Merge(p.west.Records()).Agree(event.East)
	if reply := Outcome(p.east, d, founding); reply != nil {
		return reply.Reason
	}
	return "waits"
}

func TestALateCopyOfAChangeOfSettingsDoesNothing(t *testing.T) {
	against := func(version uint64, expires int64, d *pb.Declaration) *pb.Declaration {
		d.GetSettings().IfVersion, d.GetSettings().ExpiresMs = &version, expires
		return d
	}
	const west, east = "832a10fffffffff=west", "832a10fffffffff=east"
	p := new(pair)
	for i, step := range []struct {
		*pb.Declaration
		reason  string
		version uint64
	}{
		{setting(1, "price-history", "1h"), "", 0},
		{setting(2, "price-history", "5s"), "invalid", 0},
		{against(0, 0, setting(3, "price-history", "5s")), "", 1},
		{against(1, 0, setting(4, "price-history", "5s")), "", 1},
		{setting(5, "price-history", "72h"), "", 2},
		{setting(1, "price-history", "1h"), "", 2},
		{against(0, 0, setting(3, "price-history", "5s")), "", 2},
		{against(1, 0, setting(4, "price-history", "5s")), "conflict", 2},
		{against(2, 1, setting(6, "price-history", "5s")), "unavailable", 2},
		{against(0, 0, setting(7, "zone-home", west)), "", 3},
		{setting(8, "zone-home", west), "", 3},
		{setting(9, "zone-home", east), "", 4},
		{setting(8, "zone-home", west), "", 4},
		{productNamed("moto"), "", 5},
		{setting(9, "price-history", "80h"), "conflict", 5},
		{setting(9, "zone-home", west), "conflict", 5},
	} {
		if reason := p.declare(step.Declaration); reason != step.reason || LastChange(p.west.Catalog()).Version != step.version {
			t.Fatalf("step %d got %q, and left %v", i, reason, p.west.Catalog())
		}
	}
}

func TestAReturningTailBringsBackNoSettingOrMove(t *testing.T) {
	p, founding := new(pair), new(settings.Default())
	p.declare(setting(1, "price-history", "2h"))
	backup := p.east
	p.declare(setting(2, "price-history", "3h"))
	p.declare(moveTo(event.West, 3, 0))
	p.declare(productNamed("moto"))
	got := Settings(backup.Merge(Salvaged(backup, Superseded(backup, p.east.Records(), event.West, p.now), founding)), founding)
	if got.PriceHistory.Hours() != 2 || got.Moves != nil || len(got.Products) != 1 || got.ChangedAt <= p.now {
		t.Errorf("the settings are %v as of %d, with the moves %v", got.Values(), got.ChangedAt, got.Moves)
	}
}

func moveTo(to event.Region, id uint64, given event.Millis) *pb.Declaration {
	return &pb.Declaration{What: &pb.Declaration_Move{Move: &pb.Move{Zone: 0x832a10fffffffff, To: uint32(to), RequestId: id, GivenMs: int64(given)}}}
}

func TestALateCopyOfAMoveUndoesNoLaterOne(t *testing.T) {
	p := new(pair)
	p.declare(moveTo(event.West, 1, 1))
	p.declare(moveTo(event.East, 2, p.now))
	repeat, unseen := p.declare(moveTo(event.West, 1, 1)), p.declare(moveTo(event.West, 3, 1))
	if c := p.east.Catalog(); repeat != "" || unseen != "conflict" || len(c.Moves) != 2 || LastChange(c).Version != 0 {
		t.Errorf("the copies got %q and %q, and left %v", repeat, unseen, c)
	}
}

func TestADeclarationThatHasExpiredIsNotProposed(t *testing.T) {
	p, product, signal := new(pair), productNamed("moto"), signalNamed("eta", "sum")
	product.GetProduct().ExpiresMs, signal.GetSignal().ExpiresMs = 500, 500
	if p.declare(product) == "" || p.declare(signal) == "" || p.east.Catalog() != nil {
		t.Errorf("the catalog is %v", p.east.Catalog())
	}
}
