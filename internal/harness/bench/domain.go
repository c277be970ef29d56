package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/operator"
)

const (
	// DomainNodes is the fewest nodes that a region has in kill-domain, and domains how many failure domains they are in.
	DomainNodes, domains = 9, 3
	// domainGrace is what the loss of a domain may cost, and its return.
	domainGrace = 5 * time.Second
	// domainSlack is how long before a change its effects may be dated, as a pause is dated from the last answer.
	domainSlack event.Millis = 500
)

// inDomains gives a kill-domain cluster its failure domains. Unless the nodes' flags say otherwise, they replace a domain a third of the way through the fault.
func (c *Config) inDomains(cluster local.Config) local.Config {
	if c.Scenario == KillDomain {
		cluster.Domains = domains
		cluster.NodeFlags = append([]string{fmt.Sprint("--replace-after=", c.FaultFor/3)}, cluster.NodeFlags...)
	}
	return cluster
}

// playKillDomain keeps the domain of an owner dead for FaultFor, and then for as long as the east takes to replace it.
func (r *run) playKillDomain(ctx context.Context) error {
	owner, err := r.victim(ctx)
	if err != nil {
		return err
	}
	domain := r.cluster.Node(owner).Domain
	lost := slices.DeleteFunc(r.cluster.Nodes(), func(n local.Node) bool { return n.Region != event.East.String() || n.Domain != domain })
	each := func(do func(node string) error) (err error) {
		for _, n := range lost {
			err = errors.Join(err, do(n.Name))
		}
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	kill := func() error {
		r.processes.sample(r.cluster)
		if err := each(r.cluster.Kill); err != nil {
			return err
		}
		return r.timed("replacing it", &r.record.Remove, func() error {
			return r.awaitStatus(ctx, "the lost nodes have duties", func(s *apiv1.Status) bool {
				return !slices.ContainsFunc(s.Nodes, func(n *apiv1.NodeStatus) bool { return n.Domain == domain && len(n.Roles) > 0 })
			})
		})
	}
	if err := r.fault(ctx, fmt.Sprintf("keeping the east's %s dead", domain), r.FaultFor, kill, func() error { return each(r.cluster.Start) }); err != nil {
		return err
	}
	err = r.timed("its return", &r.record.Restart, func() error {
		return r.awaitStatus(ctx, "the east has yet to be healthy and settled", func(s *apiv1.Status) bool { return s.Verdict == "healthy" && s.Settled })
	})
	sleepUntil(ctx, time.Now().Add(2*worstOf)) // while leases and leaders go back to it
	return err
}

func (r *run) awaitStatus(ctx context.Context, amiss string, holds func(*apiv1.Status) bool) error {
	return operator.Poll(ctx, nil, func() (string, error) {
		sleepUntil(ctx, time.Now().Add(time.Second)) // a status asks every node
		if s, err := r.region(event.East).Status(ctx); err != nil || len(s.Ranges) == 0 || !holds(s) {
			return amiss, nil
		}
		return "", nil
	})
}

// reportDomain finds for how long a region was partial, or a multiplier was, outside the grace after the loss and the return.
func (a *analysis) reportDomain(r *Report) {
	if a.Load.Scenario != KillDomain {
		return
	}
	grace := event.Millis(domainGrace.Milliseconds())
	for _, owed := range []Span{{a.Schedule.Start, a.Fault.From}, {a.Fault.From + grace, a.Fault.To}, {a.Fault.To + grace, a.Schedule.End}} {
		lastOwed := owed.To - domainSlack
		for _, partial := range a.Partial {
			r.LateS += max(0, Span{max(owed.From, partial.From), min(lastOwed, partial.To)}.length().Seconds())
		}
		for i := range a.Slots {
			slot := a.span(i, i+1)
			if slot.From < owed.From-domainSlack || slot.To > owed.To {
				continue
			}
			if a.worst(i, i+1, 100, multiplierAge) >= partialAfterMs || slot.To <= lastOwed && a.worst(i, i+1, 100, pricePause) >= partialAfterMs {
				r.LateS += slot.length().Seconds()
			}
		}
	}
}

func domainGates(r *Report) []Gate {
	return []Gate{happened("no_epoch_changed", r.EpochChanges > 0), under("late_s", r.LateS, 0.001),
		under("max_pause_ms", r.MaxPause, milliseconds(domainGrace)), under("events_shed", float64(r.EventsShed), 1)}
}
