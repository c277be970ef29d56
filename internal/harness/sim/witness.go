package sim

import (
	"fmt"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/ownership/witness"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// witnessFaults join the others in a seed that has a witness.
var witnessFaults = []fault{
	{"kill the witness", killWitness},
	{"freeze the witness", freezeWitness},
	{"cut from the witness", cutFromWitness},
	{"isolate a region", isolate},
	{"freeze a region", freezeRegion},
}

// thirdSite is the witness's machine, and the actor of its process.
type thirdSite struct {
	*world.Machine
	run     *run
	env     actor.Env
	witness *witness.Witness
	holds   int // faults that keep it down
}

func (r *run) addWitness() {
	r.thirdSite = &thirdSite{run: r, Machine: r.AddMachine(actor.TheWitness.Node, actor.TheWitness.Region, world.Pick(r.World, -maxDrift, 0, maxDrift))}
	r.thirdSite.restart()
}

func (s *thirdSite) restart() {
	if s == nil || s.holds > 0 {
		return
	}
	s.Start().Spawn(actor.TheWitness, func(env actor.Env) actor.Actor {
		s.env, s.witness = env, witness.New(env.Rand())
		return s
	})
}

// holdsBound reports whether the witness last heard any of a region's logs to be bound.
func (s *thirdSite) holdsBound(region event.Region) bool {
	if s == nil {
		return false
	}
	logs, exempt := s.witness.Heard(region, 0)
	return exempt < logs
}

func (s *thirdSite) Receive(from actor.Addr, msg any) {
	answer, r := s.witness.Answer(msg.(*witnesspb.Ask), s.env.Uptime()), s.run
	if answer.Fenced {
		r.Note("the witness fences shard %d of the %v", from.Shard, from.Region.Twin())
		r.Reached["region fenced"]++
		r.prices.Override(r.Elapsed(), r.Elapsed()+r.shape.weather.StraggleFor)
	}
	s.env.Send(from, answer)
}

// acrossLink reports whether a message goes from one region to the other.
func acrossLink(from, to *world.Machine) bool {
	return from.Region != to.Region && from.Region != actor.TheWitness.Region && to.Region != actor.TheWitness.Region
}

func killWitness(g *region, _ time.Duration) func() {
	s := g.run.thirdSite
	s.holds++
	s.Kill()
	return func() {
		s.holds--
		s.restart()
	}
}

func freezeWitness(g *region, d time.Duration) func() {
	world.Pick(g.run.World, (*world.Machine).Freeze, (*world.Machine).Suspend)(g.run.thirdSite.Machine, d)
	return done
}

func cutFromWitness(g *region, _ time.Duration) func() {
	site, mute, deaf := g.run.thirdSite.Machine, g.run.Chance(0.7), g.run.Chance(0.7)
	return g.run.Network.Sever(func(from, to *world.Machine) bool {
		return mute && from.Region == g.id && to == site || deaf && from == site && to.Region == g.id
	})
}

func isolate(g *region, _ time.Duration) func() {
	return g.run.Network.Sever(func(from, to *world.Machine) bool { return (from.Region == g.id) != (to.Region == g.id) })
}

// freezeRegion may suspend the machines too, so that only the time of day tells them of it.
func freezeRegion(g *region, d time.Duration) func() {
	stop := (*world.Machine).Freeze
	if !g.run.shape.wildClocks && g.run.Chance(0.3) {
		stop = (*world.Machine).Suspend
	}
	for _, n := range g.present() {
		stop(n.Machine, d)
	}
	return done
}

// unwitnessed names a log that has yet to hand back its twin's zones, or that a takeover would not cover.
func (r *run) unwitnessed() error {
	for _, n := range r.nodes() {
		for _, s := range n.shards() {
			if r.thirdSite != nil && s.Role == "leader" && (s.Witness != apiv1.WitnessReady || s.BorrowedZones) {
				return fmt.Errorf("%s leads shard %d with the witness %s, and borrowed zones: %t", n.Name, s.Shard, s.Witness, s.BorrowedZones)
			}
		}
	}
	return nil
}
