// Package settings holds the numbers that shape a cluster.
package settings

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// Cluster is what every node of both regions must agree on. Flags seed it when
// the cluster is made, and then it is fixed. Nodes compare Fingerprints before they talk.
// For TotalShards, Products, Signals, History, PriceHistory and ZoneHomes as they are now, see Current.
type Cluster struct {
	Shards          int                         // replicated logs in each region at the founding; only these keep leases and prices
	TotalShards     int                         // those and the logs added since; zero if none is
	Ranges          int                         // parts that the cells are hashed into
	RangeResolution int                         // of the parents by which cells are hashed; see event.Partitioner
	Resolution      int                         // of the cells
	Products        event.Products              // besides the default one
	MaxAge          time.Duration               // older events are refused
	MaxAhead        time.Duration               // and so are events further in the future
	History         time.Duration               // how far back a window may end
	PingLife        time.Duration               // how long a ping shows a driver as free; zero if free drivers aren't counted
	PriceHistory    time.Duration               // how long publications are kept
	Lease           time.Duration               // how long a publisher goes on without a renewal
	ZoneHomes       map[event.Cell]event.Region // zones not named here are homed by hash
	Price           rule.Rule                   // where the policy has no other

	Signals   event.Signals               // no flag gives any
	ChangedAt event.Millis                // see Changes
	HomesAt   map[event.Cell]event.Millis // likewise
	// Moves is as in Changes.
	Moves []Move
	heard *atomic.Pointer[Cluster]

	productsAt, signalsAt []event.Millis // see Changes
}

// MaxHistory bounds both histories, and the age of an event.
const MaxHistory = 7 * 24 * time.Hour

// Advice tells an operator what to do about a flag that contradicts the cluster.
const Advice = "Such a setting is fixed when a cluster is made: leave the flag out, and the node follows its cluster"

// Default returns the settings of a cluster of up to about 12 one-core nodes a region; see docs/guides/sizing.md.
func Default() Cluster {
	return Cluster{Shards: 4, Ranges: 128, RangeResolution: 7, Resolution: 9, MaxAge: time.Hour, MaxAhead: time.Minute,
		History: 15 * time.Minute, PriceHistory: time.Hour, Lease: 2 * time.Second, Price: rule.Default()}
}

// Home returns the region that prices a zone until it is moved.
func (c *Cluster) Home(zone event.Cell) event.Region {
	if r, ok := c.ZoneHomes[zone]; ok {
		return r
	}
	return event.Region(zone.Bucket(2))
}

// Grid returns the cells that the cluster counts.
func (c *Cluster) Grid() event.Grid {
	return event.Grid{Resolution: c.Resolution, Products: c.Products, Signals: c.Signals}
}

// Partitioner returns how the cluster assigns cells to ranges.
func (c *Cluster) Partitioner() event.Partitioner {
	return event.Partitioner{Ranges: c.Ranges, Resolution: min(c.RangeResolution, c.Resolution)}
}

// RangeOf returns the range that holds a cell.
func (c *Cluster) RangeOf(cell event.Cell) event.Range { return c.Partitioner().Range(cell) }

// ForPolicy returns the settings that caps and policies depend on.
func (c *Cluster) ForPolicy() *rule.Cluster {
	return &rule.Cluster{Ranges: c.Ranges, Resolution: c.Resolution, Products: c.Products, Signals: c.Signals, PingLife: c.PingLife, PriceHistory: c.PriceHistory, Price: c.Price}
}

// Fingerprint differs whenever the settings do.
func (c *Cluster) Fingerprint() uint64 { return c.Values().Fingerprint() }

// DataFingerprint covers the settings that logs and checkpoints depend on. It is stored, so it may never change.
func (c *Cluster) DataFingerprint() uint64 {
	h := xxhash.New()
	fmt.Fprintln(h, c.Shards, c.Ranges, c.MaxAge, c.MaxAhead, c.History, c.Lease)
	for _, zone := range slices.Sorted(maps.Keys(c.ZoneHomes)) {
		fmt.Fprintln(h, zone, c.ZoneHomes[zone])
	}
	if c.PingLife != 0 {
		fmt.Fprintln(h, "ping life", c.PingLife)
	}
	if c.RangeResolution != 0 {
		fmt.Fprintln(h, "range resolution", c.RangeResolution)
	}
	return h.Sum64()
}

// Validate reports the first setting that is out of bounds.
func (c *Cluster) Validate() error {
	const maxShards, maxRanges, maxAge, maxPingLife = event.MaxShards, 4096, MaxHistory, 15 * time.Minute
	switch {
	case c.Shards < 1 || c.Shards > maxShards:
		return fmt.Errorf("shards must be from 1 to %d", maxShards)
	case c.TotalShards < 0 || c.TotalShards > maxShards:
		return fmt.Errorf("the total of shards must be from 1 to %d", maxShards)
	case c.Ranges < c.Shards || c.Ranges > maxRanges:
		return fmt.Errorf("ranges must be from the number of shards to %d", maxRanges)
	case c.RangeResolution < 0 || c.RangeResolution > 15:
		return errors.New("the range resolution must be from 1 to 15, or 0 to hash each cell by itself")
	case c.Resolution < 1 || c.Resolution > 15:
		return errors.New("the resolution must be from 1 to 15")
	case len(c.Products) > event.MaxProducts(c.Resolution):
		return fmt.Errorf("cells of resolution %d have room for %d products", c.Resolution, event.MaxProducts(c.Resolution))
	case c.MaxAge < time.Second || c.MaxAge > maxAge:
		return fmt.Errorf("the age limit must be from 1s to %v", maxAge)
	case c.MaxAhead < time.Second || c.MaxAhead > 10*time.Minute:
		return errors.New("the limit on future events must be from 1s to 10m")
	case c.History < 0 || c.History > maxAge:
		return fmt.Errorf("history must be from 0s to %v", maxAge)
	case c.PingLife < 0 || c.PingLife > maxPingLife || c.PingLife%time.Second != 0:
		return fmt.Errorf("the life of a ping must be whole seconds, up to %v", maxPingLife)
	case c.PriceHistory < time.Second || c.PriceHistory > maxAge:
		return fmt.Errorf("the price history must be from 1s to %v", maxAge)
	case c.Lease < 500*time.Millisecond:
		return errors.New("a lease must last at least 500ms")
	}
	if err := c.Price.Validate(); err != nil {
		return fmt.Errorf("the price's %w", err)
	}
	return nil
}
