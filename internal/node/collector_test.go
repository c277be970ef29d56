package node

import (
	"math"
	"testing"
)

func TestOnlyWhatIsTracedEarnsRoomForGarbage(t *testing.T) {
	for _, c := range []struct {
		name                      string
		live, scanned, identities uint64 // MiB
		want                      float64
	}{
		{"before the first collection", 0, 0, 0, 1},
		{"a small heap", 60, 10, 0, 1},
		{"many connections", 1000, 600, 0, 1},
		{"large boards", 256, 32, 0, 0.5},
		{"many identities", 100, 30, 60, 0.4},
		{"identities that have grown since the last collection", 100, 30, 200, leastShare},
	} {
		if got := workingShare(c.live<<20, c.scanned<<20, c.identities<<20); math.Abs(got-c.want) > 0.001 {
			t.Errorf("%s: the share is %.3f, not %.3f", c.name, got, c.want)
		}
	}
}
