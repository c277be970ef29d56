package checkpoint

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reservesNothing is a real disk whose Preallocate quietly does nothing.
type reservesNothing struct{ vfs.FS }

func (d reservesNothing) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return unreserved{file}, err
}

type unreserved struct{ vfs.File }

func (unreserved) Preallocate(_, _ int64) error { return nil }

func TestABallastThatHoldsNoBlocksIsNotCountedOn(t *testing.T) {
	path := filepath.Join(t.TempDir(), ballastName)
	err := allocate(reservesNothing{vfs.Default}, path, 1<<20)
	if !errors.Is(err, errNothingReserved) || leftBallast(vfs.Default, path) != 0 {
		t.Errorf("got %v, and a ballast of %d", err, leftBallast(vfs.Default, path))
	}
}
