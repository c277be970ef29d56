package trace

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// hasWriter asks for a lease, which Linux grants to a file's owner unless it is open for writing.
func hasWriter(file *os.File) bool {
	if isOwnWriter(file) {
		return false
	}
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC: // which refuse one for other reasons too
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == unix.EAGAIN
}

// isOwnWriter reports whether the file was given as a descriptor that can write, which a lease would take for its writer.
func isOwnWriter(file *os.File) bool {
	given := file.Fd()
	dir, name := filepath.Split(strings.Replace(file.Name(), "/dev/stdin", "/dev/fd/0", 1))
	if number, err := strconv.Atoi(name); err == nil && (dir == "/dev/fd/" || dir == "/proc/self/fd/") {
		given = uintptr(number)
	}
	flags, _ := unix.FcntlInt(given, unix.F_GETFL, 0)
	return flags&unix.O_ACCMODE != unix.O_RDONLY
}
