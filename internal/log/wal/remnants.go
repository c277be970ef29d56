package wal

import (
	"slices"
	"strconv"
	"strings"
)

// Remnant is a sound entry that damage before it has cut off from its log.
type Remnant struct {
	Entry
	// After is the term of the entry before it. If that was lost, it is the remnant's own, which is right unless the
	// remnant began its term. No log then has such an entry, so the remnant never follows a wrong one.
	After   uint64
	Lineage Lineage // that it was written under
}

// remains are the remnants of one file that was set aside, without their data.
type remains struct {
	name     string
	salt     uint32
	remnants []remnant
	last     ID
}

type remnant struct {
	Remnant
	at   int64
	size int
}

// Remnants returns about so many bytes of those that may take a log beyond its last entry, in the order in which to try them.
// It blocks on the disk.
func (l *Log) Remnants(last ID, bytes int) (found []Remnant) {
	type located struct {
		*remnant
		in *remains
	}
	var later []located
	l.mu.Lock()
	for _, file := range l.remains {
		for i := range file.remnants {
			if r := &file.remnants[i]; last.Before(r.ID) && r.Index <= last.Index+uint64(bytes/recordOverhead) {
				later = append(later, located{r, file})
			}
		}
	}
	l.mu.Unlock()
	slices.SortStableFunc(later, func(a, b located) int { return a.ID.compare(b.ID) })
	reach := last.Index
	for _, r := range later {
		if r.Index > reach+1 || bytes <= 0 {
			continue
		}
		file, err := l.fs.Open(l.fs.PathJoin(l.dir, r.in.name))
		if err != nil {
			continue
		}
		seg := &segment{salt: r.in.salt, file: file}
		if e, err := seg.readEntry(r.at, r.size, r.ID); err == nil {
			found = append(found, Remnant{e, r.After, r.Lineage})
			reach, bytes = max(reach, r.Index), bytes-recordOverhead-r.size
		}
		seg.close()
	}
	return found
}

// findRemnants reads the segments that are set aside.
func (l *Log) findRemnants() error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var before ID // the last entry of the segment before, if that has ended soundly
	var next string
	for _, name := range names {
		digits, suffix, isSegment := strings.Cut(name, segmentSuffix)
		if !isSegment || !strings.HasSuffix(name, damagedSuffix) {
			continue
		}
		file, err := l.readFile(l.fs.PathJoin(l.dir, name))
		if err != nil {
			return err
		}
		number, _ := strconv.ParseUint(digits, 16, 64)
		salt, start, ok := parseHead(file, number)
		if !ok {
			salt = l.seal.saltOf(number)
		}
		if name != next {
			before = ID{}
		}
		found := &remains{name: name, salt: salt}
		before = found.search(file, start, l.seal.secretOf(segmentName(number)), before)
		l.remains, next = append(l.remains, found), segmentName(number+1)+suffix
	}
	return nil
}

// search notes the entries of every write that has ended. It returns the last, unless damage follows that.
func (r *remains) search(file []byte, start int64, secret uint64, before ID) ID {
	var written []remnant // since the last state
	run := []ID{before}   // the log since the last damage
	for rest := file[start:]; len(rest) > 0; {
		kind, body, after := parseRecord(rest, r.salt)
		if e, ok := parseEntry(kind, body); ok {
			found := remnant{Remnant{Entry: Entry{ID: e.ID}, After: e.Term}, int64(len(file) - len(rest)), len(e.Data)}
			for len(run) > 0 && run[len(run)-1].Index >= e.Index {
				run = run[:len(run)-1]
			}
			if e.Index == 1 {
				found.After = 0
			} else if n := len(run); n > 0 && run[n-1].Index+1 == e.Index {
				found.After = run[n-1].Term
			}
			written, run = append(written, found), append(run, e.ID)
		} else if s, ok := parseState(kind, body); ok && s.Term > 0 {
			for _, found := range written {
				found.Lineage = s.Lineage
				r.remnants = append(r.remnants, found)
				if r.last.Before(found.ID) {
					r.last = found.ID
				}
			}
			written = nil
		} else if kind == kindEnd {
			return run[len(run)-1]
		} else if kind == 0 {
			after, run = nextRecord(rest, secret, r.salt), []ID{{}}
		}
		rest = after
	}
	return ID{}
}

// nextRecord is nextState, but stops at an entry of that state's write if senders can't have known the salt.
func nextRecord(broken []byte, secret uint64, salt uint32) []byte {
	atState := nextState(broken, secret, salt)
	kind, body, _ := parseRecord(atState, salt)
	state, ok := parseState(kind, body)
	for rest := broken[1:]; ok && secret != 0 && salt != 0 && len(rest) >= len(atState)+recordOverhead; rest = rest[1:] {
		e, likely := parseEntry(rest[recordHead-1], rest[recordHead:])
		if likely && e.Term > 0 && e.Term <= state.Term && e.Index > 0 && e.Index < state.Commit+1<<24 {
			if kind, _, _ := parseRecord(rest[:len(rest)-len(atState)], salt); kind != 0 {
				return rest
			}
		}
	}
	return atState
}
