//go:build !race

package shard

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// The twin has forgotten the identities of that time, so it can't tell whether it has had these events, as by a resend.
func TestWhatDisksHeldThroughALongAbsenceIsDeclaredAndKept(t *testing.T) {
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
			w := newTwins(t, 1, briefMemory)
			w.cut = true
			backup := w.backUp(east)
			w.send(east, []event.Span{span("s", 0, 10)})
			acked := w.leader(east).ledger.Closed()
			w.Run(time.Second)
			own := away(w, backup)
			w.cut = false
			w.Run(90 * time.Second)
			w.putBack(east, own)
			w.wantLeftOutAndDeclared(acked)
		})
	}
}

// By the resumed log's clock the events are in time. The twin has forgotten that time's identities, so it can't tell them from a resend.
func TestEventsThatAreInTimeOnlyByAResumedLogsSlowClockAreDeclared(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, shortMemory)
	w.goOnFromBehind(130*time.Second, func() { w.Run(200 * time.Second) })
	w.resume(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	acked := w.leader(east).ledger.Closed()
	w.Skew = 0
	w.cut = false
	w.wantLeftOutAndDeclared(acked)
}

// wantLeftOutAndDeclared checks what becomes of events 0 to 9, which the east holds at that commit time, and the west can no longer take.
func (w *twins) wantLeftOutAndDeclared(acked event.Millis) {
	w.t.Helper()
	w.wantDormant(east, apiv1.DormantRefused)
	if w.Run(5 * time.Second); w.leader(east).Status().EventsLeftOut != 10 {
		w.t.Errorf("status has %d events that can't be shipped, not 10", w.leader(east).Status().EventsLeftOut)
	}
	if !declares(w.leader(west), acked) {
		w.t.Errorf("the west has left out events of %d, and declares %v", acked, w.leader(west).ledger.Recovery().Gaps)
	}
	w.rebuild(east)
	w.wantSetAside(east, span("s", 0, 10))
	for region := range event.Region(2) {
		if l := w.leader(region); !declares(l, acked) {
			w.t.Errorf("the %v lacks events of %d, and declares %v", region, acked, l.ledger.Recovery().Gaps)
		}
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
