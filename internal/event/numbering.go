package event

import (
	"fmt"
	"hash/fnv"
	"math/bits"
	"slices"
)

// Numbering is a digest of the names that g has for some events' products and signals. It is zero if the events have neither.
//
// A restore can take a declaration back, and the next declaration then gets its number. So a sender of numbers says which names it means.
func Numbering(g Grid, events []Event) uint64 {
	var products, signals uint64 // bit sets, in which bit 0 stands for none
	for i := range events {
		products |= 1 << events[i].Cell.Product()
		signals |= 1 << events[i].Kind.Signal()
	}
	if products|signals <= 1 {
		return 0
	}
	digest := fnv.New64a()
	for set := products &^ 1; set != 0; set &= set - 1 {
		number := bits.TrailingZeros64(set)
		fmt.Fprintln(digest, "product", number, g.Products.Name(Product(number)))
	}
	for set := signals &^ 1; set != 0; set &= set - 1 {
		number := bits.TrailingZeros64(set)
		fmt.Fprintln(digest, "signal", number, g.Signals.Name(Signal(number)))
	}
	return digest.Sum64()
}

// MergeGrids returns g with the products and signals that only the other Grid has. It reports false if the two have different names for some number.
func MergeGrids(g, other Grid) (Grid, bool) {
	products := min(len(g.Products), len(other.Products))
	signals := min(len(g.Signals), len(other.Signals))
	sameName := func(a, b SignalSpec) bool { return a.Name == b.Name }
	if !slices.Equal(g.Products[:products], other.Products[:products]) || !slices.EqualFunc(g.Signals[:signals], other.Signals[:signals], sameName) {
		return g, false
	}
	g.Products = slices.Concat(g.Products, other.Products[products:])
	g.Signals = slices.Concat(g.Signals, other.Signals[signals:])
	return g, true
}
