package register

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/formula"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	maxReasonBytes = 1000
	// maxTargets bounds the time for which compiling a policy holds up each node's feed.
	maxTargets = 16
	// maxRules bounds a policy's memory, since a rule that takes two bytes of a request takes hundreds once it is parsed.
	maxRules = 10_000
	// maxFloored bounds the prices that a policy makes with no event, for each product.
	maxFloored = 100_000
)

// CapID writes the ID of a cap, or "" for none.
func CapID(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", id)
}

// ParseCapID reads what CapID wrote.
func ParseCapID(text string) (uint64, error) {
	id, _ := strconv.ParseUint(text, 16, 64)
	if id == 0 || CapID(id) != text {
		return 0, fmt.Errorf("id: %.32q is not that of a cap, which has 16 hex digits in lower case", text)
	}
	return id, nil
}

// Check refuses a request that is wrong whatever the register holds.
func Check(request *pb.Request, cluster *rule.Cluster) error {
	return check(request, cluster, formula.Compile, true)
}

// Screen is Check for the log's leader, which has no time to compile a target or to count cells. The node that took the request has done that.
func Screen(request *pb.Request, cluster *rule.Cluster) error {
	return check(request, cluster, func(string, bool, ...event.SignalSpec) (*rule.Formula, error) { return new(rule.Formula), nil }, false)
}

type compiler func(text string, freeDrivers bool, signals ...event.SignalSpec) (*rule.Formula, error)

func check(request *pb.Request, cluster *rule.Cluster, compile compiler, thorough bool) (err error) {
	switch call := request.GetCall().(type) {
	case *pb.Request_SetCap:
		in := call.SetCap
		_, err = parseCap(&apiv1.Cap{Id: in.GetId(), Max: in.GetMax(), Areas: in.GetAreas(), Product: in.GetProduct()}, cluster)
	case *pb.Request_LiftCap:
		_, err = ParseCapID(call.LiftCap.GetId())
	case *pb.Request_PutPolicy:
		if rules := call.PutPolicy.GetRules(); weighRules(rules) > maxRules {
			err = fmt.Errorf("rules: a policy may have %d, counting arms, each of which may have many areas", maxRules)
		} else if clauses, invalid := parseRules(rules, cluster, compile); invalid != nil {
			err = invalid
		} else if thorough {
			err = cmp.Or(checkFloors(clauses, cluster), checkSmoothing(rules, cluster))
		}
	}
	if len(cmp.Or(request.GetSetCap().GetReason(), request.GetLiftCap().GetReason(), request.GetPutPolicy().GetReason())) > maxReasonBytes {
		err = fmt.Errorf("reason: it may have %d bytes at most", maxReasonBytes)
	}
	if err == nil { // a request from the leader's own node has never been marshalled, and its entry must be
		_, err = proto.Marshal(request)
	}
	if err != nil {
		return &refusal.Error{Reason: refusal.Invalid, Message: err.Error(), Cause: err}
	}
	return nil
}

func checkFloors(clauses []rule.Clause, cluster *rule.Cluster) error {
	floors, cells := rule.FloorsOf(clauses, cluster), 0
	if floors == nil {
		return nil
	}
	for range floors.Area.Cells {
		if cells++; cells > maxFloored {
			return fmt.Errorf("rules: the areas of those with a min may hold %d cells in all: use smaller areas", maxFloored)
		}
	}
	return nil
}

func parseCap(in *apiv1.Cap, cluster *rule.Cluster) (c rule.Cap, err error) {
	if c.Max, err = rule.HundredthsOf(in.Max); err != nil {
		return c, fmt.Errorf("max: %w", err)
	} else if c.Max < rule.Par {
		return c, errors.New("max: it is needed, and must be at least 1.0, which turns surge off")
	}
	if c.ID, err = ParseCapID(in.Id); err == nil {
		c.Scope, err = parseScope(in.Areas, in.Product, cluster)
	}
	return c, err
}

func parseRules(in []*apiv1.Rule, cluster *rule.Cluster, compile compiler) (clauses []rule.Clause, err error) {
	compiled := targets{}
	parse := func(r *apiv1.Rule) (c rule.Clause, err error) {
		if c.Rule, err = parseTerms(r, cluster); err == nil && r.Target != nil {
			c.Formula, err = compiled.formula(*r.Target, cluster, compile)
		}
		return c, err
	}
	for i, r := range in {
		if clauses, err = appendClauses(clauses, r, cluster, parse); err != nil {
			return nil, fmt.Errorf("rules[%d].%w", i, err)
		}
	}
	return clauses, nil
}

// targets holds one policy's formulas, by their text.
type targets map[string]*rule.Formula

func (t targets) formula(text string, cluster *rule.Cluster, compile compiler) (_ *rule.Formula, err error) {
	if t[text] != nil {
		return t[text], nil
	} else if len(t) == maxTargets {
		return nil, fmt.Errorf("target: it costs too much: a policy may have %d different ones, which any number of rules may share", maxTargets)
	}
	if t[text], err = compile(text, cluster.PingLife != 0, cluster.Signals...); err != nil {
		return nil, fmt.Errorf("target: %w", err)
	}
	return t[text], nil
}

