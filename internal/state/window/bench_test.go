//go:build linux

package window_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"io"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// These benchmarks run one copy of the state, with full windows, in simulated
// time. An operation is one second of traffic:
//
//	go test ./internal/state/window -run - -bench Copy -benchtime 120x -scale 0.1
var (
	scale       = flag.Float64("scale", 0.01, "share of the standard load")
	reads       = flag.Float64("reads", 0, "cells read a second at scale 1; a copy's share of the standard load is 25000")
	benchRanges = flag.Int("ranges", 128, "with 128 times the scale, each is as busy as at the full load")
	pingLife    = flag.Int("ping-life", 0, "seconds; 0 counts no free drivers")
	keep        = flag.Uint("keep", 0, "makes every event one of a signal with this event.Keep; 0 for none")
	fill        = flag.Int("fill", 960, "seconds of traffic before measuring")
)

const (
	benchShards     = 4
	tick            = 100 // milliseconds between deliveries
	checkpointEvery = 15
)

// hosted is one range, and a disk of its own in memory.
type hosted struct {
	*window.Range
	standby    *window.Range // a passive one
	checkpoint []window.Piece
	pieces     map[window.PieceID][]byte
	puts       uint64
	written    int
}

func (h *hosted) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader(h.pieces[id]) }

func (h *hosted) put(data []byte) (id window.PieceID, err error) {
	h.puts++
	binary.LittleEndian.PutUint64(id[:], h.puts)
	h.pieces[id], h.written = bytes.Clone(data), h.written+len(data)
	return id, nil
}

// stateCopy does to all ranges what their host would.
type stateCopy struct {
	*testing.B
	*traffic
	now     event.Millis
	present event.Second
	reading window.Reading
	ranges  []hosted
	inbox   [benchShards][][]event.Event
	events  int
	changes int
	spent   map[string]time.Duration
	longest time.Duration // of the calls made under a range's lock
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t)
	return time.Duration(t.Nano())
}

// timed charges work to a stage, by this thread's CPU time, and returns that time.
func (c *stateCopy) timed(stage string, work func()) time.Duration {
	start := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	spent := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - start
	c.spent[stage] += spent
	return spent
}

func (c *stateCopy) locked(work func()) {
	start := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	c.longest = max(c.longest, cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)-start)
}

func (c *stateCopy) must(err error) {
	if err != nil {
		c.Fatal(err)
	}
}

func newStateCopy(b *testing.B, s shape) *stateCopy {
	runtime.LockOSThread()
	b.Cleanup(runtime.UnlockOSThread)
	c := &stateCopy{B: b, traffic: newTraffic(s, *scale), now: 1_798_761_600_000, spent: map[string]time.Duration{}}
	c.ranges = make([]hosted, *benchRanges)
	for shard := range c.inbox {
		c.inbox[shard] = make([][]event.Event, *benchRanges)
	}
	for i := range c.ranges {
		h := &c.ranges[i]
		h.pieces = map[window.PieceID][]byte{}
		h.Range, _ = window.Load(nil, h, window.Spans{History: 900, PingLife: event.Second(*pingLife)}, func() {})
		h.WatchFreeDrivers(true)
		h.SetSignals(event.Signals{{Keep: event.Keep(*keep)}})
		b.Cleanup(h.Close)
	}
	for range *fill {
		c.second(0)
	}
	return c
}

// deliver applies n events that were sent at some time.
func (c *stateCopy) deliver(n int, sent event.Millis) {
	c.timed("generate", func() {
		for i := range n {
			e := c.next(sent)
			if *keep != 0 {
				e.Kind = event.Signal(1).Kind()
				e.SetValue(int32(i*37%1024) - 100)
			}
			inbox := &c.inbox[i%benchShards][e.Cell.Bucket(*benchRanges)]
			*inbox = append(*inbox, e)
		}
	})
	c.events += n
	c.timed("windows", func() {
		for shard := range c.inbox {
			for i, events := range c.inbox[shard] {
				if len(events) < 200 { // reading the clock would cost more than the call
					c.ranges[i].Apply(events)
				} else {
					c.locked(func() { c.ranges[i].Apply(events) })
				}
				c.inbox[shard][i] = events[:0]
			}
			c.timed("of-it-in-reads", func() {
				for range int(*reads**scale) * tick / 1000 / benchShards {
					c.read(cellID(c.pickCell(c.now)), c.present+1)
				}
			})
		}
	})
}

// second runs one second of live traffic. A backlog that is behind by some
// seconds merges meanwhile, at ten times its original half of the rate.
func (c *stateCopy) second(behind event.Second) {
	c.present = c.now.Second()
	c.timed("windows", func() {
		for i := range c.ranges {
			c.locked(func() { c.ranges[i].Advance(c.present, c.present) })
		}
	})
	for t := range 1000 / tick {
		c.now += tick
		c.deliver((c.rate+c.crowd)*tick/1000, c.now)
		if behind > 0 {
			c.deliver(c.rate/2, c.now-behind.Millis()+event.Millis(900*t))
		}
		c.timed("windows", func() { // first, so that the look at changes is timed alone
			for i := t; i < *benchRanges; i += 1000 / tick {
				c.locked(c.ranges[i].CatchUp)
			}
		})
		c.timed("changes", func() {
			for i := t; i < *benchRanges; i += 1000 / tick {
				c.locked(func() { c.ranges[i].Changed(func(changes []window.Change) { c.changes += len(changes) }) })
			}
		})
	}
	if c.now.Second()%checkpointEvery == 0 {
		c.timed("checkpoint", func() {
			for i := range c.ranges {
				c.save(&c.ranges[i])
			}
		})
		c.timed("standby", func() {
			for i := range c.ranges {
				c.preload(&c.ranges[i])
			}
		})
	}
}

