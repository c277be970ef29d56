package shard

import (
	"cmp"
	"io"
	"slices"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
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
	s.disk = ledger.Disk{Free: 1 << 62}
	if usage, err := s.FS.GetDiskUsage(s.Dir); err == nil {
		s.disk.Free = int64(usage.AvailBytes) - s.leftForCopies()
	}
	for i := range s.view.Local.Shards {
		if slices.Contains(s.view.Local.Shards[i].Nodes, s.env.Self().Node) {
			s.disk.Replicas++
		}
	}
	logBytes, _, _ := s.log.Bytes(0)
	backlog := s.history.VolumeAfter(s.ledger.KeptAfter())
	s.disk.KeptForTwin = int64(s.disk.Replicas) * max(backlog.Bytes-backlog.Merged+backlog.Digests, 0)
	s.disk.ForEvents = budget.Room{Used: logBytes, Free: s.disk.Free - s.DiskReserve - s.disk.KeptForTwin}
	s.group.SetDiskLow(s.disk.ForEvents.Free < 0 || s.trimmedEarly())
	s.group.SetFree(s.disk.Free)
}

// leftForCopies keeps a log that waits for checkpoints from taking the room that they wait for.
func (s *Shard) leftForCopies() int64 {
	if s.Awaited == nil || s.ledger.Checkpointed() > s.ledger.KeptAfter() {
		return 0
	}
	return s.Awaited()
}

// thirdCopyLag sets no limit in a rebuild, which is over only once every range is on three disks.
func (l *leader) thirdCopyLag() event.Millis {
	if !l.tip.Open() {
		return 0
	}
	return millis(l.ThirdCopyLag)
}

// trim drops the log that neither a range nor the twin can need. The twin needs
// an entry until it has merged it; and we need it, to compare with the twin's
// copies, until we have merged all that the twin accepted before then.
func (s *Shard) trim() {
	if len(s.marks) > 0 && s.marks[0].ledger.Pairing.GetIncarnation() != s.ledger.Pairing().GetIncarnation() {
		s.marks = nil // the log has started over, and the identities that go with these are gone
	}
	if n := len(s.marks); s.ledger.Closed() > 0 && (n == 0 || s.ledger.Closed()-event.Millis(s.marks[n-1].ledger.Closed) > millis(s.TrimSlack/4)) {
		if n == maxMarks {
			s.marks = slices.Delete(s.marks, n/2, n/2+1)
		}
		s.marks = append(s.marks, mark{s.group.TrimPoint(), s.ledger.Snapshot()})
	}
	limit := min(s.ledger.Checkpointed()-millis(s.TrimSlack), s.ledger.KeptAfter())
	for len(s.marks) > 1 && event.Millis(s.marks[1].ledger.Closed) <= limit {
		s.marks = s.marks[1:]
	}
	if len(s.marks) == 0 || event.Millis(s.marks[0].ledger.Closed) > limit {
		return
	}
	to := s.marks[0]
	awaited := s.ledger.Pairing().GetTwinForgot() == shardpb.Loss_LOSS_EVENTS && !s.ledger.TwinGivenUp() && s.disk.Free > 2*s.DiskReserve // see keepForTwin

	if (awaited || !s.worthTrimming(to)) && !s.log.Flawed() { // a trim replaces a damaged snapshot
		return
	}
	view := s.identitiesToSave()
	s.group.Trim(to.TrimPoint, func(w io.Writer) error { return ledger.WriteSnapshot(w, to.ledger, view) }, s.forgetting(event.Millis(to.ledger.Closed)))
}

// identitiesToSave leaves out the outline of those that are forgotten, if that could keep a nearly full disk from being trimmed.
// It stays in memory, for a later snapshot.
func (s *Shard) identitiesToSave() dedupe.View {
	const share = 16
	view := s.ledger.Dedupe().View()
	if int64(share*s.disk.Replicas*view.Spent.Bytes()) > s.disk.Free {
		view.Spent = nil
	}
	return view
}

// forgetting returns what follows a trim, unless the ledger has been replaced by then.
func (s *Shard) forgetting(through event.Millis) func() {
	identities := s.ledger.Dedupe()
	return func() {
		if s.ledger.Dedupe() == identities {
			s.history.Trim(through)
		}
	}
}

// worthTrimming weighs the log that a snapshot frees against copying all the
// identities into it. Those grow for an hour, and a rule that only spared the
// copying would have the log grow with them.
func (s *Shard) worthTrimming(to mark) bool {
	_, freed, snapshot := s.log.Bytes(to.Index)
	overdue := event.Millis(to.ledger.Closed)-s.history.Extent().Trimmed >= millis(s.TrimSlack) || s.disk.Free <= 2*s.DiskReserve
	return freed > 2*snapshot || overdue && freed > snapshot/2
}

