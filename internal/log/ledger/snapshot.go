package ledger

import (
	"encoding/binary"
	"errors"
	"io"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/policy/register"
)

// Snapshot returns all of the state but the identities.
func (l *Ledger) Snapshot() *shardpb.Ledger {
	return &shardpb.Ledger{Closed: int64(l.closed), TwinClosed: int64(l.twinClosed), TwinSaw: int64(l.twinSaw),
		Checkpointed: int64(l.checkpointed), Seeded: int64(l.seeded), Pairing: l.pairing, Recovery: l.recovery, Verdict: l.verdict,
		TwinLastEvents: int64(l.twinLast.Events), TwinLastSteps: int64(l.twinLast.Steps), Unvouched: int64(l.unvouched),
		CellsSeen: l.cellsSeen(), TwinIdentityBytes: l.twinIdentityBytes, Makers: l.makers, LevelUse: l.levelUse, Archive: l.archive.Records(),
		Ownership: l.ownership.Snapshot(), Holdings: l.holdings.snapshot(), Clashes: l.clashes, LastClash: l.lastClash, Register: l.register.Records(),
		Leap: l.leap}
}

// WriteSnapshot writes a ledger, and the identities that had been stored by then.
func WriteSnapshot(w io.Writer, at *shardpb.Ledger, identities dedupe.View) error {
	if identities.Spent != nil {
		at = proto.CloneOf(at)
		at.Spent = identities.Spent.Encode()
	}
	head, err := proto.Marshal(at)
	if err != nil {
		return err
	}
	if _, err := w.Write(append(binary.AppendUvarint(nil, uint64(len(head))), head...)); err != nil {
		return err
	}
	_, err = identities.Encode(w, 0, event.Millis(at.Closed), math.MaxInt)
	return err
}

// Restore implements quorum.State.
func (l *Ledger) Restore(snapshot []byte) error {
	identities, spent, err := l.restoreHead(snapshot)
	if err != nil || len(snapshot) == 0 {
		return err
	}
	return l.loadIdentities(identities, spent, max(l.closed, l.seeded))
}

// restoreHead restores all but the identities, which it returns.
func (l *Ledger) restoreHead(snapshot []byte) (identities, spent []byte, _ error) {
	at := new(shardpb.Ledger)
	if len(snapshot) > 0 {
		size, n := binary.Uvarint(snapshot)
		if n <= 0 || size > uint64(len(snapshot)-n) {
			return nil, nil, errors.New("malformed snapshot")
		}
		if err := proto.Unmarshal(snapshot[n:][:size], at); err != nil {
			return nil, nil, err
		}
		snapshot = snapshot[n+int(size):]
	}
	l.frontier = frontier{event.Millis(at.Closed), event.Millis(at.TwinClosed), event.Millis(at.TwinSaw),
		event.Millis(at.Checkpointed), event.Millis(at.Seeded), at.Pairing, at.Recovery, at.Verdict, register.Of(at.Register),
		Latest{event.Millis(at.TwinLastEvents), event.Millis(at.TwinLastSteps)}, event.Millis(at.Unvouched)}
	l.ownership = lease.NewTable(l.region, l.cluster, at.Ownership)
	l.clashes = at.Clashes
	l.lastClash = at.LastClash
	l.released = 0
	l.lastAmended = 0
	l.forgetEvents()
	l.recall(at.CellsSeen)
	l.archive = register.Archive{}
	l.archive.Add(at.Archive)
	l.leap = at.Leap
	l.holdings = restoreHoldings(at.Holdings)
	l.twinIdentityBytes = at.TwinIdentityBytes
	l.makers = at.Makers
	l.levelUse = at.LevelUse
	return snapshot, at.Spent, nil
}

// Bare is a Ledger without identities, for making a snapshot of an earlier entry. The identities would take their memory twice.
type Bare struct{ *Ledger }

// Restore implements quorum.State.
func (l Bare) Restore(snapshot []byte) error {
	_, _, err := l.restoreHead(snapshot)
	return err
}

// Apply implements quorum.State.
func (l Bare) Apply(c quorum.Committed) error {
	e := new(shardpb.Entry)
	if err := wire.Unmarshal(c.Data, e); err != nil {
		return err
	}
	l.recall(e.CellsSeen)
	l.holdings.apply(e)
	_, err := l.Enter(c, e)
	return err
}
