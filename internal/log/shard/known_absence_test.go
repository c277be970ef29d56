//go:build !race

package shard

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The twin has forgotten the identities of that time, so it can't tell whether it has had these events, as by a resend.
func TestWhatDisksHeldThroughALongAbsenceReachesTheTwin(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(w *twins, backup []vfs.FS) (own []vfs.FS){
		"the region was rebuilt": func(w *twins, _ []vfs.FS) []vfs.FS {
			own := w.bootEmpty(east)
			w.cut = false
			w.refill(east)
			return own
		},
		"it ran on a backup": func(w *twins, backup []vfs.FS) []vfs.FS { return w.restartEast(backup) },
	} {
		t.Run(name, func(t *testing.T) {
			bug, w := known.Bug(t, "LOG-18"), newTwins(t, 1, briefMemory)
			w.cut = true
			backup := w.restartEast(nil)
			w.send(east, []event.Span{span("s", 0, 10)})
			w.Run(time.Second)
			own := away(w, backup)
			w.cut = false
			w.Run(90 * time.Second)
			w.putBack(east, own)
			if w.Run(5 * time.Second); w.leader(east).Status().EventsLeftOut != 10 {
				t.Errorf("status has %d events that can't be shipped, not 10", w.leader(east).Status().EventsLeftOut)
			}
			if !w.startsOver(east) {
				t.Fatal("the log doesn't start over")
			}
			w.wantSetAside(east, span("s", 0, 10))
			if len(w.recount(west, 0)) == 0 {
				bug.Errorf("the rebuild drops events that the east acknowledged, and had in its log")
			}
		})
	}
}

// By the survivor's clock the events are in time. The twin has forgotten that time's identities, so it can't tell them from a resend.
func TestEventsThatAreInTimeOnlyByASlowClockReachTheTwin(t *testing.T) {
	t.Parallel()
	bug, w := known.Bug(t, "LOG-3"), newTwins(t, 1, shortMemory)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.kill(c)
	w.Run(200 * time.Second)
	w.cut = true
	w.kill(a)
	w.kill(b)
	w.Skew = -100 * time.Second // less than the age limit
	w.goOnAlone(c)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.Skew, w.cut = 0, false
	if w.Run(10 * time.Second); len(w.recount(west, 0)) < 10 {
		bug.Errorf("the west lacks events that the east acknowledged")
	}
	if got := w.leader(east).Status().EventsLeftOut; got != 10 {
		t.Errorf("status has %d events that can't be shipped, not 10", got)
	}
	if len(c.astrayFiles()) == 0 {
		t.Error("the log's files are not set aside")
	}
}

func (w *twins) wantSetAside(region event.Region, s event.Span) {
	w.t.Helper()
	for _, n := range w.nodes[region] {
		if !slices.ContainsFunc(n.astrayFiles(), func(name string) bool {
			file, err := n.disk.Open("/log/0/" + name)
			if err != nil {
				w.t.Fatal(err)
			}
			defer file.Close()
			data, _ := io.ReadAll(file)
			return bytes.Contains(data, s.Block)
		}) {
			w.t.Errorf("the events are in none of %v", n.astrayFiles())
		}
	}
}
