//go:build !linux

package trace

import "os"

func hasWriter(*os.File) bool { return false }
