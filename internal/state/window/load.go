package window

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
)

// Load restores the range that a checkpoint describes; no pieces make an empty
// one. It calls giveWay between any two short steps of the work.
func Load(checkpoint []Piece, disk Disk, spans Spans, giveWay func()) (*Range, error) {
	r := newRange(disk, spans)
	if err := r.restore(checkpoint, giveWay); err != nil {
		r.Close()
		return nil, fmt.Errorf("loading a checkpoint: %w", err)
	}
	return r, nil
}

// loadPerByte is about what Load takes of one core, with any shape of traffic.
const loadPerByte = 16 * time.Nanosecond

// LoadTime estimates the CPU time that Load would take.
func LoadTime(checkpoint []Piece) (total time.Duration) {
	pieces, _ := parseCheckpoint(checkpoint) // one that can't be parsed fails at once
	uncovered := afterBase(pieces)
	for i := range pieces {
		if i >= uncovered || pieces[i].inWindowsOf(pieces[len(pieces)-1].meta.Closed) {
			total += time.Duration(pieces[i].Size) * loadPerByte
		}
	}
	return total
}

func (s *stored) inWindowsOf(present event.Second) bool {
	return s.meta.Overlaps(present-kept+1, math.MaxInt64)
}

// Loaded returns the digest of the totals that Load found.
func (r *Range) Loaded() digest.Sum { return r.loaded }

func (r *Range) restore(checkpoint []Piece, giveWay func()) (err error) {
	if r.pieces, err = parseCheckpoint(checkpoint); err != nil || len(r.pieces) == 0 {
		return err
	}
	if err := r.checkPings(r.pieces); err != nil {
		return err
	}
	// The present starts at the closed time, so no other node's clock is inherited.
	last := r.pieces[len(r.pieces)-1].meta
	r.floor = last.Floor
	r.Advance(last.Closed, last.Closed)
	r.catchUp()

	l := newLoader(r, giveWay)
	defer l.release()
	uncovered := afterBase(r.pieces)
	var needed []int
	var bytes uint64
	for i := range slices.Backward(r.pieces) { // newest first: an actor's older sightings then change nothing
		if p := &r.pieces[i]; i >= uncovered || p.inWindowsOf(r.live.present) {
			if err := l.survey(p); err != nil {
				return err
			}
			needed, bytes = append(needed, i), bytes+uint64(p.Size)
		}
	}
	actors := last.Actors
	for role, ids := range actors { // so that a few bytes can't claim much memory
		actors[role] = [2]uint64{min(ids[0], bytes), min(ids[1], bytes)}
	}
	if len(l.cells) > 0 {
		l.admit(actors)
	}
	// A second is sealed once, after the last piece that may add to it. Late events spread each
	// second over many pieces, and many small layers cost far more than a large one.
	unread := make([]event.Second, len(needed)+1) // the latest second in needed[n:]
	for n, i := range slices.Backward(needed) {
		unread[n] = max(unread[n+1], r.pieces[i].meta.Latest)
	}
	for n, i := range needed {
		if err := l.load(&r.pieces[i], i >= uncovered); err != nil {
			return err
		}
		l.sealAfter(unread[n+1])
	}
	l.seal()
	l.widen()
	l.digestTotals()
	r.live.tidy()
	if uncovered == 0 {
		return nil
	}
	return l.loadBase(&r.pieces[uncovered-1])
}

func (r *Range) checkPings(pieces []stored) error {
	if r.live.fleet != nil && slices.ContainsFunc(pieces, func(p stored) bool { return !p.meta.Pings && p.meta.Overlaps(0, math.MaxInt64) }) {
		return errors.New("it was made without a life for pings, so its free drivers can't be counted")
	}
	return nil
}

func parseCheckpoint(checkpoint []Piece) ([]stored, error) {
	pieces := make([]stored, len(checkpoint))
	hasBase := false
	for i, p := range checkpoint {
		meta, err := piece.ParseMeta(p.Meta)
		if err != nil {
			return nil, err
		}
		if i > 0 && meta.Sequence <= pieces[i-1].meta.Sequence || meta.Base && hasBase {
			return nil, fmt.Errorf("piece %d is out of place: %w", meta.Sequence, piece.ErrMalformed)
		}
		pieces[i], hasBase = stored{p, meta}, hasBase || meta.Base
	}
	return pieces, nil
}

// loader puts pieces back into memory. In an empty Range the cells get their slots first, in the pieces' order, so that every
// array is gone through in order. One that is being extended has no such short cut.
type loader struct {
	into      *Range
	extending bool
	live      *live
	giveWay   func()
	reader    piece.Reader

	cells  []event.Cell // in order; the slots count from one
	latest []uint32     // by slot

	// Of the group that is being read.
	slots  [piece.GroupCells + 1]Slot
	totals [piece.GroupCells]flatTotals

	gathering
	keys    []sighting
	lengths []event.Second // of the runs that those end
	claims  roster.Claims
	recent  []sighting // those that may have edges
}

