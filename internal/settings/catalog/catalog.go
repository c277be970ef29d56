// Package catalog turns declarations of signals, products and settings into versions of the Catalog that the regions agree on.
package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Settings returns a cluster's founding settings as the agreed Catalog has changed them.
func Settings(r *register.Register, founding *settings.Cluster) *settings.Cluster {
	catalog := r.Catalog()
	if catalog == nil {
		return founding
	}
	changes := settings.Changes{At: event.Millis(catalog.CommitMs), Values: catalog.Settings, HomesAt: map[event.Cell]event.Millis{}}
	for zone, at := range catalog.HomesMs {
		changes.HomesAt[event.Cell(zone)] = event.Millis(at)
	}
	for _, m := range catalog.Moves {
		changes.Moves = append(changes.Moves, settings.Move{Zone: event.Cell(m.Zone), To: event.Region(m.To), At: event.Millis(m.CommitMs)})
	}
	for _, p := range catalog.Products {
		changes.Products = append(changes.Products, p.Name)
		changes.ProductsAt = append(changes.ProductsAt, event.Millis(p.CommitMs))
	}
	for _, s := range catalog.Signals {
		keep, err := event.ParseKeep(s.Keep)
		if err != nil {
			impossible.Report("the declaration of "+s.Name, err)
		}
		changes.Signals = append(changes.Signals, event.SignalSpec{Name: s.Name, Keep: keep})
		changes.SignalsAt = append(changes.SignalsAt, event.Millis(s.CommitMs))
	}
	amended, err := founding.Amended(changes)
	if err != nil {
		panic("register: the agreed catalog is not valid: " + err.Error())
	}
	return amended
}

// NewReader returns a register.Reader that also has a node's settings Hear of each change.
func NewReader(node *settings.Cluster, source *rule.Source) *register.Reader {
	return register.NewReader(func(r *register.Register) *rule.Cluster {
		current := Settings(r, node)
		node.Hear(current)
		return current.ForPolicy()
	}, source)
}

// Outcome returns the reply to a declaration, or nil if the regions have yet to settle on a Catalog that decides it.
func Outcome(r *register.Register, d *pb.Declaration, founding *settings.Cluster) *pb.Reply {
	trial := nextCatalog(r, register.Stamp{})
	madeAt, refused := declare(trial, d, founding)
	switch {
	case refused != nil:
		return &pb.Reply{Reason: string(refused.Reason), Message: refusal.Printable(refused.Message)}
	case madeAt < r.Catalog().GetCommitMs() || madeAt < trial.CommitMs && r.Settled():
		return new(pb.Reply)
	}
	return nil
}

// Propose puts some requests' declarations to the twin, all in one Catalog, unless an earlier one is under way.
// inUse has the numbers of both regions. Those that are lost are declared too. It may be nil if the requests declare no signal or product.
func Propose(r *register.Register, requests []*pb.Request, inUse *pb.Numbers, founding *settings.Cluster, at register.Stamp) *register.Register {
	if !r.MayPropose() {
		return r
	}
	next := nextCatalog(r, at)
	changed := Lacks(next, inUse, founding)
	redeclare(next, inUse, founding)
	for _, request := range requests {
		// A move has a version to itself, so that times put all moves and homes in one order.
		if n := len(next.Moves); n > 0 && next.Moves[n-1].CommitMs == next.CommitMs || changed && request.GetDeclare().GetMove() != nil {
			break
		}
		if Expired(request.GetDeclare(), at.Commit) {
			continue
		}
		before := next.SetBy
		next.SetBy = request.By
		// One that is refused for the sake of another here learns of that from Outcome, once the other is agreed.
		if madeAt, _ := declare(next, request.GetDeclare(), founding); madeAt == next.CommitMs {
			changed = true
		} else {
			next.SetBy = before
		}
	}
	if !changed {
		return r
	}
	before := r.Catalog()
	if next.SettingsMs == next.CommitMs || len(next.Signals) > len(before.GetSignals()) || len(next.Products) > len(before.GetProducts()) {
		next.LastChange = &apiv1.Settings{Version: next.LastChange.Version + 1, CommitMs: next.CommitMs, SetBy: next.SetBy, SetIn: next.SetIn}
	}
	return r.Propose(next)
}

