package faults

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A ledger is a directory that says what a node has not yet made durable. It is
// written before each change and after each sync, so it survives SIGKILL, and a
// restart too: what one process left unsynced is still unsynced in the next.
//
//	lengths/<inode>          the file's synced length, which so follows renames
//	lengths/<inode>.old      what has been overwritten since its last sync: see overwrites.go
//	names/<dir>-<time>.json  a name that no sync of its directory has covered
//	names/<dir>-<time>.was   a hard link to the file that had the name before
//
// Removals and new directories are taken to be durable at once.
type ledger string

// A naming gave Path to a new file, or to the file that was at From.
type naming struct{ Path, From string }

// A Loss is what a power cut took.
type Loss struct {
	Bytes int64
	Torn  int
	Names int
}

func ledgerOf(faultFile string) ledger { return ledger(faultFile + ".unsynced") }

func (l ledger) lengths() string { return filepath.Join(string(l), "lengths") }
func (l ledger) names() string   { return filepath.Join(string(l), "names") }

func (l ledger) create() error {
	return errors.Join(os.MkdirAll(l.lengths(), 0o755), os.MkdirAll(l.names(), 0o755))
}

func (l ledger) reset() error { return errors.Join(os.RemoveAll(string(l)), l.create()) }

func (l ledger) lengthPath(info fs.FileInfo) string {
	return filepath.Join(l.lengths(), fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino))
}

// writing starts to track a file, unless it is tracked already.
func (l ledger) writing(info fs.FileInfo) error {
	return l.putLength(info, os.O_CREATE|os.O_EXCL, fs.ErrExist)
}

// synced advances the synced length of a file, if it is tracked.
func (l ledger) synced(info fs.FileInfo) error {
	_ = os.Truncate(l.overwritesPath(info), 0) // Most files have none.
	return l.putLength(info, 0, fs.ErrNotExist)
}

func (l ledger) putLength(info fs.FileInfo, flags int, harmless error) error {
	f, err := os.OpenFile(l.lengthPath(info), os.O_WRONLY|flags, 0o644)
	if errors.Is(err, harmless) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = f.Write(binary.BigEndian.AppendUint64(nil, uint64(info.Size())))
	return errors.Join(err, f.Close())
}

// removing forgets the files at or under path, whose inodes may be used again.
func (l ledger) removing(path string) {
	_ = eachFile(path, func(_ string, info fs.FileInfo) error {
		_ = os.Remove(l.lengthPath(info))
		_ = os.Remove(l.overwritesPath(info))
		return nil
	})
}

// naming notes that path is about to name another file. If the note can't be
// made, the name just counts as durable.
func (l ledger) naming(path, from string) {
	note := l.notePath(filepath.Dir(path), time.Now())
	if _, err := os.Lstat(path); err == nil {
		l.removing(path)
		if os.Link(path, note+".was") != nil {
			return
		}
	}
	if from != "" {
		from, _ = filepath.Abs(from)
	}
	path, _ = filepath.Abs(path)
	_ = writeJSON(note+".json", naming{Path: path, From: from})
}

func (l ledger) notePath(dir string, at time.Time) string {
	dir, _ = filepath.Abs(dir)
	return filepath.Join(l.names(), fmt.Sprintf("%016x-%020d", xxhash.Sum64String(dir), at.UnixNano()))
}

// syncedDir drops the notes that were made in dir before its sync began.
func (l ledger) syncedDir(dir string, began time.Time) error {
	first, last := l.notePath(dir, time.Unix(0, 0)), l.notePath(dir, began)
	notes, err := filepath.Glob(filepath.Join(l.names(), "*"))
	for _, note := range notes {
		if first <= note && note < last {
			_ = os.Remove(note) // Another sync may have got there first.
		}
	}
	return err
}

func (l ledger) losePower(dataDir string, random *rand.Rand) (Loss, error) {
	var loss Loss
	err := eachFile(dataDir, func(path string, info fs.FileInfo) error {
		length, err := os.ReadFile(l.lengthPath(info))
		if err != nil || len(length) != 8 {
			return nil // Never written through the injector.
		}
		synced := int64(binary.BigEndian.Uint64(length))
		return errors.Join(loss.undoOverwrites(path, l.overwritesPath(info), random), loss.tear(path, synced, info.Size(), random))
	})
	if err != nil {
		return loss, err
	}
	return loss, errors.Join(l.undoNames(&loss, random), l.reset())
}

// tear drops a file's unsynced tail, or leaves part of it with a garbled end.
func (loss *Loss) tear(path string, synced, size int64, random *rand.Rand) error {
	if size <= synced {
		return nil
	}
	kept := int64(0)
	if random.IntN(2) == 0 {
		kept = random.Int64N(size - synced)
	}
	loss.Bytes += size - synced - kept
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	garbled := make([]byte, min(kept, random.Int64N(512)))
	for i := range garbled {
		garbled[i] = byte(random.Uint32())
	}
	if kept > 0 {
		loss.Torn++
	}
	_, err = f.WriteAt(garbled, synced+kept-int64(len(garbled)))
	return errors.Join(err, f.Truncate(synced+kept), f.Close())
}

// undoNames takes back a random number of namings, latest first, as a
// journalling file system would.
func (l ledger) undoNames(loss *Loss, random *rand.Rand) error {
	notes, err := filepath.Glob(filepath.Join(l.names(), "*.json"))
	if err != nil {
		return err
	}
	timeOf := func(note string) string { return note[strings.LastIndexByte(note, '-'):] }
	slices.SortFunc(notes, func(a, b string) int { return cmp.Compare(timeOf(b), timeOf(a)) })
	for _, note := range notes[:random.IntN(len(notes)+1)] {
		var n naming
		if err := readJSON(note, &n); err != nil {
			return err
		}
		if n.undo(strings.TrimSuffix(note, ".json") + ".was") {
			loss.Names++
		}
	}
	return nil
}

// undo does nothing if the naming never took place, or the file has since gone.
func (n naming) undo(was string) bool {
	if n.From == "" {
		if os.Remove(n.Path) != nil {
			return false
		}
	} else if _, err := os.Lstat(n.From); err == nil || os.Rename(n.Path, n.From) != nil {
		return false
	}
	_ = os.Rename(was, n.Path) // Absent if the name was new.
	return true
}

func eachFile(root string, visit func(string, fs.FileInfo) error) error {
	return filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		return visit(path, info)
	})
}
