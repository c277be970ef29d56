package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A node insists on the settings that its flags name, and takes the rest from
// whoever insists on them. Once a planner has accepted its report it stores them
// all, and they are fixed: from then on it insists on every one. Nothing else in
// the node has run before that. Nodes whose fingerprints differ make no call to
// each other but Compare, after which one adopts, one stops, or both say why they wait.

// Adopt is the error by which Run asks to be started again, with settings that
// add to those of the node's flags.
type Adopt struct {
	From     string // the node that has them
	Insisted settings.Values
	fixed    bool // they are the cluster's, and not just another node's flags
}

func (a *Adopt) Error() string { return "taking the settings of " + a.From }

type dispute struct {
	what string
	at   time.Time
}

func (c *Coordinator) declaration() *pb.Declaration {
	if c.fixed.Load() {
		return &pb.Declaration{Name: c.self.Name, Insisted: c.cfg.Cluster.Values(), Fixed: true}
	}
	if c.cfg.Adopted != nil {
		return &pb.Declaration{Name: c.self.Name, Insisted: c.cfg.Adopted.Insisted}
	}
	return &pb.Declaration{Name: c.self.Name, Insisted: c.cfg.Insisted}
}

// awaitAgreement returns once no seed of either region that answers is at odds
// with this node. Until then, starting one of them with other flags mends it.
func (c *Coordinator) awaitAgreement(ctx context.Context) {
	for !c.fixed.Load() {
		addrs := slices.Concat(sample(slices.Clone(c.cfg.Join), firstBatch), sample(slices.Clone(c.cfg.Twin), sampleSize))
		outcomes := gather(ctx, addrs, c.compare, func(o outcome) bool { return o == confirmed })
		if slices.Contains(outcomes, confirmed) || !slices.Contains(outcomes, atOdds) || !pause(ctx, timing.Silence, nil) {
			return
		}
	}
}

type outcome int

const (
	noObjection outcome = iota
	confirmed           // by a node whose settings are fixed
	atOdds
)

func (c *Coordinator) compare(ctx context.Context, addr string) outcome {
	theirs, err := call(ctx, timing.Silence, c.peer(addr).Compare, c.declaration())
	if err != nil {
		return noObjection
	}
	return c.reconcile(theirs)
}

func (s service) Compare(_ context.Context, r *connect.Request[pb.Declaration]) (*connect.Response[pb.Declaration], error) {
	// A node that is about to stop may not get its answer out; its caller asks again.
	s.c.reconcile(r.Msg)
	return connect.NewResponse(s.c.declaration()), nil
}

func (c *Coordinator) reconcile(theirs *pb.Declaration) outcome {
	ours := c.declaration()
	if theirs.Fixed && !ours.Fixed && c.cfg.Adopted != nil && !c.cfg.Adopted.fixed {
		ours.Insisted = c.cfg.Insisted // another newcomer's slip is no reason to stop
	}
	if theirs.Fixed && !ours.Fixed {
		ours.Insisted = settings.Values(ours.Insisted).Binding()
	} else if ours.Fixed && !theirs.Fixed {
		theirs = &pb.Declaration{Name: theirs.Name, Insisted: settings.Values(theirs.Insisted).Binding()}
	}
	conflicts := settings.Values(ours.Insisted).Conflicts("on "+ours.Name, theirs.Insisted, "on "+theirs.Name)
	c.noteDispute(theirs.Name, conflicts)
	switch {
	case conflicts != "" && theirs.Fixed && (!ours.Fixed || c.local.latest().plan == nil):
		c.end(fmt.Errorf("the cluster has other settings: %s. %s", conflicts, settings.Advice))
		return atOdds
	case conflicts != "":
		return atOdds
	case c.cfg.Cluster.Values().Conflicts("", theirs.Insisted, "") != "":
		both := settings.Values{}
		maps.Copy(both, ours.Insisted)
		maps.Copy(both, theirs.Insisted)
		c.end(&Adopt{theirs.Name, both, theirs.Fixed})
		return atOdds
	case theirs.Fixed:
		return confirmed
	}
	return noObjection
}

// end makes Run return err.
func (c *Coordinator) end(err error) {
	select {
	case c.ending <- err:
	default:
	}
}

// fixSettings reports whether the settings are fixed, and fixes them if it may.
func (c *Coordinator) fixSettings() (bool, error) {
	if _, inTouch := c.knownPlanner(); inTouch && !c.fixed.Load() {
		if err := c.cfg.FixSettings(); err != nil {
			return false, err
		}
		c.fixed.Store(true)
	}
	return c.fixed.Load(), nil
}

// noteDispute records or, given no words, forgets what a node differs in.
func (c *Coordinator) noteDispute(name, what string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, known := c.disputes[name]
	if what == "" {
		delete(c.disputes, name)
	} else if known || len(c.disputes) < maxNodes {
		if c.disputes[name] = (dispute{what, time.Now()}); what != last.what {
			c.log.Warn("settings differ: " + what)
		}
	}
}

// recentDisputes returns them by the other node's name.
func (c *Coordinator) recentDisputes() map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.disputes, func(_ string, d dispute) bool { return time.Since(d.at) > timing.Lately })
	recent := map[string]string{}
	for name, d := range c.disputes {
		recent[name] = d.what
	}
	return recent
}
