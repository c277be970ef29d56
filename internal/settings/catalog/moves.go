package catalog

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// FindMove returns the move that a request has recorded, or nil.
func FindMove(c *pb.Catalog, requestID uint64) *pb.Move {
	if i := slices.IndexFunc(c.GetMoves(), func(m *pb.Move) bool { return m.RequestId == requestID }); i >= 0 {
		return c.Moves[i]
	}
	return nil
}

func declareMove(c *pb.Catalog, in *pb.Move, founding *settings.Cluster) (madeAt int64, _ *refusal.Error) {
	switch old := FindMove(c, in.RequestId); {
	case old != nil && (old.Zone != in.Zone || old.To != in.To):
		return 0, refusal.New(refusal.Conflict, "request_id: it has been used for another move; draw a new one")
	case old != nil:
		return old.CommitMs, nil
	case in.GivenMs != 0 && lastPlaced(c, event.Cell(in.Zone), event.Region(in.To), founding) > in.GivenMs:
		return 0, refusal.New(refusal.Conflict, "the zone has been moved or given a home since this move was ordered, so nothing was done")
	}
	if refused := checkExpiry(c, in.ExpiresMs); refused != nil {
		return 0, refused
	}
	c.Moves = append(c.Moves[max(len(c.Moves)-rememberedRequests, 0):], &pb.Move{Zone: in.Zone, To: in.To, RequestId: in.RequestId, CommitMs: c.CommitMs})
	return c.CommitMs, nil
}

// lastPlaced returns the time of the last order that a move could undo.
func lastPlaced(c *pb.Catalog, z event.Cell, to event.Region, founding *settings.Cluster) (at int64) {
	current, _ := founding.Amended(settings.Changes{Values: c.Settings})
	holds := func(all, one event.Cell) bool {
		return all == one || one > event.West.AllZones() && all == current.Home(one).AllZones()
	}
	for _, m := range c.Moves {
		if other := event.Cell(m.Zone); event.Region(m.To) != to && (holds(z, other) || holds(other, z)) {
			at = m.CommitMs
		}
	}
	for other, changed := range c.HomesMs {
		if holds(z, event.Cell(other)) {
			at = max(at, changed)
		}
	}
	return at
}
