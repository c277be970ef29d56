package recovery

import "github.com/twinsurge/twinsurge/internal/log/shard/shardpb"

// brokenRule returns what is wrong with an entry's change of the pairing, or "". Seal puts every entry through it, whichever steps have filled that.
func brokenRule(was *shardpb.Pairing, e *shardpb.Entry) string {
	is := e.Pairing
	if is == nil {
		return ""
	}
	if is.Incarnation != was.GetIncarnation() || is.Incarnation == 0 {
		if is.Incarnation == 0 || is.Phase != shardpb.Phase_PHASE_PAIRING {
			return "an incarnation must begin by pairing, under a number"
		}
		return ""
	}
	pairing := was.Phase == shardpb.Phase_PHASE_PAIRING
	adopts := is.TwinIncarnation != was.TwinIncarnation && e.Closed != 0 && is.TwinRebuiltAt == e.Closed
	switch {
	case is.Phase < was.Phase:
		return "the phase goes back"
	case is.Phase != shardpb.Phase_PHASE_PAIRING && is.TwinIncarnation == 0:
		return "the pairing ends without a twin"
	case (is.Phase == shardpb.Phase_PHASE_SEEDING || is.Phase == shardpb.Phase_PHASE_SHADOWING) && is.ShadowFrom == 0:
		return "a refill has no start"
	case !pairing && is.ShadowFrom != was.ShadowFrom, was.Phase == shardpb.Phase_PHASE_OPEN && is.ShadowTo != was.ShadowTo:
		return "the bounds of a refill change"
	case was.AwaitsRefill && !is.AwaitsRefill:
		return "a log that started over may found a cluster again"
	case is.Shards < was.Shards || is.TwinShards < was.TwinShards:
		return "a count of logs falls"
	case len(is.GivenUp) < len(was.GivenUp):
		return "commit times that were given up are forgotten"
	case is.AloneThrough < was.AloneThrough:
		return "the horizon of identities goes back"
	case adopts: // which settles all that was known of the two logs' losses
	case !pairing && is.TwinIncarnation != was.TwinIncarnation, is.TwinRebuiltAt != was.TwinRebuiltAt:
		return "the twin changes without a rebuild"
	case is.Forgot < was.Forgot || is.LeftOut < was.LeftOut || is.TwinOverriddenAt < was.TwinOverriddenAt:
		return "a loss is forgotten without a rebuild"
	case was.SalvagedThrough != 0 && is.SalvagedThrough != was.SalvagedThrough:
		return "the end of a replayed tail moves"
	}
	return ""
}
