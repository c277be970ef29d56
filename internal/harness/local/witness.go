package local

import (
	"context"
	"fmt"
	"net"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/link"
)

// WitnessName is the name by which the witness is started, killed and frozen, as a node is.
const WitnessName = "witness"

// witnessFrom returns where a region dials the witness. Each has a link of its own to it.
func (b portBlock) witnessFrom(region event.Region) string {
	return [2]string{b.wan(), b.etcd()}[region]
}

// witnessArguments gives it the nodes' certificate, if they have one.
func (l *layout) witnessArguments() []string {
	args := []string{"witness", "--listen", l.Witness.Ports.client(), "--peer-listen", l.Witness.Ports.peer()}
	if i := slices.Index(l.nodeFlags(), "--certs"); i >= 0 {
		args = append(args, l.nodeFlags()[i:min(i+2, len(l.nodeFlags()))]...)
	}
	return args
}

func (c *Cluster) links() []*link.Link { return append(c.toWitness[:], c.link) }

// placeWitness gives the witness its ports and links, if there is to be one. The caller holds c.mu.
func (c *Cluster) placeWitness() (err error) {
	var entries [2]net.Listener
	switch w := c.layout.Witness; {
	case w != nil:
		entries[event.East], err = w.Ports.claim()
	case c.config.Witness:
		c.layout.Witness = &member{Name: WitnessName}
		c.layout.Witness.Ports, entries[event.East], err = claimFreeBlock(c.layout.dir)
	default:
		return nil
	}
	ports := c.layout.Witness.Ports
	if err == nil {
		c.toWitness[event.East].Forward(entries[event.East], event.West, ports.peer())
		entries[event.West], err = net.Listen("tcp", ports.witnessFrom(event.West))
	}
	if err != nil {
		return fmt.Errorf("the witness can't have its ports: %w", err)
	}
	c.toWitness[event.West].Forward(entries[event.West], event.East, ports.peer())
	return nil
}

// CutFromWitness stops all traffic between a region and the witness.
func (c *Cluster) CutFromWitness(region string) error {
	r, err := event.ParseRegion(region)
	if err == nil {
		c.toWitness[r].Cut(r)
		c.toWitness[r].Cut(r.Twin())
	}
	return err
}

// HealWitness undoes CutFromWitness, and leaves any other cut.
func (c *Cluster) HealWitness(region string) error {
	r, err := event.ParseRegion(region)
	if err == nil {
		c.toWitness[r].Heal()
	}
	return err
}

// Isolate cuts a region from its twin and from the witness. Clients still reach it.
func (c *Cluster) Isolate(region string) error {
	err := c.CutFromWitness(region)
	if err == nil {
		c.Cut()
	}
	return err
}

// witnessAwaited returns "" once either region would be taken over if it died.
func (s Status) witnessAwaited(ctx context.Context) (string, error) {
	if err := allRunning([]Node{*s.Witness}); err != nil {
		return "", err
	}
	statuses, err := s.Operator().Statuses(ctx)
	if err != nil {
		return err.Error(), nil
	}
	for _, region := range statuses {
		if region.Witness != apiv1.WitnessReady {
			return fmt.Sprintf("%s has the witness as %q", region.Region, region.Witness), nil
		}
	}
	return "", nil
}
