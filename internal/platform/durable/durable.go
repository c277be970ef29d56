// Package durable makes files and their names survive a power cut. Syncing a file saves only its content.
package durable

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// syncsAtOnce lets syncs share the disk's flushes, one of which even a clean file costs.
const syncsAtOnce = 32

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

// SyncTrees saves the files and directories at and under the paths, whoever wrote them.
// It passes over what is missing or won't open, since nobody can read that either.
func SyncTrees(fs vfs.FS, paths ...string) error {
	var syncs errgroup.Group
	syncs.SetLimit(syncsAtOnce)
	for len(paths) > 0 {
		path := paths[0]
		paths = paths[1:]
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			names, err := fs.List(path)
			if errors.Is(err, os.ErrPermission) { // such as lost+found
				continue
			}
			for _, name := range names {
				paths = append(paths, fs.PathJoin(path, name))
			}
			syncs.Go(func() error { return errors.Join(err, SyncDir(fs, path)) })
		} else if file, err := fs.Open(path); err == nil {
			syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
		}
	}
	return syncs.Wait()
}

// Touch makes an empty file, whose name is durable after the next SyncDir.
func Touch(disk vfs.FS, path string) error {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
