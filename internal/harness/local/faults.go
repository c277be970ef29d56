package local

import (
	"fmt"
	"syscall"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Cut stops all traffic between the regions. Clients still reach both.
func (c *Cluster) Cut() {
	c.link.Cut(event.East)
	c.link.Cut(event.West)
}

// CutFrom stops what one region sends to the other, which it can still hear.
func (c *Cluster) CutFrom(region string) error {
	r, err := event.ParseRegion(region)
	if err == nil {
		c.link.Cut(r)
	}
	return err
}

// Narrow watches the link for a while, and then limits each direction to the rate of which that traffic is a share.
func (c *Cluster) Narrow(watch time.Duration, share float64) (widen func()) {
	before := [...]int64{c.link.Carried(event.East), c.link.Carried(event.West)}
	time.Sleep(watch)
	for r := range event.Region(2) {
		c.link.SetRate(r, int64(float64(c.link.Carried(r)-before[r])/watch.Seconds()/share))
	}
	return func() {
		c.link.SetRate(event.East, 0)
		c.link.SetRate(event.West, 0)
	}
}

// Heal ends any cut.
func (c *Cluster) Heal() {
	for _, l := range c.links() {
		l.Heal()
	}
}

// Start runs a dead node on whatever its DataDir holds, and doesn't wait for it.
func (c *Cluster) Start(name string) error { return c.restart(name, nil) }

// StartWith is Start, this once with other flags than the cluster's NodeFlags.
func (c *Cluster) StartWith(name string, flags ...string) error { return c.restart(name, &flags) }

func (c *Cluster) restart(name string, flags *[]string) error {
	// Someone else may have killed it just now, and dying takes a moment.
	if err := c.withProcess(name, func(p *process) { p.exitsWithin(10 * time.Second) }); err != nil {
		return err
	}
	return c.withMember(name, func(m *member) error {
		m.flags = flags
		return c.start(m)
	})
}

// Kill crashes a node with SIGKILL, and returns once it is gone.
func (c *Cluster) Kill(name string) error { return c.withProcess(name, (*process).kill) }

// Terminate stops a node with SIGTERM, and returns once it is gone.
func (c *Cluster) Terminate(name string) error { return c.withProcess(name, (*process).terminate) }

// Stop freezes a node with SIGSTOP.
func (c *Cluster) Stop(name string) error { return c.signal(name, syscall.SIGSTOP) }

// Continue wakes a frozen node.
func (c *Cluster) Continue(name string) error { return c.signal(name, syscall.SIGCONT) }

// RefuseWrites has the kernel fail a node's every write to a file, or stop doing so.
// Unlike a fault file, that reaches etcd too. It ends with the process.
func (c *Cluster) RefuseWrites(name string, refuse bool) error {
	node := c.Node(name)
	if !node.Running {
		return fmt.Errorf("%s isn't running", name)
	}
	return refuseWrites(node.PID, refuse)
}

func (c *Cluster) signal(name string, sig syscall.Signal) error {
	sent := false
	err := c.withProcess(name, func(p *process) { sent = p != nil && p.cmd.Process.Signal(sig) == nil })
	if err == nil && !sent {
		return fmt.Errorf("%s isn't running", name)
	}
	return err
}

// withProcess calls f, which may block, with a node's latest process.
func (c *Cluster) withProcess(name string, f func(*process)) error {
	var p *process
	err := c.withMember(name, func(m *member) error {
		p = m.process
		return nil
	})
	if err == nil {
		f(p)
	}
	return err
}
