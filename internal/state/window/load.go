package window

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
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
		if p := &r.pieces[i]; i >= uncovered || p.meta.Overlaps(r.live.present-kept+1, math.MaxInt64) {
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
	for _, i := range needed {
		if err := l.load(&r.pieces[i], i >= uncovered); err != nil {
			return err
		}
	}
	l.widen()
	r.live.tidy()
	l.sightRecent()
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

// A loader gathers a list for each family, and one for the counts of piece.Singles. Each is then in order, and so needs no sorting.
const singlesList, lists = families, families + 1

// loader puts pieces back into memory. In an empty Range the cells get their slots first, in the pieces' order, so a piece's
// layers are in order of slot as they stand. One that is being extended has no such short cuts.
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
	totals [piece.GroupCells]piece.Totals

	// gathered has each second's tallies of the piece that is being read, in the order of seconds. It keeps its memory for the next.
	gathered [][lists][]layer.Tally
	seconds  []event.Second
	listed   [wheelSeconds]uint16 // one more than a second's place among those
	sums     layer.Adder

	keys   []sighting
	claims roster.Claims
	recent [piece.Roles][]sighting // those that may have edges, and so take the usual way
}

var loaders = sync.Pool{New: func() any { return new(loader) }}

func newLoader(into *Range, giveWay func()) *loader {
	l := loaders.Get().(*loader)
	l.into, l.live, l.giveWay, l.extending = into, into.live, giveWay, false
	return l
}

