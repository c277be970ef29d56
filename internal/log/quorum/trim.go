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

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// TrimPoint is a point that the log can later be trimmed to.
type TrimPoint struct {
	Index         uint64
	prior, roster roster
	ancestry      ancestry
	life          Life
}

// TrimPoint returns the point just after the last entry applied.
func (g *Group) TrimPoint() TrimPoint {
	return TrimPoint{g.applied, g.priorRoster, g.logRoster, g.ancestry, g.life}
}

// Trim replaces the entries up to a point by the state as it was there, then
// calls done. It reports false if this isn't the moment.
func (g *Group) Trim(to TrimPoint, encode func(io.Writer) error, done func()) bool {
	return g.trim(&to, func() error { return nil }, encode, done)
}

// TrimUnmarked is Trim to any entry that has been applied. It first brings state to there, in the background, by reading the log again.
func (g *Group) TrimUnmarked(index uint64, state State, encode func(io.Writer) error, done func()) bool {
	to, base := &TrimPoint{Index: index}, g.log.Base()
	last, _ := g.log.Header(index)
	return g.trim(to, func() (err error) {
		var stored wal.ID
		var snapshot []byte
		if base.Index > 0 {
			if stored, snapshot, err = g.log.Snapshot(); err != nil {
				return err
			}
		}
		again := &Group{log: g.log}
		err = again.replay(base.Index, index, snapshot, state)
		if now, _ := g.log.Header(index); stored != base || g.log.Base() != base || now != last {
			return wal.ErrTrimmed // the log was started again meanwhile
		}
		*to = again.TrimPoint()
		return err
	}, encode, done)
}

func (g *Group) trim(to *TrimPoint, prepare func() error, encode func(io.Writer) error, done func()) bool {
	if g.stopped() || g.compacting || g.catchingUpBefore(to.Index) {
		return false
	}
	work := g.log.Compact(to.Index, func(w io.Writer) error {
		roster, _ := proto.Marshal(&quorumpb.Roster{Members: to.roster.encode(), Prior: to.prior.encode(), Starts: to.ancestry.encode(), Life: to.life.encode()})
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
	g.background(func() {
		if err = prepare(); err == nil {
			err = work()
		}
	}, func() {
		if g.compacting = false; errors.Is(err, durable.ErrHalfDone) {
			g.fail(err)
		} else if err != nil {
			g.env.Logger().Warn("could not trim the log", "error", err)
		} else if !g.stopped() {
			g.log.Drop()
			done()
		}
	})
	return true
}

// One obsolete segment is deleted in each timing.Heartbeat, and another for each sweepBacklog that wait.
const sweepBacklog = 512

// sweep deletes what trims have left and the log won't reuse, slowly unless the room is needed. The end of a drain
// frees gigabytes, and deleting them keeps a core in the kernel for seconds, for each shard.
func (g *Group) sweep() {
	n, now := g.log.Obsolete(), g.env.Uptime()
	if !g.diskLow {
		n -= g.log.Reusable(g.free)
	}
	if n <= 0 || g.sweeping || now-g.sweptAt < timing.Heartbeat {
		return
	}
	if !g.diskLow {
		n = 1 + n/sweepBacklog
	}
	g.sweeping, g.sweptAt = true, now
	g.background(g.log.Sweep(n), func() { g.sweeping = false })
}

// catchingUpBefore reports whether a replica is busy reading the log before index.
// One that is short of room is better served by a snapshot, and may never get there otherwise.
func (g *Group) catchingUpBefore(index uint64) bool {
	for _, m := range g.roster {
		p := g.peers[m.id]
		if g.leading && !g.diskLow && p != nil && !p.diskLow && g.advances(p) && g.progress(m.id).Match < index {
			return true
		}
	}
	return false
}

func (g *Group) restore(index uint64, snapshot []byte, state State) (err error) {
	g.applied, g.priorRoster, g.logRoster, g.ancestry = index, nil, nil, nil
	g.life = Life{}
	if len(snapshot) > 0 {
		size, n := binary.Uvarint(snapshot)
		if n <= 0 || size > uint64(len(snapshot)-n) {
			return wal.ErrDamaged
		}
		head := new(quorumpb.Roster)
		if err := proto.Unmarshal(snapshot[n:][:size], head); err != nil {
			return err
		}
		if g.logRoster, err = decodeRoster(head.Members); err != nil {
			return err
		}
		if g.priorRoster, err = decodeRoster(head.Prior); err != nil {
			return err
		}
		g.life = decodeLife(head.Life)
		g.ancestry, snapshot = decodeAncestry(head.Starts).with(g.log.Base()), snapshot[n+int(size):]
	}
	return state.Restore(snapshot)
}

func (g *Group) snapshotTakes() time.Duration {
	const slowestBytesPerSecond = 10 << 20
	_, _, size := g.log.Bytes(0)
	return time.Duration(2+size/slowestBytesPerSecond) * time.Second
}

func (g *Group) sendSnapshot(node string, m *raftpb.Message) {
	g.peer(m.GetTo(), node).snapshot = g.env.Uptime() + g.snapshotTakes()
	var e *quorumpb.Envelope
	var err error
	g.background(func() {
		var base wal.ID
		if base, m.Snapshot.Data, err = g.log.Snapshot(); err == nil && base.Index == m.Snapshot.Metadata.GetIndex() {
			e = enclose(m)
		}
	}, func() {
		if err != nil {
			g.fail(err)
		} else if e != nil {
			g.send(node, e)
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
