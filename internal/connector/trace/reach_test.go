package trace

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestASlowRegionIsNotTakenForOneOutOfReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w way
		gaveUp := errors.New("it never dialled")
		w.Dial = func(ctx context.Context, _ event.Region) (*client.Client, error) {
			time.Sleep(4 * time.Second)
			gaveUp = ctx.Err()
			return nil, errUnheard
		}
		if _ = w.proposeToEach(t.Context()); gaveUp != nil {
			t.Fatalf("a region that takes 4 s is given up: %v", gaveUp)
		}
	})
}
