package checkpoint

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crampedDisk keeps what a failed allocation has taken, as ext4 does.
type crampedDisk struct{ vfs.FS }
type crampedFile struct{ zeroFilled }

func (d crampedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return crampedFile{zeroFilled{file}}, err
}

func (f crampedFile) Preallocate(offset, length int64) error {
	return errors.Join(f.zeroFilled.Preallocate(offset, length/2), syscall.ENOSPC)
}

func TestABallastThatDoesNotFitTakesNoRoom(t *testing.T) {
	disk := crampedDisk{vfs.NewMem()}
	if err := allocate(disk, ballastName, 1000); !errors.Is(err, syscall.ENOSPC) || leftBallast(disk, ballastName) != 0 {
		t.Errorf("the file is left after %v", err)
	}
}
