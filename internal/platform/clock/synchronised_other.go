//go:build !linux

package clock

// Synchronised reports whether the kernel says that a time service has set the machine's clock. Only Linux is asked.
func Synchronised() bool { return false }