func (l *loader) release() {
	l.latest = l.latest[:0]
	l.live, l.into, l.giveWay, l.reader = nil, nil, nil, piece.Reader{}
	l.cells, l.seconds, l.listed, l.recent = l.cells[:0], l.seconds[:0], [wheelSeconds]uint16{}, [piece.Roles][]sighting{}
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

// load counts a piece in the windows, and if the base lacks it, in the totals.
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
		if withTotals {
			for _, slot := range l.slots[:len(cells)] {
				arena.PrefetchLines(unsafe.Pointer(l.live.cells.wide.At(uint32(slot))), 2)
			}
			clear(l.totals[:len(cells)])
		}
		for set := piece.Sums; set < piece.Sets; set++ {
			amounts := reader.Items(set)
			if l.gather(amounts, set); withTotals {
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
		l.giveWay()
	}
	l.seal()
	return reader.Err()
}

func (l *loader) addAmounts(amounts *piece.Items) {
	for i, cell := range amounts.Cells {
		if label := piece.Label(amounts.Tags[i]); label&piece.Untotalled == 0 {
			totals := &l.totals[cell]
			if totals[label.Origin().Region()][label.Field()] += amounts.Values[i]; label.Origin().Echo() {
				totals[piece.Both][label.Field()] += amounts.Values[i]
			}
		}
	}
}

// addTotals gives a group's cells its tallies and the amounts that have been added up.
func (l *loader) addTotals(cells []event.Cell, tallies []layer.Tally) {
	for _, t := range tallies {
		*l.totals[piece.CellOf(t.Place)].At(t.Place) += uint64(t.Amount)
	}
	for i, cell := range cells {
		l.live.cells.wide.At(uint32(l.slots[i])).Add(&l.totals[i])
		l.live.cells.touched.add(l.slots[i])
		addToDigest(&l.into.loaded, cell, &l.totals[i])
	}
}

// gather sorts a group's amounts by second.
func (l *loader) gather(amounts *piece.Items, set int) {
	counts, present := family(singlesList*oneIf[int](set == piece.Singles)), l.live.present
	values, times, tags := amounts.Values[:len(amounts.Cells)], amounts.Times[:len(amounts.Cells)], amounts.Tags[:len(amounts.Cells)]
	for i, cell := range amounts.Cells {
		slot, at, label := l.slots[cell], event.Second(times[i]), piece.Label(tags[i])
		if at <= present-kept || label.Origin().Echo() {
			continue
		}
		f, place := counts, uint32(slot)*event.Kinds+uint32(label.Field())
		if label.Field() == piece.Fare {
			f, place = faresFamily, uint32(slot)
		}
		var list *[]layer.Tally
		if at > present+near {
			l.noteEarly(slot, at)
		}
		if at > present+maxAhead {
			list = &l.live.waitingFor(at).layers[f%families]
		} else {
			list = l.listFor(at, f)
		}
		*list = append(*list, layer.Tally{Place: place, Amount: int64(values[i])})
	}
}

// noteEarly records that a cell has something beyond the seconds that are near.
func (l *loader) noteEarly(slot Slot, at event.Second) {
	entry := l.live.cells.entry(slot)
	entry.latest = max(entry.latest, uint32(at))
}

func (l *loader) listFor(at event.Second, f family) *[]layer.Tally {
	listed := &l.listed[uint64(at)%wheelSeconds]
	if *listed == 0 {
		l.list(at)
	}
	return &l.gathered[*listed-1][f]
}

func (l *loader) list(at event.Second) {
	if len(l.gathered) == len(l.seconds) {
		l.gathered = append(l.gathered, [lists][]layer.Tally{})
	}
	for f, tallies := range l.gathered[len(l.seconds)] { // a load that failed may have left some
		l.gathered[len(l.seconds)][f] = tallies[:0]
	}
	l.seconds = append(l.seconds, at)
	l.listed[uint64(at)%wheelSeconds] = uint16(len(l.seconds))
}

// seal puts what has been gathered on the sheets. A whole load adds each second only to the shortest window that holds it: see widen.
func (l *loader) seal() {
	for i, at := range l.seconds {
		w := slices.IndexFunc(Lengths[:], func(length event.Second) bool { return uint64(l.live.present-at) < uint64(length) })
		for list, tallies := range l.gathered[i] {
			f := family(list % families)
			if len(tallies) > 0 && (f == endsFamily || !rising(tallies)) {
				tallies = l.sums.Sum(tallies, f.places(len(l.live.cells.ids)))
			}
			l.live.write(at, f, tallies)
			for holding := w; w >= 0 && holding < len(Lengths) && (holding == w || l.extending); holding++ {
				l.live.addLayer(f, holding, tallies, 1)
			}
		}
		l.listed[uint64(at)%wheelSeconds] = 0
		l.giveWay()
	}
	l.seconds = l.seconds[:0]
}

// rising reports whether tallies are in order of place, as most are.
func rising(tallies []layer.Tally) bool {
	var last, fell int64
	for _, t := range tallies {
		fell |= int64(t.Place) - last
		last = int64(t.Place)
	}
	return fell >= 0
}

// sight takes in a group's runs. All but the most recent need only a stamp and a tally.
func (l *loader) sight(role int, runs *piece.Items) {
	present, keys := l.live.present, resized(l.keys, len(runs.Cells)+1)
	n := 0
	for i, cell := range runs.Cells {
		s, last := sighting{Actor: runs.Values[i], Slot: l.slots[cell], At: uint32(runs.Times[i])}, event.Second(runs.Times[i])
		if keys[n] = s; last <= present-near {
			n += oneIf[int](last > present-kept)
			continue
		}
		if last > present+near {
			l.noteEarly(s.Slot, last)
		}
		l.recent[role] = append(l.recent[role], s)
		if s.At -= uint32(runs.Tags[i]); runs.Tags[i] > 0 {
			l.recent[role] = append(l.recent[role], s)
		}
	}
	if l.keys = keys; l.extending { // any actor may be a regular, or have edges
		l.recent[role] = append(l.recent[role], keys[:n]...)
		l.sightRecent()
		return
	}
	for keys := range slices.Chunk(keys[:n], roster.Batch) {
		l.live.actors[role].Claim(keys, l.live.span(), &l.claims)
		for i, s := range keys {
			seen, at := l.claims.Stamps[i], event.Second(s.At)
			place := (actorsField + field(role)).place(s.Slot)
			if !seen.New() {
				last := lastOf(*seen, present)
				if at <= last {
					continue
				}
				list := l.listFor(last, endsFamily)
				*list = append(*list, layer.Tally{Place: place, Amount: -1})
			}
			*seen = makeStamp(at, 0)
			list := l.listFor(at, endsFamily)
			*list = append(*list, layer.Tally{Place: place, Amount: 1})
		}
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
		state, aside := live.cells.state(slot), live.cells.aside(slot)
		for w := 1; w < len(Lengths); w++ {
			for f := range field(event.Kinds) {
				live.add(slot, w, f, live.offsetOf(w-1, f.place(slot)))
			}
			aside.fares[w] += aside.fares[w-1]
			state.distinct[drivers][w] += state.distinct[drivers][w-1]
			state.distinct[riders][w] += state.distinct[riders][w-1]
		}
		entry := live.cells.entry(slot)
		if entry.latest = max(entry.latest, l.latest[slot]); slot%roundEvents == 0 {
			l.giveWay()
		}
	}
}

// sightRecent needs the distinct counts whole, so in a whole load it comes last.
func (l *loader) sightRecent() {
	b := rounds.Get().(*round)
	defer rounds.Put(b)
	for role, all := range l.recent {
		for sightings := range slices.Chunk(all, roundEvents) {
			l.live.sightAll(b, role, sightings, false)
			l.live.tidy()
			l.giveWay()
		}
		l.recent[role] = all[:0]
	}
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
			l.live.cells.wide.At(uint32(slot)).Add(&totals)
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
