package seeded

import "testing"

func TestTheSeedIsOneUnlessTheEnvironmentNamesAnother(t *testing.T) {
	first := func(seed string) uint64 {
		t.Setenv("TWINSURGE_TEST_SEED", seed)
		return new(lockedSource).Uint64()
	}
	if usual, one, two := first(""), first("1"), first("2"); usual != one || one == two {
		t.Errorf("no seed gives %d, seed 1 gives %d, and seed 2 gives %d", usual, one, two)
	}
}
