package client

import (
	"sync/atomic"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

const scoutGap = 500 * time.Millisecond

var processStart = time.Now()

// sinceStart is a monotonic clock that fits in an atomic.
func sinceStart() int64 { return int64(time.Since(processStart)) }

// detour remembers that a shard's writes are going to the other region, so
// that each doesn't wait to find that out.
type detour struct{ scoutAt atomic.Int64 } // by sinceStart; 0 if there is no detour

func (d *detour) begin()      { d.scoutAt.CompareAndSwap(0, sinceStart()+int64(scoutGap)) }
func (d *detour) end()        { d.scoutAt.Store(0) }
func (d *detour) taken() bool { return d.scoutAt.Load() != 0 }

// scoutDue is true for one caller in each scoutGap.
func (d *detour) scoutDue() bool {
	at, now := d.scoutAt.Load(), sinceStart()
	return at != 0 && now >= at && d.scoutAt.CompareAndSwap(at, now+int64(scoutGap))
}

// scout tries the way home with a spare copy of a piece. A region that is
// starting holds a write for seconds, and real ones held there would fill the
// lane's window and shrink it.
func (c *Client) scout(p piece, d *detour) {
	home := c.targets(shardRoute(p.shard), c.table.Load().own)
	if _, _, err := c.write(home, &apiv1.SendRequest{Batches: []*apiv1.Batch{p.packed}}); err == nil {
		d.end()
	}
}
