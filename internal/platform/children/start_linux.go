package children

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// StartRelaxed starts a child whose timers the kernel may fire up to slack late.
// A process inherits that from the thread that starts it.
func StartRelaxed(cmd *exec.Cmd, slack time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if own, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil {
		unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
		defer unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(own), 0, 0, 0)
	}
	return cmd.Start()
}
