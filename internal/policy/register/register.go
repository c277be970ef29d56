// Package register holds the settings that change while a cluster runs: the caps,
// the price policy and the Catalog of signals, products and settings, with who changed them and when.
//
// A Register is a state-based CRDT. Either region may amend its own, and they are
// equal once each has merged the other's. It is part of the state of log shard 0,
// and rides with that shard's entries to the twin and to the ranges, never behind
// them. So whoever has read the log up to a commit time has every change up to then.
//
// Every node has a copy of the Register, so it holds only the latest of the earlier records. Older ones move to the Archive.
package register

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// Shard is the log shard that keeps the register.
const Shard event.Shard = 0

const (
	// Policies that are no longer in force are kept up to this size, the latest first.
	maxPastPolicyBytes = 1 << 20
	// And up to this many rules, which take 200 bytes each once parsed. Only rules without areas can be so many in that size.
	maxPastRules = 60_000
	// A copy that is more merges behind than this is sent everything.
	// So is one that is further behind than this, since steps keep alive what the Register has dropped.
	maxSteps, maxStepBytes = 64, 2 << 20
)

// Register is never changed, nor are the messages in it. The nil Register is empty.
type Register struct {
	caps      []*apiv1.Cap    // in order of ID
	policies  []*apiv1.Policy // the one in force first
	horizon   *pb.Horizon
	agreement *pb.Agreement
	digest    uint64
	steps     []step // the merges that led here, the oldest first
}

type step struct {
	from         uint64 // the digest before
	added        *pb.Records
	bytes, rules int // of added
}

var empty Register

func (r *Register) orEmpty() *Register { return cmp.Or(r, &empty) }

// Of returns the Register that has those records.
func Of(records *pb.Records) *Register { return (*Register)(nil).Apply(records) }

// Digest is the same for equal Registers, however they came about. It is zero for an empty one.
func (r *Register) Digest() uint64 { return r.orEmpty().digest }

// Records returns everything.
func (r *Register) Records() *pb.Records {
	if r == nil {
		return nil
	}
	return &pb.Records{Caps: slices.Clip(r.caps), Policies: slices.Clip(r.policies), Horizon: r.horizon, Agreement: r.agreement}
}

// Merge takes in the twin's records. It returns r itself if they add nothing.
func (r *Register) Merge(in *pb.Records) *Register {
	next := r.Apply(in)
	if namesakes := r.namesakes(in.GetCaps(), next); namesakes != nil {
		return next.Apply(&pb.Records{Caps: namesakes})
	}
	return next
}

// Apply takes in the log's own records, and adds none: whoever follows a log must come to its leader's digest, whatever release each runs.
func (r *Register) Apply(in *pb.Records) *Register {
	if in == nil {
		return r
	}
	old := r.orEmpty()
	next := &Register{horizon: joinHorizons(old.horizon, in.Horizon), agreement: joinAgreements(old.agreement, in.Agreement)}
	next.caps = mergeCaps(slices.Concat(old.caps, in.Caps), next.horizon)
	next.policies = mergePolicies(slices.Concat(old.policies, in.Policies), next.horizon)
	if next.digest = next.sum(); next.digest == old.digest {
		return r
	}
	added := next.Since(old)
	next.steps = append(slices.Clone(latest(old.steps)), step{old.digest, added, proto.Size(added), countRules(added.Policies)})
	return next
}

// latest returns the steps that are kept beside one more.
func latest(steps []step) []step {
	bytes, rules := 0, 0
	for i, s := range slices.Backward(steps) {
		if bytes, rules = bytes+s.bytes, rules+s.rules; bytes > maxStepBytes || rules > maxPastRules || len(steps)-i == maxSteps {
			return steps[i+1:]
		}
	}
	return steps
}

func countRules(policies []*apiv1.Policy) (rules int) {
	for _, p := range policies {
		rules += weighRules(p.Rules)
	}
	return rules
}

// mergeCaps keeps one version of each cap: a lifted one, and of equals the earliest.
func mergeCaps(caps []*apiv1.Cap, h *pb.Horizon) []*apiv1.Cap {
	caps = slices.DeleteFunc(caps, func(c *apiv1.Cap) bool { return forgets(h, c.Id, c.CommitMs) })
	slices.SortFunc(caps, func(a, b *apiv1.Cap) int {
		if a.Id != b.Id {
			return cmp.Compare(a.Id, b.Id)
		}
		unliftedLast := cmp.Compare(uint64(a.LiftedMs-1), uint64(b.LiftedMs-1))
		return cmp.Or(unliftedLast, cmp.Compare(a.LiftedIn, b.LiftedIn), cmp.Compare(a.CommitMs, b.CommitMs), cmp.Compare(a.SetIn, b.SetIn))
	})
	return slices.CompactFunc(caps, func(a, b *apiv1.Cap) bool { return a.Id == b.Id })
}

