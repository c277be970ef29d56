package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb/clusterpbconnect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

var errNoPlan = errors.New("the region has no plan yet")

// Mount adds the coordinator's service to the node's peer port.
func (c *Coordinator) Mount(mux *http.ServeMux) {
	path, handler := clusterpbconnect.NewCoordinatorHandler(service{c}, options)
	mux.Handle(path, c.guard.Handler(handler))
}

type service struct{ c *Coordinator }

// admit checks that a caller is of the region expected, and has this node's
// settings. Only a node with a plan speaks for the region, and refuses one of the other region for good.
func (s service) admit(from *pb.Sender, region event.Region) error {
	code := connect.CodeFailedPrecondition
	if s.c.local.latest().plan != nil {
		code = connect.CodePermissionDenied
	}
	switch {
	case from.GetRegion() != uint32(region):
		err := connect.NewError(code, fmt.Errorf("%s is in region %s: --join names nodes of the same region, and --twin nodes of the other", s.c.self.Name, s.c.cfg.Region))
		err.Meta().Set("Connection", "close") // the caller may have dialled a name whose address was out of date
		return err
	case from.GetFingerprint() != s.c.self.Fingerprint:
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s has other settings", s.c.self.Name))
	}
	s.c.noteDispute(from.GetName(), "")
	return nil
}

func (c *Coordinator) regionOfCaller(twin bool) event.Region {
	if twin {
		return c.cfg.Region.Twin()
	}
	return c.cfg.Region
}

// asPlanner is admit for the calls that only the planner answers.
func (s service) asPlanner(from *pb.Sender) (*term, error) {
	if err := s.admit(from, s.c.cfg.Region); err != nil {
		return nil, err
	}
	if t := s.c.term.Load(); t != nil {
		return t, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("not the planner"))
}

func (s service) Hello(_ context.Context, r *connect.Request[pb.HelloRequest]) (*connect.Response[pb.HelloResponse], error) {
	if err := s.admit(r.Msg.From, s.c.cfg.Region); err != nil {
		return nil, err
	}
	s.c.noteCaller(r.Msg.From, r.Msg.HasPlan)
	s.c.consider(r.Msg.Planner)
	return connect.NewResponse(s.c.introduce()), nil
}

func (c *Coordinator) introduce() *pb.HelloResponse {
	local := c.local.latest()
	self, _ := local.member(c.self.Name)
	h := &pb.HelloResponse{Name: c.self.Name, Version: local.version(), Lineage: local.stamp.GetLineage(),
		Coordinator: self.Coordinator, RunsEtcd: c.etcdRole.Load().taken()}
	c.mu.Lock()
	defer c.mu.Unlock()
	h.Unfit = c.stopping.Load() || time.Now().Before(c.unfitUntil) || c.whyUnreachable() != ""
	if t := c.term.Load(); t != nil {
		h.Planner = t.planner
	} else if c.inTouch && c.planner.Name != c.self.Name {
		h.Planner = c.planner
	}
	return h
}

