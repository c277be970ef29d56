package settings

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
)

// A cluster's founding settings never change: nodes store and compare those alone. What has been
// changed since is in the log (see package catalog), and a node's Current settings are the two together.

// Changeable names the settings that may be set on a running cluster. Products and signals may be added too.
var Changeable = []string{"history", "price-history", "total-shards", "zone-home"}

// Changes is all that has been changed since a cluster was founded.
type Changes struct {
	At       event.Millis // of the latest change; each has a later one than the one before
	Products event.Products
	Signals  event.Signals
	Values   Values // of the Changeable settings. Zones that are not named keep their founding homes.

	ProductsAt, SignalsAt []event.Millis              // when each was declared
	HomesAt               map[event.Cell]event.Millis // when each zone's home last changed
	Moves                 []Move                      // the oldest first
}

// Move is an operator's order that a region price a zone, or a zone.AllOf.
type Move struct {
	Zone event.Cell
	To   event.Region
	At   event.Millis
}

// Amended returns the founding settings c with changes made.
func (c *Cluster) Amended(changes Changes) (*Cluster, error) {
	for _, name := range slices.Sorted(maps.Keys(changes.Values)) {
		if !slices.Contains(Changeable, name) {
			return nil, fmt.Errorf("%.64q can't be set on a running cluster, as only %s can; add a product with 'twinsurge product add'", name, strings.Join(Changeable, ", "))
		}
	}
	set := Default()
	set.History = c.History
	set.PriceHistory = c.PriceHistory
	parsed, err := set.With(changes.Values)
	if err != nil {
		return nil, err
	}
	amended := *c
	amended.heard = nil
	amended.ChangedAt = changes.At
	amended.productsAt = changes.ProductsAt
	amended.HomesAt = changes.HomesAt
	amended.Moves = changes.Moves
	amended.signalsAt = changes.SignalsAt
	amended.Products = slices.Concat(c.Products, changes.Products)
	amended.Signals = slices.Concat(c.Signals, changes.Signals)
	amended.TotalShards = max(c.TotalShards, parsed.TotalShards)
	amended.History = parsed.History
	amended.PriceHistory = parsed.PriceHistory
	amended.ZoneHomes = map[event.Cell]event.Region{}
	maps.Copy(amended.ZoneHomes, c.ZoneHomes)
	maps.Copy(amended.ZoneHomes, parsed.ZoneHomes)
	return &amended, nil
}

// DeclaredAt returns when the later of an event's product and signal was declared. One that c lacks, or was founded with, counts as zero.
func (c *Cluster) DeclaredAt(e *event.Event) (at event.Millis) {
	if i := int(e.Cell.Product()) - 1 - (len(c.Products) - len(c.productsAt)); 0 <= i && i < len(c.productsAt) {
		at = c.productsAt[i]
	}
	if i := int(e.Kind.Signal()) - 1; 0 <= i && i < len(c.signalsAt) {
		at = max(at, c.signalsAt[i])
	}
	return at
}

// Declarations returns, by name, when each product and each signal was declared.
func (c *Cluster) Declarations() (products, signals map[string]int64) {
	products, signals = map[string]int64{}, map[string]int64{}
	for i, at := range c.productsAt {
		products[c.Products[len(c.Products)-len(c.productsAt)+i]] = int64(at)
	}
	for i, at := range c.signalsAt {
		signals[c.Signals[i].Name] = int64(at)
	}
	return products, signals
}

// LastDeclared returns when the latest product or signal was declared, or zero.
func (c *Cluster) LastDeclared() (at event.Millis) {
	if n := len(c.productsAt); n > 0 {
		at = c.productsAt[n-1]
	}
	if n := len(c.signalsAt); n > 0 {
		at = max(at, c.signalsAt[n-1])
	}
	return at
}

// Lost reports whether c is later than other settings' LastDeclared and lacks that declaration, so that its numbers may have other names.
func (c *Cluster) Lost(declared event.Millis) bool {
	return 0 < declared && declared < c.ChangedAt && !slices.Contains(c.productsAt, declared) && !slices.Contains(c.signalsAt, declared)
}

// Overlaid returns the Changeable values v once later ones have been set too, in their usual text.
func (v Values) Overlaid(later Values) (Values, error) {
	both := Values{}
	maps.Copy(both, v)
	maps.Copy(both, later)
	if homes, rehomed := later["zone-home"]; rehomed {
		both["zone-home"] = v["zone-home"] + "," + homes
	}
	parsed, err := new(Default()).Amended(Changes{Values: both})
	if err != nil {
		return nil, err
	} else if len(parsed.ZoneHomes) > maxRehomed {
		return nil, fmt.Errorf("--zone-home: at most %d zones can be given a home on a running cluster", maxRehomed)
	}
	usual := parsed.Values()
	for name := range both {
		both[name] = usual[name]
	}
	return both, nil
}

// maxRehomed bounds the zones that a log's leader looks at for each entry.
const maxRehomed = 1000

// ForNode returns a copy of the founding settings that can Hear of changes.
func (c Cluster) ForNode() *Cluster {
	c.heard = new(atomic.Pointer[Cluster])
	return &c
}

// Hear has Current return some Amended settings, unless it has later ones. Any goroutine may call it.
func (c *Cluster) Hear(amended *Cluster) {
	for c.heard != nil {
		known := c.heard.Load()
		if known != nil && known.ChangedAt >= amended.ChangedAt || c.heard.CompareAndSwap(known, amended) {
			return
		}
	}
}

// Current returns the latest settings that the node has heard of. Any goroutine may call it.
func (c *Cluster) Current() *Cluster {
	if c.heard != nil {
		if known := c.heard.Load(); known != nil {
			return known
		}
	}
	return c
}

// Heard reports whether Current rests on any word from the log since the node started.
func (c *Cluster) Heard() bool { return c.heard == nil || c.heard.Load() != nil }

// RehomedBy returns, in order, the zones whose home in some Amended settings is not their founding one.
func (c *Cluster) RehomedBy(current *Cluster) (zones []event.Cell) {
	for zone, home := range current.ZoneHomes {
		if home != c.Home(zone) {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return zones
}

// Binding returns the flags that a cluster holds a node to. The products and the Changeable settings only seed a new cluster.
func (v Values) Binding() Values {
	binding := maps.Clone(v)
	maps.DeleteFunc(binding, func(name, _ string) bool { return name == "products" || slices.Contains(Changeable, name) })
	return binding
}

// Outdated names both values of each flag that c no longer agrees with, or returns "".
func (c *Cluster) Outdated(flags Values) string {
	sorted := *c
	sorted.Products = slices.Sorted(slices.Values(c.Products)) // as a flag's are
	return flags.Conflicts("in this node's flags", sorted.Values(), "in the cluster")
}

// A signal's name begins those of variables in CEL.
var signalName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_]{0,31}$`)

// CheckSignalName refuses a name that a signal can't have.
func CheckSignalName(name string) error {
	if !signalName.MatchString(name) {
		return fmt.Errorf("%.64q can't name a signal: use a letter, and then up to 31 letters, digits and underscores", name)
	}
	return nil
}
