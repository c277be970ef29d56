package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// Only so many zones get caps and rules. The others hold the default rule to its strictest checks.
const steeredZones = zoneCount / 2

// steer is one region's operator, who makes a change every few seconds until working ends.
// A change is repeated until it is answered, or ctx ends.
func (l *Load) steer(ctx, working context.Context, region int, random *rand.Rand) {
	for Sleep(working, time.Second+upTo(random, 4*time.Second)) {
		var known struct {
			Caps    []record.Cap
			Version uint64 `json:"version,string"`
		}
		url := l.pickNode(random, region).URL
		if l.Ask(working, url+"/v1/caps", nil, &known) != nil || l.Ask(working, url+"/v1/policy", nil, &known) != nil {
			continue
		}
		steer := record.Steer{Holds: map[string][]string{}}
		switch draw := random.IntN(10); {
		case draw < 3:
			steer.Policy = &record.Policy{RequestID: random.Uint64() | 1, IfVersion: &known.Version, Rules: l.drawRules(random, steer.Holds)}
			l.addRicherRules(steer.Policy, steer.Holds)
			l.addSmoothing(steer.Policy, steer.Holds)
			l.addFreeDrivers(steer.Policy, steer.Holds)
			l.addSignalRule(steer.Policy, steer.Holds)
			addHundredths(steer.Policy)
			addFloors(steer.Policy)
			addExperiments(steer.Policy)
		case len(known.Caps) > random.IntN(5):
			steer.Lift = pick(random, known.Caps).ID
		default:
			steer.Cap = l.drawCap(random, steer.Holds)
		}
		call := l.steerIn(ctx, random, region, 0, steer)
		for !check.Served(call) && Sleep(ctx, retryPause) {
			call = l.steerIn(ctx, random, region, call.Since, steer)
		}
	}
}

func (l *Load) drawCap(random *rand.Rand, holds map[string][]string) *record.Cap {
	id := random.Uint64() | 1
	c := &record.Cap{ID: fmt.Sprintf("%016x", id), Product: l.drawProduct(id), Max: pick(random, []float64{1, 1, 1.2, 1.5, 2.3}), Areas: l.drawAreas(random, holds)}
	if id>>32%4 == 0 {
		c.Max = []float64{1.01, 1.25, 1.99}[id>>40%3]
	}
	if random.IntN(3) == 0 {
		c.UntilMS = record.Now().Add(2*time.Second + upTo(random, 20*time.Second)).MS()
	}
	return c
}

func (l *Load) drawRules(random *rand.Rand, holds map[string][]string) (rules []record.Rule) {
	for range random.IntN(5) {
		rules = append(rules, record.Rule{Areas: l.drawAreas(random, holds), Max: pick(random, []float64{0, 1.3, 2, 3.5}),
			Step: pick(random, []float64{0, 0.1, 0.3}), Cushion: pick(random, []int64{0, 0, 5, 200})})
	}
	return rules
}

// addRicherRules appends some with a target or a deadband. They draw on randomness of their own, so as to shift no other draw.
func (l *Load) addRicherRules(policy *record.Policy, holds map[string][]string) {
	random := rand.New(rand.NewPCG(policy.RequestID, 0))
	for range random.IntN(4) {
		policy.Rules = append(policy.Rules, record.Rule{Areas: l.drawAreas(random, holds),
			Target: pick(random, []string{"", record.GapTarget, record.RidesTarget}), Deadband: pick(random, []float64{0, 0.2, 0.4})})
	}
	if l.FreeDrivers && random.IntN(2) == 0 {
		policy.Rules = slices.Insert(policy.Rules, 0, record.Rule{Areas: l.drawAreas(random, holds), Target: record.FreeTarget})
	}
	for i := range policy.Rules {
		policy.Rules[i].Product = l.drawProduct(policy.RequestID + uint64(i))
	}
}

// addSmoothing gives it to some of the richer rules. The first zone has the same in every policy,
// or its targets would be withdrawn and announced so often that a lost one would never show.
func (l *Load) addSmoothing(policy *record.Policy, holds map[string][]string) {
	random, weights := rand.New(rand.NewPCG(policy.RequestID, 1)), []float64{0.25, 0.45, 0.7, 1}
	for i := range policy.Rules {
		if r := &policy.Rules[i]; (r.Target != "" || r.Deadband != 0) && random.IntN(2) == 0 {
			r.Smoothing = pick(random, weights)
		}
		if r := &policy.Rules[i]; r.Target == record.FreeTarget && r.Smoothing != 0 {
			r.Deadband = 0.3
		}
	}
	zone := l.city.zones[0]
	policy.Rules, holds[zone.Name] = slices.Insert(policy.Rules, 0, record.Rule{Areas: []string{zone.Name}, Smoothing: weights[l.Seed/2%4]}), zone.Cells
}

