//go:build !linux

package volatile

import (
	"errors"
	"time"
)

// Open fails, as only Linux is known to have such memory.
func Open(string, []byte, int) (*File, error) { return nil, errors.New("it needs Linux's tmpfs") }

// SinceBoot is of no use without Open.
func SinceBoot() time.Duration { return 0 }
