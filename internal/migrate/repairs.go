package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/migrate/migratepb"
)

// UnfinishedError refuses a log that an earlier release was still repairing. This release has no code to finish that.
type UnfinishedError struct{ Log, Repair string }

func (e *UnfinishedError) Error() string {
	return fmt.Sprintf("%s has a repair that only the earlier release can finish: %s. Nothing was changed. "+
		"Run that release in both regions with the link up, follow 'twinsurge status' until both are healthy, and then upgrade", e.Log, e.Repair)
}

func checkRepairs(disk vfs.FS, dir string) error {
	logs := disk.PathJoin(dir, "log")
	shards, err := disk.List(logs)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(shards)
	for _, shard := range shards {
		if _, err := strconv.Atoi(shard); err != nil { // such as lost+found
			continue
		}
		log := disk.PathJoin(logs, shard)
		state, err := lastState(disk, log)
		if errors.Is(err, wal.ErrDamaged) {
			continue // the node will copy the log from a replica that has passed this check
		} else if err != nil {
			return fmt.Errorf("reading %s to upgrade it: %w", log, err)
		}
		if repair := unfinishedRepair(state); repair != "" {
			return &UnfinishedError{log, repair}
		}
	}
	return nil
}

// unfinishedRepair also names the twin's repairs, as those take this region's help, which it can't give once it is upgraded.
func unfinishedRepair(state *migratepb.Ledger) string {
	switch p := cmp.Or(state.Pairing, new(migratepb.Pairing)); {
	case p.Forgot != 0:
		return "this region has lost entries that the other holds, and awaits 'twinsurge region rebuild'"
	case p.TwinForgot != 0:
		return "the other region has lost entries that this one holds, and awaits 'twinsurge region rebuild'"
	case p.Contested != nil:
		return "nodes that were abandoned went on running, so this region awaits 'twinsurge region rebuild'"
	case p.Unconfirmed:
		return "the other region has yet to say whether 'twinsurge region abandon' lost anything"
	case p.Phase == migratepb.Phase_PHASE_SEEDING || p.Phase == migratepb.Phase_PHASE_SHADOWING:
		return "this region is being rebuilt"
	case p.RepeatsUntil > state.TwinSaw || p.TwinRepeatsUntil > state.TwinClosed:
		return "events that one region had passed over have yet to cross the link again"
	}
	return ""
}

// lastState replays the whole of a log. Its last entries may not be known to be committed, but the next leader may commit them.
func lastState(disk vfs.FS, dir string) (*migratepb.Ledger, error) {
	log, snapshot, err := wal.Inspect(disk, dir)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	parse := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
	state := new(migratepb.Ledger)
	if err := parse(ledgerIn(snapshot), state); err != nil {
		return nil, err
	}
	for index := log.Base().Index + 1; index <= log.Last().Index; index++ {
		record, err := log.Entry(index)
		if err != nil {
			return nil, err
		}
		if record.Roster {
			continue
		}
		entry := new(migratepb.Entry)
		if err := parse(record.Data, entry); err != nil {
			return nil, err
		}
		state.TwinClosed = cmp.Or(entry.TwinClosed, state.TwinClosed)
		state.TwinSaw = cmp.Or(entry.TwinSaw, state.TwinSaw)
		state.Pairing = cmp.Or(entry.Pairing, state.Pairing)
	}
	return state, nil
}

// ledgerIn returns the second field of a snapshot, after the roster. The snapshot of an emptied replica has neither.
func ledgerIn(snapshot []byte) []byte {
	_, n := protowire.ConsumeBytes(snapshot)
	if n < 0 {
		return nil
	}
	ledger, _ := protowire.ConsumeBytes(snapshot[n:])
	return ledger
}
