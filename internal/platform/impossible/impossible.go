// Package impossible counts the stored records that a node can't read, though a node wrote them. Only a bug causes one.
// The caller refuses what depends on the record, or marks it partial, and goes on with the rest.
package impossible

import (
	"fmt"
	"sync"
	"testing"
)

var met struct {
	sync.Mutex
	count int
	first string

	expected bool
}

// Report puts a record in the node's status until it restarts. In a test, and so in the simulator, it then panics.
func Report(what string, err error) {
	met.Lock()
	defer met.Unlock()
	text := fmt.Sprintf("%s: %v", what, err)
	if met.count++; met.first == "" {
		met.first = text
	}
	if testing.Testing() && !met.expected {
		panic("impossible: " + text)
	}
}

// Expect keeps Report from panicking, for a package whose tests make up bad records.
func Expect() {
	met.Lock()
	defer met.Unlock()
	met.expected = true
}

// Summary describes this process's reports, or is empty.
func Summary() string {
	met.Lock()
	defer met.Unlock()
	if met.count <= 1 {
		return met.first
	}
	return fmt.Sprintf("%s, and %d more", met.first, met.count-1)
}
