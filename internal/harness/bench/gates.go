package bench

import (
	"slices"
	"time"
)

const (
	partialAfterMs  = 2000
	recoveryAllowed = 30 * time.Second
	// levelOffAfter is the shortest run in which growth can be told from warming up.
	levelOffAfter = 20 * time.Minute
	// The standard load is given 32 cores with 4 GiB each, and a smaller one its share, down to a tenth.
	standardMemoryGiB = 32 * 4
)

// Gate is one target, which Value must stay under.
type Gate struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Limit float64 `json:"limit"`
	Pass  bool    `json:"pass"`
}

func under(name string, value, limit float64) Gate { return Gate{name, value, limit, value < limit} }

// happened fails if a fault didn't have the effect that it is there to test.
func happened(name string, did bool) Gate {
	if did {
		return under(name, 0, 1)
	}
	return under(name, 1, 1)
}

func allPass(gates []Gate) bool {
	return !slices.ContainsFunc(gates, func(g Gate) bool { return !g.Pass })
}

// serviceGates are the part of the steady gate that holds in a cut too.
func serviceGates(f Figures) []Gate {
	return []Gate{under("fresh_p99_ms", f.FreshP99, 500), under("ack_p99_ms", f.AckP99, 100),
		under("read_p99_ms", f.ReadP99, 20), under("many_read_p99_ms", f.ManyReadP99, 100)}
}

func steadyGates(f Figures) []Gate {
	return append(serviceGates(f), under("price_p99_ms", f.PriceP99, 2000), under("max_watermark_age_ms", max(f.MaxWatermark, f.MaxPriceAge), partialAfterMs))
}

// largeGates are for clusters of many machines, of which some are always being slowed by their hosts.
func largeGates(f Figures) []Gate {
	return []Gate{happened("nothing_read", f.ReadsDue > 0), under("events_shed", float64(f.EventsShed), 1), under("partial_or_failed_share", f.BadReadShare, 0.001),
		under("ack_p99_ms", f.AckP99, 500), under("read_p99_ms", max(f.ReadP99, f.StrayReadP99), 500), under("many_read_p99_ms", f.ManyReadP99, 1000)}
}

func gatesOf(r *Report) []Gate {
	gates := []Gate{under("wrong", float64(r.Wrong), 1)}
	ownerMoved := happened("no_epoch_changed", r.EpochChanges > 0)
	switch r.Scenario {
	case Steady:
		return slices.Concat(gates, steadyGates(r.Figures), growthGates(r))
	case Rush:
		return slices.Concat(gates, rushGates(r.Figures), growthGates(r))
	case Large:
		return append(gates, largeGates(r.Figures)...)
	case Growth:
		return append(gates, ownerMoved, under("max_pause_ms", r.MaxPause, milliseconds(promisedPause)))
	case Concert, Stadium:
		return append(append(gates, ownerMoved, under("max_pause_ms", r.MaxPause, 1000),
			under("add_s", r.AddS, 60), under("remove_s", r.RemoveS, 60)), steadyGates(r.Figures)...)
	case LongCut:
		return append(append(gates, happened("never_partial", r.MaxWatermark >= partialAfterMs), under("drain_s", r.DrainS, 60)), serviceGates(r.Figures)...)
	case KillDomain:
		return append(gates, domainGates(r)...)
	case KillRegion:
		return append(gates, happened("never_partial", r.MaxWatermark >= partialAfterMs), under("restart_s", r.RestartS, 15))
	case Overload:
		return append(gates, trialGates(r)...)
	case Flood:
		return append(gates, floodGates(r)...)
	case SlowHosts:
		return append(gates, slowHostGates(r)...)
	case Stragglers:
		return append(gates, stragglerGates(r)...)
	case PausedOwner:
		return append(gates, ownerMoved, happened("not_overloaded", r.OverloadFactor >= 3),
			under("max_checkpoint_age_s", r.MaxCheckpointS, 16), // 15, in whole seconds
			under("rss_gib", ratio(float64(r.RSS), 1<<30), standardMemoryGiB*max(0.1, r.Scale)),
			under("recovery_s", r.RecoveryS, recoveryAllowed.Seconds()+0.001))
	}
	return append(gates, ownerMoved, under("fresh_p99_ms", r.FreshP99, 2000), under("max_missing_multiplier_ms", r.MaxNoPrice, 3000))
}

// growthGates compare the peaks of a long run's last two quarters.
func growthGates(r *Report) []Gate {
	if r.Seconds < levelOffAfter.Seconds() {
		return nil
	}
	growth := func(of func(Figures) uint64) float64 {
		var peaks [4]uint64
		for i, f := range r.Series {
			peaks[4*i/len(r.Series)] = max(peaks[4*i/len(r.Series)], of(f))
		}
		return ratio(float64(peaks[3]), float64(peaks[2]))
	}
	return []Gate{under("rss_growth", growth(func(f Figures) uint64 { return f.RSS }), 1.05),
		under("disk_growth", growth(func(f Figures) uint64 { return f.Disk }), 1.05)}
}
