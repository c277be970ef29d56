package arena

import (
	"iter"
	"unsafe"
)

// Array is a growable array whose elements never move. T holds no pointers.
// The zero Array is empty.
type Array[T any] struct {
	starts []unsafe.Pointer // of the pages, which saves At a load
	pages  []ref
}

// At returns element i, which is below Len.
func (a *Array[T]) At(i uint32) *T { return View[T]{a.starts}.At(i) }

// View is an Array that doesn't change size.
type View[T any] struct{ starts []unsafe.Pointer }

// At returns element i, which is below the Array's Len.
func (v View[T]) At(i uint32) *T {
	var element T
	perPage := uint32(PageBytes / unsafe.Sizeof(element))
	return (*T)(unsafe.Add(v.starts[i/perPage], uintptr(i%perPage)*unsafe.Sizeof(element)))
}

// View returns the Array for a loop to keep in registers. It is valid until the Array changes size.
func (a *Array[T]) View() View[T] { return View[T]{a.starts} }

// Warm starts loading what At needs to find an element.
func (a *Array[T]) Warm() { PrefetchAll(a.starts) }

// Fetch brings all elements into the cache. It loads them, as a processor drops so many prefetches.
//
//go:noinline
func (a *Array[T]) Fetch() (sum byte) {
	for _, start := range a.starts {
		page := (*[PageBytes]byte)(start)
		for i := 0; i < PageBytes; i += 64 {
			sum += page[i]
		}
	}
	return sum
}

// Locate is the half of At that reads nothing: element i is offset bytes past *page.
func (a *Array[T]) Locate(i uint32) (page *unsafe.Pointer, offset uintptr) {
	var element T
	perPage := uint32(PageBytes / unsafe.Sizeof(element))
	return &a.starts[i/perPage], uintptr(i%perPage) * unsafe.Sizeof(element)
}

// Run returns the elements from i to the end of its page.
func (a *Array[T]) Run(i uint32) []T {
	var element T
	perPage := uint32(PageBytes / unsafe.Sizeof(element))
	return unsafe.Slice(a.At(i), perPage-i%perPage)
}

// Len returns the number of elements.
func (a *Array[T]) Len() uint32 {
	var element T
	return uint32(uintptr(len(a.starts)) * (PageBytes / unsafe.Sizeof(element)))
}

// Grow adds zero elements, a page at a time, until there are at least n.
func (a *Array[T]) Grow(n uint32) {
	for a.Len() < n {
		page := pages.take()
		clear(elements[T](page))
		a.pages = append(a.pages, page)
		a.starts = append(a.starts, page.pointer())
	}
}

func elements[T any](page ref) []T {
	var element T
	return unsafe.Slice((*T)(page.pointer()), PageBytes/unsafe.Sizeof(element))
}

// Pages yields all elements, in order, a stretch at a time.
func (a *Array[T]) Pages() iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for _, page := range a.pages {
			prefetchBytes(page.pointer(), 1<<10) // the processor sees the rest coming
			if !yield(elements[T](page)) {
				return
			}
		}
	}
}

// Bytes returns the memory held.
func (a *Array[T]) Bytes() int64 { return int64(len(a.pages)) * PageBytes }

