package catalog

import "github.com/twinsurge/twinsurge/internal/platform/impossible"

// Some tests make up signals that keep nothing.
func init() { impossible.Expect() }
