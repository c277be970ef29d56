package shard

import (
	"io"
	"slices"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

const maxMarks = 64

// mark is a point that the log could be trimmed to, and the ledger there.
type mark struct {
	quorum.TrimPoint
	ledger *shardpb.Ledger
}

// checkDisk keeps room for the twin's backlog, which in a cut is taken to grow
// like ours: none of ours can be trimmed until all of it has been merged.
// What has been merged is on the disk already, and needs no more room.
func (s *Shard) checkDisk() {
	s.free, s.unmeasured = 1<<62, 0
	if usage, err := s.FS.GetDiskUsage(s.Dir); err == nil {
		s.free = int64(usage.AvailBytes) - s.leftForCopies()
	}
	s.replicasHere = 0
	for i := range s.view.Local.Shards {
		if slices.Contains(s.view.Local.Shards[i].Nodes, s.env.Self().Node) {
			s.replicasHere++
		}
	}
	logBytes, _, _ := s.log.Bytes(0)
	backlog := s.history.volumeAfter(s.ledger.twinSaw)
	s.keptForTwin = int64(s.replicasHere) * max(backlog.bytes-backlog.merged, 0)
	s.disk = budget.Room{Used: logBytes, Free: s.free - s.DiskReserve - s.keptForTwin}
	s.group.SetDiskLow(s.disk.Free < 0)
	s.group.SetFree(s.free)
}

// leftForCopies keeps a log that waits for checkpoints from taking the room that they wait for.
func (s *Shard) leftForCopies() int64 {
	if s.Awaited == nil || s.ledger.checkpointed > s.ledger.twinSaw {
		return 0
	}
	return s.Awaited()
}

// thirdCopyLag sets no limit in a rebuild, which is over only once every range is on three disks.
func (l *leader) thirdCopyLag() event.Millis {
	if !l.open() {
		return 0
	}
	return millis(l.ThirdCopyLag)
}

// trim drops the log that neither a range nor the twin can need. The twin needs
// an entry until it has merged it; and we need it, to compare with the twin's
// copies, until we have merged all that the twin accepted before then.
func (s *Shard) trim() {
	if len(s.marks) > 0 && s.marks[0].ledger.Pairing.GetIncarnation() != s.ledger.pairing.GetIncarnation() {
		s.marks = nil // the log has started over, and the identities that go with these are gone
	}
	if n := len(s.marks); s.ledger.closed > 0 && (n == 0 || s.ledger.closed-event.Millis(s.marks[n-1].ledger.Closed) > millis(s.TrimSlack/4)) {
		if n == maxMarks {
			s.marks = slices.Delete(s.marks, n/2, n/2+1)
		}
		s.marks = append(s.marks, mark{s.group.TrimPoint(), s.ledger.snapshot()})
	}
	limit := min(s.ledger.checkpointed-millis(s.TrimSlack), s.ledger.twinSaw)
	for len(s.marks) > 1 && event.Millis(s.marks[1].ledger.Closed) <= limit {
		s.marks = s.marks[1:]
	}
	if len(s.marks) == 0 || event.Millis(s.marks[0].ledger.Closed) > limit {
		return
	}
	to := s.marks[0]
	if !s.worthTrimming(to) {
		return
	}
	view := s.ledger.dedupe.View()
	s.group.Trim(to.TrimPoint, func(w io.Writer) error { return writeSnapshot(w, to.ledger, view) }, s.forgetting(event.Millis(to.ledger.Closed)))
}

// forgetting returns what follows a trim, unless the ledger has been replaced by then.
func (s *Shard) forgetting(through event.Millis) func() {
	identities := s.ledger.dedupe
	return func() {
		if s.ledger.dedupe == identities {
			s.history.trim(through)
		}
	}
}

// worthTrimming weighs the log that a snapshot frees against copying all the
// identities into it. Those grow for an hour, and a rule that only spared the
// copying would have the log grow with them.
func (s *Shard) worthTrimming(to mark) bool {
	_, freed, snapshot := s.log.Bytes(to.Index)
	overdue := event.Millis(to.ledger.Closed)-s.history.Extent().Trimmed >= millis(s.TrimSlack) || s.free <= 2*s.DiskReserve
	return freed > 2*snapshot || overdue && freed > snapshot/2
}
