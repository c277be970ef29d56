//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
)

// restoreWithout restores a backup, and goes on without some nodes. They then return on their disks from after the backup, so their
// checkpoints hold events that the log has lost. The twin is empty, and no comparison can show which copy is right.
func (g *region) restoreWithout(absent ...*server) {
	later := g.restoreAfter(8 * time.Second)
	for _, n := range absent {
		defer n.hold()()
		n.restore(diskCopy{image: later[n].image})
		n.givenUp = true
	}
	for _, n := range g.present() {
		n.Reboot()
	}
	g.run.pass(2 * time.Second)
	g.run.await(g.leaderless)
	for _, n := range absent {
		n.givenUp = false
	}
}

func (r *run) resendEverything(g *region) {
	for _, s := range r.clients.sources {
		r.send(s, 0, len(s.facts), g.id)
	}
}

func straying(ranges int) func(*shape) {
	return func(s *shape) {
		calmRegions(3, ranges)(s)
		s.sendEvery, s.resend, s.checkpointEvery = 150*ms, 0.5, time.Second
	}
}

func TestARestoreWithAnOverrideCountsNoResendTwice(t *testing.T) {
	scenario(t, 6, straying(3), func(r *run, east, _ *region) {
		east.restoreWithout(east.nodes[0])
		r.resendEverything(east)
	})
}

// strayEveryCopy returns once the twin has been rebuilt from strayed copies, and both regions have refused to count for a while.
func (g *region) strayEveryCopy(meanwhile func()) {
	r, replicas := g.run, g.plan.Ranges[0].Replicas
	g.wary, g.twin().wary = true, true
	r.After(4*time.Second, func() { r.clients.closing = true })
	g.restoreWithout(g.find(replicas[0]), g.find(replicas[1]))
	meanwhile()
	r.await(func() error {
		if !slices.ContainsFunc(g.status().Problems, func(p *apiv1.Problem) bool { return strings.Contains(p.NextStep, "may count twice") }) {
			return errors.New("status doesn't name the strayed copies")
		}
		return nil
	})
	r.pass(30 * time.Second)
	for _, n := range r.nodes() {
		if _, answered := r.readCell(n, r.clients.cells[0], r.Now().Second()); answered || n.region.status().NeedsRebuild {
			r.fail(fmt.Errorf("%s gives counts, or asks for a rebuild that can't help", n.Name))
		}
	}
}

func TestRangesWithOnlyStrayedCopiesGiveNoResendTwice(t *testing.T) {
	refusing := errors.New("the script is over")
	err := playScenario(t, 0, straying(1), func(r *run, east, _ *region) {
		east.strayEveryCopy(func() { r.resendEverything(east) })
		r.fail(refusing) // the reads are still audited
	})
	if err != refusing {
		t.Fatalf("seed 0: %.2000v", err)
	}
}

func TestAnOperatorCanAcceptStrayedCopies(t *testing.T) {
	scenario(t, 1, straying(1), func(_ *run, east, _ *region) {
		east.strayEveryCopy(done)
		east.wary = false
	})
}

// Only the east is given the word, and its copies then clear the west's.
func TestAcceptedCopiesGiveNoCountWithoutSayingThatResendsMayCountTwice(t *testing.T) {
	scenario(t, 1, straying(1), func(r *run, east, _ *region) {
		east.strayEveryCopy(done)
		east.wary = false
		bothSaySo := func() error {
			var answered [2]bool
			for _, n := range r.nodes() {
				if read, ok := r.readCell(n, r.clients.cells[0], r.Now().Second()); ok {
					answered[n.Region] = true
					if len(read.Gaps) == 0 || len(gaps.CountedTwice(read.Gaps)) != len(read.Gaps) {
						r.fail(fmt.Errorf("%s gives counts with the gaps %v", n.Name, read.Gaps))
					}
				}
			}
			if answered != [2]bool{true, true} {
				return errors.New("a region gives no counts")
			}
			return nil
		}
		r.await(bothSaySo)
	})
}
