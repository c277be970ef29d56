package backtest

import (
	"container/heap"
	"encoding/binary"
	"io"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/connector/trace"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

const (
	// runEvents is how many events a Writer sorts at once.
	runEvents = 1 << 19
	// blockEvents is how many of a run are in memory while it is read, for each part.
	blockEvents = 512
)

// Events is an external sort of events by tick. They are divided by cell into parts, each for one core to count.
type Events struct {
	parts     int
	keyed     bool // events that have the same key and content count once
	runEvents int

	mu          sync.Mutex
	spool       trace.Spool
	size        int64
	runs        [][]run // by part
	count       int64
	first, last event.Millis
}

// run is some of one part's events in the spool, as blocks in order of tick.
type run struct {
	offset, size int64
	tick         event.Millis // the first at which any is due
}

// NewEvents returns an empty set, which must be closed. If keyed is set, the events have identities of their own.
func NewEvents(parts int, keyed bool) *Events {
	return &Events{parts: parts, keyed: keyed, runEvents: runEvents, runs: make([][]run, parts), first: math.MaxInt64}
}

// Close frees the temporary file.
func (e *Events) Close() error { return e.spool.Close() }

// Span returns how many events have been flushed, and the times of the earliest and the latest.
func (e *Events) Span() (count int64, first, last event.Millis) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.count, e.first, e.last
}

func (e *Events) partOf(cell event.Cell) int {
	part, _ := bits.Mul64(uint64(cell)*0x9e3779b97f4a7c15, uint64(e.parts))
	return int(part)
}

// Writer adds events in any order. Each goroutine needs its own.
type Writer struct {
	to           *Events
	events       []event.Event
	keys         []uint64
	order, spare []uint64
	block        []event.Event
	packed       []byte
}

// Writer returns a new one, which must be flushed.
func (e *Events) Writer() *Writer { return &Writer{to: e} }

// Add takes an event, and if the Events are keyed, a digest of its identity.
func (w *Writer) Add(e *event.Event, key uint64) error {
	w.events = append(w.events, *e)
	if w.to.keyed {
		w.keys = append(w.keys, key)
	}
	if len(w.events) < w.to.runEvents {
		return nil
	}
	return w.Flush()
}

// Flush writes what has been added, as a run for each part.
func (w *Writer) Flush() error {
	if len(w.events) == 0 {
		return nil
	}
	first, last := w.events[0].Time, w.events[0].Time
	for i := range w.events {
		first = min(first, w.events[i].Time)
		last = max(last, w.events[i].Time)
	}
	w.packed = w.packed[:0]
	runs := make([]run, w.to.parts)
	for part, order := range w.sort(first, last) {
		if begin := len(w.packed); len(order) > 0 {
			w.pack(order)
			runs[part] = run{int64(begin), int64(len(w.packed) - begin), board.NextTick(w.events[order[0]%runEvents].Time)}
		}
	}
	count := int64(len(w.events))
	w.events = w.events[:0]
	w.keys = w.keys[:0]

	e := w.to
	e.mu.Lock()
	defer e.mu.Unlock()
	for part, r := range runs {
		if r.offset += e.size; r.size > 0 {
			e.runs[part] = append(e.runs[part], r)
		}
	}
	e.size += int64(len(w.packed))
	e.count += count
	e.first = min(e.first, first)
	e.last = max(e.last, last)
	_, err := e.spool.Write(w.packed)
	return err
}

// sort is a radix sort. For each part it returns words in order of tick, whose remainders by runEvents are indexes of events.
func (w *Writer) sort(first, last event.Millis) [][]uint64 {
	const digitBits = 10
	w.order = w.order[:0]
	for i := range w.events {
		w.order = append(w.order, uint64(w.events[i].Time/board.Tick-first/board.Tick)*runEvents+uint64(i))
	}
	for shift := 0; shift < bits.Len64(uint64(last/board.Tick-first/board.Tick)); shift += digitBits {
		w.distribute(1<<digitBits, func(word uint64) int { return int(word / runEvents >> shift % (1 << digitBits)) })
	}
	if w.to.parts == 1 {
		return [][]uint64{w.order}
	}
	return w.distribute(w.to.parts, func(word uint64) int { return w.to.partOf(w.events[word%runEvents].Cell) })
}

// distribute is one stable pass of the sort, and returns its buckets.
func (w *Writer) distribute(n int, bucketOf func(uint64) int) [][]uint64 {
	next := make([]int, n+1)
	for _, word := range w.order {
		next[bucketOf(word)+1]++
	}
	sorted := slices.Grow(w.spare[:0], len(w.order))[:len(w.order)]
	buckets := make([][]uint64, n)
	for b := range buckets {
		next[b+1] += next[b]
		buckets[b] = sorted[next[b]:next[b+1]]
	}
	for _, word := range w.order {
		b := bucketOf(word)
		sorted[next[b]] = word
		next[b]++
	}
	w.order, w.spare = sorted, w.order
	return buckets
}

