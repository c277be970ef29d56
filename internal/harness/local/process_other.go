//go:build !linux

package local

import (
	"errors"
	"syscall"
)

// dependent leaves a child in its parent's process group, so that it at least
// ends with the terminal. Only Linux can tie it to the parent's death.
func dependent() *syscall.SysProcAttr { return nil }

func refuseWrites(int, bool) error { return errors.ErrUnsupported }