func (c *stateCopy) save(h *hosted) {
	var cut *window.Cut
	c.locked(func() { cut = h.Cut() })
	checkpoint, err := cut.Encode(h.put)
	c.must(err)
	c.locked(func() { h.Saved(cut) })
	kept := map[window.PieceID][]byte{}
	for _, p := range checkpoint {
		kept[p.ID] = h.pieces[p.ID]
	}
	h.checkpoint, h.pieces = checkpoint, kept
}

func (c *stateCopy) preload(h *hosted) {
	if h.standby != nil {
		c.must(h.standby.Extend(h.checkpoint, func() {}))
	} else if len(h.checkpoint) > 0 {
		h.standby = c.load(h)
	}
}

func (c *stateCopy) load(h *hosted) *window.Range {
	r, err := window.Load(h.checkpoint, h, window.Spans{History: 900, PingLife: event.Second(*pingLife)}, func() {})
	c.must(err)
	c.Cleanup(r.Close)
	return r
}

// measure reports the cost of the seconds that step runs.
func (c *stateCopy) measure(step func()) {
	clear(c.spent)
	c.events, c.changes, c.longest = 0, 0, 0
	for i := range c.ranges {
		c.ranges[i].written = 0
	}
	start := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	pprof.Do(context.Background(), pprof.Labels("phase", "measured"), func(context.Context) {
		for c.Loop() {
			step()
		}
	})
	c.spent["all"] = cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - start - c.spent["generate"] - c.spent["standby"]
	delete(c.spent, "generate")
	for stage, spent := range c.spent {
		c.ReportMetric(float64(spent)/float64(c.events), stage+"-ns/event")
	}
	var memory, written int64
	for i := range c.ranges {
		memory, written = memory+c.ranges[i].MemoryBytes(), written+int64(c.ranges[i].written)
	}
	c.ReportMetric(0, "ns/op")
	c.ReportMetric(float64(c.ranges[0].standby.MemoryBytes())/float64(c.ranges[0].MemoryBytes()), "standby-memory-share")
	c.ReportMetric(float64(memory)/float64(900*(c.rate+c.crowd)), "memory-B/event")
	c.ReportMetric(float64(written)/float64(c.events), "disk-B/event")
	c.ReportMetric(float64(c.changes)/float64(c.events), "changes/event")
	c.ReportMetric(c.longest.Seconds()*1000, "longest-call-ms")
}

func (c *stateCopy) read(cell event.Cell, end event.Second) {
	if finish := c.ranges[cell.Bucket(*benchRanges)].Read(cell, end, &c.reading); finish != nil {
		c.must(finish())
	}
}

func (c *stateCopy) measureReads(name string, n int, offset event.Second) {
	cells := make([]event.Cell, n)
	for i := range cells {
		cells[i] = cellID(c.pickCell(c.now))
	}
	spent := c.timed(name, func() {
		for _, cell := range cells {
			c.read(cell, c.present+1+offset)
		}
	})
	c.ReportMetric(float64(spent.Nanoseconds())/1000/float64(n), name+"-µs")
}

func (c *stateCopy) measureLoad() {
	spent := c.timed("load", func() {
		for h := range slices.Values(c.ranges) {
			h.Close()
			c.load(&h)
		}
	})
	c.ReportMetric(spent.Seconds(), "load-s")
}

func BenchmarkCopy(b *testing.B) {
	for _, s := range shapes {
		b.Run(s.name, func(b *testing.B) {
			c := newStateCopy(b, s)
			c.measure(func() { c.second(0) })
			c.measureReads("read", 100_000, 0)
			c.measureReads("read-ahead", 2000, 1)
			c.measureReads("read-stalled", 2000, 30)
			c.measureReads("read-behind", 2000, -1)
			c.measureReads("read-past", 50, -30)
			c.measureLoad()
		})
	}
}

// BenchmarkBacklog merges ten minutes of the twin's events in about a minute.
func BenchmarkBacklog(b *testing.B) {
	c := newStateCopy(b, shapes[0])
	behind := event.Second(600)
	c.measure(func() {
		c.second(behind)
		if behind -= 9; behind <= 0 {
			behind = 600
		}
	})
}

// BenchmarkExport reads every cell's past windows, a thousand at a time, as an export does.
func BenchmarkExport(b *testing.B) {
	c, cells := newStateCopy(b, shapes[0]), 0
	for range 7 { // so that the unsaved log is half full
		c.second(0)
	}
	end, readings := c.present-30, make([]*window.Reading, 1000)
	for i := range readings {
		readings[i] = new(window.Reading)
	}
	for b.Loop() {
		for i := range c.ranges {
			listed, err := c.ranges[i].List(end, func(event.Cell) bool { return true })()
			c.must(err)
			for some := range slices.Chunk(listed, len(readings)) {
				c.must(c.ranges[i].ReadAll(some, end, readings[:len(some)])())
			}
			cells += len(listed)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(cells), "µs/cell")
}
