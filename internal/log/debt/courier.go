// Package debt hands over what the logs that a replica has set aside still hold.
//
// It acts as a sender that resends. Each event goes to the serving leader of the region that accepted it, which drops those
// that it has. So it needs no election, any number of replicas may send the same events, and no region has to be rebuilt for them.
// Events that the leader can't tell from ones that it has counted stay in the files, and status names those.
// On an operator's order they are sent again, and judged by dedupe.Spent too.
package debt

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Courier hands over the logs that are set aside in one directory. It is part of that shard's actor.
type Courier struct {
	env     actor.Env
	cluster *settings.Cluster
	log     *wal.Log
	view    *plan.View

	accounts  []*account
	listed    bool
	counted   uint32 // the log's count of asides, as of that list
	listedAt  time.Duration
	orders    []uint64 // the IDs of those that were heard
	listedFor int      // how many of them came before that list
	busy      bool     // with the disk
	closed    bool
}

// NewCourier returns the Courier of a log's directory.
func NewCourier(env actor.Env, cluster *settings.Cluster, log *wal.Log) (*Courier, error) {
	asides, err := log.Asides()
	return &Courier{env: env, cluster: cluster, log: log, listed: len(asides) == 0}, err
}

// NewCourierAt returns the Courier of a directory that has no open log, and need not exist.
func NewCourierAt(env actor.Env, cluster *settings.Cluster, disk vfs.FS, dir string) *Courier {
	return &Courier{env: env, cluster: cluster, log: wal.Unopened(disk, dir)}
}

// Tick does whatever is due.
func (c *Courier) Tick(view *plan.View) {
	c.view = view
	if _, done := c.log.AsideCounts(); !c.current() || done != c.counted || c.Watching() && c.env.Uptime()-c.listedAt > timing.Failover {
		c.list(done)
	}
	for _, a := range c.accounts {
		c.tend(a)
	}
}

func (c *Courier) current() bool { return c.listed && c.listedFor == len(c.orders) }

// Watching reports whether the directory has untaken files, or has had an order. An operator may move files away, and put them back.
func (c *Courier) Watching() bool { return c.orders != nil || c.Untaken() }

// onDisk runs one job at a time. A job that is passed over is due again at the next Tick.
func (c *Courier) onDisk(work, done func()) {
	if c.busy || c.closed {
		return
	}
	c.busy = true
	c.env.Go(work, func() {
		c.busy = false
		if done(); c.closed {
			c.Close()
		} else {
			c.Tick(c.view)
		}
	})
}

func (c *Courier) list(count uint32) {
	orders := len(c.orders)
	var found []*account
	var err error
	if c.current() && count == c.counted || c.listedAt == 0 || c.env.Uptime()-c.listedAt > timing.Poll {
		c.onDisk(func() {
			var asides []wal.Aside
			asides, err = c.log.Asides()
			for _, aside := range asides {
				a, note := &account{Aside: aside}, new(shardpb.Debt)
				if data := aside.Note(); data != nil && proto.Unmarshal(data, note) == nil && note.Through == aside.Last.Index {
					a.settled = note
				}
				found = append(found, a)
			}
		}, func() {
			if c.listedAt = c.env.Uptime(); err == nil {
				c.listed, c.counted, c.listedFor = true, count, orders
				c.replaceAccounts(found)
			}
		})
	}
}

func (c *Courier) replaceAccounts(found []*account) {
	for _, known := range c.accounts {
		if i := slices.IndexFunc(found, func(a *account) bool { return a.Last == known.Last }); i >= 0 {
			found[i] = known
		} else {
			known.close()
		}
	}
	c.accounts = found
}

// Obey sends every log again, once for each order, and reports whether that is over. A leader that took one may have lost it since.
func (c *Courier) Obey(order *shardpb.TakeBack) (done bool) {
	if !slices.Contains(c.orders, order.Id) {
		c.orders = append(c.orders, order.Id)
	}
	for _, a := range c.accounts {
		if a.settled != nil && !slices.Contains(a.obeyed, order.Id) {
			*a = account{Aside: a.Aside, order: order, obeyed: append(a.obeyed, order.Id)}
		}
	}
	return !c.Sending()
}

// Sending reports whether a log that can be read has yet to be handed over.
func (c *Courier) Sending() bool {
	asked, _ := c.log.AsideCounts()
	return !c.current() || asked != c.counted || slices.ContainsFunc(c.accounts, func(a *account) bool { return a.settled == nil && !a.damaged() })
}

// Owes reports whether the directory may have the only copy of some events.
func (c *Courier) Owes() bool { return c.Sending() || slices.ContainsFunc(c.accounts, (*account).owes) }

// Untaken is Owes, and is also true of logs that no leader will take.
func (c *Courier) Untaken() bool {
	return c.Sending() || slices.ContainsFunc(c.accounts, (*account).untaken)
}

// Describe lists the logs that may have such events.
func (c *Courier) Describe() (list []*apiv1.SetAsideLog) {
	for _, a := range c.accounts {
		if a.untaken() {
			list = append(list, &apiv1.SetAsideLog{Node: c.env.Self().Node, Files: a.Pattern(), Sending: a.settled == nil,
				EventsLeftOut: a.settled.GetLeftOut(), Damaged: a.damaged(), Outdated: a.settled.GetOutdated()})
		}
	}
	if list == nil && c.Owes() {
		list = append(list, &apiv1.SetAsideLog{Node: c.env.Self().Node, Sending: true})
	}
	return list
}

// Close lets go of the files.
func (c *Courier) Close() {
	if c.closed = true; !c.busy {
		c.replaceAccounts(nil)
	}
}
