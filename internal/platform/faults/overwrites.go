package faults

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A note of an overwrite is: offset (8), length (8), the old bytes.
const noteHead = 16

func (l ledger) overwritesPath(info fs.FileInfo) string { return l.lengthPath(info) + ".old" }

// overwriting notes the bytes that a write is about to replace.
func (l ledger) overwriting(f vfs.File, offset int64, size int) error {
	info, err := f.Stat()
	if err != nil || offset >= info.Size() {
		return err
	}
	note := make([]byte, noteHead+min(int64(size), info.Size()-offset))
	binary.BigEndian.PutUint64(note, uint64(offset))
	binary.BigEndian.PutUint64(note[8:], uint64(len(note)-noteHead))
	if _, err := f.ReadAt(note[noteHead:], offset); err != nil && err != io.EOF {
		return err
	}
	notes, err := os.OpenFile(l.overwritesPath(info), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = notes.Write(note)
	return errors.Join(err, notes.Close())
}

// undoOverwrites puts back the old bytes of each unsynced overwrite, or those from some point in it on.
func (loss *Loss) undoOverwrites(path, notesPath string, random *rand.Rand) error {
	rest, _ := os.ReadFile(notesPath)
	var notes [][]byte
	for len(rest) >= noteHead {
		size := noteHead + int(binary.BigEndian.Uint64(rest[8:]))
		if size > len(rest) {
			break // The process was killed before it had made this note, and so before the write.
		}
		notes = append(notes, rest[:size])
		rest = rest[size:]
	}
	if notes == nil {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, note := range slices.Backward(notes) {
		old, kept := note[noteHead:], 0
		if len(old) > 0 && random.IntN(2) == 0 {
			kept = random.IntN(len(old))
			loss.Torn++
		}
		loss.Bytes += int64(len(old) - kept)
		_, writeErr := f.WriteAt(old[kept:], int64(binary.BigEndian.Uint64(note))+int64(kept))
		err = errors.Join(err, writeErr)
	}
	return errors.Join(err, f.Close())
}
