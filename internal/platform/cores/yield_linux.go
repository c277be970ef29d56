package cores

import "syscall"

// yieldCore lets any thread of any process that waits for this core go first.
func yieldCore() { syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
