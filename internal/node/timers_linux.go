package node

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Only the first thread has the signal that a supervisor asked for on its own death,
// and an exec from another would drop it. This keeps main there until RelaxTimers.
func init() { runtime.LockOSThread() }

// RelaxTimers lets the kernel fire this process's timers up to a millisecond
// late. Go's monitor thread naps for 20 µs at a time whenever any goroutine
// runs, which took a fifth of a lightly loaded node's CPU (journal/wake-ups.md).
// A thread's slack can only be set by itself or inherited, so this runs the
// program again in place, and main must call it before anything with an effect.
func RelaxTimers() {
	const slack = int(time.Millisecond)
	defer runtime.UnlockOSThread()
	relaxed := func() bool {
		now, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && now >= slack
	}
	if relaxed() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) != nil || !relaxed() {
		return
	}
	if self, err := os.Executable(); err == nil {
		syscall.Exec(self, os.Args, os.Environ()) // if it fails, carry on as we are
	}
}
