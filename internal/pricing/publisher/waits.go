package publisher

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// Readers are kept waiting for fresher prices for at most longestWaits, and then given what there is for wholeTurn.
const longestWaits, wholeTurn = timing.Fresh, timing.Fresh / 4

// waits is a range's present run of reads that were told to wait for the next step. On a slow log every step
// is worth a wait, and the moments between two steps can be too short for any read to be tried and confirmed.
type waits struct{ first, last time.Duration }

// noteTurn ends the run if a moving price is given a full readersTurn after the last wait, unless a wholeTurn is owed by now.
func (w *waits) noteTurn(now time.Duration) {
	if now-w.last >= readersTurn && now-w.first < longestWaits {
		w.first = now
	}
}

// allow reports whether one more read may be kept waiting, and if so counts it.
func (w *waits) allow(now time.Duration) bool {
	if now-w.last >= wholeTurn {
		w.first = now
	}
	if now-w.first >= longestWaits {
		return false
	}
	w.last = now
	return true
}
