package ingest

import (
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// makersEvery is how often the makers of cells are written to the log while the room for cells is short.
const makersEvery = budget.CellLife / 16

// makersDiscount lets other clients keep a maker's cells alive beyond its own share, up to four fifths
// of the room. That is what one client may hold by sending to both regions, so working together gains nothing.
const makersDiscount = 2

// cellsOf returns how many cells a client keeps in memory or has made, whichever is more.
func (a *accountant) cellsOf(client admission.Client) int64 {
	return max(a.estimated(budget.Cells, a.cells, client), a.Applied.Survey().Made(client, a.cells.Used)/makersDiscount)
}

// largest returns the client that holds the most of a store. Of a maker and a keeper of as many cells, it is the maker, who can be refused.
func (a *accountant) largest(store budget.Store) admission.Client {
	keeper := a.Applied.Holdings().Largest(store)
	if store != budget.Cells {
		return keeper
	}
	if maker := a.Applied.Survey().LargestMaker(); maker != "" && a.cellsOf(maker) >= a.cellsOf(keeper) {
		return maker
	}
	return keeper
}

func (a *accountant) writeMakers(e *shardpb.Entry) {
	if a.cells.Used < a.cells.Free || event.Millis(e.Closed-a.Applied.Makers().GetAtMs()) < makersEvery {
		return
	}
	cells, level := a.survey().Makers()
	e.Makers = &shardpb.Makers{Salt: a.survey().Salt(), Level: level, AtMs: e.Closed}
	byClient := map[admission.Client]*shardpb.Makers_Maker{}
	for _, cell := range slices.Sorted(maps.Keys(cells)) {
		known := cells[cell]
		maker := byClient[known.Maker]
		if maker == nil {
			maker = &shardpb.Makers_Maker{Client: string(known.Maker)}
			byClient[known.Maker] = maker
			e.Makers.Makers = append(e.Makers.Makers, maker)
		}
		maker.Cells = append(maker.Cells, cell)
		maker.AgesMs = append(maker.AgesMs, e.Closed-int64(known.Last))
	}
}

// recallMakers gives a new leader's survey what an earlier one has written.
func (a *accountant) recallMakers() {
	record, survey := a.Applied.Makers(), a.Applied.Survey()
	if record == nil || record.Salt != survey.Salt() || a.Applied.Closed()-event.Millis(record.AtMs) >= budget.CellLife {
		return
	}
	cells := map[uint64]budget.Sampled{}
	for _, maker := range record.Makers {
		for i := range min(len(maker.Cells), len(maker.AgesMs)) {
			cells[maker.Cells[i]] = budget.Sampled{Maker: admission.Client(maker.Client), Last: event.Millis(record.AtMs - maker.AgesMs[i])}
		}
	}
	survey.RecallMakers(cells, record.Level, a.Applied.Closed())
}
