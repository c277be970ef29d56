package forward

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

func TestAnOldRefusalAnswersForNoRequest(t *testing.T) {
	for age, want := range map[time.Duration]int{RefusalTTL / 2: 0, 2 * RefusalTTL: 1, 15 * time.Second: 10} {
		var cache refusalCache
		part, start := new(Part), time.Now()
		cache.note(part, refusal.New(refusal.Unavailable, "the log has restarted"), start)
		asked := 0
		for range 10 {
			if cache.recall(part, start.Add(age)) == nil {
				asked++
			}
		}
		if asked != want {
			t.Errorf("%v after a refusal, %d of 10 requests went to the node, want %d", age, asked, want)
		}
	}
}
