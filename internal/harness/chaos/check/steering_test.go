package check

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// A steeredStory goes on from where the park has settled at 5.0. The east caps it
// at 1.5 and lifts that, and then the west puts a policy whose max is 2.0.
type steeredStory struct {
	*story
	set, lift, put           *record.Call
	capped, climbing, topped *record.Call
	listings                 [2][2]*record.Listing
}

func (s *story) steer(region int, ms int64, steer record.Steer) *record.Call {
	steer.Holds, steer.Answer.CommitMS = map[string][]string{"city": {park}}, t0+ms+5
	return s.call(region, ms, ms+10, record.Call{Steer: &steer})
}

func newSteeredStory() *steeredStory {
	s := &steeredStory{story: newStory()}
	storm := record.Cap{ID: "storm", Max: 1.5, Areas: []string{"city"}}
	policy := record.Policy{RequestID: 1, Rules: []record.Rule{{Areas: storm.Areas, Max: 2, Step: 0.3}}}
	s.set = s.steer(east, 13_000, record.Steer{Cap: &storm})
	s.capped = s.readPrice(east, 15_500, 3, 9, 15, 13_250)
	priceOf(s.capped).Previous, priceOf(s.capped).Cap = 5, storm.ID
	s.put = s.steer(west, 16_000, record.Steer{Policy: &policy})
	s.put.Steer.Answer.Version = 7
	s.lift = s.steer(east, 17_000, record.Steer{Lift: storm.ID})
	s.climbing, s.topped = s.readPrice(east, 17_500, 3, 10, 18, 17_250), s.readPrice(east, 19_900, 3, 11, 20, 18_250)
	priceOf(s.climbing).Previous, priceOf(s.topped).Previous = 1.5, 1.8
	priceOf(s.climbing).PolicyVersion, priceOf(s.topped).PolicyVersion = 7, 7
	for region := range s.listings {
		s.listings[region] = [2]*record.Listing{{Caps: []record.Cap{{ID: storm.ID, LiftedMS: 1}}}, {Policies: []record.Policy{{Version: 7}}}}
		for _, listing := range s.listings[region] {
			s.steer(region, 21_000, record.Steer{Final: listing})
		}
	}
	return s
}

// uncapped has the read under the cap give the publication before, with that watermark.
func (s *steeredStory) uncapped(watermarkMS int64) {
	*priceOf(s.capped) = *priceOf(s.settled)
	priceOf(s.capped).WatermarkMS, priceOf(s.capped).Partial = t0+watermarkMS, watermarkMS < 13_500
}

// restAtClimbing leaves the price at 1.8, short of its target of 2.0.
func (s *steeredStory) restAtClimbing() {
	watermark := priceOf(s.topped).WatermarkMS
	*priceOf(s.topped) = *priceOf(s.climbing)
	priceOf(s.topped).WatermarkMS = watermark
}

// smoothed leaves the price at 1.8, which is its target if a fifth of that comes from neighbours at 1.0.
func (s *steeredStory) smoothed(neighbours float64) {
	s.put.Steer.Policy.Rules[0].Smoothing = 0.2
	priceOf(s.climbing).Inputs = record.Inputs{OwnTarget: 2, NeighboursTarget: neighbours}
	s.restAtClimbing()
}

func TestOnlyADropToACeilingOfItsTimeIsFreeOfTheLimitOnSteps(t *testing.T) {
	c := New(func(Violation) {})
	c.timeline = timeline{{At: record.FromMS(t0), Mode: record.Calm}}
	s := newSteeredStory()
	c.steering.note(s.set)
	c.steering.note(s.lift)
	for _, fall := range []struct{ to, atMS, want int64 }{{150, 12_000, 350}, {150, 14_000, 0}, {100, 14_000, 50}, {300, 14_000, 200}, {150, 30_000, 350}} {
		if got := c.moved(park, 500, fall.to, t0+fall.atMS, t0+fall.atMS); got != fall.want {
			t.Errorf("%+v counts as %d hundredths", fall, got)
		}
	}
}

func TestADropMayLackItsNeighboursOnlyBeforeTheyAreHeard(t *testing.T) {
	s, c := newSteeredStory(), New(func(Violation) {})
	s.smoothed(1)
	c.steering.note(s.put)
	rule := c.steering.policies[0].termsOf(park)[0]
	for _, drop := range []struct {
		mode    record.Mode
		afterMS int64
		excused bool
	}{{record.Calm, 1000, true}, {record.Calm, 6000, false}, {record.Faulty, 6000, true}} {
		c.timeline = timeline{{Mode: drop.mode}}
		got := record.Multiplier{Cell: park, Multiplier: float64(rule.max) / 100, Previous: 5, PublishedMS: s.put.End.MS() + drop.afterMS, Inputs: record.Inputs{OwnTarget: 1}}
		if _, consistent := c.targetOf(got, rule); consistent != drop.excused {
			t.Errorf("%+v: got %t", drop, consistent)
		}
	}
}

