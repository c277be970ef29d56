package chaos

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
)

const (
	canaryEvery  = 100 * time.Millisecond
	notableStall = 500 * time.Millisecond
)

// watchMachine notes, until it is stopped, when the machine itself holds up a
// sleep or an fsync on the disk that the nodes share.
func (r *run) watchMachine() (stop func()) {
	canary, err := os.Create(filepath.Join(r.Dir, "canary"))
	if err != nil {
		r.say("not watching for stalls: %v", err)
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer canary.Close()
		for began := time.Now(); load.Sleep(ctx, canaryEvery); began = time.Now() {
			_, _ = canary.Write([]byte{0}) // Only the time taken matters.
			_ = canary.Sync()
			stall := time.Since(began) - canaryEvery
			r.report.LongestStallMS = max(r.report.LongestStallMS, stall.Milliseconds())
			if stall > notableStall {
				r.say("this machine stalled for %v", stall.Round(time.Millisecond))
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}
