package window

import (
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

	counts [len(Lengths)]piece.Counts // of this reading of the record, each under the shortest window that it is in
	actors ranking
	record piece.Record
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

func (c *recount) ping(p piece.Ping) {
	if at := p.Second(); c.end-c.pingLife <= at && at < c.end {
		c.actors.raise(pingers, p.Actor, uint32(p.Moment-piece.Start(c.end-c.pingLife)))
	}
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
	for i := 0; i < len(pieces) && !c.actors.overflowed; i++ {
		if !pieces[i].meta.Overlaps(c.end-longest, c.end) {
			continue
		}
		reader := pieces[i].open(disk)
		if reader.Pick(cell) && reader.DecodeInParts(&c.record, c.addSightings) {
			c.addSeconds(c.record.Seconds)
		}
		if reader.Err() != nil {
			return reader.Err()
		}
	}
	return nil
}

func (c *recount) addSeconds(seconds []piece.Second) {
	for i := range seconds {
		if w, ok := c.window(seconds[i].At); ok {
			c.counts[w].Add(&seconds[i].Counts)
		}
	}
}

func (c *recount) addSightings(record *piece.Record) {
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
