package local

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// dependent makes a child die with its parent, however that ends, and keeps a
// terminal's Ctrl-C from reaching it before the parent has decided what to do.
func dependent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// refuseWrites lowers the size of file that a process may write to nothing.
func refuseWrites(pid int, refuse bool) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if refuse {
		limit.Cur = 0
	}
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
}
