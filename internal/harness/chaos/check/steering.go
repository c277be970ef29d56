package check

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// capDelay is how soon a change binds the zones of the region that took it, whatever their watermarks.
const capDelay = 2 * time.Second

// terms are a rule's numbers, in hundredths.
type terms struct {
	max, step, cushion, deadband, tick, floor int64
	smoothing                                 int64
	formula, label                            string
}

var defaultTerms = terms{max: ceilingPrice, step: maxStep, cushion: cushion, tick: tenth, floor: floorPrice}

func (t terms) own(demand, supply, rides, free, signal int64) int64 {
	target := 100 * (demand + t.cushion) / (supply + t.cushion)
	switch t.formula {
	case record.GapTarget:
		target = floorPrice + (demand-supply)*5/2
	case record.RidesTarget:
		target = floorPrice + rides*5/2
	case record.FreeTarget:
		target = floorPrice + 10*free
	case record.SignalTarget:
		target = floorPrice + 10*signal
	}
	return min(t.onTick(max(target, floorPrice)), t.max)
}

func (t terms) onTick(price int64) int64 { return floorPrice + (price-floorPrice)/t.tick*t.tick }

func (t terms) ownWithin(f findings) bounds[int64] {
	return bounds[int64]{t.own(f.demand.least, f.supply.most, f.rides.least, f.free.least, f.signal.least), t.own(f.demand.most, f.supply.least, f.rides.most, f.free.most, f.signal.most)}
}

// slack is how far from a target a price may rest.
func (t terms) slack(target int64) int64 {
	if target <= t.floor {
		return 0
	}
	return max(t.deadband-1, 0)
}

// A change is a cap, a lifting or a policy, over all the attempts to make it.
type change struct {
	sent     record.Time  // zero if it never was
	ack      *record.Call // nil until there is one
	commitMS int64
	open     [2]bool // by region: an attempt there may have been stored, unanswered
}

func (h *change) note(call *record.Call) {
	h.sent, h.open[call.Region] = cmp.Or(h.sent, call.Start), !Served(call)
	if call.OK() && h.ack == nil {
		h.ack, h.commitMS = call, call.Steer.Answer.CommitMS
	}
}

func (h *change) sentBefore(at record.Time) bool { return h.sent != 0 && h.sent < at }

// limits reports whether a multiplier had to be within an acknowledged change's max. No fault excuses that.
func limits(h *change, call *record.Call, got record.Multiplier) bool {
	if h.ack == nil || got.WatermarkMS >= h.commitMS {
		return h.ack != nil
	}
	return !isStream(call) && got.OwnerRegion == record.Regions[h.ack.Region] && h.ack.End < call.Start.Add(-capDelay)
}

// binds reports whether it also had to be at that change's target. In a fault it may be as late with that as its watermark says.
func (c *Checker) binds(h *change, call *record.Call, got record.Multiplier) bool {
	serving := func(c record.Conditions) bool { return c.Mode != record.Faulty }
	return limits(h, call, got) && (got.WatermarkMS >= h.commitMS || !c.excuses.Grant("target_in_fault", !c.timeline.throughout(call.Start.Add(-capDelay), call.End, serving)))
}

type capState struct {
	record.Cap
	set, lift change
}

type policyState struct {
	change
	version uint64                   // zero until it is acknowledged
	cells   map[string][]*timedTerms // the rules that cover each, in order
}

// steering is what the operators have done.
type steering struct {
	caps     map[string]*capState
	capsOver map[string][]*capState // by cell
	policies []*policyState
	requests map[uint64]*policyState
	steered  map[string]bool    // the cells that any cap or rule has held
	fine     map[string]bool    // those that any may have taken out of whole tenths
	listings [2][2]*record.Call // by region: the last of caps, and of policies
}

func newSteering() steering {
	return steering{caps: map[string]*capState{}, capsOver: map[string][]*capState{}, requests: map[uint64]*policyState{}, steered: map[string]bool{}, fine: map[string]bool{}}
}

func (s *steering) note(call *record.Call) {
	switch steer := call.Steer; {
	case steer.Cap != nil:
		s.noteCap(steer).set.note(call)
	case steer.Policy != nil:
		p := s.notePolicy(steer)
		p.note(call)
		p.version = cmp.Or(p.version, steer.Answer.Version)
	case steer.Lift != "":
		s.capCalled(steer.Lift).lift.note(call)
	}
}

// capCalled makes a cap known. Its lifting may be answered before its setting is.
func (s *steering) capCalled(id string) *capState {
	s.caps[id] = cmp.Or(s.caps[id], new(capState))
	return s.caps[id]
}

func (s *steering) noteCap(steer *record.Steer) *capState {
	k := s.capCalled(steer.Cap.ID)
	if k.ID == "" {
		k.Cap = *steer.Cap
		for _, area := range k.Areas {
			for _, cell := range steer.Holds[area] {
				if record.Covers(k.Product, cell) {
					s.capsOver[cell], s.steered[cell] = append(s.capsOver[cell], k), true
					s.noteFine(cell, k.Max)
				}
			}
		}
	}
	return k
}

