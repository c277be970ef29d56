package event

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// Product numbers a kind of ride, such as a shared or a large car. Zero is the default product.
//
// A product rides in the digits that a Cell leaves unused, so each is a cell of its own to all
// that stores, counts and prices, and only the API's edge knows of it. Its bits are flipped in
// reverse, next to the last digit in use, where a few products widen a packed column by a few bits.
type Product uint64

// DefaultProductName stands for the default product where leaving the name out would mean all.
const DefaultProductName = "default"

// MaxProducts returns how many named products the cells of a resolution have room for.
func MaxProducts(resolution int) int { return int(min(unusedDigits(resolution), 63)) }

func (c Cell) unusedBits() int { return (15 - c.Resolution()) * digitBits }

// Product returns the product that c stands for.
func (c Cell) Product() Product { return Product(bits.Reverse64(^uint64(c) << (64 - c.unusedBits()))) }

// For returns the same place for a product. For(0) is the bare H3 index.
func (c Cell) For(p Product) Cell {
	return (c | unusedDigits(c.Resolution())) ^ Cell(bits.Reverse64(uint64(p))>>(64-c.unusedBits()))
}

// Products are a cluster's names for its products from 1 up: those that it was made with in alphabetical order, and then each as it was added.
type Products []string

// Find returns the product of that name. No name is the default product.
func (ps Products) Find(name string) (Product, error) {
	if name == "" || name == DefaultProductName {
		return 0, nil
	} else if i := slices.Index(ps, name); i >= 0 {
		return Product(i + 1), nil
	} else if len(ps) == 0 {
		return 0, fmt.Errorf("%.32q %w: this cluster has no products, so leave it out, or add it with 'twinsurge product add'", name, ErrUndeclared)
	}
	return 0, fmt.Errorf("%.32q %w: this cluster has %s and %s", name, ErrUndeclared, strings.Join(ps, ", "), DefaultProductName)
}

// Name is the inverse of Find. A product that isn't declared gets a name that no cluster has.
func (ps Products) Name(p Product) string {
	if p == 0 {
		return ""
	} else if p > Product(len(ps)) {
		return fmt.Sprint("#", uint64(p))
	}
	return ps[p-1]
}

// Grid says which cells and signals a cluster counts.
type Grid struct {
	Resolution int
	Products   Products
	Signals    Signals
}

// Holds reports whether c is a cell of any resolution, for one of the products.
func (g Grid) Holds(c Cell) bool {
	return c.Valid() || c.For(0).Valid() && c.Product() <= Product(len(g.Products))
}
