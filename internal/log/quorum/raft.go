package quorum

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// This file is what etcd's Raft asks of its host: a view of the log, and a logger.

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

// raftLogger keeps Raft's commentary at debug level, and its panics.
type raftLogger struct{ log *slog.Logger }

func (l raftLogger) Debug(...any)                {}
func (l raftLogger) Debugf(string, ...any)       {}
func (l raftLogger) Info(...any)                 {}
func (l raftLogger) Infof(f string, v ...any)    { l.log.Debug("raft", "note", lazy{f, v}) }
func (l raftLogger) Warning(...any)              {}
func (l raftLogger) Warningf(f string, v ...any) { l.Infof(f, v...) }
func (l raftLogger) Error(v ...any)              { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.log.Error(fmt.Sprintf(f, v...)) }
func (l raftLogger) Fatal(v ...any)              { l.Panic(v...) }
func (l raftLogger) Fatalf(f string, v ...any)   { l.Panicf(f, v...) }
func (l raftLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (l raftLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }

type lazy struct {
	format string
	args   []any
}

func (l lazy) LogValue() slog.Value { return slog.StringValue(fmt.Sprintf(l.format, l.args...)) }