func (s *steering) noteFine(cell string, numbers ...float64) {
	if slices.ContainsFunc(numbers, func(n float64) bool { return hundredths(n)%tenth != 0 }) {
		s.fine[cell] = true
	}
}

func (s *steering) notePolicy(steer *record.Steer) *policyState {
	if p := s.requests[steer.Policy.RequestID]; p != nil {
		return p
	}
	p := &policyState{cells: map[string][]*timedTerms{}}
	for _, r := range steer.Policy.Rules {
		t := timedTermsOf(r)
		for _, area := range r.Areas {
			for _, cell := range steer.Holds[area] {
				if record.Covers(r.Product, cell) {
					p.cells[cell], s.steered[cell] = append(p.cells[cell], t), true
					s.noteFine(cell, r.Max, r.Step, r.Tick, r.Min)
				}
			}
		}
	}
	s.policies, s.requests[steer.Policy.RequestID] = append(s.policies, p), p
	return p
}

// moved is how much of a change of price the limit on steps applies to: all but a drop
// to a cap or a max that may have held between two dates.
func (c *Checker) moved(cell string, from, to, afterMS, byMS int64) int64 {
	if to >= from {
		return to - from
	}
	by, heard := record.FromMS(byMS).Add(c.setup.ClockSlack), c.timeline.heardBy(record.FromMS(afterMS))
	binding := func(h *change) bool { return h.ack != nil && h.ack.End < heard }
	if c.timeline.mostClocksOff(heard, by.Add(time.Minute)) {
		by = math.MaxInt64
	}
	start := from
	drop := func(ceiling int64) {
		if ceiling >= to {
			start = min(start, ceiling)
		}
	}
	for _, k := range c.steering.capsOver[cell] {
		if k.set.sentBefore(by) && !binding(&k.lift) && (k.UntilMS == 0 || record.FromMS(k.UntilMS) >= heard) {
			drop(hundredths(k.Max))
		}
	}
	for _, p := range c.steering.allowed(by, binding) {
		for _, t := range p.termsOf(cell) {
			drop(t.max)
		}
	}
	c.excuses.Grant("fall_under_caps", start < from)
	return start - to
}

// termsNamed returns the terms that a publication may mean by its policy_version.
func (s *steering) termsNamed(call *record.Call, got record.Multiplier) (named []terms) {
	if got.PolicyVersion == 0 {
		return []terms{defaultTerms}
	}
	for _, p := range s.policies {
		if p.version == got.PolicyVersion {
			return p.termsFor(got)
		} else if p.open != [2]bool{} && p.sentBefore(call.End) {
			named = append(named, p.termsFor(got)...)
		}
	}
	return named
}

// allowed returns the latest policy that was binding, and all that may have followed it by then.
func (s *steering) allowed(by record.Time, binding func(*change) bool) (allowed []*policyState) {
	var least uint64
	for _, p := range s.policies {
		if p.version > least && binding(&p.change) {
			least = p.version
		}
	}
	if least == 0 {
		allowed = append(allowed, new(policyState))
	}
	for _, p := range s.policies {
		if (p.version >= max(least, 1) || p.open != [2]bool{}) && p.sentBefore(by) {
			allowed = append(allowed, p)
		}
	}
	return allowed
}

// termsAllowed returns those that a multiplier may go by.
func (c *Checker) termsAllowed(call *record.Call, got record.Multiplier, binds func(*change, *record.Call, record.Multiplier) bool) (allowed []terms) {
	for _, p := range c.steering.allowed(call.End, func(h *change) bool { return binds(h, call, got) }) {
		allowed = append(allowed, p.termsOf(got.Cell)...)
	}
	return allowed
}

// ceilings returns the lowest cap that may have held a multiplier, and the lowest that had to, if any.
func (c *Checker) ceilings(call *record.Call, got record.Multiplier) (lowest int64, binding *capState) {
	lowest = ceilingPrice
	for _, k := range c.steering.capsOver[got.Cell] {
		over := k.lift.ack != nil && got.WatermarkMS >= k.lift.commitMS || k.UntilMS != 0 && got.WatermarkMS >= k.UntilMS
		if k.set.sentBefore(call.End) && !over {
			lowest = min(lowest, hundredths(k.Max))
		}
		lasts := k.UntilMS == 0 || call.End.Add(c.setup.ClockSlack).MS() < k.UntilMS && !c.excuses.Grant("clocks_cap_ends", c.timeline.clockOff(k.set.sent, call.End))
		if lasts && !k.lift.sentBefore(call.End) && limits(&k.set, call, got) && (binding == nil || k.Max < binding.Max) {
			binding = k
		}
	}
	return lowest, binding
}

