package window

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
)

const (
	testHistory              = 900
	testStart   event.Second = 1_798_761_600
)

var modelSeeds = flag.Int("seeds", 40, "runs of the comparison with brute force")

// memoryDisk holds pieces, and counts how often one is opened.
type memoryDisk struct {
	pieces map[PieceID][]byte
	opened int
}

func newMemoryDisk() *memoryDisk { return &memoryDisk{pieces: map[PieceID][]byte{}} }

func (d *memoryDisk) Piece(id PieceID) io.ReaderAt {
	d.opened++
	return bytes.NewReader(d.pieces[id])
}

func (d *memoryDisk) put(data []byte) (PieceID, error) {
	sum := sha256.Sum256(data)
	d.pieces[PieceID(sum[:16])] = bytes.Clone(data)
	return PieceID(sum[:16]), nil
}

// keepOnly deletes what a checkpoint doesn't name, as a store would.
func (d *memoryDisk) keepOnly(checkpoint []Piece) {
	maps.DeleteFunc(d.pieces, func(id PieceID, _ []byte) bool {
		return !slices.ContainsFunc(checkpoint, func(p Piece) bool { return p.ID == id })
	})
}

func mustLoad(t testing.TB, checkpoint []Piece, disk Disk) *Range {
	t.Helper()
	return mustLoadWith(t, checkpoint, disk, 0)
}

