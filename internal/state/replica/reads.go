// Package replica hosts a node's copies of ranges: it loads them, feeds them,
// prices them, checkpoints them and reads from them.
package replica

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Watermarks holds, for each region, the commit time up to which every event
// that it acknowledged is included.
type Watermarks [2]event.Millis

// Least returns the older of the two.
func (w Watermarks) Least() event.Millis { return min(w[0], w[1]) }

// Reading is a cell's windows, and what they are known to include.
type Reading struct {
	window.Reading
	Watermarks Watermarks
}

// Publication is a quote that this node was entitled to give out.
type Publication struct {
	price.Quote
	Epoch     lease.Epoch
	Watermark event.Millis // when the value was last found still right
}