func parseTerms(in *apiv1.Rule, cluster *rule.Cluster) (c rule.Rule, err error) {
	c = cluster.Price
	if err = cmp.Or(setPrice(&c.Max, "max", in.Max), setPrice(&c.Min, "min", in.Min), setPrice(&c.Step, "step", in.Step),
		setPrice(&c.Tick, "tick", in.Tick), setPrice(&c.Deadband, "deadband", in.Deadband)); err != nil {
		return c, err
	}
	if in.Min != nil && c.Min < rule.Par {
		return c, fmt.Errorf("min is %v: it must be at least %v, which is no floor", c.Min, rule.Par)
	} else if c.Min > rule.Par && len(in.Areas) == 0 {
		return c, errors.New("min: a floor needs areas, since it prices every cell in them")
	}
	c.Smoothing = in.GetSmoothing()
	if in.Cushion != nil {
		c.Cushion = uint64(*in.Cushion)
	}
	if n := len(in.Weights); n != 0 && n != len(c.Weights) {
		return c, fmt.Errorf("weights: give %d, one for each window, or none", len(c.Weights))
	}
	for i, w := range in.Weights {
		c.Weights[i] = uint64(w)
	}
	c.Label = in.GetLabel()
	return c, cmp.Or(c.Validate(), checkLabel(c.Label))
}

// setPrice leaves a number as it is unless the field is given.
func setPrice(number *rule.Hundredths, field string, given *float64) (err error) {
	if given == nil {
		return nil
	} else if *number, err = rule.HundredthsOf(*given); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}

func parseScope(areas []string, name string, cluster *rule.Cluster) (s rule.Scope, err error) {
	if name != "" {
		product, err := cluster.Products.Find(name)
		if err != nil {
			return s, fmt.Errorf("product: %w", err)
		}
		s.Product = &product
	}
	s.Areas, err = parseAreas(areas, cluster)
	return s, err
}

func parseAreas(in []string, cluster *rule.Cluster) (areas []event.Cell, _ error) {
	for i, text := range in {
		area, err := event.ParseCell(text)
		if err != nil {
			return nil, fmt.Errorf("areas[%d]: %w", i, err)
		} else if area.Resolution() > cluster.Resolution {
			return nil, fmt.Errorf("areas[%d]: %v is finer than the cluster's cells, of resolution %d: try %v", i, area, cluster.Resolution, area.Parent(cluster.Resolution))
		}
		areas = append(areas, area)
	}
	return areas, nil
}

// bookBy indexes the policy and the caps that are in force at a commit time.
func (r *Register) bookBy(at event.Millis, cluster *rule.Cluster, compile compiler) (*rule.Book, error) {
	inForce := r.Caps(at)
	book, err := index(r.Policy(), ofDeclaredProducts(inForce, cluster), cluster, compile)
	if err == nil {
		book.LostProducts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lostProducts(inForce, cluster), lostProducts(r.Policy().Rules, cluster)))))
		book.Past, book.Recall = r.past(), func(version uint64) *rule.Book { return r.recall(version, cluster) }
	}
	return book, err
}

// recall indexes a policy that is kept, or for any other version the default.
func (r *Register) recall(version uint64, cluster *rule.Cluster) *rule.Book {
	policy := new(apiv1.Policy)
	if i := slices.IndexFunc(r.Policies(), func(p *apiv1.Policy) bool { return p.Version == version }); i >= 0 {
		policy = r.policies[i]
	}
	book, _ := Stored(policy, cluster)
	return book
}

// past goes back to the beginning, unless there are many policies or mergePolicies may have dropped some.
func (r *Register) past() (past rule.Past) {
	const most = 64
	bytes := 0
	for i, p := range r.Policies() {
		past = append(past, rule.Succession{Version: p.Version, Commit: event.Millis(p.CommitMs)})
		if i > 0 {
			bytes += proto.Size(p)
		}
		if i == most || bytes > maxPastPolicyBytes {
			return past
		}
	}
	if r.orEmpty().horizon.GetFirstPolicy() != 0 {
		return past
	}
	return append(past, rule.Succession{})
}

// Book indexes a policy and some caps, or names the first mistake in them.
func Book(in *apiv1.Policy, inForce []*apiv1.Cap, cluster *rule.Cluster) (*rule.Book, error) {
	if err := Check(&pb.Request{Call: &pb.Request_PutPolicy{PutPolicy: &apiv1.PutPolicyRequest{Rules: in.Rules}}}, cluster); err != nil {
		return nil, err
	}
	return index(in, inForce, cluster, formula.CompileStored)
}

// Stored indexes a policy that the cluster has taken, without caps.
func Stored(in *apiv1.Policy, cluster *rule.Cluster) (*rule.Book, error) {
	return index(in, nil, cluster, compileOrFail)
}

// index doesn't hold a policy to the limits of Check, since an earlier release may have stored it.
func index(in *apiv1.Policy, inForce []*apiv1.Cap, cluster *rule.Cluster, compile compiler) (_ *rule.Book, err error) {
	policy := rule.Policy{Version: in.Version}
	if policy.Clauses, err = parseRules(ofDeclaredProducts(in.Rules, cluster), cluster, compile); err != nil {
		return nil, err
	}
	policy.Floors = rule.FloorsOf(policy.Clauses, cluster)
	caps := make([]rule.Cap, len(inForce))
	for i, c := range inForce {
		if caps[i], err = parseCap(c, cluster); err != nil {
			return nil, err
		}
	}
	return rule.NewBook(cluster.Price, policy, caps), nil
}

func lostProducts[T interface{ GetProduct() string }](all []T, cluster *rule.Cluster) (names []string) {
	for _, scoped := range all {
		if _, err := cluster.Products.Find(scoped.GetProduct()); err != nil {
			names = append(names, scoped.GetProduct())
		}
	}
	return names
}
