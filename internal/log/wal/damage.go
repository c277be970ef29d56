package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// A shortened log looks like an old one, and if every replica's were taken for
// that, the group would go on without acknowledged entries. So Open searches what
// it could not replay for proof that more was committed, and raises State.Floor,
// which no election passes over without an operator's word.
//
// Until the log has their entries again, those files stay beside it under damagedSuffix,
// with an empty one whose name holds the floor.
const (
	damagedSuffix = ".damaged"
	floorName     = "floor-%d-%d" + damagedSuffix

	// The write that founds a log is shorter than this.
	foundingBytes = 4096
)

// Damaged reports whether Open found committed entries lost, and the log has yet to have them all again.
func (l *Log) Damaged() bool { return l.damaged.Load() }

// assessDamage follows replay, and comes before any file is removed.
func (l *Log) assessDamage(snapshotLost, segmentLost bool) error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	l.seal = findSeal(names)
	doubtful := l.doubtfulSegments(names)
	floor, err := l.salvage(doubtful)
	if err != nil {
		return err
	}
	if last := l.Last(); !last.Before(floor) && (snapshotLost && last.Index == 0 || segmentLost && len(doubtful) == 0) {
		floor = last.next()
	}
	if l.Last().Before(floor) {
		if snapshotLost {
			doubtful = append(doubtful, snapshotName)
		}
		if err := l.setAside(floor, doubtful, unusedSuffix(names)); err != nil {
			return err
		}
		names = append(names, fmt.Sprintf(floorName, floor.Term, floor.Index))
	}
	for _, name := range names {
		if strings.HasSuffix(name, damagedSuffix) {
			l.damaged.Store(true)
		}
		if _, err := fmt.Sscanf(name, floorName, &floor.Term, &floor.Index); err == nil && l.state.Floor.Before(floor) {
			l.state.Floor = floor
		}
	}
	return l.findRemnants()
}

func (id ID) next() ID { return ID{id.Term, id.Index + 1} }

// doubtfulSegments returns the segment in which replay stopped and all later ones, the newest first.
func (l *Log) doubtfulSegments(names []string) (doubtful []string) {
	first := l.fs.PathBase(l.segmentPath(l.nextSegment() - min(uint64(len(l.segments)), 1)))
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) && name >= first {
			doubtful = append(doubtful, name)
		}
	}
	slices.Sort(doubtful)
	slices.Reverse(doubtful)
	return doubtful
}

// salvage returns an ID that the committed log is known to reach. A segment that
// is unreadable throughout, and not as a torn write leaves it, stands for one entry.
func (l *Log) salvage(newestFirst []string) (floor ID, _ error) {
	for _, name := range newestFirst {
		segment, err := l.readFile(l.fs.PathJoin(l.dir, name))
		if err != nil {
			return floor, err
		}
		if committed, ok := l.searchSegment(name, segment); ok {
			// The damage may hide that the last term has committed anything. Whether the last entry was
			// kept or replaced, a commit beyond it was made in that term or a later one.
			if last := l.Last(); committed.Index > last.Index {
				committed.Term = max(committed.Term, last.Term)
			}
			if floor.Before(committed) {
				floor = committed
			}
			break
		}
		if garbled(segment) || l.Last().Index == 0 && len(segment) > foundingBytes {
			floor = l.Last().next()
		}
	}
	return floor, nil
}

// searchSegment is lastCommitted for a file whose head may be unreadable. The salt is then the one that this
// log would have given the segment, or that of version 1. It is never the one that a reused file had before.
func (l *Log) searchSegment(name string, segment []byte) (_ ID, found bool) {
	number, _ := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	secret := l.seal.secretOf(name)
	if salt, start, ok := parseHead(segment, number); ok {
		return lastCommitted(segment[start:], l.base, secret, salt)
	}
	records := segment[min(len(segment), len(segmentMagic)):]
	if committed, found := lastCommitted(records, l.base, secret, l.seal.saltOf(number)); found {
		return committed, true
	}
	return lastCommitted(records, l.base, secret, 0)
}

