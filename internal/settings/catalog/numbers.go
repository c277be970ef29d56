package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// The Catalog is in one log of each region, and events are in all the logs and ranges. So if an operator gives up
// the disks of both those logs, events can outlive their declaration. Their number must never go to another name.
// Every log and checkpoint therefore keeps the names too. Nodes and logs report them, and a proposal first declares again any that the Catalog lacks.

// NumbersOf returns those of a node that has some settings, and events up to a product and a signal.
func NumbersOf(current *settings.Cluster, product event.Product, signal event.Signal) *pb.Numbers {
	product = min(product, event.Product(event.MaxProducts(current.Resolution)))
	numbers := &pb.Numbers{Products: make([]string, max(len(current.Products), int(product)))}
	copy(numbers.Products, current.Products)
	numbers.ProductsMs, numbers.SignalsMs = current.Declarations()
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

		SignalsMs:  joinTimes(a.GetSignalsMs(), b.GetSignalsMs()),
		ProductsMs: joinTimes(a.GetProductsMs(), b.GetProductsMs()),
	}
}

func joinTimes(a, b map[string]int64) map[string]int64 {
	if len(b) == 0 {
		return a
	}
	joined := maps.Clone(b)
	maps.Copy(joined, a)
	return joined
}

// Named returns the numbers up to the last that has a name.
func Named(n *pb.Numbers) *pb.Numbers {
	named := JoinNumbers(n, nil)
	for len(named.Signals) > 0 && named.Signals[len(named.Signals)-1].GetName() == "" {
		named.Signals = named.Signals[:len(named.Signals)-1]
	}
	for len(named.Products) > 0 && named.Products[len(named.Products)-1] == "" {
		named.Products = named.Products[:len(named.Products)-1]
	}
	return named
}

// Dated returns the numbers before the first that lacks its name, or the time of its declaration.
func Dated(n *pb.Numbers, founding *settings.Cluster) *pb.Numbers {
	dated := JoinNumbers(n, nil)
	if i := slices.IndexFunc(dated.Signals, func(s *apiv1.PutSignalRequest) bool { return dated.SignalsMs[s.GetName()] == 0 }); i >= 0 {
		dated.Signals = dated.Signals[:i]
	}
	undated := func(name string) bool {
		return dated.ProductsMs[name] == 0 && !slices.Contains(founding.Products, name)
	}
	if i := slices.IndexFunc(dated.Products, undated); i >= 0 {
		dated.Products = dated.Products[:i]
	}
	return dated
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

// NamedBy reports whether a sender has names for an event's product and signal, and had declared both by a commit time.
func NamedBy(sender *pb.Numbers, e *event.Event, by event.Millis) bool {
	product, signal := int(e.Cell.Product())-1, int(e.Kind.Signal())-1
	return (product < 0 || product < len(sender.GetProducts()) && sender.ProductsMs[sender.Products[product]] <= int64(by)) &&
		(signal < 0 || signal < len(sender.GetSignals()) && sender.SignalsMs[sender.Signals[signal].GetName()] <= int64(by))
}

func differ[T any](ours, sender []T, i int, name func(T) string) bool {
	return 0 <= i && i < len(sender) && (i >= len(ours) || name(ours[i]) != name(sender[i]))
}

// redeclare adds to a Catalog from nextCatalog the numbers that it lacks. Each keeps its time, by which returning disks know it.
// Where only a checkpoint of version 4 or earlier is left, the name is lost_N, and a signal keeps what every range keeps of any.
func redeclare(c *pb.Catalog, inUse *pb.Numbers, founding *settings.Cluster) {
	for i, s := range inUse.GetSignals()[:min(len(inUse.GetSignals()), event.MaxSignals)] {
		for try := 0; len(c.Signals) == i; try++ {
			if _, _ = declareSignal(c, s); len(c.Signals) > i { // a name that is empty or taken adds nothing
				c.Signals[i].CommitMs = min(cmp.Or(inUse.SignalsMs[s.Name], c.CommitMs), c.CommitMs)
			}
			s = &apiv1.PutSignalRequest{Name: lostName(i+1, try), Keep: (event.KeepCount | event.KeepSum).Names()}
		}
	}
	for i, name := range inUse.GetProducts()[:min(len(inUse.GetProducts()), event.MaxProducts(founding.Resolution))] {
		for try := 0; len(founding.Products)+len(c.Products) == i; try++ {
			had := len(c.Products)
			if _, _ = declareProduct(c, name, founding); len(c.Products) > had {
				c.Products[had].CommitMs = min(cmp.Or(inUse.ProductsMs[name], c.CommitMs), c.CommitMs)
			}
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
