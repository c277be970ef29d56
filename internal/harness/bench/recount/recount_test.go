package recount

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

const end, hot, unchecked = 10_000_000, 1, 2

var groups = []Group{
	func(visit func([]event.Event)) {
		visit([]event.Event{
			{Time: end, Cell: hot, Actor: 1},
			{Time: end - 60_000, Cell: hot, Actor: 2},
			{Time: end - 60_001, Cell: hot, Actor: 2},
			{Time: end - 60_001, Cell: hot, Actor: 1},
			{Time: end - 900_001, Cell: hot, Actor: 3, Kind: event.RideRequest},
		})
	},
	func(visit func([]event.Event)) {
		visit([]event.Event{
			{Time: end - 900_000, Cell: hot, Actor: 4, Kind: event.RideRequest},
			{Time: end - 1, Cell: unchecked, Kind: event.TripCompleted, FareCents: 70},
		})
	},
}

// honest is what a region should say of groups, worked out by hand.
func honest() Claims {
	totals := Counts{4, 0, 2, 0, 0}
	c := Claims{Answers: []Answer{{Question{hot, end}, Result{
		Windows: [3]Window{{Counts{1}, 1, 0}, {Counts{3}, 2, 0}, {Counts{3, 0, 1}, 2, 1}}, Totals: totals, FreeDrivers: 1,
	}, Shards{East: totals, West: Counts{1}, Both: Counts{1}}}}}
	c.All.Add(hot, totals)
	c.All.Add(unchecked, Counts{0, 0, 0, 1, 70})
	return c
}

func TestHonestAnswersPass(t *testing.T) {
	if v := Check([2]Claims{honest(), honest()}, groups, 60_000); len(v.Wrong) > 0 || v.CellsChecked != 1 || v.Events != 7 {
		t.Errorf("got %+v", v)
	}
}

func TestTamperedAnswersFail(t *testing.T) {
	for name, tamper := range map[string]func(*Claims){
		"a count":           func(c *Claims) { c.Answers[0].Windows[1].Counts[0]++ },
		"drivers":           func(c *Claims) { c.Answers[0].Windows[0].Drivers++ },
		"free drivers":      func(c *Claims) { c.Answers[0].FreeDrivers++ },
		"riders":            func(c *Claims) { c.Answers[0].Windows[2].Riders-- },
		"totals":            func(c *Claims) { c.Answers[0].Totals[4]++ },
		"one shard":         func(c *Claims) { c.Answers[0].Shards.West[0]++ },
		"consistent shards": func(c *Claims) { c.Answers[0].Shards.West[0]++; c.Answers[0].Shards.Both[0]++ },
		"an extra event":    func(c *Claims) { c.All.Add(9, Counts{1}) },
		"unchecked shards":  func(c *Claims) { c.East.Add(9, Counts{1}) },
		"an event in the wrong cell": func(c *Claims) {
			c.All = Sum{}
			c.All.Add(hot, c.Answers[0].Totals)
			c.All.Add(9, Counts{0, 0, 0, 1, 70})
		},
	} {
		for region := range 2 {
			claims := [2]Claims{honest(), honest()}
			tamper(&claims[region])
			if v := Check(claims, groups, 60_000); len(v.Wrong) != 1 {
				t.Errorf("%s in region %d: got %q", name, region, v.Wrong)
			}
		}
	}
}

func BenchmarkEvent(b *testing.B) {
	load, _ := traffic.New(traffic.Spec{Shape: "standard", Rate: traffic.StandardRate, Cells: traffic.StandardCells,
		Sources: traffic.StandardSources, Parts: 1, From: end})
	last := end + event.Millis(b.N/(traffic.StandardRate/1000))
	load.Reschedule(traffic.Schedule{Start: last, End: last, Crowd: last})
	var claims [2]Claims
	for _, cell := range load.Checked() {
		claims[0].Answers = append(claims[0].Answers, Answer{Question: Question{cell, last}}, Answer{Question: Question{cell, last - 3000}})
	}
	b.ResetTimer()
	Check(claims, load.Replay(nil), 0)
}
