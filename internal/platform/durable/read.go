package durable

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Unreadable reports whether an error says that the disk has lost the bytes. A bad sector gives it,
// and so does a flipped bit on a file system that keeps checksums.
func Unreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// ReadAt reads again, a few times, what seems Unreadable.
func ReadAt(file io.ReaderAt, into []byte, offset int64) (n int, err error) {
	const tries = 3
	for range tries {
		if n, err = file.ReadAt(into, offset); !Unreadable(err) {
			break
		}
	}
	return n, err
}

// PastCache is the option that opens a file for reading from the disk itself.
type PastCache struct{}

// Apply implements vfs.OpenOption.
func (PastCache) Apply(file vfs.File) { uncache(file) }
