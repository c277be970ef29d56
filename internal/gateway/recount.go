package gateway

import (
	"context"
	"slices"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
)

// recountHere answers reads of past windows from this node's replicas. The cells of one range share a recount.
func (g *Gateway) recountHere(ctx context.Context, client admission.Client, queries []forward.Query) []forward.Reading {
	ctx, cancel := context.WithTimeout(ctx, recountPatience)
	defer cancel()
	permit, refused := g.Admission.Background.Join(client, admission.Read)
	if refused != nil {
		return slices.Repeat([]forward.Reading{{Refused: refused}}, len(queries))
	}
	defer func() { permit.End() }()

	type part struct {
		id  event.Range
		end event.Second
	}
	var parts []part
	places := map[part][]int{}
	for i, q := range queries {
		p := part{g.Cluster.RangeOf(q.Cell), q.End}
		if places[p] == nil {
			parts = append(parts, p)
		}
		places[p] = append(places[p], i)
	}

	readings := slices.Repeat([]forward.Reading{{Refused: errNoReplica}}, len(queries))
	for n := 0; n < len(parts) && ctx.Err() == nil; n++ {
		if n > 0 { // many crowded ranges would keep the slot for minutes
			permit.End()
			permit = g.Admission.Background.Resume(client)
		}
		var cells []event.Cell
		for _, i := range places[parts[n]] {
			cells = append(cells, queries[i].Cell)
		}
		found, err := g.State.ReadAll(parts[n].id, cells, parts[n].end)
		for at, i := range places[parts[n]] {
			if readings[i].Refused = transport.RefusalOf(err); err == nil {
				readings[i].Reading = found[at]
			}
		}
	}
	return readings
}
