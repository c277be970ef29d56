package cores

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestYieldRunsAGoroutineThatWaitsForTheThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ran atomic.Bool
	go ran.Store(true)
	for range 10 { // the scheduler now and then takes the yielding goroutine first
		Yield()
	}
	if !ran.Load() {
		t.Error("the goroutine still waits")
	}
}

// BenchmarkYield reports the process's CPU time for a yield between stretches of work, while nothing else wants to run.
func BenchmarkYield(b *testing.B) {
	for name, yield := range map[string]func(){"none": func() {}, "always": func() { runtime.Gosched(); yieldCore() }, "Yield": Yield} {
		b.Run(name, func(b *testing.B) {
			start, sum := Used(), uint64(1)
			for b.Loop() {
				for range 50_000 {
					sum = sum*sum + 1
				}
				yield()
			}
			b.ReportMetric(float64(Used()-start)/float64(b.N), "cpu-ns/op")
			runtime.KeepAlive(sum)
		})
	}
}
