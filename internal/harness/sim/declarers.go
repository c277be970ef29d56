package sim

import (
	"fmt"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
)

// declareSomething has both regions declare at once, and never waits for an answer.
func (r *run) declareSomething() {
	for _, n := range r.nodes() {
		if n.Running() && !n.apart() {
			r.noteSignals(n, n.settings.Current().Signals)
		}
	}
	for _, g := range r.regions {
		if n := g.anyNode(); n.Running() && !n.apart() && !r.clients.closing && r.Chance(0.7) {
			r.declare(n, r.newDeclaration())
		}
	}
}

func (r *run) newDeclaration() *registerpb.Declaration {
	if r.Chance(0.1) {
		home := fmt.Sprint(world.Pick(r.World, r.clients.cells...).Zone(), "=", event.Region(r.Rand.IntN(2)))
		r.prices.Move()
		return &registerpb.Declaration{What: &registerpb.Declaration_Settings{
			Settings: &apiv1.UpdateSettingsRequest{Settings: map[string]string{"zone-home": home}, RequestId: r.Rand.Uint64()}}}
	}
	keep := event.Keep(1 + r.Rand.IntN(int(event.KeepAll)))
	return &registerpb.Declaration{What: &registerpb.Declaration_Signal{
		Signal: &apiv1.PutSignalRequest{Name: fmt.Sprint("s", r.Rand.IntN(2*event.MaxSignals)), Keep: keep.Names()}}}
}

// askToDeclare gives the order. If that succeeds, then is given the signals of the reply; it may be nil.
func (r *run) askToDeclare(n *server, d *registerpb.Declaration, then func(event.Signals)) {
	request := &registerpb.Request{Call: &registerpb.Request_Declare{Declare: d}, Have: new(registerpb.Have)}
	command := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_Register{Register: request}}, Timeout: orderTimeout}
	command.Done = func(err error) {
		if err == nil && command.Reply.Reason == "" && then != nil {
			then(catalog.Settings(register.Of(command.Reply.Update.GetRecords()), &r.shape.cluster).Signals)
		}
	}
	n.Post(n.addr(actor.Orders, 0), command)
}

func (r *run) declare(n *server, d *registerpb.Declaration) {
	r.askToDeclare(n, d, func(signals event.Signals) {
		if d.GetSignal() == nil {
			return
		}
		if signal, err := signals.Find(d.GetSignal().Name); err != nil || !slices.Equal(signals[signal-1].Keep.Names(), d.GetSignal().Keep) {
			r.fail(fmt.Errorf("undeclared: %s acknowledged %v, and has %v", n.Name, d, signals))
		}
		r.noteSignals(n, signals)
		r.clients.signals = max(r.clients.signals, len(signals))
		r.Reached["signal declared"]++
	})
}

// noteSignals holds every list of signals that anyone has had to one numbering.
func (r *run) noteSignals(n *server, signals event.Signals) {
	known := r.ledger.Signals
	if shared := min(len(known), len(signals)); !slices.Equal(known[:shared], signals[:shared]) {
		r.fail(fmt.Errorf("renumbered: %s has the signals %v, and others have had %v", n.Name, signals, known))
	} else if len(signals) > len(known) {
		r.ledger.Signals = signals
	}
}

// asSignal makes half of all events a signal's, mostly one of the first few or the latest.
func (r *run) asSignal(e event.Event) event.Event {
	if n := r.clients.signals; n > 0 && r.Chance(0.5) {
		e.Kind = event.Signal(world.Pick(r.World, 1+r.Rand.IntN(min(n, 3)), 1+r.Rand.IntN(n), n)).Kind()
	}
	return e
}
