package catalog

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const rememberedRequests = 1024

func declareSettings(c *pb.Catalog, in *apiv1.UpdateSettingsRequest, founding *settings.Cluster) (madeAt int64, _ *refusal.Error) {
	values, err := settings.Values(c.Settings).Overlaid(in.GetSettings())
	_, resharded := in.GetSettings()["total-shards"]
	shards := max(founding.Shards, founding.TotalShards, TotalShards(c.Settings))
	switch {
	case err != nil:
		return 0, refusal.New(refusal.Invalid, "settings: %v", err)
	case len(in.GetSettings()) == 0:
		return 0, refusal.New(refusal.Invalid, `settings: there are none: give some, as in {"settings": {"price-history": "72h"}}`)
	case slices.Contains(c.SettingsRequests, in.RequestId):
		if !slices.Contains(c.SettingsRequests, digestOf(in)) && len(differenceOf(c.Settings, values, founding).names) > 0 {
			return 0, refusal.New(refusal.Conflict, "request_id: it has been used for another change of settings; draw a new one")
		}
		return c.CommitMs - 1, nil // by some earlier version, which may be the last
	case resharded && TotalShards(values) < shards:
		return 0, refusal.New(refusal.Invalid, "settings: --total-shards can only rise, and the cluster has %d", shards)
	}
	if d := differenceOf(c.Settings, values, founding); len(d.names) > 0 {
		if refused := d.check(c, in); refused != nil {
			return 0, refused
		}
		d.record(c)
		c.Settings = values
	} else if in.IfVersion != nil { // which refuses a late copy
		return c.SettingsMs, nil
	}
	c.SettingsRequests = append(c.SettingsRequests[max(len(c.SettingsRequests)-2*rememberedRequests, 0):], in.RequestId, digestOf(in))
	return c.CommitMs, nil
}

// digestOf is remembered after a request's ID, to tell a repeat from another use of that ID.
func digestOf(in *apiv1.UpdateSettingsRequest) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%d %q", in.RequestId, in.Settings)) // fmt sorts a map
}

// difference is what a request would change.
type difference struct {
	names    []string // as in Catalog.changed_in
	rehomed  []event.Cell
	shortens bool
}

// differenceOf takes valid values.
func differenceOf(before, after settings.Values, founding *settings.Cluster) (d difference) {
	unnamed := *founding
	unnamed.ZoneHomes = nil // naming a zone's founding home brings it back there
	was, _ := unnamed.Amended(settings.Changes{Values: before})
	is, _ := unnamed.Amended(settings.Changes{Values: after})
	for _, name := range settings.Changeable {
		if name != "zone-home" && was.Values()[name] != is.Values()[name] {
			d.names = append(d.names, name)
		}
	}
	for zone, home := range is.ZoneHomes {
		if old, named := was.ZoneHomes[zone]; !named || old != home {
			d.names = append(d.names, zone.String())
			d.rehomed = append(d.rehomed, zone)
		}
	}
	slices.Sort(d.names)
	d.shortens = is.History < was.History || is.PriceHistory < was.PriceHistory
	return d
}

func (d difference) check(c *pb.Catalog, in *apiv1.UpdateSettingsRequest) *refusal.Error {
	version := LastChange(c).Version
	changedSince := func(name string) bool { return c.ChangedIn[name] > in.GetIfVersion() }
	switch {
	case in.IfVersion == nil && d.shortens:
		return refusal.New(refusal.Invalid, "if_version: a shorter history drops data for good, so give the version that GET /v1/settings returns")
	case in.IfVersion != nil && (*in.IfVersion > version || slices.ContainsFunc(d.names, changedSince)):
		return refusal.New(refusal.Conflict, "if_version: these settings have changed since version %d, and are at %d; read them, and decide again", *in.IfVersion, version)
	}
	return checkExpiry(c, in.ExpiresMs)
}

func checkExpiry(c *pb.Catalog, expiresMs int64) *refusal.Error {
	if expiresMs != 0 && c.CommitMs >= expiresMs {
		return register.ErrExpired
	}
	return nil
}

func (d difference) record(c *pb.Catalog) {
	if c.ChangedIn == nil {
		c.ChangedIn = map[string]uint64{}
	}
	for _, name := range d.names {
		c.ChangedIn[name] = LastChange(c).Version + 1
	}
	if c.HomesMs == nil {
		c.HomesMs = map[uint64]int64{}
	}
	for _, zone := range d.rehomed {
		c.HomesMs[uint64(zone)] = c.CommitMs
	}
	c.SettingsMs = c.CommitMs
}

// TotalShards returns that setting, or zero if the values lack it.
func TotalShards(values settings.Values) int {
	total, _ := strconv.Atoi(values["total-shards"])
	return total
}
