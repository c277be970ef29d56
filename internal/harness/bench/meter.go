package bench

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// A run is cut into slots. The worst 10 s are looked for among all pairs of neighbours.
	slotLength = 5 * time.Second
	worstOf    = 2 * slotLength
	maxSlots   = 1 << 16

	// forever stands for a request that failed or never showed.
	forever        = time.Duration(1e9) * time.Millisecond
	histogramUnit  = 100 * time.Microsecond
	histogramLimit = int64(time.Hour / histogramUnit)
)

// metric names a series of durations.
type metric string

const (
	ackTime         metric = "ack"
	readTime        metric = "read"                 // of one cell, in the owning region
	strayReadTime   metric = "stray_read"           // of one cell, in the other
	manyReadTime    metric = "many_read"            // of 300 cells
	mapReadTime     metric = "map_read"             // of 300 adjacent multipliers
	partialReadTime metric = "partial_read"         // those of the four kinds of read that were partial, once more
	mirrorAge       metric = "mirror_watermark"     // at each look-up in a mirror
	freshFar        metric = "fresh"                // until the other region shows an event
	freshNear       metric = "fresh_near"           // until the same region does
	priceTime       metric = "price"                // until the other region's multiplier moves
	senderLag       metric = "sender_lag"           // how late this process wakes: the machine's share of every other time
	watermarkAge    metric = "watermark"            // at each read of a watched cell
	multiplierAge   metric = "multiplier_watermark" // at each single read of one
	streamTime      metric = "stream"               // from a publication until a stream has it
	ackPause        metric = "ack_pause"            // the pauses of watched cells
	readPause       metric = "read_pause"
	pricePause      metric = "price_pause"
	watermarkPause  metric = "watermark_pause"
	ownMarkPause    metric = "own_watermark_pause" // of the reading region's own watermark, which moves in a cut
)

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, 2*histogramLimit, 2) }

// Bars is a histogram as it is stored: each value, in histogram units, and its count.
type Bars [][2]int64

// Slot is what was due in five seconds of a run.
type Slot struct {
	Times     map[metric]Bars
	Acked     uint64 // events, by when their first ack came
	Shed      uint64 // events that were never sent
	CellsRead uint64 // by when the answer came
}

// meter gathers one machine's slots. What falls outside the measurement is dropped.
type meter struct {
	mu    sync.Mutex
	start time.Time // zero until it is known
	slots []*liveSlot

	buffers [64]buffer
}

// buffer holds samples on their way to the slots. The rush takes half a million a second, which would queue for one lock.
type buffer struct {
	mu      sync.Mutex
	samples []sample
}

const bufferedSamples = 256

// sample is one value of a metric, or else a number of cells that were read.
type sample struct {
	at    time.Time
	name  metric
	took  time.Duration
	cells int
}

type liveSlot struct {
	times       map[metric]*hdrhistogram.Histogram
	acked, shed uint64
	cellsRead   uint64
}

func (m *meter) startAt(t time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.start = t
}

func (m *meter) update(at time.Time, change func(*liveSlot)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if slot := m.slotAt(at); slot != nil {
		change(slot)
	}
}

// slotAt is called with the lock held. It returns nil for a time before the measurement.
func (m *meter) slotAt(at time.Time) *liveSlot {
	if m.start.IsZero() || at.Before(m.start) {
		return nil
	}
	i := int(at.Sub(m.start) / slotLength)
	for len(m.slots) <= i {
		m.slots = append(m.slots, &liveSlot{times: map[metric]*hdrhistogram.Histogram{}})
	}
	return m.slots[i]
}

func (m *meter) record(name metric, due time.Time, took time.Duration) {
	m.add(sample{at: due, name: name, took: took})
}

func (m *meter) add(s sample) {
	b := &m.buffers[rand.N(len(m.buffers))]
	b.mu.Lock()
	b.samples = append(b.samples, s)
	full := len(b.samples) == bufferedSamples
	b.mu.Unlock()
	if full {
		m.drain(b)
	}
}

// drain never holds both locks, or a wait for the meter's would keep others waiting for the buffer's.
func (m *meter) drain(b *buffer) {
	samples := make([]sample, 0, bufferedSamples)
	b.mu.Lock()
	samples, b.samples = b.samples, samples
	b.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range samples {
		if slot := m.slotAt(s.at); slot != nil {
			slot.add(s)
		}
	}
}

func (m *meter) flush() {
	for i := range m.buffers {
		m.drain(&m.buffers[i])
	}
}

func (slot *liveSlot) add(s sample) {
	if slot.cellsRead += uint64(s.cells); s.name == "" {
		return
	}
	if slot.times[s.name] == nil {
		slot.times[s.name] = newHistogram()
	}
	_ = slot.times[s.name].RecordValue(min(max(0, int64((s.took+histogramUnit-1)/histogramUnit)), histogramLimit))
}

// finish records a request that has just ended.
func (m *meter) finish(name metric, due time.Time, err error) {
	if err != nil {
		m.record(name, due, forever)
	} else {
		m.record(name, due, time.Since(due))
	}
}

// recent returns a metric's p99 in the slot that holds at.
func (m *meter) recent(name metric, at time.Time) (p99 time.Duration) {
	m.flush()
	m.update(at, func(s *liveSlot) {
		if h := s.times[name]; h != nil {
			p99 = percentile(h, 99)
		}
	})
	return p99
}

// export is called once nothing records any more.
func (m *meter) export(end time.Time) []Slot {
	m.flush()
	m.update(end.Add(-1), func(*liveSlot) {})
	m.mu.Lock()
	defer m.mu.Unlock()
	slots := make([]Slot, (end.Sub(m.start)+slotLength-1)/slotLength)
	for i := range slots {
		live := m.slots[i]
		slots[i] = Slot{Times: map[metric]Bars{}, Acked: live.acked, Shed: live.shed, CellsRead: live.cellsRead}
		for name, h := range live.times {
			for _, bar := range h.Distribution() {
				if bar.Count > 0 {
					slots[i].Times[name] = append(slots[i].Times[name], [2]int64{bar.From, bar.Count})
				}
			}
		}
	}
	return slots
}

func percentile(h *hdrhistogram.Histogram, p float64) time.Duration {
	if v := h.ValueAtPercentile(p); v < histogramLimit {
		return time.Duration(v) * histogramUnit
	}
	return forever
}
