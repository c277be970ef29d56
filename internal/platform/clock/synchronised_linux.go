package clock

import "golang.org/x/sys/unix"

// Synchronised reports whether the kernel says that a time service has set the machine's clock.
func Synchronised() bool {
	state, err := unix.Adjtimex(new(unix.Timex))
	return err == nil && state != unix.TIME_ERROR
}
