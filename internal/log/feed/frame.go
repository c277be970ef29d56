// Package feed carries committed events and prices from the log shards to the ranges.
// Ranges pull: a server keeps nothing about them, any replica of a shard can
// answer, and a slow range holds up nobody.
package feed

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Position is how far a range has read one shard's log. A range's positions,
// one for each shard, are both its version vector and its watermarks.
// One without an Incarnation is the start of any log, and its times only say that the log has no event up to them.
type Position struct {
	// Incarnation names the log. It changes only when a region is rebuilt.
	Incarnation uint64
	// Closed is the commit time of the last entry read. Commit times are
	// unique within a shard, and every later entry has a greater one.
	Closed event.Millis
	// TwinClosed is how far the twin's log had been merged by that entry.
	TwinClosed event.Millis
	// Overridden is the commit time at which the last override before that entry began, or NeverOverridden. Abandoned replicas
	// that ran on may have the same commit times, and this tells the two logs apart. In a checkpoint of an earlier format it may be zero.
	Overridden event.Millis
	// Strayed, unless zero, is the commit time at which the range was found to have read entries that
	// the log has lost. A resend of their events would count twice. It is the range's to keep: see Part.Astray.
	Strayed event.Millis
	// Counted is how far a range that has Strayed had read each region's commit times, in the history that was lost.
	// It is not given those events again when a disk gives them back.
	Counted [2]event.Millis
	// PastHole says that the log may have lacked prices when the range read this entry. It too is the range's to keep.
	PastHole bool
	// Missed says that the range has strayed from such an entry, or has Skipped some. The history that is now
	// in force may have steps in that hole, which the range will never get.
	Missed bool
	// Foreseen, unless zero, is the commit time of a later entry than Closed up to which the range's checkpoint has steps: a holder
	// takes its own from the leader, and prices are saved while windows can't be. A log without that entry is of another history, though it has Closed.
	Foreseen event.Millis
}

// NeverOverridden is the Position.Overridden of a log that has had no override.
const NeverOverridden event.Millis = 1

// Then returns the position that a range moves to. It keeps Counted, and Foreseen until the log has come to it.
func (p Position) Then(next Position) Position {
	next.Counted = p.Counted
	if p.Incarnation == next.Incarnation && p.Foreseen > next.Closed {
		next.Foreseen = p.Foreseen
	}
	return next
}

// Astray returns the Counted of a range in a region whose log lacks the entry at p.
func (p Position) Astray(here event.Region) [2]event.Millis {
	east, west := p.Closed, p.TwinClosed
	if here == event.West {
		east, west = west, east
	}
	return [2]event.Millis{event.East: max(p.Counted[event.East], east), event.West: max(p.Counted[event.West], west)}
}

// Reaches reports whether p is at or past another position, in the same incarnation and under the same override.
func (p Position) Reaches(other Position) bool {
	return p.Incarnation == other.Incarnation && p.Overridden == other.Overridden && p.Closed >= other.Closed
}

// is reports whether p is at that entry. One that an earlier release saved doesn't name the override.
func (p Position) is(entry Position) bool {
	if p.Overridden == 0 {
		p.Overridden = entry.Overridden
	}
	p.Counted = entry.Counted
	return p == entry
}

func (p Position) behindTwin() bool { return p.Closed-p.TwinClosed >= timing.Backlog }

// Frame is the next run of one shard's log, for some of a node's ranges.
type Frame struct {
	Shard   event.Shard
	Through Position     // where each Part's range stands once the Part is applied
	Head    event.Millis // the latest commit time that the replica which sent it knew
	Parts   []Part

	Integrity Integrity // as of Head
	// Dated says that the log has had no leader since that replica started. Until it has, nothing tells a disk from
	// after a backup from one that is merely ahead of the others. So a range may serve what it is given, but not save it.
	Dated bool
}

// Part is one range's share of a Frame. Its events are borrowed: they are not
// to be changed, nor kept after the call that delivers them.
type Part struct {
	Range  event.Range
	Events [][]event.Event
	// Repeats are of some of those events. Only a hot part has any.
	Repeats []event.Repeat
	Late    digest.Sum // see digest.Step
	// Steps are the prices that both regions published for the range, in its lease shard.
	// After an override, one of the twin's may come twice.
	Steps   []*leasepb.Step
	Notices Notices // about the neighbours of its cells
	Astray  bool    // the range stood at an entry that the log doesn't have
	Skipped bool    // the range is Astray, and past entries that it never read and that may have steps
}

// Len returns the number of events that a part stands for.
func (p *Part) Len() (n int) {
	for _, run := range p.Events {
		n += len(run)
	}
	for _, r := range p.Repeats {
		n += int(r.Times)
	}
	return n
}

// Sink is the state that a Follower feeds. It is called as the owning actor.
type Sink interface {
	// Apply is given each event exactly once, in log order within a shard.
	Apply(Frame)
	// Stranded says that a shard's log can't continue from r's position: it was
	// trimmed past it, or is another log. r is no longer followed, and must
	// start again from a newer checkpoint. Unless rebuiltFrom is zero, the region
	// is being refilled, and a checkpoint of the twin's from that time on will do.
	Stranded(r event.Range, s event.Shard, rebuiltFrom event.Millis)
	// Room says how much the state holds and could still take, or is nil if nothing limits it.
	Room() *feedpb.Room
	// DiskRoom says the same of the node's checkpoints.
	DiskRoom() *feedpb.DiskRoom
	// Numbers returns those of the products and signals that the node knows of, or that its ranges have counted.
	Numbers() *registerpb.Numbers
	// Serving reports whether r has caught up after its load.
	Serving(r event.Range) bool
	// CanWait reports whether r is catching up after a load or a pause, while another node serves it.
	CanWait(r event.Range) bool
	// Busy is as actor.Busy.
	Busy() float64
}