func mustLoadWith(t testing.TB, checkpoint []Piece, disk Disk, pingLife event.Second) *Range {
	t.Helper()
	r, err := Load(checkpoint, disk, Spans{testHistory, pingLife}, func() {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

func mustSave(t testing.TB, r *Range, disk *memoryDisk) []Piece {
	t.Helper()
	cut := r.Cut()
	checkpoint, err := cut.Encode(disk.put)
	if err != nil {
		t.Fatal(err)
	}
	r.Saved(cut)
	disk.keepOnly(checkpoint)
	return checkpoint
}

func mustRead(t testing.TB, r *Range, cell event.Cell, end event.Second) (reading Reading) {
	t.Helper()
	if finish := r.Read(cell, end, &reading); finish != nil {
		if err := finish(); err != nil {
			t.Fatal(err)
		}
	}
	return reading
}

func (c *Counts) addEvent(e event.Event) {
	c.ByKind[e.Kind]++
	c.FareCents += uint64(e.FareCents)
}

// bruteForce is the definition of a Reading.
func bruteForce(events []event.Event, cell event.Cell, end event.Second) (reading Reading) {
	type key struct {
		window int
		kind   event.Kind
		actor  uint64
	}
	seen := map[key]bool{}
	for _, e := range events {
		if e.Cell != cell || e.Kind.Signal() != 0 {
			continue
		}
		reading.Shards.ByRegion[e.Origin.Region()].addEvent(e)
		if e.Origin.Echo() {
			reading.Shards.Both.addEvent(e)
			continue
		}
		for w, length := range Lengths {
			if e.Time < (end-length).Millis() || e.Time >= end.Millis() {
				continue
			}
			reading.Windows[w].addEvent(e)
			if k := (key{w, e.Kind, e.Actor}); !seen[k] && e.Kind == event.DriverAvailable {
				reading.Windows[w].Drivers++
			} else if !seen[k] && e.Kind == event.RideRequest {
				reading.Windows[w].Riders++
			}
			seen[key{w, e.Kind, e.Actor}] = true
		}
	}
	return reading
}

// freeByBruteForce is the definition of FreeDrivers.
func freeByBruteForce(events []event.Event, cell event.Cell, end, life event.Second) (free uint64) {
	available, busy := map[uint64]event.Millis{}, map[uint64]event.Millis{}
	for _, e := range events {
		if e.Cell != cell || e.Origin.Echo() || e.Time >= end.Millis() {
			continue
		} else if e.Kind == event.DriverAvailable {
			available[e.Actor] = max(available[e.Actor], e.Time)
		} else if e.Kind == event.DriverBusy {
			busy[e.Actor] = max(busy[e.Actor], e.Time)
		}
	}
	for actor, at := range available {
		if at > busy[actor] && at >= (end-life).Millis() {
			free++
		}
	}
	return free
}

func (m *model) expected(events []event.Event, cell event.Cell, end event.Second) Reading {
	reading := bruteForce(events, cell, end)
	reading.Signals = m.signalsByBruteForce(events, cell, end)
	reading.FreeDrivers = freeByBruteForce(events, cell, end, m.pingLife)
	if reading.FreeDrivers > 0 && reading.FreeDrivers < reading.Windows[2].Drivers {
		m.reached["free driver"]++
	}
	return reading
}

// model drives a Range at random, beside a plain list of its events.
type model struct {
	*testing.T
	random          *rand.Rand
	disk            *memoryDisk
	r               *Range
	events          []event.Event
	present, closed event.Second
	cells, actors   int
	ahead           int // how far in the future events can be
	pingLife        event.Second
	free            map[event.Cell]uint32 // as reported
	reported        map[event.Cell]Distinct
	rides           map[event.Cell][2][3]uint64 // as reported; nil unless they are watched
	signals         *signalModel                // nil unless some events are signals'

	passive bool // a standby follows the checkpoints, and takes over at each restart
	standby *Range

	checkpoint []Piece
	saved      int // events that it holds
	cut        *Cut
	atCut      int
	unfinished []func() // reads whose disk part has yet to run
	reached    map[string]int
}

func (m *model) pick(values ...int) int { return values[m.random.IntN(len(values))] }

// cell favours a few, which change as time passes so that others fall idle.
func (m *model) cell() event.Cell {
	n := m.random.IntN(1 + m.random.IntN(m.cells))
	return testCell(n + int(m.present/1500%3)*(m.cells-1))
}

func testCell(n int) event.Cell { return 0x89280000003ffff | event.Cell(n)<<18 }

// age is mostly about zero, and otherwise favours the windows' edges.
func (m *model) age() event.Second {
	switch m.random.IntN(10) {
	case 0, 1:
		return event.Second(m.pick(60, 300, 900) + m.random.IntN(9) - 4)
	case 2:
		return event.Second(m.random.IntN(m.pick(100, 1000, 5000)))
	case 3:
		return -event.Second(m.random.IntN(m.pick(3, m.ahead)))
	}
	return event.Second(m.random.IntN(6) - 2)
}

func (m *model) apply() {
	batch := make([]event.Event, m.random.IntN(m.pick(3, 3, 10, 10, 10, 400)))
	for i := range batch {
		batch[i] = event.Event{
			Time:      (m.present - m.age()).Millis() + event.Millis(m.pick(0, 1, 500, 999)),
			Cell:      m.cell(),
			Actor:     uint64(m.random.IntN(m.actors)) * uint64(m.pick(1, 1, 1, math.MaxInt64)),
			FareCents: uint32(m.pick(0, 0, 0, 0, 1250, math.MaxUint32)),
			Kind:      event.Kind(m.pick(0, 0, 0, 1, 2, 2, 3)),
			Origin:    event.Origin(m.pick(0, 0, 0, 0, 1, 1, 1, 1, 2, 3)),
		}
	}
	m.makeSomeSignals(batch)
	split := m.random.IntN(len(batch) + 1)
	m.r.Apply(batch[:split], batch[split:])
	m.events = append(m.events, batch...)
}

// repeat applies an event of any age, with more like it.
func (m *model) repeat() {
	before := len(m.events)
	m.apply()
	if e := m.events[before:]; len(e) > 0 && e[0].FareCents == 0 {
		times := m.pick(1, 2, 70)
		m.r.ApplyRepeats([]event.Repeat{{Of: e[0], Times: uint32(times)}})
		earlier := e[0]
		earlier.Time = earlier.Time.Second().Millis()
		m.events = append(m.events, slices.Repeat([]event.Event{earlier}, times)...)
	}
}

func (m *model) advance() {
	if m.present++; m.random.IntN(8) == 0 {
		m.present += event.Second(m.pick(1, 2, 20, 55, 56, 57, 58, 59, 60, 236, 238, 297, 598, 897, 903, 65535))
	}
	m.closed = max(m.closed, m.present-event.Second(m.pick(-3, 0, 1, 1, 30, 2000)))
	m.r.Advance(m.present, m.closed)
}

func (m *model) read() {
	cell, end := m.cell(), m.present+1+event.Second(m.random.IntN(2*near+1)-near)
	if m.random.IntN(4) == 0 {
		cell = testCell(m.random.IntN(3*m.cells + 1))
	}
	if m.random.IntN(4) == 0 {
		end = m.closed - testHistory - grace + event.Second(m.random.IntN(m.pick(2, 1300))-1)
	}
	if m.random.IntN(8) == 0 {
		end = m.present + event.Second(m.random.IntN(2*maxAhead))
		if end%4 == 0 { // as after a long stall
			end += []event.Second{kept - 2*maxAhead, kept - maxAhead, kept, 1 << 20}[end/4%4]
		}
	}
	m.readAt(cell, end)
}

func (m *model) readAt(cell event.Cell, end event.Second) {
	got, want := new(Reading), m.expected(m.events, cell, end)
	m.declareSignals(m.r)
	finish, tooOld := m.r.Read(cell, end, got), end < m.closed-testHistory-grace
	check := func() {
		var err error
		if finish != nil {
			err = finish()
			m.reached["disk read"]++
		}
		if tooOld != errors.Is(err, ErrForgotten) || !tooOld && (err != nil || *got != want) {
			m.Fatalf("cell %v at present%+d: error %v\n got %+v\nwant %+v", cell, end-m.present, err, *got, want)
		}
	}
	m.unfinished = append(m.unfinished, check)
	if !tooOld && end%8 == 0 {
		m.readAllAt(cell, end)
	}
}

func (m *model) finishReads() {
	for _, check := range m.unfinished {
		check()
	}
	m.unfinished = nil
}

func (m *model) knownCells() []event.Cell {
	cells := map[event.Cell]bool{}
	for _, e := range m.events {
		cells[event.KeyOf(e.Cell, e.Kind.Signal())] = true
	}
	return slices.Sorted(maps.Keys(cells))
}

func (m *model) scan() {
	after, limit := m.cell()-event.Cell(m.random.IntN(2)), 1+m.random.IntN(2*m.cells)
	var want []Row
	for _, cell := range m.knownCells() {
		if cell > after && len(want) < limit {
			want = append(want, Row{cell, bruteForce(m.events, cell, 0).Shards})
		}
	}
	finish := m.checkingSignalRows(m.r.Scan(after, limit))
	m.unfinished = append(m.unfinished, func() {
		if got, err := finish(); err != nil || !slices.Equal(got, want) {
			m.Fatalf("scan after %v: error %v\n got %+v\nwant %+v", after, err, got, want)
		}
	})
}

// admit is what a deputy does with a cell that may have left memory.
func (m *model) admit() {
	if len(m.events) > 0 {
		cell := m.events[m.random.IntN(len(m.events))].Cell
		if slot := m.r.Admit(cell); m.r.Cell(slot) != cell {
			m.Fatalf("cell %v was given the slot of %v", cell, m.r.Cell(slot))
		}
	}
}

func (m *model) watch() {
	m.reported = map[event.Cell]Distinct{}
	m.free = map[event.Cell]uint32{}
	m.r.WatchFreeDrivers(true)
	clear(m.rides)
	m.r.WatchRides(m.rides != nil)
	m.watchSignals()
	m.r.Watch(func(slot Slot) bool {
		m.reached["eviction"]++
		return m.reported[m.r.Cell(slot)] == Distinct{} && m.rides[m.r.Cell(slot)] == [2][3]uint64{} && m.signals.silent(m.r.Cell(slot))
	})
}

func (m *model) changed() {
	m.r.Changed(func(changes []Change) {
		for _, c := range changes {
			m.reported[m.r.Cell(c.Slot)], m.free[c.Cell] = c.Distinct, m.r.FreeDrivers(c.Slot)
			m.noteSignals(c.Cell)
			if requests, trips := m.r.Rides(c.Slot); m.rides != nil {
				m.rides[c.Cell] = [2][3]uint64{requests, trips}
			}
		}
	})
	for range 3 {
		var want Distinct
		cell := testCell(m.random.IntN(3 * m.cells))
		for w, window := range bruteForce(m.events, cell, m.r.due+1).Windows {
			want.Drivers[w], want.Riders[w] = uint32(window.Drivers), uint32(window.Riders)
		}
		if m.reported[cell] != want {
			m.Fatalf("cell %v was last reported as %v, but is %v", cell, m.reported[cell], want)
		}
		if want := freeByBruteForce(m.events, cell, m.r.due+1, m.pingLife); uint64(m.free[cell]) != want {
			m.Fatalf("cell %v was last reported with %d free drivers, but has %d", cell, m.free[cell], want)
		}
	}
}

// checkpointStep opens a Cut, or ends the open one in one of three ways.
func (m *model) checkpointStep() {
	cut := m.cut
	if m.cut = nil; cut == nil {
		m.cut, m.atCut = m.r.Cut(), len(m.events)
		return
	}
	full := m.random.IntN(10) == 0
	checkpoint, err := cut.Encode(func(data []byte) (PieceID, error) {
		if full {
			return PieceID{}, io.ErrShortWrite
		}
		return m.disk.put(data)
	})
	if err != nil && !full {
		m.Fatal(err)
	}
	if err != nil || m.random.IntN(10) == 0 {
		m.r.Abandon(cut)
		return
	}
	m.reached["returning cell"] += len(cut.partial)
	m.r.Saved(cut)
	m.checkpoint, m.saved = checkpoint, m.atCut
	m.finishReads()
	m.disk.keepOnly(checkpoint)
	if m.passive && m.random.IntN(4) > 0 {
		m.preload()
	}
}

// preload brings the standby up to the last checkpoint.
func (m *model) preload() {
	if m.standby == nil || len(m.standby.pieces) == 0 {
		m.standby = mustLoadWith(m, m.checkpoint, m.disk, m.pingLife)
		return
	}
	cells := m.standby.CellCount()
	if err := m.standby.Extend(m.checkpoint, func() {}); err != nil {
		m.Fatal(err)
	}
	m.reached["standby's eviction"] += max(cells-m.standby.CellCount(), 0)
	m.reached["standby's returning cell"] += len(m.standby.partial)
}

// restart loads the last checkpoint, and replays the tail in another order.
func (m *model) restart() {
	m.r.Close()
	m.preload()
	m.r, m.standby, m.cut = m.standby, nil, nil
	if got, want := m.r.Loaded(), digest.Of(m.events[:m.saved]); got != want {
		m.Fatalf("the checkpoint has digest %x, and its events %x", got, want)
	}
	tail := m.events[m.saved:]
	m.random.Shuffle(len(tail), func(i, j int) { tail[i], tail[j] = tail[j], tail[i] })
	split := m.random.IntN(len(tail) + 1)
	m.r.Apply(tail[:split])
	m.checkLoadedFloor()
	m.r.Advance(m.present, m.closed)
	m.r.Apply(tail[split:])
	m.watch()
}

// checkLoadedFloor reads before the loaded range has heard of the closed time.
func (m *model) checkLoadedFloor() {
	fresh := mustLoadWith(m, m.checkpoint, m.disk, m.pingLife)
	defer fresh.Close()
	m.declareSignals(fresh)
	cell, end := m.cell(), m.present-event.Second(m.random.IntN(4000))
	var got Reading
	if finish := fresh.Read(cell, end, &got); finish != nil && errors.Is(finish(), ErrForgotten) {
		return
	}
	if want := m.expected(m.events[:m.saved], cell, end); got != want {
		m.Fatalf("just loaded, cell %v:\n got %+v\nwant %+v", cell, got, want)
	}
}

func runModel(t *testing.T, seed uint64, reached map[string]int, extra ...func(*model)) []Piece {
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 1)), disk: newMemoryDisk(), present: testStart, reached: reached}
	m.cells, m.actors, m.ahead = m.pick(2, 4, 40), m.pick(2, 6, 50, 5000), m.pick(3, 5, 200)
	m.pingLife = []event.Second{0, 1, 60, 0, 3, 900, 30}[seed%7]
	m.r = mustLoadWith(t, nil, m.disk, m.pingLife)
	defer func() { m.r.Close() }()
	m.watch()
	m.advance()
	var actions []func()
	for _, a := range []struct {
		weight int
		do     func()
	}{{m.pick(4, 30), m.apply}, {25, m.advance}, {35, m.read}, {5, m.finishReads}, {1, m.scan},
		{3, m.changed}, {8, m.checkpointStep}, {m.pick(0, 1), m.restart}} {
		actions = append(actions, slices.Repeat([]func(){a.do}, a.weight)...)
	}
	for _, do := range extra {
		actions = append(actions, func() { do(m) })
	}
	for range 1200 {
		actions[m.random.IntN(len(actions))]()
	}
	m.finishReads()
	counted := m.r.live.sheetBytes + m.r.live.eventBytes
	for i := 0; m.r.live.wheel != nil && i < wheelSeconds; i++ {
		counted -= m.r.live.wheel.sheets[i].bytes() + m.r.live.wheel.events[i].Bytes()
	}
	if counted != 0 {
		t.Errorf("the count of the sheets' memory is off by %d", counted)
	}
	return m.checkpoint
}

