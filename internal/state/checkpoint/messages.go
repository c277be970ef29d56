package checkpoint

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// What a Manager and its node's state actor tell each other. The Manager
// decides what is loaded; the state actor runs it.

// Load asks for a range to be loaded and followed, in place of any loaded before.
type Load struct {
	*Manifest
	Attempt uint64 // named in the replies
	Disk    window.Disk
	// Orphaned says that the range's publisher has stopped sending heartbeats, which the plan may have yet to show.
	Orphaned bool
}

// Unload says that a range no longer needs to be served here.
type Unload struct {
	Range event.Range
	Moved bool // readers may have yet to learn where it is served now
}

// Loaded says that every shard's log has carried on from a Load, so the range
// is worth checkpointing.
type Loaded struct {
	Range   event.Range
	Attempt uint64
	Live    Live
}

// Lost says that a Load failed, or was stranded later. The range is unloaded.
type Lost struct {
	Range       event.Range
	Attempt     uint64
	At          Positions    // where it stood
	RebuiltFrom event.Millis // unless zero, a checkpoint of the twin's from then on will do
}

// Dropped says that a range was unloaded to be rid of what it had read since its last checkpoint, which is as good as it was.
type Dropped struct {
	Range   event.Range
	Attempt uint64
}

// Preloaded says that the state actor has done what it will with a passive range's checkpoint.
type Preloaded struct{ Range event.Range }

// Hurry asks for the next checkpoints early, to free memory.
type Hurry struct{}

// SaveNow asks for a round of checkpoints at once: a log has lost entries, so the ranges' memory may have the last copy of some prices.
type SaveNow struct{}

// Behind says that ranges trail the clock for want of CPU, so the next round of checkpoints
// may take much longer than the last. It then starts after half the interval.
type Behind struct{}

// Live is a loaded range. It and its Cuts are used outside both actors, so that
// a checkpoint never queues behind events.
type Live interface {
	// Cut marks everything applied so far. If the range has read what a log may not keep, the Cut adds only prices
	// to the last checkpoint. It is nil if there is nothing to add, or the range is gone.
	Cut(last *Manifest) Cut
}

// Cut is a checkpoint in the making.
type Cut interface {
	At() Positions
	// Encode is window.Cut.Encode. The bytes that put is given must not change afterwards.
	Encode(put func([]byte) (window.PieceID, error)) ([]window.Piece, error)
	// End must be called, once.
	End(saved bool)
}

// Role is what the plan asks of this node for one range.
type Role uint8

// The roles.
const (
	Gone    Role = iota // nothing, and nothing is held
	Leaving             // nothing, but the copy here isn't yet known to be spare
	Keeper
	Passive // a replica that only copies the publisher's checkpoints for now: see standby.go
	Replica
)

// Report describes this node's copy of a range. The state actor is sent a
// []Report of those that have changed.
type Report struct {
	Range event.Range
	Role  Role
	// Saved is the checkpoint on this disk, if it is whole, verified and of use.
	Saved      *Manifest
	Disk       window.Disk // has its pieces
	SavedAt    event.Millis
	Bytes      int64 // known before Saved is, while the checkpoint is being verified
	AddedBytes int64 // what Saved has that the one before it hadn't
	// Bereft says that this replica has asked the other nodes, and none has a checkpoint that the logs go on from.
	Bereft bool
	// Alone says that this replica's standby is passive, so no other copy in the region counts the range's events.
	Alone bool
}
