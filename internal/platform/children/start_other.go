//go:build !linux

package children

import (
	"os/exec"
	"time"
)

// StartRelaxed only starts the child.
func StartRelaxed(cmd *exec.Cmd, _ time.Duration) error { return cmd.Start() }
