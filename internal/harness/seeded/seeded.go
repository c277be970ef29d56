// Package seeded gives tests random numbers from one fixed seed, so that CI tries no fresh input.
// TWINSURGE_TEST_SEED names another seed, and scripts/search sets it. The first draw prints the seed.
//
// The tests of a package share one stream. To repeat a failure, run the same tests under the same
// seed. Goroutines that draw at the same time can still get the numbers in another order.
package seeded

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
)

// Rand is safe for concurrent use.
var Rand = rand.New(new(lockedSource))

// N returns a number from 0 up to n, which is left out, as rand.N does.
func N[Int ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](n Int) Int {
	return Int(Rand.Uint64N(uint64(n)))
}

// Text returns a name that no other call returns, as crypto/rand.Text does.
func Text() string { return fmt.Sprintf("%013X%013X", Rand.Uint64()>>12, Rand.Uint64()>>12) }

type lockedSource struct {
	mu  sync.Mutex
	pcg *rand.PCG
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pcg == nil {
		seed, err := strconv.ParseUint(cmp.Or(os.Getenv("TWINSURGE_TEST_SEED"), "1"), 10, 64)
		if err != nil {
			panic("TWINSURGE_TEST_SEED must be a whole number: " + err.Error())
		}
		fmt.Fprintf(os.Stderr, "the tests draw from TWINSURGE_TEST_SEED=%d\n", seed)
		s.pcg = rand.NewPCG(seed, 0)
	}
	return s.pcg.Uint64()
}
