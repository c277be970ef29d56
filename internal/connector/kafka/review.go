package kafka

import (
	"context"
	"strings"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

const (
	reviewEvery  = 4 * time.Second
	reviewWithin = 30 * time.Second
)

// review looks for the surges in the topic whose end the history will never give: a takeover has passed over
// the cell, or its fall has expired. It reads in the background, as a cell whose owner is cut off takes long.
type review struct {
	began  time.Time
	prices chan []client.Price // nil unless a read is under way
}

// endedSurges returns what the last read found, and begins the next when that is due. It is for a range that has been
// written up to the present, and whose history starts at fromMs. A later price is left to come with the steps that led to it.
func (r *review) endedSurges(ctx context.Context, cluster *client.Client, p *position, fromMs int64) (ended []*apiv1.ScanHistoryResponse_Record) {
	if r.prices == nil && time.Since(r.began) >= reviewEvery {
		r.begin(ctx, cluster, p)
	}
	select {
	case prices := <-r.prices:
		r.prices = nil
		for _, price := range prices {
			if m := price.Multiplier; m.GetMultiplier() == 1 && (m.PublishedMs == 0 || m.PublishedMs <= fromMs) {
				ended = append(ended, &apiv1.ScanHistoryResponse_Record{Multiplier: m})
			}
		}
	default:
	}
	return ended
}

func (r *review) begin(ctx context.Context, cluster *client.Client, p *position) {
	byProduct := map[string][]client.Cell{} // one that a restore has taken back must not fail the others
	for key, last := range p.written {
		if last.surging {
			hex, product, _ := strings.Cut(key, "/")
			cell, _ := client.ParseCell(hex)
			byProduct[product] = append(byProduct[product], cell)
		}
	}
	if r.began = time.Now(); len(byProduct) == 0 {
		return
	}
	found := make(chan []client.Price, 1)
	r.prices = found
	go func() {
		ctx, cancel := context.WithTimeout(ctx, reviewWithin)
		defer cancel()
		var all []client.Price
		for name, cells := range byProduct {
			product, err := cluster.Product(name)
			if err != nil { // the next review asks again
				continue
			}
			for i := range cells {
				cells[i] = cells[i].For(product)
			}
			prices, _ := cluster.Multipliers(ctx, cells)
			all = append(all, prices...)
		}
		found <- all
	}()
}
