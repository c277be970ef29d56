package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// An emptyRegion is what the planner knows while its region has no plan.
//
// A first plan lets logs start from nothing. It is published only on an operator's order, or for
// nodes that have kept their logs, and only if no node that can be found has a plan.
type emptyRegion struct {
	twin atomic.Pointer[pb.FoundResponse] // the twin's latest answer; nil until it has been asked
	last atomic.Pointer[rollCall]         // nil until the planner's first round
}

// A rollCall is the outcome of asking every known node of the region for a plan.
type rollCall struct {
	first    *plan.Plan // the plan that could be published; nil if notReady says why none can
	notReady string
	holder   string   // a node that has logs or checkpoints and no plan, if there is one
	absent   []string // the nodes that the twin remembers, and that didn't answer
	lost     bool     // the region is ready and empty, and the twin has data
}

// callRoll asks the seeds of every node, and the members of the twin's copy of the region's plan.
// Wiped seeds know only each other, so that copy is their only way to find the rest of the region.
func (t *term) callRoll(ctx context.Context) *rollCall {
	twin := t.empty.twin.Load()
	seeds := t.census.seeds()
	addrs := slices.Clone(seeds)
	remembered := map[string]string{}
	for _, m := range twin.GetTwinMembers() {
		addrs = append(addrs, m.PeerAddr)
		remembered[m.PeerAddr] = m.Name
	}
	roll := &rollCall{holder: t.census.dataHolder()}
	reports := t.census.fresh(0)
	var missing []string
	for _, a := range t.c.hello(ctx, distinct(addrs), t.planner, nil) {
		t.c.consider(a.GetPlanner())
		switch {
		case a.GetVersion() > 0: // this planner is about to take up that plan, or give way to that node's planner
			missing = append(missing, a.addr)
		case slices.Contains(seeds, a.addr) && a.GetPlanner().GetName() != t.planner.Name: // a silent seed may be all that is left of the region
			missing = append(missing, a.describeFailure())
		case a.err != nil && reports[remembered[a.addr]] == nil:
			roll.absent = append(roll.absent, remembered[a.addr])
		}
	}
	switch first := t.census.first(); {
	case len(missing) > 0:
		roll.notReady = "the region starts only once all its seeds have joined, and these have not: " + strings.Join(missing, "; ")
	case first == nil:
		roll.notReady = fmt.Sprintf("the region needs %d nodes to start, and %d have joined", t.c.cfg.Expect, len(reports))
	default:
		roll.first = first
		roll.lost = roll.holder == "" && twin.GetStage() == pb.Stage_STAGE_ESTABLISHED
	}
	return roll
}

// awaitOrder is the planner's round while there is no plan. It tells status what the operator should do.
func (t *term) awaitOrder(ctx context.Context) error {
	roll := t.callRoll(ctx)
	defer t.empty.last.Store(roll)
	switch {
	case roll.first == nil:
		t.note(emptyTopic, roll.notReady, "start the other nodes, and check --join and --expect")
	case roll.holder != "": // every cached plan is damaged, but the logs are there
		return t.publishFirst(ctx, roll.first)
	case roll.lost:
		what := fmt.Sprintf("every node here is on an empty directory, and %s has the cluster's data", t.c.cfg.Region.Twin())
		if len(roll.absent) > 0 {
			what += fmt.Sprintf("; this region also had %s, which may hold events that never crossed the link", strings.Join(distinct(roll.absent), ", "))
		}
		t.note(emptyTopic, what, fmt.Sprintf("mount the volumes, and start any node that still has its disk; if the disks are lost, refill this region with `twinsurge region rebuild %s`", t.c.cfg.Region))
	case t.empty.twin.Load().GetStage() == pb.Stage_STAGE_FOUNDING:
		t.note(emptyTopic, "`twinsurge init` has founded only the other region", "if it has ended, run it again")
	default:
		t.note(emptyTopic, "", "")
	}
	return nil
}

const emptyTopic = "empty"

// obey publishes the first plan if the order allows one, and says what stage the region is then at.
func (t *term) obey(ctx context.Context, order pb.Order) *pb.FoundResponse {
	roll := t.empty.last.Load()
	if order != pb.Order_ORDER_NONE || roll == nil {
		roll = t.callRoll(ctx)
	}
	notReady := roll.notReady
	note := t.census.foundingNote()
	founds := order == pb.Order_ORDER_FOUND && roll.first != nil && roll.holder == "" && note == ""
	if founds || order == pb.Order_ORDER_REFILL && roll.lost {
		roll.first.Founding = founds
		if err := t.publishFirst(ctx, roll.first); err != nil {
			notReady = err.Error()
		}
	}
	if own := t.c.ownStage(); own.Stage != pb.Stage_STAGE_EMPTY {
		return own
	}
	if roll.holder != "" {
		return &pb.FoundResponse{Node: roll.holder, Stage: pb.Stage_STAGE_ESTABLISHED}
	}
	return &pb.FoundResponse{Node: t.planner.Name, FromPlanner: true, NotReady: notReady, FoundingNote: note}
}

// publishFirst does nothing if a plan has turned up since the roll call.
func (t *term) publishFirst(ctx context.Context, first *plan.Plan) error {
	t.publishing.Lock()
	defer t.publishing.Unlock()
	if t.c.local.latest().plan != nil || t.census.ahead(edition{}) != nil {
		return nil
	}
	first.Lineage = uint64(time.Now().UnixMilli())<<20 | rand.Uint64N(1<<20) // see prevailingLineage
	t.c.log.Info("making the region's first plan", "nodes", len(first.Members), "new_cluster", first.Founding)
	return t.publish(ctx, first)
}

// endFounding returns next, or once every log has paired, a plan to follow current without the permission
// to found. Logs that later start empty in both regions then don't pair, even if other nodes keep the plans.
func (t *term) endFounding(current, next *plan.Plan) *plan.Plan {
	if !next.Founding {
		return next
	}
	paired := map[uint32]bool{}
	for _, r := range t.census.fresh(len(next.Members)) {
		for _, s := range r.Report.GetShards() {
			if hasPaired(s) {
				paired[s.Shard] = true
			}
		}
	}
	if len(paired) < len(next.Shards) {
		return next
	}
	if next == current {
		next = current.Successor()
	}
	next.Founding = false
	return next
}

func hasPaired(s *apiv1.ShardStatus) bool { return s.Pairing == "paired" }

// awaitsRefill reports whether "twinsurge region rebuild" is what the region waits for.
func (t *term) awaitsRefill() bool {
	roll := t.empty.last.Load()
	return roll != nil && roll.lost && t.c.local.latest().plan == nil
}
