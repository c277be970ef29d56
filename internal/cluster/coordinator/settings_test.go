package coordinator

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// startUnfixed starts a node with those flags and no stored settings.
func (n *testNode) startUnfixed(flags settings.Values, adopted *Adopt) {
	n.r.tweak = func(cfg *Config) {
		values := flags
		if adopted != nil {
			values = adopted.Insisted
		}
		cfg.Cluster, _ = cfg.Cluster.With(values)
		cfg.Insisted, cfg.Adopted, cfg.FixSettings = flags, adopted, func() error { return nil }
	}
	start(n)
}

func (n *testNode) adopts() *Adopt {
	err := <-n.exited
	adopt, ok := errors.AsType[*Adopt](err)
	if n.stop(); !ok {
		n.r.t.Fatalf("%s ended with %v", n.name, err)
	}
	return adopt
}

func TestFoundersWaitWhileTheirFlagsConflictAndFollowEachOthersOtherwise(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 3)
	a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
	a.startUnfixed(settings.Values{"resolution": "8"}, nil)
	b.startUnfixed(settings.Values{"resolution": "7"}, nil)
	r.await("both values in status", func() bool {
		return strings.Contains(a.status().String(), "--resolution is 8 on east-1 but 7 on east-2")
	})
	b.stop()
	for _, n := range []*testNode{b, c} {
		n.startUnfixed(nil, nil)
		n.startUnfixed(nil, n.adopts())
	}
	r.orderFounding()
	r.awaitWhole(a, b, c)
	r.await("a view", func() bool { return c.view.Load() != nil })
	if s := c.status(); s.Settings["resolution"] != "8" || strings.Contains(s.String(), "other settings") {
		t.Fatal(s)
	}

	late := r.prepare(a.addr)
	late.startUnfixed(nil, &Adopt{Insisted: settings.Values{"resolution": "7"}})
	if got := late.adopts().Insisted["resolution"]; got != "8" {
		t.Fatalf("after following another newcomer's flag, it took %s", got)
	}
}

func TestAPlanFromBeforeSettingsWereStoredIsNotFollowedUnderOtherOnes(t *testing.T) {
	r := runningRegion(t, 3)
	_, others := split(r.nodes)
	n := others[0]
	n.stop()
	n.startUnfixed(settings.Values{"price-max": "2.0"}, nil)
	if err := <-n.exited; !strings.Contains(fmt.Sprint(err), "--price-max is 2.0 on "+n.name+" but 5.0") || n.view.Load() != nil {
		t.Fatalf("it ended with %v, and the view %v", err, n.view.Load())
	}
}
