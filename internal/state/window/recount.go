package window

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

const (
	// pingers is the set of the drivers who have pinged, beside those of the piece.Roles.
	pingers        = piece.Roles
	setsPerKey     = pingers + 1
	maxRecountKeys = maxSets / setsPerKey
)

// recount works out some cells' windows from the record, in a bounded memory.
//
// Each actor is kept once for each cell, with a rank: for a sighting the shortest window that has it, and for a ping its Moment.
// A crowd that doesn't fit is split by hash, and the record is read once for each part.
type recount struct {
	end      event.Second
	pingLife event.Second
	keys     []diskKey // in order of cell, each once
	tallies  []keyTally

	actors ranking
	reader piece.Reader
}

// keyTally is what one reading of the record has found of a key, besides its actors.
type keyTally struct {
	cell   event.Cell
	counts [len(Lengths)]piece.Counts // each under the shortest window that it is in
	last   sample
}

func newRecount(keys []diskKey, end, pingLife event.Second) *recount {
	return &recount{end: end, pingLife: pingLife, keys: keys, tallies: make([]keyTally, len(keys))}
}

// run fills in the windows and free drivers of each key's Reading.
func (c *recount) run(record *diskRead) error {
	c.actors.begin(record.space)
	defer c.actors.end()
	slots := indexSlots(c.keys)
	for more := true; more; {
		for i := range c.tallies {
			c.tallies[i] = keyTally{cell: c.keys[i].cell}
		}
		c.addLog(record.unsaved.chunks, slots)
		if err := c.addPieces(record.disk, record.pieces); err != nil {
			return err
		}
		if c.actors.flush(); c.actors.overflowed {
			c.actors.halve()
			continue
		}
		c.addActors()
		more = c.actors.nextPart()
	}
	for i := range c.keys {
		into, tally := c.keys[i].into, &c.tallies[i]
		into.last = tally.last.value
		var counts piece.Counts
		for w := range into.Windows {
			counts.Add(&tally.counts[w])
			into.Windows[w].Counts = countsOf(&counts)
		}
	}
	return nil
}

func (c *recount) addActors() {
	for set, rank := range c.actors.all {
		into, role := c.keys[set/setsPerKey].into, set%setsPerKey
		if role == pingers {
			into.FreeDrivers += oneIf[uint64](!piece.Moment(rank).Busy())
			continue
		}
		for w := len(Lengths) - 1 - int(rank); w < len(Lengths); w++ {
			into.Windows[w].Drivers += oneIf[uint64](role == drivers)
			into.Windows[w].Riders += oneIf[uint64](role == riders)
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

// ping takes a driver's ping, or a signal's sample.
func (c *recount) ping(key int, p ping) {
	tally := &c.tallies[key]
	if _, signal := event.SplitKey(tally.cell); signal != 0 {
		if s := sampleOf(p); p.Second() < c.end && s.after(tally.last) {
			tally.last = s
		}
	} else if at := p.Second(); c.end-c.pingLife <= at && at < c.end {
		c.actors.raise(key*setsPerKey+pingers, p.Actor, uint32(p.Moment-piece.Start(c.end-c.pingLife)))
	}
}

// seeRun takes the latest of a run's two sightings that is before the end.
func (c *recount) seeRun(key, role int, actor uint64, last, length event.Second) {
	if last >= c.end {
		last -= length
	}
	if w, ok := c.window(last); ok {
		c.actors.raise(key*setsPerKey+role, actor, uint32(len(Lengths)-1-w))
	}
}

// add takes an item of a piece, or an entry of the log.
func (c *recount) add(key, set int, value, time, tag uint64) {
	switch {
	case set < piece.Roles:
		c.seeRun(key, set, value, event.Second(time), event.Second(tag))
	case set == piece.Pings:
		c.ping(key, ping{Actor: value, Moment: piece.Moment(time)})
	default:
		if w, ok := c.window(event.Second(time)); ok && !piece.Label(tag).Origin().Echo() {
			c.tallies[key].counts[w][piece.Label(tag).Field()] += value
		}
	}
}

func (c *recount) addLog(log contents, slots slotIndex) {
	for set, chunks := range log {
		for _, chunk := range chunks {
			for i := 0; i < len(chunk); i++ {
				e := &chunk[i]
				if key := slots.find(e.slot()); key >= 0 && set == piece.Pings {
					i++
					c.add(key, set, e.value, chunk[i].value, 0)
				} else if key >= 0 {
					c.add(key, set, e.value, uint64(e.at), uint64(e.length()))
				}
			}
		}
	}
}

func (c *recount) addPieces(disk Disk, pieces []stored) error {
	for i := range pieces {
		if !pieces[i].meta.Overlaps(c.end-longest, c.end) {
			continue
		}
		reader, unread := pieces[i].open(&c.reader, disk), 0
		for key := range c.tallies {
			group, to := reader.GroupsOf(c.tallies[key].cell)
			for group = max(group, unread); group < to && !c.actors.overflowed; group++ {
				c.addGroup(reader, group, key)
			}
			unread = max(unread, to)
		}
		if reader.Err() != nil || c.actors.overflowed {
			return reader.Err()
		}
	}
	return nil
}

// addGroup adds what a group has of the keys from one on.
func (c *recount) addGroup(reader *piece.Reader, group, key int) {
	keyAt := make([]int, piece.GroupCells) // one more than the key in each of the group's places, or zero
	from, to := piece.GroupCells, 0
	for place, cell := range reader.Cells(group) {
		for key < len(c.tallies) && c.tallies[key].cell < cell {
			key++
		}
		if key < len(c.tallies) && c.tallies[key].cell == cell {
			keyAt[place], from, to = key+1, min(from, place), place+1
		}
	}
	if to == 0 || !reader.Read(group) {
		return
	}
	for set := range piece.Sets {
		items := reader.ItemsOf(set, from, to)
		for i, place := range items.Cells {
			if found := keyAt[place]; found > 0 {
				c.add(found-1, set, items.Values[i], items.Times[i], items.Tags[i])
			}
		}
	}
}