var loaders = sync.Pool{New: func() any { return new(loader) }}

func newLoader(into *Range, giveWay func()) *loader {
	l := loaders.Get().(*loader)
	l.into, l.live, l.giveWay, l.extending = into, into.live, giveWay, false
	return l
}

func (l *loader) release() {
	l.seal() // after an error, so that the next load finds nothing gathered
	l.gathering.free()
	l.latest = l.latest[:0]
	l.live, l.into, l.giveWay, l.reader = nil, nil, nil, piece.Reader{}
	l.cells = l.cells[:0]
	loaders.Put(l)
}

// locate finds the slots of a group's cells, which are no earlier than cells[from]. It returns where the next
// search may begin, and how many it found. It has no branch, which the processor would guess wrong half of the time.
func (l *loader) locate(cells []event.Cell, from int) (next, found int) {
	all, i := l.cells, 0
	for from < len(all) && i < len(cells) {
		mine, theirs := all[from], cells[i]
		l.slots[i] = Slot(from+1) * Slot(oneIf[uint32](mine == theirs))
		found += oneIf[int](mine == theirs)
		i += oneIf[int](mine >= theirs)
		from += oneIf[int](mine <= theirs)
	}
	clear(l.slots[i:len(cells)])
	return max(from-1, 0), found
}

// survey adds a piece's cells to those that are to be in memory.
func (l *loader) survey(p *stored) error {
	reader, from := p.open(&l.reader, l.into.disk), 0
	var fresh []event.Cell
	for group := range reader.Groups() {
		cells := reader.Cells(group)
		var found int
		if from, found = l.locate(cells, from); found < len(cells) {
			for i, cell := range cells {
				if l.slots[i] == 0 && (len(fresh) == 0 || fresh[len(fresh)-1] != cell) {
					fresh = append(fresh, cell)
				}
			}
		}
	}
	old := len(l.cells)
	l.cells = append(l.cells, fresh...)
	for i, j := old-1, len(fresh)-1; j >= 0; {
		if i >= 0 && l.cells[i] > fresh[j] {
			l.cells[i+j+1] = l.cells[i]
			i--
		} else {
			l.cells[i+j+1] = fresh[j]
			j--
		}
	}
	l.giveWay()
	return reader.Err()
}

// admit gives the cells their slots, and makes room for about so many actors.
func (l *loader) admit(actors [piece.Roles][2]uint64) {
	l.live.cells.reserve(len(l.cells))
	for i, cell := range l.cells {
		if l.live.admit(cell) != Slot(i+1) {
			panic("window: a load has found slots in use")
		}
		if i%roundEvents == 0 {
			l.giveWay()
		}
	}
	l.latest = resized(l.latest, len(l.cells)+1)
	clear(l.latest)
	for role, ids := range actors {
		l.live.actors[role].Reserve(ids, len(l.cells)+1, l.live.span())
		l.giveWay()
	}
}

// load counts a piece in the windows, and if the base lacks it, in the totals. The caller must seal what it gathers.
func (l *loader) load(p *stored, withTotals bool) error {
	reader, from := p.open(&l.reader, l.into.disk), 0
	latest := storedSecond(min(p.meta.Latest, l.live.present+near))
	for group := range reader.Groups() {
		cells := reader.Cells(group)
		if !reader.Read(group) {
			break
		}
		var found int
		if l.extending {
			l.enter(cells, latest)
		} else if from, found = l.locate(cells, from); found < len(cells) {
			return fmt.Errorf("piece %d has changed while it was read: %w", p.meta.Sequence, piece.ErrMalformed)
		}
		for _, slot := range l.slots[:found] {
			l.latest[slot] = max(l.latest[slot], latest)
		}
		l.loadGroup(cells, withTotals)
		l.live.finishRecords()
		if l.gathering.bytes() >= maxGathered {
			l.seal()
		}
		l.giveWay()
	}
	return reader.Err()
}

// loadGroup is load for the group that has just been read.
func (l *loader) loadGroup(cells []event.Cell, withTotals bool) {
	reader := &l.reader
	var lines [3 * piece.GroupCells]unsafe.Pointer
	for i, slot := range l.slots[:len(cells)] {
		lines[i] = unsafe.Pointer(l.live.cells.state(slot))
		rest := l.live.cells.rests.At(uint32(slot))
		lines[len(cells)+2*i] = unsafe.Pointer(rest)
		lines[len(cells)+2*i+1] = rest.address(event.West, fareField)
	}
	arena.Prefetch(lines[:len(cells)*(1+2*oneIf[int](withTotals))])
	for set := piece.Sums; set < piece.Sets; set++ {
		amounts := reader.Items(set)
		if l.gather(amounts); withTotals {
			l.addAmounts(amounts)
		}
	}
	if withTotals {
		l.addTotals(cells, reader.Totals())
	}
	for role := range piece.Roles {
		l.sight(role, reader.Items(role))
	}
	if l.live.fleet != nil || l.live.signals.highest > 0 {
		l.ping(reader.Items(piece.Pings))
	}
}

