package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// loseEntries holds the east's watermarks before a hole of a minute ago.
func (w *world) loseEntries() {
	for _, n := range w.nodes[event.East] {
		n.lag(60_000, 60_000)
		w.set(func() { n.lacking = true })
	}
}

func TestTheTwinCountsForARegionThatHasLostEvents(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.loseEntries()
		for _, n := range w.nodes[event.East] {
			if got := n.cell(t, testNow-100); got.Partial {
				t.Errorf("%s gave %v, and the west has it all", n.Node, got.Watermarks)
			}
		}
		w.cut.Store(true)
		if got := w.nodes[event.East][0].cell(t, 0); !got.Partial {
			t.Errorf("in a cut it gave %v", got.Watermarks)
		}
	})
}

func TestCountsThatMayBeDoubledComeFromElsewhereOrNotAtAll(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		east := w.nodes[event.East]
		w.cut.Store(true)
		w.set(func() { east[1].strayed = true })
		east[1].cell(t, 0)

		w.cut.Store(false)
		w.set(func() { east[2].strayed = true })
		east[1].cell(t, 0)

		w.cut.Store(true)
		_, err := east[1].client.GetCell(t.Context(), connect.NewRequest(&apiv1.GetCellRequest{Cell: testCell.String()}))
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("with no sound copy in reach: %v", err)
		}
	})
}

func TestNoCursorPassesAHoleInTheHistory(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.loseEntries()
		east := w.nodes[event.East][0].client
		scan := connect.NewRequest(new(apiv1.ScanHistoryRequest))
		list := connect.NewRequest(&apiv1.ListMultipliersRequest{Cell: testCell.String(), ToMs: int64(testNow - 10_000)})
		if page, err := east.ScanHistory(t.Context(), scan); err != nil || page.Msg.WatermarkMs != int64(testNow) {
			t.Errorf("the page is not the west's: %v, %v", page, err)
		}
		if got, err := east.ListMultipliers(t.Context(), list); err != nil || got.Msg.Partial {
			t.Errorf("the list is not the west's: %v, %v", got, err)
		}

		w.cut.Store(true)
		if page, err := east.ScanHistory(t.Context(), scan); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("a scan in a cut: %v, %v", page, err)
		}
		if got, err := east.ListMultipliers(t.Context(), list); err != nil || !got.Msg.Partial {
			t.Errorf("a list in a cut: %v, %v", got, err)
		}
		scan.Msg.ToMs = int64(testNow - 70_000)
		if page, err := east.ScanHistory(t.Context(), scan); err != nil || page.Msg.FinalMs < scan.Msg.ToMs {
			t.Errorf("a scan of a span before the hole: %v, %v", page, err)
		}
	})
}

func TestTheTwinAnswersForAWakingStandbyOnlyInFull(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		east, start := w.nodes[event.East], time.Now()
		w.set(func() { east[1].waking, east[2].waking = true, true })
		if east[0].cell(t, 0); time.Since(start) > readHedge {
			t.Errorf("the twin's answer took %v", time.Since(start))
		}

		w.set(func() {
			for _, n := range w.nodes[event.West] {
				n.watermarks[event.East] = testNow - 5000
			}
		})
		time.AfterFunc(time.Second, func() { w.set(func() { east[2].waking = false }) })
		if got := east[0].cell(t, 0); got.Watermarks.East < int64(testNow-1000) {
			t.Errorf("the read didn't wait for a whole answer: %v", got)
		}
	})
}

func TestTheTwinAnswersForASilentPublisherBeforeItsStandbyWakes(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		east := w.nodes[event.East]
		w.set(func() {
			east[2].passive = true
			w.each(func(n *node) { n.watermarks[event.East] = testNow - 1000 }) // one of the east's logs is electing a leader
		})
		east[1].frozen.Store(true)
		for _, asked := range []*node{east[0], east[2]} {
			start := time.Now()
			if asked.cell(t, 0); time.Since(start) > 3*readHedge {
				t.Errorf("%s answered after %v", asked.Node, time.Since(start))
			}
		}
	})
}

func TestAPublisherThatOnlyLagsSendsNoReadToTheTwin(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		east := w.nodes[event.East]
		w.set(func() {
			east[1].watermarks[event.East] = testNow - 1500
			east[2].passive = true
		})
		if got := east[0].cell(t, 0); got.Watermarks.East != int64(testNow-1500) {
			t.Errorf("the answer is not the publisher's: %v", got)
		}
	})
}
