package checkpoint

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BallastCategory marks the one file that is allocated, and never written.
const BallastCategory vfs.DiskWriteCategory = "ballast"

const ballastName = "ballast"

// ballast is an empty file that holds disk blocks for the day that they are needed.
//
// Everything that frees room takes room first: a new checkpoint lies beside the old one, and a log must commit before it is trimmed.
// No threshold can keep that room from another program, but a file can. The file is taken only from above the reserve, and is
// deleted when the disk is nearly full, or a copy waits for room.
type ballast struct {
	bytes  int64 // at least; 1 for a file that an earlier process left
	busy   bool
	tendAt time.Duration
	// unsupported is set once the file system has been seen to reserve nothing.
	unsupported bool
}

var errNothingReserved = errors.New("this file system reserves no room for a file, so a full disk may not mend itself: keep the data directory on ext4 or XFS")

func (c *Manager) ballastPath() string { return c.cfg.FS.PathJoin(c.cfg.Dir, ballastName) }

// ballastWanted is room for the largest checkpoint here, less the eighth of the reserve that the logs leave to copies anyway.
// Beside long logs it is also enough to begin a drain, unless events might need that room: they leave the logs as much by themselves.
func (c *Manager) ballastWanted() (bytes int64) {
	reserve := c.cfg.DiskReserve
	if reserve == 0 || c.ballast.unsupported {
		return 0
	}
	for _, h := range c.holdings {
		bytes = max(bytes, h.reported.Bytes-reserve/8)
	}
	if drain := reserve / 2; c.cfg.LogBytes != nil && c.cfg.LogBytes() > drain && c.free() > 2*reserve-c.ballast.bytes {
		bytes = max(bytes, drain)
	}
	return bytes
}

func (c *Manager) tendBallast() {
	b, reserve := &c.ballast, c.cfg.DiskReserve
	if b.busy || b.bytes == 0 && c.env.Uptime() < b.tendAt || b.bytes > 0 && !c.due(b.tendAt) {
		return
	}
	b.tendAt = c.env.Uptime() + c.patience
	wanted := c.ballastWanted()
	if wanted == 0 && b.bytes == 0 {
		return
	}
	spare := c.unclaimed() - reserve
	switch needed := c.Awaited() > 0 || c.free() < reserve/8; {
	case b.bytes > 0 && needed:
		c.resizeBallast(0)
	case c.verified && b.bytes > wanted*3/2:
		c.resizeBallast(wanted)
	case !needed && b.bytes < wanted && spare > reserve/16:
		c.resizeBallast(b.bytes + min(wanted+wanted/8-b.bytes, spare)) // with an eighth to grow in
	case b.bytes > 0:
		c.due(b.tendAt)
	}
}

func (c *Manager) resizeBallast(bytes int64) {
	var err error
	fs, path := c.cfg.FS, c.ballastPath()
	c.ballast.busy = true
	c.background(func() {
		if bytes == 0 {
			err = fs.Remove(path)
		} else {
			err = allocate(fs, path, bytes)
		}
	}, func() {
		c.ballast.busy = false
		c.ballast.bytes = bytes
		if err != nil {
			c.env.Logger().Warn("can't resize the ballast file", "bytes", bytes, "err", err)
			c.ballast.unsupported = errors.Is(err, errNothingReserved)
			c.ballast.bytes = leftBallast(fs, path)
			c.ballast.tendAt = c.env.Uptime() + c.cfg.Interval
		}
	})
}

// allocate replaces a file with one that has so many bytes of the disk. Its length stays zero, so a backup copies nothing.
func allocate(fs vfs.FS, path string, bytes int64) error {
	file, err := fs.Create(path, BallastCategory)
	if err != nil {
		return err
	}
	if err := errors.Join(takeBlocks(file, bytes), file.Close()); err != nil {
		return errors.Join(err, fs.Remove(path)) // it may have taken all the room that was left
	}
	return nil
}

// takeBlocks checks that the blocks were really taken, since Preallocate may do nothing and report no error.
func takeBlocks(file vfs.File, bytes int64) error {
	if err := file.Preallocate(0, bytes); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	const blockSize = 512
	if stat, onDisk := info.Sys().(*syscall.Stat_t); onDisk && stat.Blocks*blockSize < bytes {
		return errNothingReserved
	}
	return nil
}

func leftBallast(fs vfs.FS, path string) int64 {
	if _, err := fs.Stat(path); err != nil {
		return 0
	}
	return 1
}
