package sim

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// steerSomething sets a cap and later lifts it, or puts a policy whose rules differ within one range.
func (r *run) steerSomething() {
	if g := world.Pick(r.World, r.regions[:]...); r.Chance(0.5) {
		g.setSomeCap()
	} else {
		g.putSomePolicy()
	}
}

// someScope is a cell, its zone or everywhere, for one product or all.
func (r *run) someScope() (areas []string, product string, scope audit.Scope) {
	cell := world.Pick(r.World, r.clients.cells...)
	if r.Chance(0.8) {
		scope.Area = world.Pick(r.World, cell.For(0), cell.Zone())
		areas = []string{scope.Area.String()}
	}
	if r.Chance(0.4) {
		scope.Products = []event.Product{cell.Product()}
		product = append([]string{"default"}, r.shape.cluster.Products...)[cell.Product()]
	}
	return areas, product, scope
}

func (g *region) setSomeCap() {
	r := g.run
	areas, product, scope := r.someScope()
	k := &audit.Cap{ID: r.Rand.Uint64() | 1, Max: world.Pick[rule.Hundredths](r.World, 100, 110, 130, 200), Scope: scope}
	if r.shape.experiments {
		k.Max += world.Pick[rule.Hundredths](r.World, 0, 1, 5)
	}
	r.steering.AddCap(k)
	id := fmt.Sprintf("%016x", k.ID)
	set := &registerpb.Request_SetCap{SetCap: &apiv1.SetCapRequest{Id: id, Max: k.Max.Float(), Areas: areas, Product: product}}
	lift := &registerpb.Request_LiftCap{LiftCap: &apiv1.LiftCapRequest{Id: id}}
	g.askWithCopies(&registerpb.Request{Call: set}, func(reply *registerpb.Reply) {
		if k.Set.Commit != 0 {
			return
		}
		k.Set = g.acknowledged(reply.Cap.GetCommitMs())
		r.After(r.Between(0, 8*time.Second), func() {
			k.LiftSent = true
			g.askWithCopies(&registerpb.Request{Call: lift}, func(reply *registerpb.Reply) {
				if k.Lifted.Commit == 0 {
					k.Lifted = g.acknowledged(reply.Cap.GetLiftedMs())
				}
			})
		})
	})
}

func (g *region) putSomePolicy() {
	r := g.run
	p, put := new(audit.Policy), &apiv1.PutPolicyRequest{RequestId: r.Rand.Uint64() | 1}
	for range r.Rand.IntN(5) {
		areas, product, scope := r.someScope()
		t := audit.Rule{Scope: scope, Max: world.Pick[rule.Hundredths](r.World, 100, 120, 500, 100_000), Step: world.Pick[rule.Hundredths](r.World, 10, 30, 50),
			Tick: rule.Tenth, Cushion: world.Pick[uint32](r.World, 1, 30, 1<<20), Smoothing: world.Pick(r.World, 0, 0, 0, 0.5, 1)}
		asked := &apiv1.Rule{Areas: areas, Product: product, Max: new(t.Max.Float()), Step: new(t.Step.Float()),
			Cushion: &t.Cushion, Smoothing: &t.Smoothing, Deadband: new(world.Pick(r.World, 0, 0.3)),
			Weights: world.Pick(r.World, nil, []uint32{0, 0, 1}, []uint32{1 << 20, 1 << 20, 1 << 20})}
		if r.shape.experiments {
			r.experiment(&t, asked, fmt.Sprintf("%x.%d", put.RequestId>>48, len(p.Rules)))
			r.schedule(p, put, t, asked)
		}
		p.Rules, put.Rules = append(p.Rules, t), append(put.Rules, asked)
	}
	r.steering.AddPolicy(p)
	g.askWithCopies(&registerpb.Request{Call: &registerpb.Request_PutPolicy{PutPolicy: put}}, func(reply *registerpb.Reply) {
		r.fail(r.steering.Stored(p, reply.Policy.GetVersion(), g.acknowledged(reply.Policy.GetCommitMs())))
	})
}

