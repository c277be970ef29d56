package plan

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/platform/format"
)

// The cluster version is the newest version of format.Directory that may be
// written, or sent to either region. It rises in two steps, and never falls:
//
//  1. Once every member of both regions Reads a version, each marks its data
//     directory with it, so that an older program can't run there again.
//  2. Once every member is Marked, the planner raises Plan.Raised.
//
// With the first step alone, a node could be rolled back while the others decide,
// or during a cut, and then be sent what it can't read.

// ClusterVersion returns the cluster's version, as far as this region knows.
func (p *Plan) ClusterVersion() format.Version { return max(p.Raised, format.Base) }

// Allows reports whether what came with that version may be written yet.
func (v *View) Allows(version format.Version) bool { return v.Local.ClusterVersion() >= version }

// Required returns the version that a program must read to take part.
func (v *View) Required() format.Version {
	required := v.Local.ClusterVersion()
	if v.Twin != nil {
		required = max(required, v.Twin.ClusterVersion())
	}
	for _, m := range v.members() {
		required = max(required, m.Marked)
	}
	return required
}

// ToMark returns the version with which a node marks its directory before it follows this view.
func (v *View) ToMark() format.Version {
	return max(v.Required(), v.least(func(m Member) format.Version { return m.Reads }))
}

// Ripe returns the version to which the planner may raise the cluster's.
func (v *View) Ripe() format.Version {
	return v.least(func(m Member) format.Version { return m.Marked })
}

// least is zero while the other region is unknown. A member that is down counts as it last reported.
func (v *View) least(of func(Member) format.Version) format.Version {
	if v.Twin == nil {
		return 0
	}
	least := of(v.Local.Members[0])
	for _, m := range v.members() {
		least = min(least, of(m))
	}
	return least
}

func (v *View) members() []Member {
	if v.Twin == nil {
		return v.Local.Members
	}
	return slices.Concat(v.Local.Members, v.Twin.Members)
}
