package inodes

import "golang.org/x/sys/unix"

// Free returns how many more files the file system of a directory can hold.
func Free(dir string) uint64 {
	var system unix.Statfs_t
	if unix.Statfs(dir, &system) != nil || system.Files == 0 {
		return Unlimited
	}
	return system.Ffree
}
