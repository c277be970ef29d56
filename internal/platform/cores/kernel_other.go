//go:build !linux

package cores

func yieldCore() {}

func affinity() func(core int) bool { return func(int) bool { return true } }
