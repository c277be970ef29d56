package local

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/platform/children"
)

// dependent makes a child die with its parent, however that ends, and keeps a
// terminal's Ctrl-C from reaching it before the parent has decided what to do.
func dependent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// refuseWrites lowers the size of file that a process and its children may write to nothing.
func refuseWrites(pid int, refuse bool) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if refuse {
		limit.Cur = 0
	}
	err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
	for _, child := range children.Of(pid) {
		_ = unix.Prlimit(child, unix.RLIMIT_FSIZE, &limit, nil) // it may have ended
	}
	return err
}
