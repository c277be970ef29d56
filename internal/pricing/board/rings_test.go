package board

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestTheLeastCompletePolicyFollowsEveryNotice(t *testing.T) {
	const ranges = 3
	var rings Rings
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		if r, policy := event.Range(random.IntN(ranges)), random.Uint64N(4); random.IntN(2) == 0 {
			rings.Complete(r, ranges, policy)
		} else {
			rings.Borrow(r, event.Partitioner{Ranges: ranges}, policy)
		}
		afresh := Rings{policies: rings.policies, borrowed: rings.borrowed}
		if afresh.reckon(); rings.least != afresh.least || len(rings.known) > 0 && !slices.Equal(rings.known, afresh.known) {
			t.Fatalf("it has %d of %v, and not %d of %v", rings.least, rings.known, afresh.least, afresh.known)
		}
	}
}

// So many take milliseconds, or minutes if each notice searches them all.
func TestANoticeOfCompletenessSearchesNoListOfRanges(t *testing.T) {
	const ranges = 1 << 16
	var rings Rings
	start := time.Now()
	for policy := range uint64(50) {
		for r := range ranges {
			rings.Complete(event.Range(r), ranges, policy+1)
		}
		if rings.CompleteForAll() != policy+1 || time.Since(start) > 30*time.Second {
			t.Fatalf("after %v they are complete for policy %d", time.Since(start), rings.CompleteForAll())
		}
	}
}
