//go:build !linux

package node

// RelaxTimers does something only on Linux.
func RelaxTimers() {}
