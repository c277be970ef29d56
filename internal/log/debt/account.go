package debt

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// account is how far one log has been handed over. Only the outcome is stored, so a restart begins again.
type account struct {
	wal.Aside
	settled *shardpb.Debt // nil until both regions have taken what they can
	files   *files        // nil unless open
	retryAt time.Duration // set if they could not be read
	to      [2]delivery   // by region

	order  *shardpb.TakeBack // nil unless an operator has it sent
	obeyed []uint64          // the IDs of such orders
}

type delivery struct {
	done     bool
	through  uint64 // the index up to which there are receipts
	leftOut  uint64
	outdated bool

	offer        *shardpb.Handover // awaits its receipt
	offerThrough uint64
	probe        uint64 // the ID of the probe for it that is out, or zero
	taker        string // the node that answered last; empty once it has been sent the offer
	due          time.Duration
}

func (a *account) owes() bool { return a.settled == nil || a.settled.LeftOut > 0 || a.damaged() }

func (a *account) untaken() bool { return a.owes() || a.settled.GetOutdated() }

func (a *account) damaged() bool {
	return a.retryAt != 0 || a.settled != nil && a.settled.Through < a.Last.Index
}

func (a *account) close() {
	if a.files != nil {
		a.files.log.Close()
		a.files = nil
	}
}

func (c *Courier) tend(a *account) {
	switch {
	case a.settled != nil || c.env.Uptime() < a.retryAt:
	case a.files == nil:
		var opened *files
		var err error
		region := c.env.Self().Region
		c.onDisk(func() { opened, err = openFiles(a.Aside, region, c.cluster) }, func() {
			a.files, a.retryAt = opened, 0
			c.failed(a, err)
		})
	case a.to[event.East].done && a.to[event.West].done:
		c.settle(a)
	default:
		c.deliver(a, event.East)
		c.deliver(a, event.West)
	}
}

// failed has the files opened again later, unless err is nil.
func (c *Courier) failed(a *account, err error) bool {
	if err != nil {
		c.env.Logger().Warn("a log that was set aside can't be read", "files", a.Pattern(), "error", err)
		a.close()
		a.retryAt = c.env.Uptime() + timing.Restart
	}
	return err != nil
}

func (c *Courier) settle(a *account) {
	outcome := &shardpb.Debt{LeftOut: a.to[event.East].leftOut + a.to[event.West].leftOut, Through: a.files.end,
		Outdated: a.to[event.East].outdated || a.to[event.West].outdated}
	note, _ := proto.Marshal(outcome)
	var err error
	c.onDisk(func() { err = a.SetNote(note) }, func() {
		c.env.Logger().Info("handed over a log that was set aside", "files", a.Pattern(), "events_left_out", outcome.LeftOut, "noted", err == nil)
		a.close()
		a.settled = outcome
	})
}

func (c *Courier) deliver(a *account, region event.Region) {
	d, now := &a.to[region], c.env.Uptime()
	switch {
	case d.done || now < d.due:
	case d.offer == nil:
		var offer *shardpb.Handover
		var err error
		f, through := a.files, d.through
		c.onDisk(func() { offer, through, err = f.read(region, through) }, func() {
			if c.failed(a, err) {
				return
			}
			if d.offer, d.offerThrough, d.done = offer, through, offer == nil; offer != nil {
				offer.Id, offer.Settings, offer.Order = c.env.Rand().Uint64()|1, c.cluster.Fingerprint(), a.order
			}
		})
	case d.taker != "":
		c.env.Send(c.addr(region, d.taker), d.offer)
		d.taker, d.due = "", now+timing.Failover+timing.Crossing(proto.Size(d.offer))
	default:
		d.probe, d.due = d.offer.Id+1, now+timing.Report
		nodes := c.view.Local.LogNodes(c.env.Self().Shard)
		if region != c.env.Self().Region {
			nodes = ledger.TwinReplicas(c.view, c.env.Self().Shard)
		}
		for _, node := range nodes {
			c.env.Send(c.addr(region, node), &shardpb.Handover{Id: d.probe, Probe: true})
		}
	}
}

func (c *Courier) addr(region event.Region, node string) actor.Addr {
	if region != c.env.Self().Region {
		return ledger.TwinAt(c.env.Self(), node)
	}
	return c.env.Self().At(node)
}

// Hear takes a leader's answer.
func (c *Courier) Hear(from actor.Addr, r *shardpb.HandoverReceipt) {
	for _, a := range c.accounts {
		for i := range a.to {
			switch d := &a.to[i]; {
			case d.offer == nil || r.Id == 0:
			case r.Id == d.probe:
				d.probe, d.taker, d.due = 0, from.Node, 0
			case r.Id == d.offer.Id:
				*d = delivery{through: d.offerThrough, leftOut: d.leftOut + r.LeftOut, taker: from.Node, done: r.Outdated, outdated: r.Outdated}
			}
		}
		c.tend(a)
	}
}
