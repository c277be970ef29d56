package arena

import (
	"iter"
	"unsafe"
)

// Array is a growable array whose elements never move. T holds no pointers.
// The zero Array is empty.
type Array[T any] struct{ pages []ref }

// At returns element i, which is below Len.
func (a *Array[T]) At(i uint32) *T {
	var element T
	perPage := uint32(pageBytes / unsafe.Sizeof(element))
	return (*T)(unsafe.Add(a.pages[i/perPage].pointer(), uintptr(i%perPage)*unsafe.Sizeof(element)))
}

// Warm starts loading what At needs to find an element.
func (a *Array[T]) Warm() { PrefetchAll(a.pages) }

// Run returns the elements from i to the end of its page.
func (a *Array[T]) Run(i uint32) []T {
	var element T
	perPage := uint32(pageBytes / unsafe.Sizeof(element))
	return unsafe.Slice(a.At(i), perPage-i%perPage)
}

// Len returns the number of elements.
func (a *Array[T]) Len() uint32 {
	var element T
	return uint32(uintptr(len(a.pages)) * (pageBytes / unsafe.Sizeof(element)))
}

// Grow adds zero elements, a page at a time, until there are at least n.
func (a *Array[T]) Grow(n uint32) {
	for a.Len() < n {
		page := pages.take()
		clear(elements[T](page))
		a.pages = append(a.pages, page)
	}
}

func elements[T any](page ref) []T {
	var element T
	return unsafe.Slice((*T)(page.pointer()), pageBytes/unsafe.Sizeof(element))
}

// Pages yields all elements, in order, a stretch at a time.
func (a *Array[T]) Pages() iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for _, page := range a.pages {
			prefetchBytes(page.pointer(), pageBytes)
			if !yield(elements[T](page)) {
				return
			}
		}
	}
}

// Bytes returns the memory held.
func (a *Array[T]) Bytes() int64 { return int64(len(a.pages)) * pageBytes }

// Free empties the Array.
func (a *Array[T]) Free() {
	free(a.pages)
	a.pages = nil
}

// Pad is pages that are all freed soon. They lie apart from the rest, so that
// whole slabs come free. T is as in an Array. The zero Pad is empty.
type Pad[T any] struct{ pages []ref }

// AddPage returns one more page of elements, with any contents.
func (p *Pad[T]) AddPage() []T {
	page := padPages.take()
	p.pages = append(p.pages, page)
	return elements[T](page)
}

// Bytes returns the memory held.
func (p *Pad[T]) Bytes() int64 { return int64(len(p.pages)) * pageBytes }

// Free empties the Pad.
func (p *Pad[T]) Free() {
	free(p.pages)
	p.pages = nil
}

// BlockWords is the number of words by which a List grows.
const BlockWords = BlockBytes / 8

const (
	// readAhead is how many blocks are asked for before they are needed.
	readAhead = 16
	// lastingBlocks is how long a List can be and still be expected to last.
	lastingBlocks = 16
)

// Block is bytes with any contents.
type Block [BlockBytes]byte

// Shelf is a sequence of blocks that last. The zero Shelf is empty.
type Shelf struct{ blocks []ref }

// Add returns one more block.
func (s *Shelf) Add() *Block {
	s.blocks = append(s.blocks, blocks.take())
	return s.At(len(s.blocks) - 1)
}

// Len returns the number of blocks.
func (s *Shelf) Len() int { return len(s.blocks) }

// At returns block i, which is below Len.
func (s *Shelf) At(i int) *Block { return (*Block)(s.blocks[i].pointer()) }

// Read is At for one who goes through the blocks in order.
func (s *Shelf) Read(i int) *Block {
	lookAhead(s.blocks, i)
	return s.At(i)
}

func lookAhead(blocks []ref, i int) {
	if i == 0 {
		for _, block := range blocks[:min(readAhead, len(blocks))] {
			block.prefetch()
		}
	}
	if i+readAhead < len(blocks) {
		blocks[i+readAhead].prefetch()
	}
}

// Bytes returns the memory held.
func (s *Shelf) Bytes() int64 { return int64(len(s.blocks)) * BlockBytes }

// Free empties the Shelf.
func (s *Shelf) Free() {
	free(s.blocks)
	s.blocks = nil
}

// List is a sequence of words that grows in small steps. The zero List is empty.
type List[T ~uint64] struct {
	tail   unsafe.Pointer // to the last block; a typed pointer's nil check would be a cache miss
	n      uint
	blocks []ref
}

// Len returns the number of words.
func (l *List[T]) Len() int { return int(l.n) }

// Full reports whether the next Append will take more memory.
func (l *List[T]) Full() bool { return l.n%BlockWords == 0 }

// Append adds a word at the end.
func (l *List[T]) Append(word T) {
	if l.Full() {
		l.Extend()
	}
	l.Put(word)
}

// Extend makes room in a List that is Full. A Put must follow.
func (l *List[T]) Extend() {
	from := &blocks
	if len(l.blocks) >= lastingBlocks {
		from = &briefBlocks
	}
	block := from.take()
	block.prefetch()
	l.blocks, l.tail = append(l.blocks, block), block.pointer()
}

// Put is Append for a List that has room.
func (l *List[T]) Put(word T) {
	*(*T)(l.Next()) = word
	l.n++
}

// All yields the words, a stretch of at most BlockWords at a time.
func (l *List[T]) All(yield func([]T) bool) {
	for i, block := range l.blocks {
		lookAhead(l.blocks, i)
		if !yield((*[BlockWords]T)(block.pointer())[:min(BlockWords, l.Len()-i*BlockWords)]) {
			return
		}
	}
}

// Bytes returns the memory held.
func (l *List[T]) Bytes() int64 { return int64(len(l.blocks)) * BlockBytes }

// Free empties the List.
func (l *List[T]) Free() {
	free(l.blocks)
	*l = List[T]{}
}

func (r ref) prefetch() { prefetchBytes(r.pointer(), BlockBytes) }

// Next returns the address that Put will write, for Prefetch.
func (l *List[T]) Next() unsafe.Pointer { return unsafe.Add(l.tail, l.n%BlockWords*8) }

// PrefetchAll starts loading a slice that is too short for the processor to
// see it coming.
func PrefetchAll[T any](s []T) {
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// PrefetchLines starts loading n cache lines, which need not all exist.
func PrefetchLines(first unsafe.Pointer, n uintptr) { prefetchBytes(first, 64*n) }
