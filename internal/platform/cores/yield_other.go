//go:build !linux

package cores

func yieldCore() {}
