//go:build !race

// The simulator runs on one goroutine, so the race detector could only slow it.

package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 20, "how many seeds to run")
	until = flag.String("until", "", "report only the first failure that matches this pattern, and stop there")
	tell  = flag.Bool("transcript", false, "print what happens")
	tally = flag.Bool("tally", false, "print what the seeds reached, for scripts/simulate to add up")
	trace = flag.Bool("trace", false, "print each seed's digest of all messages and disk writes, for scripts/same-traces")
)

func init() {
	flag.BoolVar(&allGrow, "growing", false, "add log shards in the storm of every seed")
	flag.BoolVar(&allPassive, "passive", false, "make standbys passive in every seed and script")
}

func transcript() io.Writer {
	if *tell {
		return os.Stdout
	}
	return nil
}

func runSeed(t *testing.T, seed uint64) Result {
	cryptotest.SetGlobalRandom(t, seed)
	return Run(seed, transcript())
}

// To replay a failure: go test ./internal/harness/sim -run Seeds -first N -seeds 1 -transcript
func TestSeeds(t *testing.T) {
	total, inSeeds := map[string]int{}, map[string]int{}
	for i := range *seeds {
		seed := *first + i
		result := runSeed(t, seed)
		if *trace {
			fmt.Printf("trace\t%d\t%016x\t%v\n", seed, result.Trace, result.Elapsed)
		}
		if result.Err != nil && regexp.MustCompile(*until).MatchString(result.Err.Error()) {
			t.Errorf("seed %d: %v", seed, result.Err)
			result.Reached["FAILED"] = 1
			if *until != "" {
				return
			}
		}
		result.Reached["simulated seconds"] = int(result.Elapsed / time.Second)
		for what, n := range result.Reached {
			total[what] += n
			inSeeds[what] += min(n, 1)
		}
	}
	if *tally {
		for _, what := range slices.Sorted(maps.Keys(total)) {
			fmt.Printf("reached\t%d\t%d\t%s\n", inSeeds[what], total[what], what)
		}
	}
}

func TestSeedReplays(t *testing.T) {
	for i := range *seeds / 4 {
		seed := *first + i
		if a, b := runSeed(t, seed), runSeed(t, seed); a.Trace != b.Trace || a.Elapsed != b.Elapsed {
			t.Errorf("seed %d ran once as %x and once as %x", seed, a.Trace, b.Trace)
		}
	}
}