// mergePolicies may drop old ones without telling the twin: having lost once, they lose again if they come back.
func mergePolicies(policies []*apiv1.Policy, h *pb.Horizon) []*apiv1.Policy {
	policies = slices.DeleteFunc(policies, func(p *apiv1.Policy) bool {
		return p.Version < h.GetFirstPolicy() || slices.Contains(h.GetLateCopies(), p.Version)
	})
	slices.SortFunc(policies, func(a, b *apiv1.Policy) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(b.RequestId, a.RequestId))
	})
	policies = slices.CompactFunc(policies, func(a, b *apiv1.Policy) bool { return a.Version == b.Version })
	for i, bytes := 1, 0; i < len(policies); i++ {
		if bytes > maxPastPolicyBytes {
			return slices.Clone(policies[:i])
		}
		bytes += proto.Size(policies[i])
	}
	return policies
}

func forgets(h *pb.Horizon, id string, commit int64) bool {
	_, kept := h.GetKept()[id]
	return commit < h.GetBefore() && !kept
}

// joinHorizons forgets what either does.
func joinHorizons(a, b *pb.Horizon) *pb.Horizon {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	joined := &pb.Horizon{Before: max(a.Before, b.Before), Kept: map[string]int64{}, FirstPolicy: max(a.FirstPolicy, b.FirstPolicy)}
	joined.LateCopies = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.LateCopies, b.LateCopies))))
	later := slices.MaxFunc([]*pb.Horizon{a, b}, func(a, b *pb.Horizon) int {
		return cmp.Or(cmp.Compare(a.OverruledBy, b.OverruledBy), cmp.Compare(a.Overruled.GetVersion(), b.Overruled.GetVersion()))
	})
	joined.Overruled, joined.OverruledBy = later.Overruled, later.OverruledBy
	maps.Copy(joined.Kept, a.Kept)
	for id, commit := range b.Kept {
		joined.Kept[id] = max(commit, joined.Kept[id])
	}
	maps.DeleteFunc(joined.Kept, func(id string, commit int64) bool { return forgets(a, id, commit) || forgets(b, id, commit) })
	return joined
}

// sum hashes what identifies each record, and not its encoding, which may differ between releases.
func (r *Register) sum() (digest uint64) {
	var buf []byte
	add := func(id string, a, b int64) {
		buf = binary.AppendVarint(binary.AppendVarint(append(buf[:0], id...), a), b)
		digest += xxhash.Sum64(buf)
	}
	for _, c := range r.caps {
		add(c.Id+c.SetIn+c.LiftedIn, c.CommitMs, c.LiftedMs)
	}
	for _, p := range r.policies {
		add("policy", int64(p.Version), int64(p.RequestId))
	}
	if r.horizon != nil {
		add("horizon", r.horizon.Before, 0)
		if r.horizon.FirstPolicy != 0 {
			add("first policy", int64(r.horizon.FirstPolicy), 0)
		}
		if lost := r.horizon.Overruled; lost != nil {
			add("overruled", int64(lost.Version), int64(r.horizon.OverruledBy))
		}
		for _, version := range r.horizon.LateCopies {
			add("late copy", int64(version), 0)
		}
		for id, commit := range r.horizon.Kept {
			add(id, commit, -1)
		}
	}
	if c := r.agreement.GetAgreed(); c != nil {
		add("agreed in "+c.SetIn, int64(c.Version), c.CommitMs)
		add("settled", int64(r.agreement.Settled), 0)
	}
	if c := r.agreement.GetProposed(); c != nil {
		add("proposed in "+c.SetIn, int64(c.Version), c.CommitMs)
	}
	return digest
}

// Since returns the records of r that an earlier Register lacks, or nil if the two are equal.
func (r *Register) Since(old *Register) *pb.Records {
	if r.Digest() == old.Digest() {
		return nil
	}
	r, old = r.orEmpty(), old.orEmpty()
	added := &pb.Records{}
	for _, c := range r.caps {
		if was := old.capByID(c.Id); was == nil || was != c && !proto.Equal(was, c) {
			added.Caps = append(added.Caps, c)
		}
	}
	for _, p := range r.policies {
		if was := old.PolicyAt(p.Version); was == nil || was.RequestId != p.RequestId {
			added.Policies = append(added.Policies, p)
		}
	}
	if r.horizon != old.horizon && !proto.Equal(r.horizon, old.horizon) {
		added.Horizon = r.horizon
	}
	if r.agreement != old.agreement && !proto.Equal(r.agreement, old.agreement) {
		added.Agreement = r.agreement
	}
	return added
}

