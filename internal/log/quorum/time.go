package quorum

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// This node's own clock is used while it is this close to the voters' median.
	clockTolerance event.Millis = event.Millis(timing.Skew / time.Millisecond)
	// A step forward of more than leap is believed only once it has stood for leapStandsFor.
	leap          event.Millis = 1000
	leapStandsFor              = 2 * timing.Silence
)

// timeOfDay is the part of a Group that keeps wrong clocks from carrying commit
// time, which never goes back, into the future.
//
// A peer's reading counts for up to timing.Silence, so one clock that was wrong a
// moment ago and another that is wrong now look like a majority. A leap that
// outlasts every such reading comes from clocks that are wrong together, or right.
//
// A reading that has waited in a queue looks like a clock that is behind. So a fall must stand
// as long before leaps are measured from it, or the end of a stall would be held back as one.
type timeOfDay struct {
	offset  event.Millis  // the time last believed, less Uptime
	believe time.Duration // when to give in to the present leap; zero if there is none
	behind  time.Duration // when to take the present fall for the time; likewise
}

func (g *Group) uptimeMs() event.Millis { return event.Millis(g.env.Uptime().Milliseconds()) }

// Time returns a time of day that most voters' clocks have reached.
func (g *Group) Time() event.Millis {
	voted, steady := g.votedTime(), g.offset+g.uptimeMs()
	if now := g.env.Uptime(); voted-steady > leap {
		if g.believe == 0 {
			g.believe = now + leapStandsFor
		}
		if now < g.believe {
			return steady
		}
	}
	if now := g.env.Uptime(); steady-voted > clockTolerance {
		if g.behind == 0 {
			g.behind = now + leapStandsFor
		}
		if g.believe = 0; now < g.behind {
			return voted
		}
	}
	g.timeOfDay = timeOfDay{offset: voted - g.uptimeMs()}
	return voted
}

// TimeHeldBack reports whether Time is waiting to see if a leap stands.
func (g *Group) TimeHeldBack() bool {
	g.Time()
	return g.believe != 0
}

// TimeOfHalf returns a time of day that half of the voters' clocks have reached, as one of two is.
func (g *Group) TimeOfHalf() event.Millis {
	clocks := g.VoterClocks()
	return clocks[len(clocks)/2]
}

// VoterClocks returns this node's time and that of the voters whose clocks it has read lately, in order.
func (g *Group) VoterClocks() []event.Millis {
	clocks := append(make([]event.Millis, 0, 4), g.env.Now())
	for _, m := range g.roster {
		if p := g.peers[m.id]; m.voter && p != nil && g.env.Uptime() < p.clockExpiry {
			clocks = append(clocks, p.clock+g.uptimeMs())
		}
	}
	slices.Sort(clocks)
	return clocks
}

func (g *Group) votedTime() event.Millis {
	own, clocks := g.env.Now(), g.VoterClocks()
	if median := clocks[(len(clocks)-1)/2]; max(median-own, own-median) > clockTolerance {
		return median
	}
	return own
}