func TestRangeEqualsBruteForce(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(*modelSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runModel(t, seed, reached) })
	}
	for _, what := range []string{"disk read", "eviction", "returning cell", "free driver"} {
		if reached[what] == 0 {
			t.Errorf("no run reached a %s", what)
		}
	}
}

func (m *model) checkRides() {
	if m.rides == nil {
		m.rides = map[event.Cell][2][3]uint64{}
		m.watch()
	}
	m.changed()
	for range 3 {
		var want [2][3]uint64
		cell := m.cell()
		for w, window := range bruteForce(m.events, cell, m.r.due+1).Windows {
			want[0][w], want[1][w] = window.ByKind[event.RideRequest], window.ByKind[event.TripCompleted]
		}
		if m.rides[cell] != want {
			m.Fatalf("the rides of cell %v were last reported as %v, but are %v", cell, m.rides[cell], want)
		}
	}
}

func TestEveryChangeOfRidesIsReportedWhileTheyAreWatched(t *testing.T) {
	for seed := range uint64(*modelSeeds) {
		runModel(t, seed, map[string]int{}, slices.Repeat([]func(*model){(*model).checkRides}, 30)...)
	}
}

func TestRepeatsCountAsTheirEventsWould(t *testing.T) {
	for seed := range uint64(*modelSeeds / 2) {
		runModel(t, seed, map[string]int{}, slices.Repeat([]func(*model){(*model).repeat}, 10)...)
	}
}

