package catalog

import (
	"fmt"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// The Catalog is in one log of each region, and events are in all the logs and ranges. So if an operator gives up
// the disks of both those logs, events can outlive their declaration. Their number must never go to another name.
// The nodes therefore report the numbers that they use, and a proposal first declares again any that the Catalog lacks.

// NumbersOf returns those of a node that has some settings, and events up to a product and a signal.
func NumbersOf(current *settings.Cluster, product event.Product, signal event.Signal) *pb.Numbers {
	product = min(product, event.Product(event.MaxProducts(current.Resolution)))
	numbers := &pb.Numbers{Products: make([]string, max(len(current.Products), int(product)))}
	copy(numbers.Products, current.Products)
	for _, s := range current.Signals {
		numbers.Signals = append(numbers.Signals, &apiv1.PutSignalRequest{Name: s.Name, Keep: s.Keep.Names()})
	}
	for len(numbers.Signals) < int(signal) {
		numbers.Signals = append(numbers.Signals, new(apiv1.PutSignalRequest))
	}
	return numbers
}

// JoinNumbers returns the numbers of both, each with a name if either has one. Either may be nil.
func JoinNumbers(a, b *pb.Numbers) *pb.Numbers {
	return &pb.Numbers{
		Signals:  joinNamed(a.GetSignals(), b.GetSignals(), (*apiv1.PutSignalRequest).GetName),
		Products: joinNamed(a.GetProducts(), b.GetProducts(), func(name string) string { return name }),
	}
}

func joinNamed[T any](a, b []T, name func(T) string) []T {
	joined := slices.Clone(a)
	for i, item := range b {
		if i == len(joined) {
			joined = append(joined, item)
		} else if name(joined[i]) == "" {
			joined[i] = item
		}
	}
	return joined
}

// Lacks reports whether some of the numbers are not in a Catalog, which may be nil.
func Lacks(c *pb.Catalog, numbers *pb.Numbers, founding *settings.Cluster) bool {
	return len(numbers.GetSignals()) > len(c.GetSignals()) || len(numbers.GetProducts()) > len(founding.Products)+len(c.GetProducts())
}

// LastDeclared returns when a Catalog's latest product or signal was declared. The Catalog may be nil.
func LastDeclared(c *pb.Catalog) (at event.Millis) {
	for _, s := range c.GetSignals() {
		at = max(at, event.Millis(s.CommitMs))
	}
	for _, p := range c.GetProducts() {
		at = max(at, event.Millis(p.CommitMs))
	}
	return at
}

// Misnamed reports whether a sender has a name for an event's product or signal, and this node has another or none.
func Misnamed(ours, sender *pb.Numbers, e *event.Event) bool {
	return differ(ours.GetProducts(), sender.GetProducts(), int(e.Cell.Product())-1, func(name string) string { return name }) ||
		differ(ours.GetSignals(), sender.GetSignals(), int(e.Kind.Signal())-1, (*apiv1.PutSignalRequest).GetName)
}

func differ[T any](ours, sender []T, i int, name func(T) string) bool {
	return 0 <= i && i < len(sender) && (i >= len(ours) || name(ours[i]) != name(sender[i]))
}

// redeclare adds to a Catalog from nextCatalog the numbers that it lacks. Where no node remembers the name,
// that is lost_N, and a signal keeps what every range keeps of any.
func redeclare(c *pb.Catalog, inUse *pb.Numbers, founding *settings.Cluster) {
	for i, s := range inUse.GetSignals()[:min(len(inUse.GetSignals()), event.MaxSignals)] {
		for try := 0; len(c.Signals) == i; try++ {
			_, _ = declareSignal(c, s) // a name that is empty or taken adds nothing
			s = &apiv1.PutSignalRequest{Name: lostName(i+1, try), Keep: (event.KeepCount | event.KeepSum).Names()}
		}
	}
	for i, name := range inUse.GetProducts()[:min(len(inUse.GetProducts()), event.MaxProducts(founding.Resolution))] {
		for try := 0; len(founding.Products)+len(c.Products) == i; try++ {
			_, _ = declareProduct(c, name, founding)
			name = lostName(i+1, try)
		}
	}
}

func lostName(number, try int) string {
	if try > 0 {
		return fmt.Sprintf("lost_%d_%d", number, try)
	}
	return fmt.Sprintf("lost_%d", number)
}