// experiment gives a rule some of the fields that came with version 6, as the judge has it and as it is sent.
func (r *run) experiment(t *audit.Rule, asked *apiv1.Rule, label string) {
	t.Tick = world.Pick[rule.Hundredths](r.World, 1, 5, 10, 30, 100)
	t.Max = world.Pick(r.World, t.Max, 125, 277)
	t.Step = world.Pick(r.World, t.Step, 7, 25)
	if t.Area != 0 && r.shape.cluster.Resolution-t.Area.Resolution() <= 2 && r.Chance(0.5) {
		t.Min = min(world.Pick[rule.Hundredths](r.World, 110, 125, 300), t.Max)
		asked.Min = new(t.Min.Float())
	}
	asked.Tick, asked.Max, asked.Step = new(t.Tick.Float()), new(t.Max.Float()), new(t.Step.Float())
	if r.Chance(0.7) {
		t.Label, asked.Label = label, new(label)
	}
	if r.Chance(0.5) {
		return
	}
	t.Every, t.Seed = world.Pick[event.Millis](r.World, 1000, 1100, 3000), r.Rand.Uint64()
	asked.Switchback = &apiv1.Switchback{EveryMs: int64(t.Every), Seed: t.Seed}
	for i, highest := range []rule.Hundredths{t.Max, max(t.Min, 110), 400} {
		arm := *t
		arm.Label, arm.Max, arm.Arms = fmt.Sprint(label, "/", i), highest, nil
		t.Arms = append(t.Arms, arm)
		asked.Switchback.Arms = append(asked.Switchback.Arms, &apiv1.Switchback_Arm{Label: arm.Label, Max: new(highest.Float())})
	}
}

// schedule may put a copy of a rule, with another max, before it for a few seconds.
func (r *run) schedule(p *audit.Policy, put *apiv1.PutPolicyRequest, t audit.Rule, asked *apiv1.Rule) {
	if r.Chance(0.6) {
		return
	}
	t.From = r.Now() + event.Millis(r.Rand.IntN(3000))
	t.Until, t.Max, t.Label, t.Arms = t.From+1+event.Millis(r.Rand.IntN(4000)), max(t.Min, world.Pick[rule.Hundredths](r.World, 100, 105, 350)), t.Label+" for now", nil
	asked = proto.CloneOf(asked)
	asked.FromMs, asked.UntilMs, asked.Max, asked.Label, asked.Switchback = new(int64(t.From)), new(int64(t.Until)), new(t.Max.Float()), new(t.Label), nil
	p.Rules, put.Rules = append(p.Rules, t), append(put.Rules, asked)
}

// askWithCopies sends a request at once, and twice more as a slow network or a client's retry would deliver it.
func (g *region) askWithCopies(request *registerpb.Request, acknowledged func(*registerpb.Reply)) {
	r := g.run
	for _, late := range []time.Duration{0, r.Between(0, 2*time.Second), r.Between(0, 20*time.Second)} {
		r.After(late, func() {
			command := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_Register{Register: proto.CloneOf(request)}}, Timeout: orderTimeout}
			command.Done = func(err error) {
				if err == nil && command.Reply.Reason == "" {
					r.Reached["cap, lifting or policy acknowledged"]++
					acknowledged(command.Reply)
				}
			}
			if n := g.anyNode(); n.Running() && !n.apart() && !r.clients.closing {
				r.Note("%s is asked: %v", n.Name, request)
				n.Post(n.addr(actor.Orders, 0), command)
			}
		})
	}
}

// acknowledged notes an order that the region has just said it stored. Only a later loss can take it, and only before it has crossed.
func (g *region) acknowledged(commitMS int64) audit.Ack {
	commit, earlier := event.Millis(commitMS), len(g.lost)
	return audit.Ack{
		Commit: commit,
		MayBeLost: func() bool {
			return slices.ContainsFunc(g.lost[earlier:], func(l loss) bool { return commit > l.kept })
		},
		MayBeForgotten: func() bool {
			return slices.ContainsFunc(g.lost[earlier:], func(l loss) bool { return commit > l.kept || g.unmended })
		},
	}
}