func TestAdmittingCellsChangesNoAnswer(t *testing.T) {
	for seed := range uint64(*modelSeeds) {
		runModel(t, seed, map[string]int{}, slices.Repeat([]func(*model){(*model).admit}, 10)...)
	}
}

// pingSteadily passes some seconds in which a few drivers keep pinging, with all else going on between.
func (m *model) pingSteadily() {
	cell, fleet, every := m.cell(), 1+m.random.IntN(m.pick(3, 40)), m.pick(1, 2, regularGap, regularGap+2)
	for range m.random.IntN(m.pick(10, 70)) {
		var batch []event.Event
		for actor := range fleet {
			if m.random.IntN(every) == 0 {
				age := event.Second(m.pick(0, 0, 0, 0, 1, -1, -near, -near-1, m.random.IntN(2*maxFloorAge)))
				batch = append(batch, event.Event{Time: (m.present - age).Millis(), Cell: cell, Actor: uint64(actor) << (actor % 2 * 40)})
			}
		}
		m.makeSomeSignals(batch)
		m.r.Apply(batch)
		m.events = append(m.events, batch...)
		m.reached["regular"] += m.r.live.regulars.used
		m.readAt(cell, m.present+1+event.Second(m.pick(0, 0, 0, -2, -1, 1, 2, -3, -m.random.IntN(90), m.random.IntN(maxAhead))))
		if m.random.IntN(8) == 0 {
			m.checkpointStep()
		}
		m.present += event.Second(m.pick(1, 1, 1, 1, 1, 1, 1, 2, 9))
		m.closed = max(m.closed, m.present-1)
		m.r.Advance(m.present, m.closed)
	}
}

func TestDriversWhoKeepPingingCountAsAnyOthers(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(*modelSeeds / 4) {
		runModel(t, seed, reached, (*model).pingSteadily, (*model).pingSteadily)
	}
	if reached["regular"] == 0 {
		t.Error("no driver became a regular")
	}
}
