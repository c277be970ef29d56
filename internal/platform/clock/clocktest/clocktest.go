// Package clocktest runs tests in made-up time.
package clocktest

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test on one thread, and so not for parallel tests. In Go 1.26 the race
// detector can crash when two threads fire a bubble's timers at once (golang/go#78156).
func Run(t *testing.T, test func(*testing.T)) {
	t.Setenv("GOMAXPROCS", "1") // fails a parallel test
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
