package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

type longestLeap struct{ by event.Millis }

func (l *longestLeap) Leapt(by event.Millis) { l.by = max(l.by, by) }
func (*longestLeap) Stamped(event.Millis)    {}

// A clock follows a step back that undoes a leap of which it has been told.
func TestAnOutageThatTheMachinesSawPassExcusesNoStepBack(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "LOG-30")
	w := newTwins(t, 1)
	w.Run(time.Second)
	w.eachNode(east, w.crash)
	w.eachNode(west, w.crash)
	w.Run(20 * time.Second)
	told := new(longestLeap)
	for region := range event.Region(2) {
		w.eachNode(region, func(n *testNode) {
			w.start(n)
			n.Timekeeper = told
		})
	}
	w.Run(10 * time.Second)
	if doubted := w.leader(east).Status().LeapInDoubtMs; doubted != 0 {
		t.Fatalf("the marks leave %d ms in doubt", doubted)
	}
	if told.by != 0 {
		bug.Errorf("the clocks would follow a step back of %d ms", told.by)
	}
}
