package recurring

import (
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFailureIsListedFromItsSecondMinuteUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var errs Errors
		logger := errs.Watch(slog.New(slog.DiscardHandler)).With("shard", 1)
		fail := func(times int, every time.Duration, want ...string) {
			t.Helper()
			for range times {
				logger.Warn("can't save", "error", syscall.EROFS)
				logger.Warn("no error", "count", 1)
				time.Sleep(every)
			}
			if got := errs.List(); !slices.Equal(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		fail(5, time.Minute)
		fail(4, 15*time.Second)
		fail(1, 15*time.Second, "can't save: "+syscall.EROFS.Error())
		fail(1, 31*time.Second)
	})
}
