package load

import (
	"math/rand/v2"
	"net/url"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// shareCells gives some of a zone's places over to the products of its innermost cells.
func shareCells(cells []string) {
	const shared, from = 7, 12
	for i, product := range record.Products {
		for j, cell := range cells[:shared] {
			cells[from+i*shared+j] = record.Join(cell, product)
		}
	}
}

// drawProduct returns one for a cap or a rule, mostly none. It has randomness of its own, so as to shift no other draw.
func (l *Load) drawProduct(seed uint64) string {
	if !l.Products {
		return ""
	}
	return pick(rand.New(rand.NewPCG(seed, 7)), append([]string{"", "", "", "default"}, record.Products...))
}

// splitEvents returns batches as the API has them.
func splitEvents(batches []record.Batch) []record.Batch {
	batches = slices.Clone(batches)
	for b := range batches {
		events := slices.Clone(batches[b].Events)
		for i := range events {
			events[i].Cell, events[i].Product = record.Split(events[i].Cell)
		}
		batches[b].Events = events
	}
	return batches
}

// pathOf returns the address of one of a cell's resources.
func pathOf(name, resource string, query url.Values) string {
	cell, product := record.Split(name)
	if product != "" {
		query.Set("product", product)
	}
	return "/v1/cells/" + cell + resource + "?" + query.Encode()
}

// ManyCells returns the body of a read of cells that a record names so.
func ManyCells(names []string) map[string]any {
	cells, products := make([]string, len(names)), make([]string, len(names))
	for i, name := range names {
		cells[i], products[i] = record.Split(name)
	}
	if same := slices.Compact(slices.Clone(products)); len(same) == 1 {
		return map[string]any{"cells": cells, "product": same[0]}
	}
	return map[string]any{"cells": cells, "products": products}
}

// joinProducts names the cells of an answer as a record does.
func joinProducts(call *record.Call) {
	join := func(cell, product *string) { *cell, *product = record.Join(*cell, *product), "" }
	var multipliers []record.Multiplier
	switch {
	case call.Read != nil:
		for i := range call.Read.Answers {
			join(&call.Read.Answers[i].Cell, &call.Read.Answers[i].Product)
		}
	case call.Price != nil:
		multipliers = call.Price.Answers
		for i := range call.Price.Refused {
			join(&call.Price.Refused[i].Cell, &call.Price.Refused[i].Product)
		}
	case call.History != nil:
		multipliers = call.History.Publications
	case call.Past != nil:
		join(&call.Past.Answer.Cell, &call.Past.Answer.Product)
	}
	for i := range multipliers {
		join(&multipliers[i].Cell, &multipliers[i].Product)
	}
}
