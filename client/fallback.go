package client

import (
	"sync/atomic"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

const homeProbeGap = 500 * time.Millisecond

var processStart = time.Now()

// sinceStart is a monotonic clock that fits in an atomic.
func sinceStart() int64 { return int64(time.Since(processStart)) }

// fallback remembers that a shard's writes are going to the other region, so
// that each doesn't wait to find that out.
type fallback struct{ probeAt atomic.Int64 } // by sinceStart; 0 if there is no fallback

func (d *fallback) begin()      { d.probeAt.CompareAndSwap(0, sinceStart()+int64(homeProbeGap)) }
func (d *fallback) end()        { d.probeAt.Store(0) }
func (d *fallback) taken() bool { return d.probeAt.Load() != 0 }

// probeDue is true for one caller in each homeProbeGap.
func (d *fallback) probeDue() bool {
	at, now := d.probeAt.Load(), sinceStart()
	return at != 0 && now >= at && d.probeAt.CompareAndSwap(at, now+int64(homeProbeGap))
}

func (c *Client) fallbackOf(p piece) *fallback { return &c.fallbacks[p.shard%len(c.fallbacks)] }

// fallsBack reports whether a request goes to the other region first, and starts the probes that are due.
// It does while any of its shards must: logs come back one by one, and the last would hold up the whole request.
func (c *Client) fallsBack(pieces []piece) (taken bool) {
	for i, p := range pieces {
		d := c.fallbackOf(p)
		if taken = taken || d.taken(); d.probeDue() {
			pieces[i].inDoubt = true // nobody waits to hear whether the probe stores it
			go c.probeHome(p, d)
		}
	}
	return taken
}

// probeHome tries the way home with a spare copy of a piece. A region that is
// starting holds a write for seconds, and real ones held there would fill the
// lane's window and shrink it.
func (c *Client) probeHome(p piece, d *fallback) {
	home := c.targets(shardRoute(p.shard), c.table.Load().own)
	if _, _, _, err := c.write(home, &apiv1.SendRequest{Batches: []*apiv1.Batch{p.packed}}); err == nil {
		d.end()
	}
}
