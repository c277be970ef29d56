package quorum

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// disk is the part of a Group that waits on its log's files.
type disk struct {
	waiting    []func() // for the next flush
	flushing   bool
	flushStart time.Duration
	slowUntil  time.Duration // a flush was slow lately
	compacting bool
	sweeping   bool
	sweptAt    time.Duration
	busy       int // background jobs that use the log
	err        error
	advancing  bool
	quiet      bool
}

// slowFlush is how long a flush may take before this replica would rather not lead.
const slowFlush = time.Second

func (g *Group) stopped() bool { return g.err != nil }

// Stop ends the replica; Failed follows once its files are closed. It may
// never be opened again, so nothing is left for a later sweep.
func (g *Group) Stop(err error) {
	if !g.stopped() {
		g.background(g.log.Sweep(g.log.Obsolete()), func() {})
		g.fail(err)
	}
}

func (g *Group) fail(err error) {
	if g.stopped() {
		return
	}
	g.err = err
	g.background(func() {}, g.noteRole)
}

// background runs work that uses the log, and closes the log after the last
// such work of a stopped replica.
func (g *Group) background(work, done func()) {
	g.busy++
	g.env.Go(work, func() {
		done()
		if g.busy--; g.busy == 0 && g.stopped() {
			g.log.Close()
			g.machine.Failed(g.err)
		}
	})
}

// store takes Raft's writes. Raft hears at once that it can read them back, so
// a leader with a slow disk still applies what its followers have made durable.
func (g *Group) store(m *raftpb.Message) {
	if m.Snapshot != nil {
		meta := m.Snapshot.GetMetadata()
		g.log.Restart(wal.ID{Term: meta.GetTerm(), Index: meta.GetIndex()}, m.Snapshot.Data)
		if err := g.restore(meta.GetIndex(), m.Snapshot.Data, g.machine); err != nil {
			g.fail(err)
			return
		}
		g.roster = placeholder(g.id)
		g.configure(g.logRoster)
	}
	for _, e := range m.Entries {
		g.log.Append(g.env.Uptime(), fromRaft(e))
	}
	state := g.log.State()
	state.Term, state.Commit = max(state.Term, m.GetTerm()), max(state.Commit, m.GetCommit())
	g.log.SetState(state)
	for _, response := range m.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			g.raft.Step(response)
			continue
		}
		g.afterSync(func() {
			if response.GetTo() == g.id {
				g.stepQuietly(response)
			} else {
				g.sendRaft(response)
			}
		})
	}
}

// afterSync calls fn once everything written so far is durable, unless the
// replica has changed its ID by then.
func (g *Group) afterSync(fn func()) {
	id := g.id
	g.waiting = append(g.waiting, func() {
		if g.id == id && !g.stopped() {
			fn()
		}
	})
}

func (g *Group) flush() {
	for !g.flushing && !g.stopped() {
		waiting := g.waiting
		g.waiting = nil
		if dirty, _ := g.log.Unflushed(); dirty {
			g.startFlush(waiting)
		} else if len(waiting) == 0 {
			return
		} else {
			g.release(waiting)
		}
	}
}

func (g *Group) startFlush(waiting []func()) {
	g.flushing, g.flushStart = true, g.env.Uptime()
	work := g.log.Flush()
	var err error
	g.background(func() { err = work() }, func() {
		if err != nil {
			g.fail(err)
		}
		g.release(waiting)
		g.advance()
	})
}

// release runs what waited for a flush. No new flush starts meanwhile, so that
// acknowledgements leave in order.
func (g *Group) release(waiting []func()) {
	advancing := g.advancing
	g.flushing, g.advancing = true, false
	for _, fn := range waiting {
		fn()
	}
	g.flushing, g.advancing = false, advancing
}

// diskStuck reports whether the disk is so far behind that another replica should lead.
func (g *Group) diskStuck() bool {
	now := g.env.Uptime()
	if _, bytes := g.log.Unflushed(); bytes > maxUnflushed/2 && now-g.flushStart > slowFlush {
		g.slowUntil = now + time.Minute
	}
	return now < g.slowUntil
}

// wipe drops the whole log.
func (g *Group) wipe(state wal.State) {
	g.log.SetState(state)
	g.log.Restart(wal.ID{}, nil)
	if err := g.restore(0, nil, g.machine); err != nil {
		g.fail(err)
	}
	g.becomeStranger(raft.None)
}

// Mark is a point that the log can later be trimmed to.
type Mark struct {
	Index  uint64
	roster roster
}

// Mark returns the point just after the last entry applied.
func (g *Group) Mark() Mark { return Mark{g.applied, g.logRoster} }

// Trim replaces the entries up to a mark by the state as it was there, then
// calls done. It reports false if this isn't the moment.
func (g *Group) Trim(to Mark, encode func(io.Writer) error, done func()) bool {
	if g.stopped() || g.compacting || g.catchingUpBefore(to.Index) {
		return false
	}
	work := g.log.Compact(to.Index, func(w io.Writer) error {
		roster := to.roster.marshal()
		if _, err := w.Write(append(binary.AppendUvarint(nil, uint64(len(roster))), roster...)); err != nil {
			return err
		}
		return encode(w)
	})
	if work == nil {
		return false
	}
	g.compacting = true
	var err error
	g.background(func() { err = work() }, func() {
		if g.compacting = false; err != nil {
			g.env.Logger().Warn("could not trim the log", "error", err)
		} else if !g.stopped() {
			g.log.Drop()
			done()
		}
	})
	return true
}

