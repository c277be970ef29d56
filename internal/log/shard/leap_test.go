package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

type longestLeap struct{ by event.Millis }

func (l *longestLeap) Leapt(by event.Millis) { l.by = max(l.by, by) }
func (*longestLeap) Stamped(event.Millis)    {}

// A clock follows a step back that undoes a leap of which it has been told. After a reboot, an outage looks like clocks that are ahead.
func TestOnlyAnOutageThatNoMachineSawPassExcusesAStepBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		outage             time.Duration // the logs hold back from the longer one
		rebooted, oneClock bool
	}{
		{20 * time.Second, false, false}, {20 * time.Second, false, true}, {time.Hour, false, false},
		{20 * time.Second, true, false}, {20 * time.Second, true, true}, {time.Hour, true, false},
	} {
		w := newTwins(t, 1)
		w.Run(10 * time.Second)
		stop := w.crash
		if c.rebooted {
			stop = w.kill
		}
		w.eachNode(east, stop)
		w.eachNode(west, stop)
		w.Run(c.outage)
		var clocks []*longestLeap
		for region := range event.Region(2) {
			w.eachNode(region, func(n *testNode) {
				w.start(n)
				clocks = append(clocks, new(longestLeap))
				n.Timekeeper = clocks[len(clocks)-1]
				n.OneClock = func() bool { return c.oneClock }
			})
		}
		w.Run(10 * time.Second)
		for _, told := range clocks {
			if c.rebooted && told.by < millis(c.outage) || !c.rebooted && told.by != 0 {
				t.Errorf("%+v: a clock would follow a step back of %d ms", c, told.by)
			}
		}
	}
}
