package kafka

import (
	"context"
	"slices"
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
				ended = append(ended, &apiv1.ScanHistoryResponse_Record{Multiplier: m.AsPublished()})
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
			prices, err := pricesOf(ctx, cluster, name, cells)
			if reason := client.ReasonOf(err); reason == client.Invalid || reason == client.Conflict {
				prices = pricesIfTakenBack(ctx, cluster, name, cells)
			}
			all = append(all, prices...) // after any other failure the next review asks again
		}
		found <- all
	}()
}

func pricesOf(ctx context.Context, cluster *client.Client, name string, cells []client.Cell) ([]client.Price, error) {
	product, err := cluster.Product(name)
	if err != nil {
		return nil, err
	}
	var asked []client.Cell
	for _, cell := range cells {
		asked = append(asked, cell.For(product))
	}
	return cluster.Multipliers(ctx, asked)
}

// pricesIfTakenBack gives a product that the cluster no longer has the price of one that has published nothing in a cell's present epoch.
func pricesIfTakenBack(ctx context.Context, cluster *client.Client, name string, cells []client.Cell) (prices []client.Price) {
	defaults, _ := cluster.Multipliers(ctx, cells)
	products, err := cluster.Products(ctx)
	if err != nil || name == "" || slices.ContainsFunc(products, func(p *apiv1.Product) bool { return p.Name == name }) {
		return nil
	}
	for _, price := range defaults {
		if m := price.Multiplier; m != nil {
			prices = append(prices, client.Price{Multiplier: &apiv1.Multiplier{Cell: m.Cell, Product: name, Multiplier: 1, Epoch: m.Epoch, OwnerRegion: m.OwnerRegion}})
		}
	}
	return prices
}
