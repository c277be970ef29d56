package arena

import "syscall"

// Both calls are advice: if the kernel declines, only speed or memory suffers.

func preferHugePages(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) }

func release(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_DONTNEED) }
