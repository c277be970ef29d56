package register

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The caps in force may take this much room. Those that have ended get as much
// again, and twice that while the twin is out of touch and none may be forgotten.
const maxCapBytes = 1 << 20

// Stamp places an amendment in the log of the region that makes it.
type Stamp struct {
	Region event.Region
	Commit event.Millis
	// Settled is a time up to which the Register has every change of both regions.
	Settled event.Millis
	// ArchiveBytes is what Archivist.Bytes returns.
	ArchiveBytes int
}

// Amend carries out a request that has passed Check. One that it has carried out
// before gets the same reply again, and changes nothing.
func (r *Register) Amend(request *pb.Request, at Stamp) (*Register, *pb.Reply) {
	var reply pb.Reply
	var refused *refusal.Error
	switch call := request.Call.(type) {
	case *pb.Request_SetCap:
		r = r.forgetEnded(at)
		reply.Cap, refused = r.setCap(call.SetCap, request.By, at)
	case *pb.Request_LiftCap:
		r, reply.Cap, refused = r.liftCap(call.LiftCap.Id, request.By, at)
	case *pb.Request_PutPolicy:
		reply.Policy, refused = r.putPolicy(call.PutPolicy, request.By, at)
	}
	switch {
	case refused != nil:
		return r, &pb.Reply{Reason: string(refused.Reason), Message: refused.Message}
	case reply.Cap != nil:
		r = r.Apply(&pb.Records{Caps: []*apiv1.Cap{reply.Cap}})
	case reply.Policy != nil:
		r = r.Apply(&pb.Records{Policies: []*apiv1.Policy{reply.Policy}}).forgetPolicies(at)
	}
	return r, &reply
}

// Unheard reports whether a request names a cap or a policy that r doesn't know, and the twin may.
func (r *Register) Unheard(request *pb.Request) bool {
	lift := request.GetLiftCap()
	return lift != nil && r.capByID(lift.Id) == nil || request.GetPutPolicy().GetIfVersion() > r.Policy().Version
}

func (r *Register) setCap(in *apiv1.SetCapRequest, by string, at Stamp) (*apiv1.Cap, *refusal.Error) {
	c := &apiv1.Cap{Id: in.Id, Max: in.Max, Areas: in.Areas, Product: in.Product, UntilMs: in.UntilMs, Reason: in.Reason,
		CommitMs: int64(at.Commit), SetBy: by, SetIn: at.Region.String()}
	if old := r.capByID(in.Id); old != nil {
		if !sameTerms(old, c) {
			old = r.capByID(alias(in.Id, c))
		}
		if old == nil {
			return nil, refusal.New(refusal.Conflict, "id: another cap is called %s; leave the id out, or draw a new one", in.Id)
		}
		return old, nil
	}
	switch inForce, past := r.capBytes(at.Commit); {
	case ended(c, at.Commit):
		return nil, refusal.New(refusal.Invalid, "until_ms: %s has passed; give a Unix time in milliseconds, or leave it out",
			time.UnixMilli(c.UntilMs).UTC().Format(time.RFC3339))
	case inForce+proto.Size(c) > maxCapBytes:
		return nil, refusal.New(refusal.TooLarge, "the caps in force may take %d MiB in all: lift some, or use fewer and coarser areas", maxCapBytes>>20)
	case past > 2*maxCapBytes:
		return nil, refusal.New(refusal.TooLarge, "too many caps have ended since the other region was last heard from: restore the link, or lower max in the policy instead")
	}
	return c, nil
}

func (r *Register) capBytes(at event.Millis) (inForce, past int) {
	for _, c := range r.orEmpty().caps {
		if ended(c, at) {
			past += proto.Size(c)
		} else {
			inForce += proto.Size(c)
		}
	}
	return inForce, past
}

// forgetEnded drops the older half of the caps that have ended, once they take too much room.
// Merely deleting a lifted cap would let a twin that has missed the lifting bring it back.
func (r *Register) forgetEnded(at Stamp) *Register {
	_, past := r.capBytes(at.Commit)
	if past <= maxCapBytes {
		return r
	}
	h := &pb.Horizon{Kept: map[string]int64{}}
	for _, c := range r.Caps(0) {
		if c.CommitMs > int64(at.Settled) || past <= maxCapBytes/2 && c.CommitMs >= h.Before {
			break
		}
		if h.Before = c.CommitMs + 1; ended(c, at.Commit) {
			past -= proto.Size(c)
		} else {
			h.Kept[c.Id] = c.CommitMs
		}
	}
	return r.Apply(&pb.Records{Horizon: h})
}

// forgetPolicies drops the earliest policies once they have too many rules, but never the one before that in force.
// It goes by a record, and not by a rule of mergePolicies, so that every release replays a log to the same digest.
func (r *Register) forgetPolicies(at Stamp) *Register {
	for i, rules := 1, 0; i < len(r.policies)-1; i++ {
		if rules += weighRules(r.policies[i].Rules); rules > maxPastRules {
			return r.Apply(&pb.Records{Horizon: &pb.Horizon{FirstPolicy: r.policies[i].Version}})
		}
	}
	return r
}