func (s service) Sync(ctx context.Context, request *connect.Request[pb.SyncRequest]) (*connect.Response[pb.SyncResponse], error) {
	r := request.Msg
	t, err := s.asPlanner(r.From)
	if err != nil {
		return nil, err
	}
	local := s.c.local.latest()
	if err := t.census.observe(r, len(local.members())); errors.Is(err, errNameTaken) {
		return nil, connect.NewError(connect.CodeAlreadyExists, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	reply := &pb.SyncResponse{Planner: t.planner, Twin: s.c.twin.deltaFor(r.Twin), Settled: t.settled(), Dormant: t.census.whyDormant()}
	// A newcomer's first plan lists it. An earlier one might list its name as removed.
	member, listed := local.member(r.Report.Member.Name)
	if listed || r.Local != nil {
		reply.Local = s.c.local.deltaFor(r.Local)
	}
	if t.etcd != nil && listed {
		reply.EtcdId, reply.EtcdPeers = t.etcd.MemberID(ctx, etcdNode(member, r))
	}
	reply.Settled = reply.Settled && listed && reply.EtcdPeers == nil
	return connect.NewResponse(reply), nil
}

func (s service) Fetch(_ context.Context, r *connect.Request[pb.FetchRequest]) (*connect.Response[pb.FetchResponse], error) {
	if err := s.admit(r.Msg.From, s.c.regionOfCaller(r.Msg.Twin)); err != nil {
		return nil, err
	}
	local, have := s.c.local.latest(), r.Msg.Have
	if r.Msg.Twin {
		s.c.noteTwinCaller(r.Msg.From.GetAddr())
		if have.GetLineage() != local.stamp.GetLineage() {
			have = nil
		}
	}
	_, inTouch := s.c.knownPlanner()
	return connect.NewResponse(&pb.FetchResponse{Delta: s.c.local.deltaFor(have), Current: inTouch && local.plan != nil, Twin: s.c.twin.latest().stamp}), nil
}

func (s service) Inspect(_ context.Context, r *connect.Request[pb.InspectRequest]) (*connect.Response[pb.InspectResponse], error) {
	if twin := s.c.cfg.Region.Twin(); r.Msg.From.GetRegion() == uint32(twin) { // see ConfirmLost
		if err := s.admit(r.Msg.From, twin); err != nil {
			return nil, err
		}
		return connect.NewResponse(&pb.InspectResponse{Reports: []*pb.Report{s.c.report()}, LogAddrs: s.c.logAddrs()}), nil
	}
	if err := s.admit(r.Msg.From, s.c.cfg.Region); err != nil {
		return nil, err
	}
	return connect.NewResponse(s.c.inspect(r.Msg.All)), nil
}

func (c *Coordinator) inspect(all bool) *pb.InspectResponse {
	reply, t := &pb.InspectResponse{Disputes: c.recentDisputes(), Strangers: c.guard.Strangers(), OtherVersions: c.cfg.OtherVersions()}, c.term.Load()
	if t != nil && all {
		for _, r := range t.census.fresh(len(c.local.latest().members())) {
			reply.Reports = append(reply.Reports, r.Report)
		}
	} else {
		reply.Reports = []*pb.Report{c.report()}
		if c.cfg.Arrivals != nil {
			reply.Arrivals = c.cfg.Arrivals()
		}
	}
	if t != nil {
		if t.etcdIsShort() {
			reply.Problems = []*apiv1.Problem{{What: "not every coordinator has joined etcd yet, so the plan has fewer copies than it should",
				NextStep: "that takes a second or two; if it lasts, see whether the coordinators can reach each other's --etcd-listen"}}
		}
		if refused := t.census.lateNamesakes(); refused != nil {
			reply.Problems = append(reply.Problems, &apiv1.Problem{What: refused[0],
				NextStep: "give it a --name of its own; if it is started again and again, it takes the name when the first is silent"})
		}
		reply.AwaitsRefill = t.awaitsRefill()
		reply.TwinAddr = t.census.lastTwinAddr()
		t.mu.Lock()
		defer t.mu.Unlock()
		reply.Planner, reply.SettledAt = t.planner.Name, t.settledAt
		for _, topic := range slices.Sorted(maps.Keys(t.problems)) {
			reply.Problems = append(reply.Problems, t.problems[topic])
		}
	}
	return reply
}

func (s service) Remove(ctx context.Context, r *connect.Request[pb.RemoveRequest]) (*connect.Response[pb.RemoveResponse], error) {
	t, err := s.asPlanner(r.Msg.From)
	if err != nil {
		return nil, err
	}
	if err := t.remove(ctx, r.Msg); err == errJoinedSince || err == errExpired {
		return nil, connect.NewError(connect.CodeAborted, err)
	} else if refusal.ReasonOf(err) == refusal.Invalid {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&pb.RemoveResponse{Delta: s.c.local.deltaFor(r.Msg.Have)}), nil
}
