// Package durable makes names survive a power cut. Syncing a file saves only its content.
package durable

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir saves the names in a directory.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir syncs the name of each directory that it makes. Without that, a power
// cut could take a new directory with all that was synced inside it.
func MakeDir(fs vfs.FS, path string) error {
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	path = filepath.Clean(path)
	if err := errors.Join(MakeDir(fs, fs.PathDir(path)), fs.MkdirAll(path, 0o755)); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}
