package recovery

import (
	"cmp"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Logs are added to a running cluster one at a time. No identity moves (see event.ShardOf), so the only danger is a range
// whose watermark passes an event in a log that it doesn't read. Log 0 therefore keeps a count of the logs:
//
//  1. The first log that is not counted pairs with its twin, as at a founding. No range waits for it, so a cut holds nothing up.
//  2. Once both twins are open and have merged each other's first entry, log 0 commits the higher count. The count reaches
//     the ranges in every frame of log 0, and the twin in every greeting. A range reads the added log before it applies that frame.
//  3. Log 0 commits that the twin's log 0 has the count too. Either can now lose it, and have it back before being admitted.
//  4. The added log accepts events, at commit times after that entry's.
//
// models/growth.pml checks these rules.

// growth is a leader's part in that.
type growth struct {
	// In log 0: the counts that the next entry is to have.
	shards, twinShards uint32

	// In an added log.
	askAt        time.Duration
	mayPairUntil time.Duration
	count        *shardpb.ShardCount // the last answer
	countedBy    event.Millis        // a commit time of log 0 by which both regions counted this log; zero if none is known
}

func (s *Stage) added() bool { return int(s.Self().Shard) >= s.Cluster.Shards }

// Adding reports whether an added log has yet to hear, in this life, that it is counted. A new life may be on disks from after a restore's backup.
func (s *Stage) Adding() bool {
	return s.added() && s.Tip.Pairing().GetCountedLife() != s.life.State().Life
}

// mayFound reports whether this log may pair with a twin that is new too. Two that are both empty may instead have lost their data.
func (s *Stage) mayFound() bool {
	if s.added() {
		return s.Uptime() < s.growth.mayPairUntil
	}
	return s.Plan.Local.Founding
}

// afterBackup reports whether a pairing, this log's or its twin's, is of a log that was added after the backup that log 0 goes on from.
// It was counted before log 0's last rebuild, and is not now.
func (s *Stage) afterBackup(p *shardpb.Pairing) bool {
	count := s.growth.count
	return count.GetOwn() <= uint32(s.Self().Shard) && p.GetCountedLife() != 0 && knownRebuild(p) < count.GetRebuiltAt()
}

// countLost reports whether this log was counted, and log 0 has lost that by other means than a restore.
func (s *Stage) countLost() bool {
	count, ours := s.growth.count, s.Applied.Pairing()
	return ours.GetCountedLife() != 0 && count != nil && count.Own <= uint32(s.Self().Shard) && !s.afterBackup(ours)
}

// Orphaned reports whether a restore took this log back, and no twin has superseded it. Only an operator can end it.
func (s *Stage) Orphaned() bool { return !s.peer.superseded && s.afterBackup(s.Tip.Pairing()) }

// takenBack reports whether this log has yet to open, and its twin is one that a restore took back, in a region that is to be rebuilt.
// When its turn comes, this log opens alone and supersedes the twin, so that there is a log to take the twin's tail and to refill it.
func (s *Stage) takenBack(theirs *shardpb.Pairing) bool {
	count := s.growth.count
	return count.GetTwinSuperseded() && count.Own <= uint32(s.Self().Shard) && s.Tip.Pairing().Phase == shardpb.Phase_PHASE_PAIRING &&
		theirs.Phase == shardpb.Phase_PHASE_OPEN && knownRebuild(theirs) < count.RebuiltAt
}

// undated reports whether this log was added again after a restore, by a version that kept no record of that, and its twin is the one taken back.
func (s *Stage) undated() bool {
	count, ours, theirs := s.growth.count, s.Tip.Pairing(), s.peer.pairing
	return count.GetTwinSuperseded() && count.Own > uint32(s.Self().Shard) && s.Tip.Open() && s.life.Stage() == Admitted && !s.Adding() &&
		theirs.GetPhase() == shardpb.Phase_PHASE_OPEN && theirs.Incarnation != ours.TwinIncarnation && theirs.TwinIncarnation != ours.Incarnation &&
		max(knownRebuild(ours), knownRebuild(theirs)) < count.RebuiltAt
}

// AskCount returns an added log's questions to log 0, when they are due. A counted log goes on asking, in case both logs 0 lose the count.
func (s *Stage) AskCount() (questions []ledger.Message) {
	if !s.added() || s.Uptime() < s.growth.askAt {
		return nil
	}
	ours := s.Applied.Pairing()
	theirs := s.peer.pairing
	s.growth.askAt = s.Uptime() + timing.Poll
	if !s.Adding() {
		s.growth.askAt = s.Uptime() + timing.Housekeeping
	} else if int(s.Self().Shard) > s.Plan.Local.OpenShards()+1 { // its turn is far off
		s.growth.askAt = s.Uptime() + timing.Report
	}
	twinIsPairing := theirs == nil || paired(ours, theirs) && theirs.Phase == shardpb.Phase_PHASE_PAIRING
	// Until each twin has merged an entry of the other's, a range that loads would have no watermark, for as long as a cut lasts.
	// Twins that can't exchange don't wait, since the rebuild that mends them needs the count.
	firstEntriesDue := s.Exchanging() && s.peer.mismatch == "" && s.Applied.TwinSaw() == 0
	opened := s.countLost() || ours.GetCountedLife() == 0 && s.Applied.Open() && !twinIsPairing && !firstEntriesDue
	query := &shardpb.CountQuery{Ready: opened && s.Readers.AllFollow(s.History, s.Uptime())}
	for _, node := range s.Plan.Local.LogNodes(0) {
		questions = append(questions, ledger.Message{To: s.Self().Sibling(actor.Log, 0).At(node), Body: query})
	}
	return questions
}

// AnswerCount is log 0's side of AskCount.
func (s *Stage) AnswerCount(from actor.Addr, query *shardpb.CountQuery) ledger.Message {
	if query.Ready && s.Tip.Open() { // a log pairs only once those before it are counted
		s.growth.shards = max(s.growth.shards, min(uint32(from.Shard)+1, event.MaxShards))
	}
	ours := s.Applied.Pairing()
	linked := s.Applied.Open() && s.Exchanging() && !s.Draining() &&
		paired(ours, s.peer.pairing) && s.peer.pairing.Phase == shardpb.Phase_PHASE_OPEN
	// A twin that is being rebuilt may start log 0 over before the logs that its plan takes to be still adding.
	emptied := s.Applied.Open() && s.peer.pairing.GetAwaitsRefill() && s.peer.pairing.Phase != shardpb.Phase_PHASE_OPEN
	return ledger.Message{To: from, Body: &shardpb.ShardCount{Own: max(ours.GetShards(), uint32(s.Cluster.Shards)), Twin: ours.GetTwinShards(),
		Closed: int64(s.Applied.Closed()), Linked: linked, RebuiltAt: ledger.LastRebuild(ours), TwinSuperseded: emptied || supersedes(ours, s.peer.pairing)}}
}

// HearCount takes log 0's answer.
func (s *Stage) HearCount(count *shardpb.ShardCount) {
	self := uint32(s.Self().Shard)
	knewLost := s.countLost()
	s.growth.count = count
	if s.countLost() && !knewLost {
		s.growth.askAt = 0
	}
	s.growth.mayPairUntil = 0
	if count.Own == self && count.Linked {
		s.growth.mayPairUntil = s.Uptime() + timing.Fresh
	}
	if closed := event.Millis(count.Closed); min(count.Own, count.Twin) > self && closed != 0 {
		s.growth.countedBy = min(cmp.Or(s.growth.countedBy, closed), closed)
	}
}

// hearTwinCount takes the count of the recorded twin. A refused log keeps its own, since the twin may yet be rebuilt from it.
func (s *Stage) hearTwinCount(theirs *shardpb.Pairing) {
	if s.life.Stage() == Refused {
		return
	}
	count := min(theirs.Shards, event.MaxShards)
	s.growth.shards = max(s.growth.shards, count)
	if s.Exchanging() { // or either life may have been replaced by one that lacks the count
		s.growth.twinShards = max(s.growth.twinShards, count)
	}
}

// recordGrowth is for entries of every kind, so that none has more of the twin's log without the count that came with it.
func (s *Stage) recordGrowth(e *shardpb.Entry) {
	is := cmp.Or(e.Pairing, s.Tip.Pairing())
	if s.growth.shards > is.GetShards() {
		s.recordFloors(e, max(is.GetShards(), uint32(s.Cluster.Shards)))
		s.editPairing(e).Shards = s.growth.shards
	}
	if s.growth.twinShards > is.GetTwinShards() {
		s.editPairing(e).TwinShards = s.growth.twinShards
	}
	if s.undated() && is.Incarnation == s.Tip.Pairing().Incarnation {
		s.editPairing(e).AddedAfter = s.growth.count.RebuiltAt
	}
	if by := s.growth.countedBy; by != 0 && e.Closed > int64(by) && s.Adding() {
		s.editPairing(e).CountedLife = s.life.State().Life
	}
	if len(e.Accepted) > 0 && s.Adding() {
		panic("recovery: a log accepts events that some range may not read")
	}
}

// recordFloors notes the watermarks of log 0's last entry for the logs that the next one counts. A refilled log 0 can't say when they began.
func (s *Stage) recordFloors(e *shardpb.Entry, first uint32) {
	if !s.Tip.Open() || s.Tip.StartsOver(e) {
		return
	}
	own, twin := s.Tip.WatermarkBound(), s.Tip.TwinClosed()
	if log := s.Tip.Integrity(); log.MayLackEvents() { // it may have lost an earlier count
		own, twin = min(own, log.IntactThrough), min(twin, log.TwinIntactThrough)
	}
	p := s.editPairing(e)
	for shard := first; shard < s.growth.shards; shard++ {
		p.Floors = append(p.Floors, &feedpb.Floor{Shard: shard, Closed: int64(own), TwinClosed: int64(twin)})
	}
}
