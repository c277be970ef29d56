// Package volatile gives a process memory that outlives its crash, and nothing else:
// not a reboot, and no copy of a disk. It is a mapped file on tmpfs.
package volatile

import (
	"os"

	"golang.org/x/sys/unix"
)

// File is such memory. One process at a time has it open.
type File struct {
	// Bytes is as the last process left it, or zero. It must not be used after Close.
	Bytes []byte

	mapped []byte // what the file is bound to, and then Bytes
	file   *os.File
}

// Delete leaves the next process nothing.
func (f *File) Delete() {
	clear(f.mapped)
	os.Remove(f.file.Name()) // if this fails, only zeros stay behind
}

// Close leaves Bytes to the next process.
func (f *File) Close() {
	unix.Munmap(f.mapped)
	f.file.Close()
}