// checkCeilings holds every multiplier to the caps and the policy that bind it.
func (c *Checker) checkCeilings(call *record.Call, got record.Multiplier) {
	if c.checkLabel(call, got); !c.steering.steered[got.Cell] {
		return
	}
	if _, k := c.ceilings(call, got); k != nil {
		if c.verdict.CappedReads++; got.Multiplier > k.Max {
			c.blame(call, CapBroken, "%+v, though %s acknowledged %+v at %v with the commit time %d", got, k.set.ack.Node, k.Cap, k.set.ack.End, k.set.commitMS)
		}
	}
	if allowed := c.termsAllowed(call, got, limits); !slices.ContainsFunc(allowed, func(t terms) bool { return hundredths(got.Multiplier) <= t.max }) {
		c.blame(call, PolicyBroken, "%+v, though the policies that it may go by have %+v", got, allowed)
	}
}

// followsTerms reports whether a publication is a step toward the target, or a drop to the ceiling, by what it names.
func (c *Checker) followsTerms(call *record.Call, got record.Multiplier) bool {
	value, previous := hundredths(got.Multiplier), hundredths(got.Previous)
	return slices.ContainsFunc(c.steering.termsNamed(call, got), func(t terms) bool {
		goal, consistent := c.targetOf(got, t)
		if got.Cap != "" {
			k := c.steering.caps[got.Cap]
			if !slices.Contains(c.steering.capsOver[got.Cell], k) || !k.set.sentBefore(call.End) || value != hundredths(k.Max) {
				return false
			}
			t.max = min(t.max, value)
		}
		goal = min(goal, t.max)
		stepped := min(previous, goal) <= value && value <= max(previous, goal) && distance(value, previous) <= t.step &&
			(distance(goal, previous) > t.slack(goal) || value <= t.floor && previous < value)
		return consistent && t.label == publishedLabel(got) && value <= t.max && (stepped || value == t.max && previous > value)
	})
}

// targets bounds what a price that was found still right, from from on, can be.
func (c *Checker) targets(call *record.Call, got record.Multiplier, v vantage, from record.Time) (least, most int64) {
	ceiling, _ := c.ceilings(call, got)
	least = ceiling
	f, allowed := c.inputs(got, v, from, call.End), c.termsAllowed(call, got, c.binds)
	var around bounds[int64]
	if slices.ContainsFunc(allowed, func(t terms) bool { return t.smoothing != 0 }) {
		around = c.neighbours(got, v, from, call.End)
	}
	for _, t := range allowed {
		own := t.ownWithin(f)
		low, high := min(ceiling, t.blend(own.least, around.least)), t.blend(own.most, around.most)
		least, most = min(least, max(low-t.slack(low), min(t.floor, low))), max(most, high+t.slack(high))
	}
	return least, most
}

func (c *Checker) checkSteer(call *record.Call) {
	steer := call.Steer
	switch {
	case !call.OK():
	case steer.Final == nil:
		c.verdict.Steers++
	case steer.Final.Policies == nil:
		c.checkListing(call, &c.steering.listings[call.Region][0], c.steering.listings[1-call.Region][0])
	default:
		c.checkListing(call, &c.steering.listings[call.Region][1], c.steering.listings[1-call.Region][1])
	}
}

func (c *Checker) checkListing(call *record.Call, own **record.Call, twin *record.Call) {
	for _, other := range []*record.Call{*own, twin} {
		if other != nil && !reflect.DeepEqual(other.Steer.Final, call.Steer.Final) {
			c.blame(call, SteeringDiverged, "it ends with %+v, and %s with %+v", *call.Steer.Final, other.Node, *other.Steer.Final)
		}
	}
	*own = call
}

// checkSteeringKept requires each region to end with every change that was acknowledged, and the highest policy in force.
func (c *Checker) checkSteeringKept() {
	for region, calls := range c.steering.listings {
		var caps []record.Cap
		var policies []record.Policy
		if calls[0] != nil {
			caps = calls[0].Steer.Final.Caps
		}
		if calls[1] != nil {
			policies = calls[1].Steer.Final.Policies
		}
		for id, k := range c.steering.caps {
			i := slices.IndexFunc(caps, func(listed record.Cap) bool { return listed.ID == id })
			if i < 0 && k.set.ack != nil || i >= 0 && (caps[i].LiftedMS == 0 && k.lift.ack != nil || caps[i].LiftedMS != 0 && k.lift.sent == 0) {
				c.fail(SteeringLost, "%s ends without %+v, or is wrong about whether it was lifted", record.Regions[region], k.Cap)
			}
		}
		for _, p := range c.steering.policies {
			listed := slices.ContainsFunc(policies, func(listed record.Policy) bool { return listed.Version == p.version })
			if p.ack != nil && (!listed || policies[0].Version < p.version) {
				c.fail(SteeringLost, "%s ends without policy %d, or with a lower one in force", record.Regions[region], p.version)
			}
		}
	}
}
