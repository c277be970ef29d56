//go:build !linux

package inodes

// Free returns Unlimited.
func Free(string) uint64 { return Unlimited }
