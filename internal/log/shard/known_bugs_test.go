package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The twin has only the first batch's digest, which doesn't say which event differs.
func TestAChangedEventCountsThoughTheTwinHasTrimmedItsFirstVersion(t *testing.T) {
	bug := known.Bug(t, "ROW-8")
	if counts := newTwins(t, 1, trimsAtOnce).reuseWhatTheWestTrimmed(east, changedSpan(0, 10, 4, otherActor)); counts[99] != (taken{east: 1}) {
		bug.Errorf("the east acknowledged a changed event, which the west counts as %+v", counts[99])
	}
}

// Every disk is the latest, but the log can't know that.
func TestARegionThatRestartsInACutVouchesForItsOwnEvents(t *testing.T) {
	bug := known.Bug(t, "LOG-22")
	w := newTwins(t, 1)
	w.cut = true
	w.restartEast(nil)
	w.send(east, []event.Span{span("s", 0, 10)})
	if w.Run(10 * time.Second); w.leader(east).history.Extent().Integrity.MayLackEvents() {
		bug.Errorf("the east's own watermark is held before an event that it has acknowledged")
	}
}

// Every disk is the latest, but the log can't know that.
func TestARegionThatRestartsInACutLetsItsHistoryBeScanned(t *testing.T) {
	bug := known.Bug(t, "LOG-27")
	w := newTwins(t, 1)
	w.cut = true
	w.restartEast(nil)
	if w.Run(10 * time.Second); w.leader(east).history.Extent().Integrity.MayLackKeptPrices() {
		bug.Errorf("the east refuses scans")
	}
}
