package window

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// pingers is the set of the drivers who have pinged, beside those of the piece.Roles.
const pingers = piece.Roles

// recount works out one cell's windows from the record, in a bounded memory.
//
// Each actor is kept once, with a rank: for a sighting the shortest window that has it, and for a ping its Moment.
// A crowd that doesn't fit is split by hash, and the record is read once for each part.
type recount struct {
	end      event.Second
	pingLife event.Second
	ofSignal bool // its pings are samples
	last     sample

	counts [len(Lengths)]piece.Counts // of this reading of the record, each under the shortest window that it is in
	actors ranking
	reader piece.Reader
}

// run fills in a Reading's windows and free drivers. read must add the whole record each time.
func (c *recount) run(space *RecountSpace, into *Reading, read func() error) error {
	c.actors.begin(space)
	defer c.actors.end()
	for more := true; more; {
		clear(c.counts[:])
		if err := read(); err != nil {
			return err
		}
		if c.actors.flush(); c.actors.overflowed {
			c.actors.halve()
			continue
		}
		c.addActors(into)
		more = c.actors.nextPart()
	}
	into.last = c.last.value
	var counts piece.Counts
	for w := range into.Windows {
		counts.Add(&c.counts[w])
		into.Windows[w].Counts = countsOf(&counts)
	}
	return nil
}

func (c *recount) addActors(into *Reading) {
	var byWindow [piece.Roles][len(Lengths)]uint64
	for set, rank := range c.actors.all {
		if set == pingers {
			into.FreeDrivers += oneIf[uint64](!piece.Moment(rank).Busy())
		} else {
			byWindow[set][len(Lengths)-1-int(rank)]++
		}
	}
	for shortest := range Lengths {
		for w := shortest; w < len(Lengths); w++ {
			into.Windows[w].Drivers += byWindow[drivers][shortest]
			into.Windows[w].Riders += byWindow[riders][shortest]
		}
	}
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
	c.actors.raise(role, actor, uint32(len(Lengths)-1-w))
}

func (c *recount) ping(p ping) {
	if c.ofSignal {
		if s := sampleOf(p); p.Second() < c.end && s.after(c.last) {
			c.last = s
		}
	} else if at := p.Second(); c.end-c.pingLife <= at && at < c.end {
		c.actors.raise(pingers, p.Actor, uint32(p.Moment-piece.Start(c.end-c.pingLife)))
	}
}

// seeRun takes the latest of a run's two sightings that is before the end.
func (c *recount) seeRun(role int, actor uint64, last, length event.Second) {
	if last >= c.end {
		last -= length
	}
	if w, ok := c.window(last); ok {
		c.see(role, actor, w)
	}
}

// add takes an item of a piece, or an entry of the log.
func (c *recount) add(set int, value, time, tag uint64) {
	switch {
	case set < piece.Roles:
		c.seeRun(set, value, event.Second(time), event.Second(tag))
	case set == piece.Pings:
		c.ping(ping{Actor: value, Moment: piece.Moment(time)})
	default:
		if w, ok := c.window(event.Second(time)); ok && !piece.Label(tag).Origin().Echo() {
			c.counts[w][piece.Label(tag).Field()] += value
		}
	}
}

func (c *recount) addLog(log contents, slot Slot) {
	for set, chunks := range log {
		for _, chunk := range chunks {
			for i := 0; i < len(chunk); i++ {
				if e := &chunk[i]; e.slot() == slot && set == piece.Pings {
					i++
					c.add(set, e.value, chunk[i].value, 0)
				} else if e.slot() == slot {
					c.add(set, e.value, uint64(e.at), uint64(e.length()))
				}
			}
		}
	}
}

func (c *recount) addPieces(disk Disk, pieces []stored, cell event.Cell) error {
	for i := range pieces {
		if !pieces[i].meta.Overlaps(c.end-longest, c.end) {
			continue
		}
		reader := pieces[i].open(&c.reader, disk)
		for group, to := reader.GroupsOf(cell); group < to && !c.actors.overflowed; group++ {
			if place, found := slices.BinarySearch(reader.Cells(group), cell); found && reader.Read(group) {
				c.addGroup(reader, place)
			}
		}
		if reader.Err() != nil || c.actors.overflowed {
			return reader.Err()
		}
	}
	return nil
}

// addGroup adds what the reader's group has of the cell in that place.
func (c *recount) addGroup(reader *piece.Reader, place int) {
	for set := range piece.Sets {
		items := reader.ItemsOf(set, place, place+1)
		for i := range items.Cells {
			c.add(set, items.Values[i], items.Times[i], items.Tags[i])
		}
	}
}
