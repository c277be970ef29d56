package publisher

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// A rebuild renews the term of all the west's zones, of which one has been moved to the east.
func TestAClaimKeepsThePricesOfTheTwinsZoneAndGivesNoneOut(t *testing.T) {
	const cell = event.Cell(0x892a100d2c3ffff)
	cluster := &settings.Cluster{ZoneHomes: map[event.Cell]event.Region{cell.Zone(): event.West}}
	moved := zone.Table(nil).Give(cell.Zone(), event.West, event.East)
	quote := board.Dated{ZoneTerm: moved.Term(cell.Zone(), event.West)}
	quote.Cell, quote.Version, quote.Value = cell, 24, 220
	r := &priced{Board: board.New(cluster)}
	r.Board.Apply(&board.Step{Region: event.East, Claim: moved, Published: []board.Dated{quote}})

	renewed := moved.Renew(cluster.Home, 40)
	owned := func(z event.Cell) bool { return renewed.Term(z, event.West).Owner() == event.West }
	claim := &board.Step{Region: event.West, Claim: renewed.OwnedBy(event.West)}
	(&Publisher{Config: Config{Cluster: cluster}, region: event.West}).restate(claim, r, owned)
	if err := claim.Parse(&leasepb.Step{Region: uint32(event.West), Body: claim.Body()}); err != nil {
		t.Fatal(err)
	}
	if r.Board.Apply(claim); len(claim.Restated) > 0 || r.Quote(cell) != quote.Quote {
		t.Fatalf("the west restated %+v, and the board has %+v", claim.Restated, r.Quote(cell))
	}
}

// The west is admitted, and claims its zones before it has merged the east's latest prices.
func TestAClaimFromAStaleBoardLeavesTheTwinsZoneAlone(t *testing.T) {
	const cell = event.Cell(0x892a100d2c3ffff)
	cluster := &settings.Cluster{ZoneHomes: map[event.Cell]event.Region{cell.Zone(): event.West}}
	moved := zone.Table(nil).Give(cell.Zone(), event.West, event.East)
	quote := board.Dated{ZoneTerm: moved.Term(cell.Zone(), event.West)}
	quote.Cell, quote.Version, quote.Value = cell, 24, 220
	east := board.New(cluster)
	east.Apply(&board.Step{Region: event.East, Claim: moved, Published: []board.Dated{quote}})

	renewed := moved.Renew(cluster.Home, 40)
	if east.Apply(&board.Step{Region: event.West, Claim: renewed.Claim(event.West, cluster.Home)}); east.Quote(cell) != quote.Quote {
		t.Errorf("the east goes on from %+v", east.Quote(cell))
	}
	if !east.Yields(cell.Zone(), &board.Step{Region: event.East, Claim: renewed.Claim(event.East, cluster.Home)}) {
		t.Error("the east's own claim would restate nothing")
	}
}