// Expired reports whether a declaration may no longer be proposed at a commit time.
func Expired(d *pb.Declaration, at event.Millis) bool {
	expires := cmp.Or(d.GetSignal().GetExpiresMs(), d.GetProduct().GetExpiresMs(), d.GetSettings().GetExpiresMs(), d.GetMove().GetExpiresMs())
	return expires != 0 && expires <= int64(at)
}

// LastChange returns the version and the author of a Catalog as the API shows them, for the caller to keep.
func LastChange(c *pb.Catalog) *apiv1.Settings {
	if last := c.GetLastChange(); last != nil {
		return proto.CloneOf(last)
	}
	return &apiv1.Settings{Version: c.GetVersion(), CommitMs: c.GetCommitMs(), SetBy: c.GetSetBy(), SetIn: c.GetSetIn()}
}

// nextCatalog returns a copy of the agreed Catalog to change, under the next version and a later time.
func nextCatalog(r *register.Register, at register.Stamp) *pb.Catalog {
	next := new(pb.Catalog)
	proto.Merge(next, r.Catalog())
	next.LastChange = LastChange(r.Catalog())
	next.Version++
	next.CommitMs = max(int64(at.Commit), next.CommitMs+1)
	next.SetIn = at.Region.String()
	return next
}

// declare makes a change to a Catalog from nextCatalog, unless that has it already.
// It returns the time of the Catalog that made the change, or zero if the cluster was founded so.
func declare(c *pb.Catalog, d *pb.Declaration, founding *settings.Cluster) (madeAt int64, _ *refusal.Error) {
	switch what := d.What.(type) {
	case *pb.Declaration_Signal:
		return declareSignal(c, what.Signal)
	case *pb.Declaration_Product:
		return declareProduct(c, what.Product.GetName(), founding)
	case *pb.Declaration_Move:
		return declareMove(c, what.Move, founding)
	}
	return declareSettings(c, d.GetSettings(), founding)
}

func declareSignal(c *pb.Catalog, in *apiv1.PutSignalRequest) (madeAt int64, _ *refusal.Error) {
	if err := settings.CheckSignalName(in.GetName()); err != nil {
		return 0, refusal.New(refusal.Invalid, "name: %v", err)
	}
	keep, err := event.ParseKeep(in.Keep)
	i := slices.IndexFunc(c.Signals, func(s *apiv1.Signal) bool { return s.Name == in.Name })
	switch {
	case err != nil:
		return 0, refusal.New(refusal.Invalid, "keep: %v", err)
	case i >= 0 && !slices.Equal(c.Signals[i].Keep, keep.Names()):
		return 0, refusal.New(refusal.Conflict, "keep: %s was declared to keep %v, which can't be changed: declare a signal under another name", in.Name, c.Signals[i].Keep)
	case i >= 0:
		return c.Signals[i].CommitMs, nil
	case len(c.Signals) == event.MaxSignals:
		return 0, refusal.New(refusal.Invalid, "name: the cluster has %d signals, which is the most that it may", event.MaxSignals)
	}
	c.Signals = append(c.Signals, &apiv1.Signal{Name: in.Name, Keep: keep.Names(), Number: uint32(len(c.Signals) + 1), CommitMs: c.CommitMs, SetBy: c.SetBy, SetIn: c.SetIn})
	return c.CommitMs, nil
}

func declareProduct(c *pb.Catalog, name string, founding *settings.Cluster) (madeAt int64, _ *refusal.Error) {
	i := slices.IndexFunc(c.Products, func(p *apiv1.Product) bool { return p.Name == name })
	count := len(founding.Products) + len(c.Products)
	switch err := settings.CheckProductName(name); {
	case err != nil:
		return 0, refusal.New(refusal.Invalid, "name: %v", err)
	case slices.Contains(founding.Products, name):
		return 0, nil
	case i >= 0:
		return c.Products[i].CommitMs, nil
	case count >= event.MaxProducts(founding.Resolution):
		return 0, refusal.New(refusal.Invalid, "name: the cluster has %d products, and cells of resolution %d have room for no more", count, founding.Resolution)
	}
	c.Products = append(c.Products, &apiv1.Product{Name: name, Number: uint32(count + 1), CommitMs: c.CommitMs, SetBy: c.SetBy, SetIn: c.SetIn})
	return c.CommitMs, nil
}
