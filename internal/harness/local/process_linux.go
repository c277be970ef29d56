package local

import "syscall"

// dependent makes a child die with its parent, however that ends, and keeps a
// terminal's Ctrl-C from reaching it before the parent has decided what to do.
func dependent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