// trimReleased is trim for a replica that is short of room, as far as the twin has released the log: see replication/release.go.
// It goes by no mark, as those are too few to
// make room a little at a time, and there are none from before a restart.
func (s *Shard) trimReleased() {
	limit := min(s.ledger.Checkpointed()-millis(s.TrimSlack), s.ledger.Released())
	if limit <= s.ledger.TwinSaw() {
		return
	}
	index, closed := s.history.LastBy(limit)
	_, freed, snapshot := s.log.Bytes(index)
	// A new snapshot is written beside the old, so it is begun while those of all the node's logs still fit.
	short := s.disk.Free < s.DiskReserve+2*int64(s.disk.Replicas)*snapshot
	if !short || freed <= snapshot/2 || snapshot > s.disk.Free {
		return
	}
	then := ledger.Bare{Ledger: ledger.New(s.ledger.Region(), s.Cluster, new(ledger.History), 0)}
	view := s.identitiesToSave()
	s.group.TrimUnmarked(index, then, func(w io.Writer) error { return ledger.WriteSnapshot(w, then.Snapshot(), view) }, s.forgetting(closed))
}

// trimmedEarly reports whether the drain goes on only by trimReleased, with little to spare. The room that this frees is not for events: one that
// clashed with a recent event of the twin's would have to be kept until the whole backlog had been merged, which doesn't fit.
func (s *Shard) trimmedEarly() bool {
	return s.disk.ForEvents.Free < s.DiskReserve && min(s.history.Extent().Trimmed, s.ledger.Released()) > s.ledger.TwinSaw()
}

// roomToMerge is negative until the twin releases some of the log, if the disks are full.
func (l *leader) roomToMerge() int64 { return min(l.disk.Free, l.group.Free()) - l.DiskReserve/4 }

// commitOrRest begins a rest just after an entry, so that nothing waits through it.
func (l *leader) commitOrRest() {
	if !l.resting {
		l.commit()
	}
	l.resting = l.mustRest()
}

// endsRest reports whether a message may bring a trim nearer.
func endsRest(msg any) bool {
	order, _ := msg.(*shardpb.Order)
	_, progress := msg.(*feedpb.Progress)
	return progress || order.GetGiveUp()
}

// mustRest reports whether the log has no more room than it will need to be trimmed, and nothing brings a trim nearer. It then commits
// nothing, as it soon couldn't anyway. A short log goes on: something else has filled the disks, and a trim would not help.
func (l *leader) mustRest() bool {
	if slices.ContainsFunc(l.orders, func(o *control.Order) bool { return o.GiveUp && o.Waiting() }) {
		return false
	}
	now, free, releasable := l.env.Uptime(), l.group.Free(), l.trimmable
	if !l.tip.TwinGivenUp() {
		releasable = min(releasable, l.shipper.TwinReleased())
	}
	if relief := (relief{releasable, l.tip.TwinClosed(), l.twinNonces}); relief != l.relief {
		l.relief = relief
		l.relievedAt = now
	}
	cutOff := !l.tip.TwinGivenUp() && free < l.DiskReserve/2 && now-max(l.recovery.HeardAt(), l.ledAt) > timing.Stuck
	floor := l.DiskReserve / 4
	if l.awaitsBacklog() { // the twin may release nothing until some of that has been merged
		floor = l.DiskReserve / 2
	}
	stalled := free < floor && now-max(l.relievedAt, l.ledAt) > max(2*cmp.Or(l.CheckpointEvery, timing.Checkpoint), timing.Stuck)
	return (cutOff || stalled) && l.disk.ForEvents.Used*int64(l.disk.Replicas) > l.DiskReserve/2
}

// awaitsBacklog reports whether a twin that ought to ship its entries has given none to merge, as in a cut in one direction.
func (l *leader) awaitsBacklog() bool {
	return l.recovery.Exchanging() && l.recovery.Mismatch() == "" && l.merger.Received() <= l.tip.TwinClosed()
}

// relief is what may end a stall, for a log that is short of room. Each change of it is worth some entries.
type relief struct {
	releasable event.Millis // how far both the checkpoints and the twin would let the log be trimmed
	merged     event.Millis
	twinNonces [2]uint64 // a twin that has a new leader, or has just heard this one, may be waiting to be admitted
}