func TestEachCheckOfCapsAndPolicyCanFail(t *testing.T) {
	for _, test := range []struct {
		name   string
		breaks Rule
		doctor func(*steeredStory)
	}{
		{"untouched", kept, func(*steeredStory) {}},
		{"a watermark passes a cap", CapBroken, func(s *steeredStory) { s.under(record.Conditions{Mode: record.Faulty}); s.uncapped(13_005) }},
		{"a region ignores its own cap in a fault", CapBroken, func(s *steeredStory) { s.under(record.Conditions{Mode: record.Faulty}); s.uncapped(13_004) }},
		{"a watermark stays short of the twin's cap in a fault", kept, func(s *steeredStory) {
			s.under(record.Conditions{Mode: record.Faulty})
			s.set.Region = west
			s.uncapped(13_004)
		}},
		{"a region ignores its own max in a fault", PolicyBroken, func(s *steeredStory) {
			s.under(record.Conditions{Mode: record.Faulty})
			s.put.Region = east
			topped := priceOf(s.topped)
			topped.Multiplier, topped.PolicyVersion, topped.WatermarkMS, topped.Partial = 2.1, 0, t0+15_000, true
		}},
		{"a region ignores its own cap in a cut", CapBroken, func(s *steeredStory) { s.uncapped(13_004) }},
		{"a cap that was never answered holds", kept, func(s *steeredStory) { refuse(s.set, 503, "unavailable") }},
		{"a drop names no cap", PriceStep, func(s *steeredStory) { priceOf(s.capped).Cap = "" }},
		{"a drop names a cap that was never set", PriceStep, func(s *steeredStory) { priceOf(s.capped).Cap = "flood" }},
		{"a lifted cap still holds", PriceStale, func(s *steeredStory) {
			s.drop(s.climbing)
			watermark := priceOf(s.topped).WatermarkMS
			*priceOf(s.topped) = *priceOf(s.capped)
			priceOf(s.topped).WatermarkMS = watermark
		}},
		{"a price leaps when a cap is lifted", PriceStep, func(s *steeredStory) { s.drop(s.topped); priceOf(s.climbing).Multiplier = 2 }},
		{"a price moves within its deadband", PriceStep, func(s *steeredStory) { s.put.Steer.Policy.Rules[0].Deadband = 0.3 }},
		{"a price rests within its deadband", kept, func(s *steeredStory) { s.put.Steer.Policy.Rules[0].Deadband = 0.3; s.restAtClimbing() }},
		{"a price rests outside its deadband", PriceStale, func(s *steeredStory) { s.put.Steer.Policy.Rules[0].Deadband = 0.2; s.restAtClimbing() }},
		{"a smoothed price names no neighbours", PriceStep, func(s *steeredStory) { s.put.Steer.Policy.Rules[0].Smoothing = 0.1; s.restAtClimbing() }},
		{"a price is smoothed", kept, func(s *steeredStory) { s.smoothed(1) }},
		{"a price is smoothed by neighbours that had no events", PriceInputs, func(s *steeredStory) { s.smoothed(1.1) }},
		{"so is one in a fault", PriceInputs, func(s *steeredStory) { s.under(record.Conditions{Mode: record.Faulty}); s.smoothed(1.1) }},
		{"a smoothed price rests at its own target", PriceStale, func(s *steeredStory) {
			s.put.Steer.Policy.Rules[0].Smoothing = 0.2
			priceOf(s.topped).PolicyVersion = 0
			s.drop(s.climbing)
		}},
		{"a price passes the policy's max", PolicyBroken, func(s *steeredStory) { priceOf(s.topped).Multiplier, priceOf(s.topped).PolicyVersion = 2.1, 0 }},
		{"a publication names a policy that nobody put", PriceStep, func(s *steeredStory) { priceOf(s.topped).PolicyVersion = 8 }},
		{"the regions end apart", SteeringDiverged, func(s *steeredStory) { s.listings[west][0].Caps[0].LiftedMS = 2 }},
		{"a lifted cap comes back", SteeringLost, func(s *steeredStory) { s.listings[west][0].Caps[0].LiftedMS = 0 }},
		{"a cap is lost", SteeringLost, func(s *steeredStory) { s.listings[east][0].Caps, s.listings[west][0].Caps = nil, nil }},
		{"a lower policy wins", SteeringLost, func(s *steeredStory) { s.listings[east][1].Policies = []record.Policy{{Version: 6}, {Version: 7}} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSteeredStory()
			test.doctor(s)
			s.expect(t, test.breaks)
		})
	}
}