// One obsolete segment is deleted in each sweepEvery, and another for each sweepBacklog that wait.
const sweepEvery, sweepBacklog = 200 * time.Millisecond, 512

// sweep deletes what trims have left, slowly unless the room is needed. The end of a drain
// frees gigabytes, and deleting them keeps a core in the kernel for seconds, for each shard.
func (g *Group) sweep() {
	n, now := g.log.Obsolete(), g.env.Uptime()
	if n == 0 || g.sweeping || now-g.sweptAt < sweepEvery {
		return
	}
	if !g.diskLow {
		n = 1 + n/sweepBacklog
	}
	g.sweeping, g.sweptAt = true, now
	g.background(g.log.Sweep(n), func() { g.sweeping = false })
}

// catchingUpBefore reports whether a replica is busy reading the log before index.
func (g *Group) catchingUpBefore(index uint64) bool {
	for _, m := range g.roster {
		p := g.peers[m.id]
		if g.leading && !g.diskLow && p != nil && g.env.Uptime()-p.heard < silentAfter && g.progress(m.id).Match < index {
			return true
		}
	}
	return false
}

func (g *Group) restore(index uint64, snapshot []byte, state State) (err error) {
	g.applied, g.priorRoster, g.logRoster = index, nil, nil
	if len(snapshot) > 0 {
		size, n := binary.Uvarint(snapshot)
		if n <= 0 || size > uint64(len(snapshot)-n) {
			return wal.ErrDamaged
		}
		if g.logRoster, err = parseRoster(snapshot[n:][:size]); err != nil {
			return err
		}
		snapshot = snapshot[n+int(size):]
	}
	return state.Restore(snapshot)
}

func (g *Group) sendSnapshot(node string, m *raftpb.Message) {
	const slowestBytesPerSecond = 10 << 20
	_, _, size := g.log.Bytes(0)
	g.peer(m.GetTo(), node).snapshot = g.env.Uptime() + time.Duration(2+size/slowestBytesPerSecond)*time.Second
	var data []byte
	var err error
	g.background(func() {
		var base wal.ID
		if base, m.Snapshot.Data, err = g.log.Snapshot(); err == nil && base.Index == m.Snapshot.Metadata.GetIndex() {
			data, err = proto.Marshal(m)
		}
	}, func() {
		if err != nil {
			g.fail(err)
		} else if data != nil {
			g.sendEncoded(node, data)
		}
	})
}

// expireSnapshots lets Raft send again a snapshot that was never acknowledged.
func (g *Group) expireSnapshots() {
	for _, m := range g.roster {
		if p := g.peers[m.id]; p != nil && p.snapshot != 0 && g.env.Uptime() > p.snapshot {
			if p.snapshot = 0; g.progress(m.id).State == tracker.StateSnapshot {
				g.raft.ReportSnapshot(m.id, raft.SnapshotFailure)
			}
		}
	}
}

// storage shows the log to Raft.
type storage struct {
	g     *Group
	start *raftpb.HardState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.start, placeholder(raft.None).confState(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.g.log.Base().Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.g.log.Last().Index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	header, ok := s.g.log.Header(index)
	switch {
	case ok:
		return header.Term, nil
	case index < s.g.log.Base().Index:
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

// Entries can't return a disk's error, at which Raft would panic. It stops the
// replica instead, and hands Raft a blank that will never be sent or applied.
func (s storage) Entries(lo, hi, maxSize uint64) (entries []*raftpb.Entry, _ error) {
	if lo <= s.g.log.Base().Index {
		return nil, raft.ErrCompacted
	}
	for size := uint64(0); lo < hi; lo++ {
		e, err := s.g.log.Entry(lo)
		if errors.Is(err, wal.ErrTrimmed) && lo <= s.g.applied {
			return nil, raft.ErrCompacted
		} else if err != nil {
			s.g.fail(err)
			e.Index = lo
		}
		if size += uint64(len(e.Data)); size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, toRaft(e))
	}
	return entries, nil
}

// Snapshot leaves out the data, which sendSnapshot reads in the background.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	base := s.g.log.Base()
	if base.Index == 0 || s.g.compacting {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

func fromRaft(e *raftpb.Entry) wal.Entry {
	return wal.Entry{ID: wal.ID{Term: e.GetTerm(), Index: e.GetIndex()}, Roster: e.GetType() == raftpb.EntryConfChange, Data: e.Data}
}

func toRaft(e wal.Entry) *raftpb.Entry {
	kind := raftpb.EntryNormal
	if e.Roster {
		kind = raftpb.EntryConfChange
	}
	return &raftpb.Entry{Term: &e.Term, Index: &e.Index, Type: &kind, Data: e.Data}
}
