package rule

import (
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Floors lists the cells that a policy may hold above par. No window reports a silent cell, so whoever prices must visit these.
// The nil Floors has none. It may be used from any goroutine.
type Floors struct {
	Area     *event.Area
	products []event.Product

	sorted  sync.Once
	byRange [][]event.Cell
}

// FloorsOf returns those of some valid clauses.
func FloorsOf(clauses []Clause, cluster *Cluster) *Floors {
	clauses = slices.DeleteFunc(slices.Clone(clauses), func(c Clause) bool { return c.Min <= Par })
	if len(clauses) == 0 {
		return nil
	}
	f := new(Floors)
	var areas []event.Cell
	for i, c := range clauses {
		if i == 0 || !slices.Equal(c.Areas, clauses[i-1].Areas) { // as a rule's arms do
			areas = append(areas, c.Areas...)
		}
	}
	f.Area = event.NewArea(areas, cluster.Resolution)
	for product := range event.Product(len(cluster.Products) + 1) {
		if slices.ContainsFunc(clauses, func(c Clause) bool { return c.covers(product) }) {
			f.products = append(f.products, product)
		}
	}
	return f
}

// All yields the cells, for each product. Book.For says which have a floor.
func (f *Floors) All(yield func(event.Cell) bool) {
	if f == nil {
		return
	}
	for cell := range f.Area.Cells {
		for _, product := range f.products {
			if !yield(cell.For(product)) {
				return
			}
		}
	}
}

// In returns those of All that are in a range. Every call must give the same Partitioner.
func (f *Floors) In(id event.Range, p event.Partitioner) []event.Cell {
	if f == nil {
		return nil
	}
	f.sorted.Do(func() {
		f.byRange = make([][]event.Cell, p.Ranges)
		for cell := range f.All {
			r := p.Range(cell)
			f.byRange[r] = append(f.byRange[r], cell)
		}
	})
	return f.byRange[id]
}