// pack appends a run. Each block has the length of its events, those packed, and then any keys.
func (w *Writer) pack(order []uint64) {
	for words := range slices.Chunk(order, blockEvents) {
		w.block = w.block[:0]
		for _, word := range words {
			w.block = append(w.block, w.events[word%runEvents])
		}
		begin := len(w.packed)
		w.packed = event.AppendBlock(append(w.packed, make([]byte, lengthBytes)...), w.block)
		binary.LittleEndian.PutUint32(w.packed[begin:], uint32(len(w.packed)-begin-lengthBytes))
		if w.to.keyed {
			for _, word := range words {
				w.packed = binary.LittleEndian.AppendUint64(w.packed, w.keys[word%runEvents])
			}
		}
	}
}

const lengthBytes, keyBytes = 4, 8

// merger gives out one part's events, a tick at a time.
type merger struct {
	cursors cursors
	seen    map[keyedEvent]struct{} // in the present tick, where all copies of an event are; nil unless there are keys
	due     []event.Event
	packed  []byte
}

type keyedEvent struct {
	event.Event
	key uint64
}

// cursor reads one run. It takes no memory to speak of until that is due.
type cursor struct {
	tick   event.Millis // at which its next event is due
	rest   *io.SectionReader
	events []event.Event
	keys   []byte
	next   int // in events
}

// cursors is a heap by tick.
type cursors []*cursor

func (c cursors) Len() int           { return len(c) }
func (c cursors) Less(i, j int) bool { return c[i].tick < c[j].tick }
func (c cursors) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *cursors) Push(x any)        { *c = append(*c, x.(*cursor)) }
func (c *cursors) Pop() any {
	*c = slices.Delete(*c, len(*c)-1, len(*c))
	return nil
}

func (e *Events) merger(part int) *merger {
	m := new(merger)
	if e.keyed {
		m.seen = map[keyedEvent]struct{}{}
	}
	for _, r := range e.runs[part] {
		heap.Push(&m.cursors, &cursor{tick: r.tick, rest: io.NewSectionReader(&e.spool, r.offset, r.size)})
	}
	return m
}

// nextTick returns the first at which an event is due.
func (m *merger) nextTick() event.Millis {
	if len(m.cursors) == 0 {
		return math.MaxInt64
	}
	return m.cursors[0].tick
}

// take returns the events from before a tick that it has yet to give. They are valid until the next call.
func (m *merger) take(tick event.Millis) ([]event.Event, error) {
	m.due = m.due[:0]
	clear(m.seen)
	for m.nextTick() <= tick {
		c := m.cursors[0]
		end := c.next
		for end < len(c.events) && c.events[end].Time < tick {
			end++
		}
		m.add(c, end)
		if c.next == len(c.events) {
			if err := m.refill(c); err == io.EOF {
				heap.Pop(&m.cursors)
				continue
			} else if err != nil {
				return nil, err
			}
		}
		c.tick = board.NextTick(c.events[c.next].Time)
		heap.Fix(&m.cursors, 0)
	}
	return m.due, nil
}

func (m *merger) add(c *cursor, end int) {
	if m.seen == nil {
		m.due = append(m.due, c.events[c.next:end]...)
		c.next = end
	}
	for ; c.next < end; c.next++ {
		if m.seen[keyedEvent{c.events[c.next], binary.LittleEndian.Uint64(c.keys[keyBytes*c.next:])}] = struct{}{}; len(m.seen) > len(m.due) {
			m.due = append(m.due, c.events[c.next])
		}
	}
}

// refill reads a run's next block, or fails with io.EOF.
func (m *merger) refill(c *cursor) (err error) {
	if m.packed, err = readInto(m.packed, c.rest, lengthBytes); err != nil {
		return err
	}
	if m.packed, err = readInto(m.packed, c.rest, int(binary.LittleEndian.Uint32(m.packed))); err != nil {
		return err
	}
	c.next = 0
	if c.events, err = event.DecodeBlock(c.events[:0], m.packed); err == nil && m.seen != nil {
		c.keys, err = readInto(c.keys, c.rest, keyBytes*len(c.events))
	}
	return err
}

func readInto(buffer []byte, from io.Reader, n int) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], n)[:n]
	_, err := io.ReadFull(from, buffer)
	return buffer, err
}
