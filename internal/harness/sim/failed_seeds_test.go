//go:build !race

package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// A change of timing gives a seed another story, so the open bugs here show by chance.
func TestStormsThatOnceFailed(t *testing.T) {
	try := func(seed uint64, symptom string, report func(string, ...any)) {
		if err := runSeed(t, seed).Err; strings.Contains(fmt.Sprint(err), symptom) {
			report("seed %d: %.200v", seed, err)
		} else if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	try(41000694, "not settled", t.Errorf)
	try(261000113, "lost: the total", known.ByChance(t, "LOG-706").Errorf)
	try(1041002258, "not in force at its last read", known.ByChance(t, "PRICE-704").Errorf)
	try(41005754, "command never finished", known.ByChance(t, "ORD-701").Errorf)
}
