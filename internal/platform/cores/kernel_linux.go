package cores

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// yieldCore lets any thread of any process that waits for this core go first.
func yieldCore() { syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }

// affinity says which cores the process may run on. An operator can change that at any time.
func affinity() func(core int) bool {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	return func(core int) bool { return err != nil || set.IsSet(core) }
}