// liftCap lifts every cap that was given an ID, and returns the one that was lifted last.
func (r *Register) liftCap(id, by string, at Stamp) (*Register, *apiv1.Cap, *refusal.Error) {
	caps := r.CapsCalled(id)
	if len(caps) == 0 {
		return r, nil, refusal.New(refusal.Invalid, "id: %s knows no cap %s; one that was set across a cut can be lifted only where it was set", at.Region, id)
	}
	for i, c := range caps {
		if c.LiftedMs == 0 {
			caps[i] = proto.CloneOf(c)
			caps[i].LiftedMs, caps[i].LiftedBy, caps[i].LiftedIn = int64(at.Commit), by, at.Region.String()
		}
	}
	return r.Apply(&pb.Records{Caps: caps}), slices.MaxFunc(caps, func(a, b *apiv1.Cap) int { return cmp.Compare(a.LiftedMs, b.LiftedMs) }), nil
}

func (r *Register) putPolicy(in *apiv1.PutPolicyRequest, by string, at Stamp) (*apiv1.Policy, *refusal.Error) {
	if i := slices.IndexFunc(r.Policies(), func(p *apiv1.Policy) bool { return p.RequestId == in.RequestId }); i >= 0 {
		if old := r.policies[i]; sameRules(old.Rules, in.Rules) {
			return old, nil
		}
		return nil, refusal.New(refusal.Conflict, "request_id: it has been used for other rules; leave it out, or draw a new one")
	}
	current := r.Policy()
	if in.IfVersion != nil && *in.IfVersion != current.Version {
		return nil, refusal.New(refusal.Conflict, "if_version: the policy is at version %d in %s, not %d; read it again, and make your change to that", current.Version, at.Region, *in.IfVersion)
	}
	if in.ExpiresMs != 0 && int64(at.Commit) >= in.ExpiresMs {
		return nil, ErrExpired
	}
	if at.ArchiveBytes >= fullArchiveBytes && proto.Size(&apiv1.Policy{Rules: in.Rules}) > smallPolicyBytes {
		return nil, archiveFull(at)
	}
	// Going by the time makes the later of two concurrent policies win, and uses no
	// number again after a region has lost entries. The last bit is the region.
	version := 2*max(uint64(at.Commit), current.Version/2+1) + uint64(at.Region)
	p := &apiv1.Policy{Version: version, Rules: in.Rules, CommitMs: int64(commitOf(in.Rules, current, at.Commit)), SetBy: by, SetIn: at.Region.String(),
		Replaces: []uint64{current.Version}, RequestId: in.RequestId, Reason: in.Reason}
	for _, lost := range r.Overruled() {
		p.Replaces = append(p.Replaces, lost.Version)
	}
	return p, nil
}

// ErrExpired refuses a change that was not begun in time.
var ErrExpired = refusal.New(refusal.Unavailable, "expires_ms: that time passed before the change was begun; send it again with a later one")

func sameRules(a, b []*apiv1.Rule) bool {
	return proto.Equal(&apiv1.Policy{Rules: a}, &apiv1.Policy{Rules: b})
}

func archiveFull(at Stamp) *refusal.Error {
	return refusal.New(refusal.TooLarge, "the earlier policies and caps that kept prices may name take %d MiB, which is the limit; room returns as those prices "+
		"leave the history, which needs both regions. Until then, set a cap or put a policy of at most %d KiB", at.ArchiveBytes>>20, smallPolicyBytes>>10)
}

// commitOf returns the commit time of a policy that is stored now. From then on a watermark vouches for it, and a cell that it
// first smooths can't obey until its neighbours have heard of it too. So a policy that may do that is given a head start.
func commitOf(rules []*apiv1.Rule, current *apiv1.Policy, now event.Millis) event.Millis {
	switch {
	case BeginsSmoothing(rules, current):
		return now + timing.HeadStart
	case slices.ContainsFunc(rules, smooths): // it shares what is left of that one's
		return min(max(now, event.Millis(current.CommitMs)), now+timing.HeadStart)
	}
	return now
}

func smooths(r *apiv1.Rule) bool { return r.GetSmoothing() != 0 }

// BeginsSmoothing reports whether some rules may smooth a cell that a policy doesn't.
func BeginsSmoothing(rules []*apiv1.Rule, current *apiv1.Policy) bool {
	alike := func(a, b *apiv1.Rule) bool {
		return smooths(a) == smooths(b) && Bounded(a) == Bounded(b) && a.GetProduct() == b.GetProduct() && slices.Equal(a.GetAreas(), b.GetAreas())
	}
	return slices.ContainsFunc(rules, smooths) && !slices.EqualFunc(rules, current.GetRules(), alike)
}