// totalsPlaces has, for each label, the place that it adds to among a cell's totals, or else the one that is spare.
var totalsPlaces = func() (places [2 * piece.Untotalled]uint8) {
	for label := range 2 * piece.Untotalled {
		if places[label] = uint8(len(flatTotals{}) - 1); label < piece.Untotalled {
			places[label] = uint8(piece.TotalsPlace(0, int(label.Origin().Region()), label.Field()))
		}
	}
	return places
}()

func (l *loader) addAmounts(amounts *piece.Items) {
	values, tags := amounts.Values[:len(amounts.Cells)], amounts.Tags[:len(amounts.Cells)]
	for i, cell := range amounts.Cells {
		totals, label := &l.totals[cell%piece.GroupCells], piece.Label(tags[i])%(2*piece.Untotalled)
		if totals[totalsPlaces[label]] += values[i]; label&(piece.Echo|piece.Untotalled) == piece.Echo {
			totals[piece.TotalsPlace(0, piece.Both, label.Field())] += values[i]
		}
	}
}

// addTotals gives a group's cells its tallies and the amounts that have been added up.
func (l *loader) addTotals(cells []event.Cell, tallies []layer.Tally) {
	for _, t := range tallies {
		*l.totals[piece.CellOf(t.Place)].shaped().At(t.Place) += uint64(t.Amount)
	}
	for i, cell := range cells {
		l.live.cells.addTotals(l.slots[i], l.totals[i].shaped())
		l.live.cells.touched.add(l.slots[i])
		if l.extending { // a whole load does this once for each cell: see digestTotals
			addToDigest(&l.into.loaded, cell, l.totals[i].shaped())
		}
		l.totals[i] = flatTotals{}
	}
}

func (l *loader) ping(pings *piece.Items) {
	for i, cell := range pings.Cells {
		slot, p := l.slots[cell], ping{Actor: pings.Values[i], Moment: piece.Moment(pings.Times[i])}
		if _, signal := event.SplitKey(l.live.cells.ids[slot]); signal != 0 {
			l.live.signals.lasts.add(slot, sampleOf(p), l.live.present)
		} else if l.live.fleet != nil {
			l.live.fleet.enqueue(slot, p)
		}
	}
	if l.live.fleet != nil {
		l.live.fleet.flush()
	}
}

// widen adds each window to the next longer one.
func (l *loader) widen() {
	live := l.live
	for slot := Slot(1); int(slot) < len(l.latest); slot++ {
		aside := live.cells.aside(slot)
		for w := 1; w < len(Lengths); w++ {
			for f := range field(event.Kinds) {
				live.add(slot, w, f, live.offsetOf(w-1, f.place(slot)))
			}
			aside.fares[w] += aside.fares[w-1]
		}
		entry := live.cells.entry(slot)
		if entry.latest = max(entry.latest, l.latest[slot]); slot%roundEvents == 0 {
			l.giveWay()
		}
	}
}

// digestTotals adds the totals in memory to the digest. It must run before the base's are added to them.
func (l *loader) digestTotals() {
	cells := &l.live.cells
	cells.touched.each(func(slot Slot) {
		totals := cells.totals(slot)
		if addToDigest(&l.into.loaded, cells.ids[slot], &totals); slot%roundEvents == 0 {
			l.giveWay()
		}
	})
}

// loadBase adds the base's totals to the digest, and to the cells that are in memory.
func (l *loader) loadBase(p *stored) error {
	var all []event.Cell
	cursor := p.cursor(l.into.disk)
	for cursor.Next() {
		cell, totals := cursor.Cell(), cursor.Totals()
		l.live.signals.noteKey(cell)
		addToDigest(&l.into.loaded, cell, &totals)
		if slot := l.live.cells.find(cell); slot != 0 {
			l.live.cells.addTotals(slot, &totals)
		}
		if all = append(all, cell); len(all)%roundEvents == 0 {
			l.giveWay()
		}
	}
	l.into.base = base{stored: p, cells: newCellFilter(all)}
	return cursor.Err()
}

func addToDigest(sum *digest.Sum, key event.Cell, totals *piece.Totals) {
	cell, signal := event.SplitKey(key)
	for shard := range totals {
		if counts := countsOf(&totals[shard]); signal == 0 {
			sum.AddCounts(shard, cell, counts.ByKind, counts.FareCents)
		} else {
			sum.AddSignal(shard, cell, signal, uint64(counts.ofSignal().Count), counts.FareCents)
		}
	}
}
