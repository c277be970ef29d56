package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// stampede floods one region with reads. That may cost reads, and nothing else.
func (n *nemesis) stampede() (func() error, error) {
	ctx, disperse := context.WithCancel(context.Background())
	over := make(chan error, 1)
	n.hold += 2 * check.MaxPause
	n.declare(func(c *record.Conditions) { c.Stampede = true })
	go func() {
		answered, failed := n.load.Stampede(ctx, slices.Index(record.Regions[:], n.region))
		if n.say("  in %s, %d of its reads were answered, and %d not", n.region, answered, failed); answered == 0 {
			over <- errors.New("none of the stampede's reads was answered")
		}
		close(over)
	}()
	return func() error {
		disperse()
		err := <-over
		time.Sleep(check.MaxPause)
		n.declare(func(c *record.Conditions) { c.Stampede, c.Mode = false, record.Calm })
		time.Sleep(2 * time.Second) // in which everything is owed again
		return err
	}, nil
}
