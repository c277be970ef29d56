// Package stack grows a new goroutine's stack in one step.
package stack

// Grow makes room for a request's handlers. Call it first in a goroutine, while there is little to copy.
// Go would otherwise double the stack several times from deep inside them, which costs as much as a small read.
func Grow() { reserve(false) }

const frameBytes = 12 << 10 // for a stack of 16 KiB, the largest that Go keeps in its caches

// reserve has a large frame, and never spends the time to clear it.
//
//go:noinline
func reserve(use bool) {
	if use {
		var frame [frameBytes]byte
		keep(&frame)
	}
}

//go:noinline
func keep(*[frameBytes]byte) {}
