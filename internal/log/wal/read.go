package wal

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// lostPage stands for what the disk can't read, so that a read error is damage like any other. A torn write leaves zeros.
var lostPage = bytes.Repeat([]byte{0xa5}, pageBytes)

// readFile returns a whole file, with a lostPage for each page that is unreadable.
func (l *Log) readFile(path string) ([]byte, error) { return l.readFileInto(nil, path) }

// readFileInto is readFile, using buf's memory if that is long enough.
func (l *Log) readFileInto(buf []byte, path string, options ...vfs.OpenOption) ([]byte, error) {
	file, err := l.fs.Open(path, options...)
	var info vfs.FileInfo
	if err == nil {
		defer file.Close()
		info, err = file.Stat()
	}
	if durable.Unreadable(err) {
		return bytes.Clone(lostPage), nil
	} else if err != nil {
		return nil, err
	}
	buf = slices.Grow(buf[:0], int(info.Size()))[:info.Size()]
	if n, err := file.ReadAt(buf, 0); err == nil || errors.Is(err, io.EOF) {
		return buf[:n], nil
	}
	for at := 0; at < len(buf); at += pageBytes {
		page := buf[at:min(at+pageBytes, len(buf))]
		if n, err := durable.ReadAt(file, page, int64(at)); durable.Unreadable(err) {
			copy(page, lostPage)
		} else if n < len(page) {
			return nil, err
		}
	}
	return buf, nil
}
