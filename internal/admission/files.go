package admission

import (
	"math"
	"syscall"
)

// MaxOpenFiles returns how many files and sockets the process may have open. An operator can change it at any time.
func MaxOpenFiles() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
