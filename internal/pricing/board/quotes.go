package board

import (
	"cmp"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Quotes is a list in order of cell, with one quote for each. Step.Parse gives no other,
// however the log holds them. Whoever appends to one calls Order before it is used.
type Quotes []Dated

// sorting is the memory that Order needs.
type sorting struct {
	keys   []window.CellKey
	quotes Quotes
}

var spareSortings = sync.Pool{New: func() any { return new(sorting) }}

// Order sorts the list, and keeps each cell's last quote.
func (qs *Quotes) Order() {
	if qs.ordered() {
		return
	}
	s := spareSortings.Get().(*sorting)
	defer spareSortings.Put(s)
	s.keys, s.quotes = s.keys[:0], append(s.quotes[:0], *qs...)
	for i := range s.quotes {
		s.keys = append(s.keys, window.CellKey{Cell: s.quotes[i].Cell, Index: uint32(i)})
	}
	window.SortCells(s.keys)
	*qs = (*qs)[:0]
	var last uint32
	for i, key := range s.keys {
		last = max(last, key.Index)
		if i+1 == len(s.keys) || s.keys[i+1].Cell != key.Cell {
			*qs = append(*qs, s.quotes[last])
			last = 0
		}
	}
}

func (qs Quotes) ordered() bool {
	for i := 1; i < len(qs); i++ {
		if qs[i-1].Cell >= qs[i].Cell {
			return false
		}
	}
	return true
}

// Find returns a cell's quote, or nil.
func (qs Quotes) Find(cell event.Cell) *Dated {
	at, found := slices.BinarySearchFunc(qs, cell, func(q Dated, cell event.Cell) int { return cmp.Compare(q.Cell, cell) })
	if !found {
		return nil
	}
	return &qs[at]
}