// garbled reports whether a segment's magic is beyond one flipped bit or a torn write, which leaves zeros.
func garbled(segment []byte) bool {
	wrong := 0
	for i, b := range segment[:min(len(segment), len(segmentMagic))] {
		if b != 0 && b != segmentMagic[i] && b != unsaltedMagic[i] {
			wrong++
		}
	}
	return wrong > 1
}

// lastCommitted reads every record of a segment that it can find, and returns the highest
// commit index in them. Where that entry is unreadable, the term is an earlier one's.
func lastCommitted(records []byte, committed ID, secret uint64, salt uint32) (_ ID, found bool) {
	var run []ID // of entries since the last gap, in which any before it may have been replaced
	for rest := records; len(rest) > 0; {
		kind, body, after := parseRecord(rest, salt)
		if kind == 0 {
			run, after = nil, nextState(rest, secret, salt)
		} else if e, ok := parseEntry(kind, body); ok {
			run = append(slices.DeleteFunc(run, func(id ID) bool { return id.Index >= e.Index }), e.ID)
		} else if s, ok := parseState(kind, body); ok {
			for ; len(run) > 0 && run[0].Index <= s.Commit; run = run[1:] {
				committed.Term = max(committed.Term, run[0].Term)
			}
			committed.Index, found = max(committed.Index, s.Commit), true
		}
		rest = after
	}
	return committed, found
}

// setAside makes the floor durable, and then keeps the files from being removed.
func (l *Log) setAside(floor ID, names []string, suffix string) error {
	nothing := func(io.Writer) error { return nil }
	if _, err := durable.Publish(l.fs, l.fs.PathJoin(l.dir, fmt.Sprintf(floorName, floor.Term, floor.Index)), nothing); err != nil {
		return err
	}
	for _, name := range names {
		path := l.fs.PathJoin(l.dir, name)
		var err error
		if n := len(l.segments); n > 0 && path == l.segmentPath(l.segments[n-1].number) { // its start is still in use
			_, err = durable.Publish(l.fs, path+suffix, func(w io.Writer) error {
				segment, err := l.readFile(path)
				if err == nil {
					_, err = w.Write(segment)
				}
				return err
			})
		} else {
			err = l.fs.Rename(path, path+suffix)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unusedSuffix keeps new damage from replacing the files that earlier damage has left.
func unusedSuffix(names []string) string {
	suffix := damagedSuffix
	for n := 2; slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix+suffix) }); n++ {
		suffix = fmt.Sprintf(".%d%s", n, damagedSuffix)
	}
	return suffix
}

var everything = ID{math.MaxUint64, math.MaxUint64}

// Refilled says that a leader has sent this replica its whole log. What is still set aside goes with the next entry.
func (l *Log) Refilled() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refilled = true
}

// discardDamaged deletes the files that have nothing for a log that has reached an entry.
// A leader's first entries are not enough: it may yet find damage of its own.
func (l *Log) discardDamaged(reached, floor ID) error {
	if !l.Damaged() {
		return nil
	}
	var spent []string
	l.mu.Lock()
	l.remains = slices.DeleteFunc(l.remains, func(file *remains) bool {
		if reached.Before(file.last) || len(file.remnants) == 0 { // one that is unreadable waits for the floor
			return false
		}
		spent = append(spent, file.name)
		return true
	})
	whole := !reached.Before(floor) && !slices.ContainsFunc(l.remains, func(file *remains) bool { return len(file.remnants) > 0 })
	if whole {
		l.remains = nil
	}
	l.mu.Unlock()
	var err error
	if whole {
		spent, err = l.fs.List(l.dir)
		slices.Sort(spent)
		l.damaged.Store(false)
	} else if len(spent) == 0 {
		return nil
	}
	for _, name := range spent {
		if strings.HasSuffix(name, damagedSuffix) {
			l.fs.Remove(l.fs.PathJoin(l.dir, name)) // the next Open finds what is left
		}
	}
	return errors.Join(err, durable.SyncDir(l.fs, l.dir))
}
