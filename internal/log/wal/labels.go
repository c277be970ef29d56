package wal

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/format"
)

// Labels returns the versions of the log's files in dir, and writes nothing. It
// passes over a file that is too damaged to have one, or can't be read.
func Labels(disk vfs.FS, dir string) []format.Label {
	return format.Labels(disk, dir, func(path string) []format.Label {
		read := segmentLabel
		if disk.PathBase(path) == snapshotName {
			read = snapshotLabel
		} else if !strings.HasSuffix(path, segmentSuffix) {
			return nil
		}
		file, err := disk.Open(path)
		if err != nil {
			return nil
		}
		defer file.Close()
		label, ok := read(file)
		if !ok {
			return nil
		}
		label.Path = path
		return []format.Label{label}
	})
}

// versionIn returns the last byte of a file's magic, if the rest of it is right.
func versionIn(file io.ReaderAt, magic string) (format.Version, bool) {
	head := make([]byte, len(magic))
	n, _ := file.ReadAt(head, 0)
	return format.Version(head[len(head)-1]), n == len(head) && bytes.HasPrefix(head, []byte(magic[:len(magic)-1]))
}

func snapshotLabel(file vfs.File) (format.Label, bool) {
	version, ok := versionIn(file, snapshotMagic)
	label := format.Label{Format: format.Snapshot, Version: version}
	if ok && !format.Snapshot.Knows(version) {
		whole, _ := io.ReadAll(file)
		_, label.Proven = unsealSnapshot(whole)
	}
	return label, ok
}

func segmentLabel(file vfs.File) (format.Label, bool) {
	version, ok := versionIn(file, segmentMagic)
	if ok && version == 1 && hasShortState(file) {
		return format.Label{Format: format.Segment, Version: 0, Proven: true}, true
	}
	return format.Label{Format: format.Segment, Version: version}, ok
}

// hasShortState recognises version 0. Early builds wrote a shorter State, and
// yet called their segments version 1.
func hasShortState(segment io.ReaderAt) bool {
	buf := make([]byte, recordHead+binary.Size(State{})-1)
	for at := int64(len(segmentMagic)); ; at += recordHead + int64(le.Uint32(buf)) {
		n, _ := segment.ReadAt(buf, at)
		if n < recordHead || buf[recordHead-1] != kindEntry && buf[recordHead-1] != kindRoster {
			kind, _, _ := parseRecord(buf[:n], 0)
			return kind == kindState
		}
	}
}
