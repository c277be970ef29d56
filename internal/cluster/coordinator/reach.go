package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Raft's connections are long-lived, but events reach a leader over connections that are opened on
// demand. So a node that takes no new connections (a wrong --advertise, a lost DNS record, a firewall,
// a bad certificate) would keep its logs' lead and block them.
//
// To find that out, each node asks another once a second to call it back on a new connection. After a
// failure it asks several. If all that answer keep failing for timing.Failover, the node is
// unreachable: it is not ready, and says so in its report. The planner then moves its duties away, as
// it does from a slow node.

const (
	// callBackLimit is what a new connection and one call are given within a region.
	callBackLimit = timing.Failover / 2
	// maxCheckers is how many nodes are asked to call back after one has failed to.
	maxCheckers = 3
)

var errReachUnknown = errors.New("waiting for another node to connect to this one")

// Reachable returns nil if other nodes can open connections to this one. It also does if no node is
// there to try, or if every node has the same trouble, so that none could take this one's place.
func (c *Coordinator) Reachable() error {
	switch why := c.unreachable.Load(); {
	case why == nil:
		return errReachUnknown
	case *why != "":
		return errors.New(*why)
	}
	return nil
}

func (c *Coordinator) whyUnreachable() string {
	if why := c.unreachable.Load(); why != nil {
		return *why
	}
	return ""
}

func (c *Coordinator) keepCheckingReach(ctx context.Context) error {
	var failingSince time.Time
	for wait := time.Duration(0); pause(ctx, wait, nil); {
		wait = timing.Poll
		if c.local.latest().plan == nil {
			continue
		}
		began := time.Now()
		failed, complaint := c.askToCallBack(ctx)
		if !failed {
			failingSince = time.Time{}
		} else if failingSince.IsZero() {
			failingSince = began
		}
		if !failed || time.Since(failingSince) >= timing.Failover {
			c.noteReach(complaint)
			wait = timing.Report
		}
	}
	return nil
}

// askToCallBack reports whether some node tried to call this one back, and none succeeded. The
// complaint is the error of one that is reachable itself, or empty.
func (c *Coordinator) askToCallBack(ctx context.Context) (failed bool, complaint string) {
	type result struct {
		checker           string
		*pb.ProbeResponse // nil if the checker didn't answer
	}
	ask := func(ctx context.Context, m plan.Member) result {
		reply, _ := call(ctx, callBackLimit+timing.Silence, c.node(m.Name, m.PeerAddr).Probe, &pb.ProbeRequest{From: c.self, CallBack: true})
		return result{m.Name, reply}
	}
	reached := func(r result) bool { return r.ProbeResponse != nil && r.Error == "" }
	checkers := c.checkers()
	if !c.callsBackFail.Load() && c.unreachable.Load() != nil {
		checkers = checkers[:min(len(checkers), 1)]
	}
	results := gather(ctx, checkers, ask, reached)
	c.callsBackFail.Store(!slices.ContainsFunc(results, reached))
	for _, r := range results {
		switch {
		case reached(r):
			return false, ""
		case r.ProbeResponse == nil:
		case r.Doubtful:
			failed = true
		default:
			failed = true
			complaint = fmt.Sprintf("%s can't connect to %s at %s: %s", r.checker, c.self.Name, c.self.Addr, r.Error)
		}
	}
	return failed, complaint
}

// checkers returns the running members that follow this one by name. So each node is asked by about
// one other, on a connection that stays open.
func (c *Coordinator) checkers() []plan.Member {
	members := c.local.latest().members()
	i, _ := slices.BinarySearchFunc(members, c.self.Name, func(m plan.Member, name string) int { return strings.Compare(m.Name, name) })
	others := slices.DeleteFunc(slices.Concat(members[i:], members[:i]), func(m plan.Member) bool { return m.Name == c.self.Name })
	// A plan's word that a node is down may be old, so such nodes come last and aren't left out.
	slices.SortStableFunc(others, func(a, b plan.Member) int { return cmp.Compare(lastIf(a.Down), lastIf(b.Down)) })
	return others[:min(len(others), maxCheckers)]
}

func lastIf(last bool) int {
	if last {
		return 1
	}
	return 0
}

func (c *Coordinator) noteReach(complaint string) {
	was := c.whyUnreachable()
	c.unreachable.Store(&complaint)
	switch {
	case was == "" && complaint != "":
		c.log.Warn("other nodes can't connect to this one, so it gives up its duties", "error", complaint)
		c.syncNow.raise()
	case was != "" && complaint == "":
		c.log.Info("this node no longer counts as unreachable")
		c.syncNow.raise()
	}
}

// resignIfUnreachable ends the term of a planner that some members may be unable to report to. They
// would never get the plan that moves this node's duties away.
func (c *Coordinator) resignIfUnreachable() {
	size := len(c.local.latest().members())
	if t := c.term.Load(); t != nil && c.whyUnreachable() != "" && len(t.census.fresh(size)) < size {
		c.vacate(false)
	}
}

func (s service) Probe(ctx context.Context, r *connect.Request[pb.ProbeRequest]) (*connect.Response[pb.ProbeResponse], error) {
	from := r.Msg.From
	if err := s.admit(from, s.c.cfg.Region); err != nil {
		return nil, err
	}
	reply := new(pb.ProbeResponse)
	if r.Msg.CallBack {
		afresh := s.c.client(s.c.guard.TransportTo(from.GetName(), s.c.cfg.ProbeTransport), from.GetAddr())
		if _, err := call(ctx, callBackLimit, afresh.Probe, &pb.ProbeRequest{From: s.c.self}); err != nil {
			reply.Error = strings.ToValidUTF8(describeCallError(err), "?")
		}
		reply.Doubtful = s.c.callsBackFail.Load()
	}
	return connect.NewResponse(reply), nil
}

// describeCallError leaves out the code and the URL that the client libraries put around an error.
func describeCallError(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Sprintf("no answer within %v", callBackLimit)
	}
	if inner, ok := errors.AsType[*url.Error](err); ok {
		return inner.Err.Error()
	}
	return strings.TrimPrefix(err.Error(), connect.CodeUnavailable.String()+": ")
}
