package window

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// ErrForgotten means that a window ends too long before the closed time.
var ErrForgotten = errors.New("the window is older than the history that is kept")

// Read fills in the cell's windows ending at end. If finish is not nil, the
// reading is whole only once finish, which reads the disk, has returned nil.
// Call it once at most. The reading is as of the call to Read either way.
func (r *Range) Read(cell event.Cell, end event.Second, into *Reading) (finish func() error) {
	defer runtime.KeepAlive(r)
	*into = Reading{}
	if oldest := r.floor + longest; r.floor > 0 && end < oldest {
		return func() error { return fmt.Errorf("%w: it ends at %d, before %d", ErrForgotten, end, oldest) }
	}
	r.serve()
	slot := r.live.cells.find(cell)
	if slot == 0 && !r.base.cells.mayHold(cell) {
		return nil
	}
	var totals piece.Totals
	if slot != 0 {
		totals = r.live.cells.totals(slot)
		into.Shards = shardsOf(&totals)
	}
	inMemory := r.live.reaches(slot, end-1)
	if inMemory && slot != 0 {
		for w, s := range r.live.windows(slot, end-1) {
			into.Windows[w] = s.window()
		}
		into.FreeDrivers = uint64(r.live.fleet.free(slot, end-1))
	}
	needsBase := slot == 0 || r.live.cells.state(slot).partial
	if inMemory && !needsBase {
		return nil
	}
	rest := &diskRead{disk: r.disk, cell: cell, slot: slot, end: end, totals: totals, into: into}
	if needsBase {
		rest.base = r.base.stored
	}
	if !inMemory {
		rest.past, rest.pieces, rest.unsaved = true, r.pieces, r.unsaved.excerpt()
		if r.live.fleet != nil {
			rest.pingLife = r.live.fleet.life
		}
	}
	return rest.finish
}

func (s *sums) window() Window {
	return Window{Counts: countsOf((*piece.Counts)(s[:])), Drivers: s[actorsField+drivers], Riders: s[actorsField+riders]}
}

func countsOf(c *piece.Counts) Counts {
	return Counts{ByKind: [event.Kinds]uint64(c[:piece.Fare]), FareCents: c[piece.Fare]}
}

func shardsOf(t *piece.Totals) Shards {
	return Shards{ByRegion: [2]Counts{countsOf(&t[event.East]), countsOf(&t[event.West])}, Both: countsOf(&t[piece.Both])}
}

// diskRead is the part of a Read that runs without the lock.
type diskRead struct {
	disk Disk
	cell event.Cell
	slot Slot
	end  event.Second
	into *Reading

	totals piece.Totals // from memory
	base   *stored      // if it has the rest of them

	past     bool // the windows are to be recounted, from these:
	pieces   []stored
	unsaved  excerpt
	pingLife event.Second
}

func (d *diskRead) finish() error {
	defer d.unsaved.release()
	if d.base != nil {
		base := d.base.open(d.disk)
		if base.Pick(d.cell) {
			older := base.Totals()
			older.Add(&d.totals)
			d.into.Shards = shardsOf(&older)
		}
		if base.Err() != nil {
			return base.Err()
		}
	}
	if !d.past {
		return nil
	}
	count := &recount{end: d.end, pingLife: d.pingLife}
	count.addLog(d.unsaved.chunks, d.slot)
	err := count.addPieces(d.disk, d.pieces, d.cell)
	d.into.Windows, d.into.FreeDrivers = count.windows(), count.pings.free()
	return err
}

// recountParts splits a crowd by hash into sets that fit in the cache.
const recountParts = 64

// recount works out one cell's windows from the record.
type recount struct {
	end    event.Second
	counts [len(Lengths)]piece.Counts
	// actors holds each sighting under the shortest window that it is in.
	actors [piece.Roles][recountParts][len(Lengths)][]uint64

	pingLife event.Second
	pings    lastPings
}

// window returns the shortest window that holds a second.
func (c *recount) window(at event.Second) (w int, ok bool) {
	for w, length := range Lengths {
		if at >= c.end-length {
			return w, at < c.end
		}
	}
	return 0, false
}

func (c *recount) see(role int, actor uint64, w int) {
	list := &c.actors[role][spread(actor)>>32%recountParts][w]
	*list = append(*list, actor)
}

func (c *recount) addLog(chunks [][]logEntry, slot Slot) {
	for _, chunk := range chunks {
		for i := range chunk {
			e := &chunk[i]
			if e.slot() != slot || e.origin().Echo() {
				continue
			}
			if e.field() == momentField {
				c.ping(piece.Ping{Actor: chunk[i-1].value, Moment: piece.Moment(e.value)})
			} else if w, ok := c.window(event.Second(e.at)); ok {
				field, amount := e.adds()
				c.counts[w][field] += amount
				if role, ok := e.role(); ok {
					c.see(role, e.value, w)
				}
			}
		}
	}
}

func (c *recount) addPieces(disk Disk, pieces []stored, cell event.Cell) error {
	var record piece.Record
	for i := range pieces {
		if !pieces[i].meta.Overlaps(c.end-longest, c.end) {
			continue
		}
		reader := pieces[i].open(disk)
		if reader.Pick(cell) && reader.Decode(&record) {
			c.addRecord(&record)
		}
		if reader.Err() != nil {
			return reader.Err()
		}
	}
	return nil
}

func (c *recount) addRecord(record *piece.Record) {
	for i := range record.Seconds {
		if w, ok := c.window(record.Seconds[i].At); ok {
			c.counts[w].Add(&record.Seconds[i].Counts)
		}
	}
	for _, p := range record.Pings {
		c.ping(p)
	}
	for role, runs := range record.Runs {
		for _, run := range runs {
			at := run.Last
			if at >= c.end {
				at = run.First
			}
			if w, ok := c.window(at); ok {
				c.see(role, run.Actor, w)
			}
		}
	}
}

func (c *recount) windows() (windows [len(Lengths)]Window) {
	var counts piece.Counts
	driverCounts, riderCounts := c.distinct(drivers), c.distinct(riders)
	for w := range windows {
		counts.Add(&c.counts[w])
		windows[w] = Window{Counts: countsOf(&counts), Drivers: driverCounts[w], Riders: riderCounts[w]}
	}
	return windows
}

func (c *recount) distinct(role int) (counts [len(Lengths)]uint64) {
	seen := map[uint64]struct{}{}
	for _, part := range &c.actors[role] {
		clear(seen)
		for w, actors := range part {
			for _, actor := range actors {
				seen[actor] = struct{}{}
			}
			counts[w] += uint64(len(seen))
		}
	}
	return counts
}