func (r *Register) capByID(id string) *apiv1.Cap {
	caps := r.orEmpty().caps
	if i, ok := slices.BinarySearchFunc(caps, id, func(c *apiv1.Cap, id string) int { return cmp.Compare(c.Id, id) }); ok {
		return caps[i]
	}
	return nil
}

// Between returns what a Register with one digest lacks of one with another, or
// nil if it lacks nothing. It fails unless r has lately been both.
func (r *Register) Between(from, to uint64) (lacking *pb.Records, ok bool) {
	i, j := r.place(from), r.place(to)
	if i < 0 || j < 0 || i >= j {
		return nil, i >= 0 && j >= 0
	}
	for _, s := range r.steps[i:j] {
		lacking = Append(lacking, s.added)
	}
	return lacking, true
}

// LackedBy returns what a Register with that digest may lack of r. That is everything, unless r has lately had the digest.
func (r *Register) LackedBy(digest uint64) *pb.Records {
	if lacking, known := r.Between(digest, r.Digest()); known {
		return lacking
	}
	return r.Records()
}

// place returns how many of its steps r had taken when it had a digest, or -1.
func (r *Register) place(digest uint64) int {
	if r = r.orEmpty(); digest == r.digest {
		return len(r.steps)
	}
	return slices.IndexFunc(r.steps, func(s step) bool { return s.from == digest })
}

// Policy returns the one in force.
func (r *Register) Policy() *apiv1.Policy {
	if policies := r.Policies(); len(policies) > 0 {
		return policies[0]
	}
	return new(apiv1.Policy)
}

// PolicyAt returns the policy with a version, or nil.
func (r *Register) PolicyAt(version uint64) *apiv1.Policy {
	policies := r.Policies()
	if i, found := slices.BinarySearchFunc(policies, version, func(p *apiv1.Policy, v uint64) int { return cmp.Compare(v, p.Version) }); found {
		return policies[i]
	}
	return nil
}

// Overflowed reports whether any record may have left the Register.
func (r *Register) Overflowed() bool {
	r = r.orEmpty()
	bytes := 0
	for _, p := range r.policies[min(len(r.policies), 1):] {
		bytes += proto.Size(p)
	}
	return r.horizon != nil || bytes > maxPastPolicyBytes
}

// Policies returns those that are kept, the one in force first.
func (r *Register) Policies() []*apiv1.Policy { return r.orEmpty().policies }

// Overruled returns the policies that lost to one whose author had not seen them.
// The next policy replaces them too, which settles the matter.
func (r *Register) Overruled() (lost []*apiv1.Policy) {
	replaced := map[uint64]bool{}
	for i, p := range r.Policies() {
		if i > 0 && !replaced[p.Version] {
			lost = append(lost, p)
		}
		for _, version := range p.Replaces {
			replaced[version] = true
		}
	}
	if h := r.orEmpty().horizon; h.GetOverruled() != nil && h.OverruledBy == r.Policy().Version && !replaced[h.Overruled.Version] {
		lost = append(lost, h.Overruled)
	}
	return lost
}

// Conflict tells of the latest policy that was overruled, or returns "". One
// request that reached both regions is no conflict.
func (r *Register) Conflict() string {
	won := r.Policy()
	for _, lost := range r.Overruled() {
		if lost.RequestId != won.RequestId {
			return fmt.Sprintf("policy %d, by %s in %s, has overruled policy %d, by %s in %s, which its author had not seen",
				won.Version, won.SetBy, won.SetIn, lost.Version, lost.SetBy, lost.SetIn)
		}
	}
	return ""
}

// Caps returns those in force at a commit time, or all that are kept if that is zero. The oldest is first.
func (r *Register) Caps(at event.Millis) []*apiv1.Cap {
	caps := slices.DeleteFunc(slices.Clone(r.orEmpty().caps), func(c *apiv1.Cap) bool { return at != 0 && ended(c, at) })
	slices.SortStableFunc(caps, func(a, b *apiv1.Cap) int { return cmp.Compare(a.CommitMs, b.CommitMs) })
	return caps
}

// InForce counts what Caps returns.
func (r *Register) InForce(at event.Millis) (caps int) {
	for _, c := range r.orEmpty().caps {
		if !ended(c, at) {
			caps++
		}
	}
	return caps
}

func ended(c *apiv1.Cap, at event.Millis) bool {
	return c.LiftedMs != 0 || c.UntilMs != 0 && c.UntilMs <= int64(at)
}
