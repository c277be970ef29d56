package replication

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// A log keeps its entries of a cut until it has merged the twin's whole backlog, to compare the two. Disks that
// the cut has filled can't hold both. But the twin makes the same comparison, and where it has found no clash,
// our dedupe records give the verdicts that our copies would: whatever overlaps one is an echo.
//
// So the twin releases what it has merged without a clash, and a replica that is short of room trims that.
// Each region's merging then makes room for the other's.
//
// Both calls are only for logs of which each holds all that the other has merged of it.
// Otherwise one log's comparison doesn't stand for the other's.

// Release returns how far the twin can do without its own log.
func (s *Shipper) Release() event.Millis { return s.History.Unclashed(s.acked) }

// TwinReleased returns the twin's last Release.
func (s *Shipper) TwinReleased() event.Millis { return s.twinReleased }

// RecordRelease passes the twin's release on to the followers, if the twin is what keeps them from trimming.
func (s *Shipper) RecordRelease(e *shardpb.Entry) {
	if min(int64(s.twinReleased), e.Checkpointed) > e.TwinSaw {
		e.Released = int64(s.twinReleased)
	}
}
