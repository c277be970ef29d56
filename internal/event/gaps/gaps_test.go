package gaps

import (
	"math/rand/v2"
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

func covers(list List, region event.Region, t event.Millis) bool {
	return slices.ContainsFunc(list, func(g *apiv1.Gap) bool {
		return g.Region == region.String() && g.AfterMs < int64(t) && int64(t) <= g.ThroughMs
	})
}

// Each of two logs declares some gaps, and then takes the other's.
func TestTwinsComeToOneListThatHidesNoGap(t *testing.T) {
	const times = 2000
	for _, count := range []int{0, 1, maxPerRegion, 10 * maxPerRegion} {
		random := rand.New(rand.NewPCG(1, uint64(count)))
		var declared List
		var logs [2]List
		for i := range count {
			after := event.Millis(random.IntN(times))
			gap := Of(event.Region(random.IntN(2)), after, after+event.Millis(random.IntN(20)))
			declared = append(declared, gap...)
			logs[i%2] = Union(logs[i%2], gap)
		}
		merged := Union(logs[0], logs[1])
		if Digest(merged) != Digest(Union(logs[1], merged)) || len(merged) > 2*maxPerRegion {
			t.Fatalf("of %d gaps, one log has %v and the other %v", count, merged, Union(logs[1], merged))
		}
		for at := range event.Millis(2 * times) {
			region := event.Region(at % 2)
			want, got := covers(declared, region, at/2), covers(merged, region, at/2)
			if want && !got || got && !want && count <= maxPerRegion {
				t.Fatalf("of %d gaps, %v at %d is covered: %t", count, region, at/2, got)
			}
		}
	}
}

func TestALossIsDeclaredWhateverTheClocksReadAndStaysOpenEnded(t *testing.T) {
	lost, closed := Lost(event.East, 10, 5), Of(event.East, 10, 11)
	if len(lost) != 1 || Digest(lost) == Digest(closed) {
		t.Fatalf("%v can't be told from %v", lost, closed)
	}
	if merged := Union(closed, lost); Digest(merged) != Digest(lost) || Digest(Union(lost, closed)) != Digest(lost) {
		t.Errorf("the union is %v", merged)
	}
}

func TestAnAcceptanceMarksTheEarlierGapsOfEveryLogAndNoLaterOne(t *testing.T) {
	others := Union(Of(event.West, 10, 20), Of(event.West, 60, 70))
	list := Union(others, Accepted(event.East, 50))
	if len(list) != 3 || !list[0].MayCountTwice || !list[1].MayCountTwice || list[1].ThroughMs != 20 || list[2].MayCountTwice {
		t.Errorf("the union is %v", list)
	}
	if others[0].MayCountTwice || Digest(list[1:]) == Digest(others) {
		t.Error("a gap was changed in place, or the twin would not hear of its mark")
	}
}
