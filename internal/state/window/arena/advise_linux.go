package arena

import "syscall"

// These calls are advice: if the kernel declines, only speed or memory suffers.

func preferHugePages(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) }

// populate is a system call, which Go can run other work beside. A page fault
// would keep its thread's core from the scheduler, and hold up every stop of the world.
func populate(memory []byte) {
	const madvPopulateWrite = 23 // since Linux 5.14
	_ = syscall.Madvise(memory, madvPopulateWrite)
}

func release(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_DONTNEED) }