// Free empties the Array.
func (a *Array[T]) Free() {
	free(a.pages)
	*a = Array[T]{}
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
func (p *Pad[T]) Bytes() int64 { return int64(len(p.pages)) * PageBytes }

// Free empties the Pad.
func (p *Pad[T]) Free() {
	free(p.pages)
	p.pages = nil
}

// readAhead is how many blocks are asked for before they are needed.
const readAhead = 16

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

// Warm starts loading what At needs to find the first block.
func (s *Shelf) Warm() { PrefetchAll(s.blocks[:min(len(s.blocks), 1)]) }

// PrefetchFirst starts loading the first block, if there is one.
func (s *Shelf) PrefetchFirst() {
	if len(s.blocks) > 0 {
		s.blocks[0].prefetch()
	}
}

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

// List is a sequence of words. It grows by blocks until it is as long as a stripe. A longer
// one is not expected to last, and grows by stripes. The zero List is empty.
type List[T ~uint32 | ~uint64] struct {
	next  unsafe.Pointer // where Put writes; a typed pointer's nil check would be a cache miss
	room  int            // words from there to the end of the last part
	parts []ref
}

const stripeBlocks = stripeBytes / BlockBytes

func sizeOf[T any]() int {
	var element T
	return int(unsafe.Sizeof(element))
}

// Len returns the number of words.
func (l *List[T]) Len() int { return int(l.Bytes())/sizeOf[T]() - l.room }

// Full reports whether the next Append will take more memory.
func (l *List[T]) Full() bool { return l.room == 0 }

// Append adds a word at the end.
func (l *List[T]) Append(word T) {
	if l.Full() {
		l.Extend()
	}
	l.Put(word)
}

// Extend makes room in a List that is Full.
func (l *List[T]) Extend() {
	from := &blocks
	if len(l.parts) >= stripeBlocks {
		from = &stripes
	}
	l.parts = append(l.parts, from.take())
	part := l.part(len(l.parts) - 1)
	PrefetchAll(part)
	l.next, l.room = unsafe.Pointer(unsafe.SliceData(part)), len(part)
}

func (l *List[T]) part(i int) []T {
	bytes := BlockBytes
	if i >= stripeBlocks {
		bytes = stripeBytes
	}
	return unsafe.Slice((*T)(l.parts[i].pointer()), bytes/sizeOf[T]())
}

// Put is Append for a List that has room.
func (l *List[T]) Put(word T) {
	*(*T)(l.next) = word
	*(*uintptr)(unsafe.Pointer(&l.next)) += unsafe.Sizeof(word) // with no write barrier, as it never points into Go's heap
	l.room--
}

// Next returns the address that Put will write, for Prefetch.
func (l *List[T]) Next() unsafe.Pointer { return l.next }

// All yields the words, a few at a time.
func (l *List[T]) All(yield func([]T) bool) {
	blockWords := BlockBytes / sizeOf[T]()
	for _, block := range l.parts[:min(stripeBlocks, len(l.parts))] {
		block.prefetch()
	}
	for i := range l.parts {
		words, following := l.part(i), []T(nil)
		if i == len(l.parts)-1 {
			words = words[:len(words)-l.room]
		} else if i+1 >= stripeBlocks {
			following = l.part(i + 1)
		}
		for at := 0; at < len(words); at += blockWords {
			if following != nil {
				PrefetchAll(following[at:][:blockWords])
			}
			if !yield(words[at:min(at+blockWords, len(words))]) {
				return
			}
		}
	}
}

// Bytes returns the memory held.
func (l *List[T]) Bytes() int64 {
	return int64(min(len(l.parts), stripeBlocks))*BlockBytes + int64(max(len(l.parts)-stripeBlocks, 0))*stripeBytes
}

// Free empties the List.
func (l *List[T]) Free() {
	free(l.parts)
	*l = List[T]{}
}

func (r ref) prefetch() { prefetchBytes(r.pointer(), BlockBytes) }

// PrefetchAll starts loading a slice that is too short for the processor to
// see it coming.
func PrefetchAll[T any](s []T) {
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// PrefetchLines starts loading n cache lines, which need not all exist.
func PrefetchLines(first unsafe.Pointer, n uintptr) { prefetchBytes(first, 64*n) }

// group is how many lines Ahead asks for at once. A processor stalls when too many prefetches are under way.
const group = 16

// Ahead is for a loop that is about to read lines[i]. Now and then it starts loading some that are further on.
func Ahead(lines []unsafe.Pointer, i int) {
	if i%group == 0 {
		fetchAhead(lines, i)
	}
}

//go:noinline
func fetchAhead(lines []unsafe.Pointer, i int) {
	from := i + 2*group
	if i == 0 {
		from = 0
	}
	Prefetch(lines[min(from, len(lines)):min(i+3*group, len(lines))])
}
