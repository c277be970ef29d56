//go:build amd64 || arm64

package arena

import "unsafe"

// Prefetch starts loading the cache lines at those addresses, and returns
// without waiting. Misses that are asked for together overlap, so each costs a
// small part of the time that it would take alone.
//
//go:noescape
func Prefetch(addresses []unsafe.Pointer)

//go:noescape
func prefetchBytes(start unsafe.Pointer, n uintptr)