// addFreeDrivers has every policy price the last zone by them alone. A drawn rule seldom lasts long enough to show a change that was missed.
func (l *Load) addFreeDrivers(policy *record.Policy, holds map[string][]string) {
	if zone := l.city.zones[zoneCount-1]; l.FreeDrivers {
		policy.Rules, holds[zone.Name] = append(policy.Rules, record.Rule{Areas: []string{zone.Name}, Target: record.FreeTarget}), zone.Cells
	}
}

// addHundredths gives some rules a tick, and other numbers that are not whole tenths.
func addHundredths(policy *record.Policy) {
	random := rand.New(rand.NewPCG(policy.RequestID, 6))
	for i := range policy.Rules {
		if r := &policy.Rules[i]; random.IntN(3) == 0 {
			r.Tick = pick(random, []float64{0, 0.01, 0.05, 0.25})
			r.Max = pick(random, []float64{r.Max, r.Max, 1.25, 2.77})
			r.Step = pick(random, []float64{r.Step, r.Step, 0.25, 0.37})
		}
	}
}

// addFloors gives one to some of the rules whose areas have few cells.
func addFloors(policy *record.Policy) {
	random := rand.New(rand.NewPCG(policy.RequestID, 7))
	wide := func(area string) bool { return h3.Cell(h3.IndexFromString(area)).Resolution() < 7 }
	for i := range policy.Rules {
		if r := &policy.Rules[i]; !slices.ContainsFunc(r.Areas, wide) && random.IntN(2) == 0 {
			r.Min = min(pick(random, []float64{1.1, 1.25, 2}), cmp.Or(r.Max, 5))
		}
	}
}

// addExperiments gives some rules a label or a switchback, and puts a copy with another max before some for a few seconds.
// No two policies share a label.
func addExperiments(policy *record.Policy) {
	random, rules := rand.New(rand.NewPCG(policy.RequestID, 8)), []record.Rule(nil)
	for i, r := range policy.Rules {
		label := fmt.Sprintf("%x.%d", policy.RequestID>>40, i)
		if random.IntN(6) == 0 {
			brief, from := r, record.Now().Add(upTo(random, 4*time.Second))
			brief.Label, brief.Max = label+" for now", max(r.Min, pick(random, []float64{1, 1.4, 3}))
			brief.FromMS, brief.UntilMS = from.MS(), from.Add(time.Second+upTo(random, 6*time.Second)).MS()
			rules = append(rules, brief)
		}
		switch random.IntN(6) {
		case 0:
			r.Label = label
		case 1:
			r.Switchback = &record.Switchback{EveryMS: pick(random, []int64{2000, 3100, 5000}), Seed: random.Uint64(),
				Arms: []record.Arm{{Label: label + " control"}, {Label: label + " gentle", Max: max(r.Min, 1.2)}}}
		}
		rules = append(rules, r)
	}
	policy.Rules = rules
}

// drawAreas returns a few, from a whole zone down to one cell, and notes which cells they hold.
func (l *Load) drawAreas(random *rand.Rand, holds map[string][]string) (areas []string) {
	parent := func(name string, resolution int) string {
		cell, _ := record.Split(name)
		return h3.Cell(h3.IndexFromString(cell)).Parent(resolution).String()
	}
	for range 1 + random.IntN(3) {
		cells, resolution := pick(random, l.city.zones[:steeredZones]).Cells, pick(random, []int{3, 5, 7, 8, 8, 9})
		area := parent(pick(random, cells), resolution)
		areas, holds[area] = append(areas, area), nil
		for _, cell := range cells {
			if parent(cell, resolution) == area {
				holds[area] = append(holds[area], cell)
			}
		}
	}
	return areas
}

// steerIn makes one attempt. Like a send, it goes to the other region if this one is about to be lost.
func (l *Load) steerIn(ctx context.Context, random *rand.Rand, region int, since record.Time, steer record.Steer) *record.Call {
	region = l.enterGate(region)
	defer l.gates[region].RUnlock()
	call, node := &record.Call{Since: since, Steer: &steer}, l.pickNode(random, region)
	switch {
	case steer.Cap != nil:
		l.call(ctx, node, call, "/v1/caps", steer.Cap, &steer.Answer)
	case steer.Policy != nil:
		l.call(ctx, node, call, "/v1/policy", verb{http.MethodPut, steer.Policy}, &steer.Answer)
	default:
		l.call(ctx, node, call, "/v1/caps/"+steer.Lift, verb{http.MethodDelete, struct{}{}}, &steer.Answer)
	}
	return call
}

// listFinal asks every node for all the caps and policies that its region keeps.
func (l *Load) listFinal(ctx context.Context) {
	for _, node := range l.Nodes() {
		for _, path := range []string{"/v1/caps?all=true", "/v1/policy/versions"} {
			listing := new(record.Listing)
			l.call(ctx, node, &record.Call{Steer: &record.Steer{Final: listing}}, path, nil, listing)
		}
	}
}
