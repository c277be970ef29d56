package test

import (
	"context"
	"fmt"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// testDeadline is how long any one test or subtest may run, without its wait for a turn.
// The -timeout of go test can't do this job, because it covers the whole package.
const testDeadline = 4 * patience

// This watchdog finds the tests among the goroutines, so no test can forget to ask for a deadline.
// Like -timeout, it ends the process with a dump of all goroutines.
func init() {
	const every = 30 * time.Second
	go func() {
		ran := map[string]time.Duration{}
		for range time.Tick(every) {
			for id, stack := range runningTests() {
				if ran[id] += every; ran[id] > testDeadline {
					debug.SetTraceback("all")
					panic(fmt.Sprintf("a test has run for over %s:\n\n%s", testDeadline, stack))
				}
			}
		}
	}()
}

var goroutineAndTopFrame = regexp.MustCompile(`^goroutine (\d+) .*\n(.*)`)

// runningTests returns the stack of each test by its goroutine's ID. It leaves out the tests that are
// in package testing, where they wait for their turn or for their subtests.
func runningTests() map[string]string {
	var dump strings.Builder
	pprof.Lookup("goroutine").WriteTo(&dump, 2)
	stacks := map[string]string{}
	for stack := range strings.SplitSeq(dump.String(), "\n\n") {
		match := goroutineAndTopFrame.FindStringSubmatch(stack)
		if match != nil && strings.Contains(stack, "\ncreated by testing.(*T).Run") && !strings.HasPrefix(match[2], "testing.") {
			stacks[match[1]] = stack
		}
	}
	return stacks
}

// produceProgress is a hook of a Kafka client, and counts the records that were written or have failed.
type produceProgress struct{ done atomic.Int64 }

func (p *produceProgress) OnProduceRecordUnbuffered(*kgo.Record, error) { p.done.Add(1) }

// stalls returns true once the client's records have waited for limit with none done, and false when ctx ends.
// A context on the call would not do: franz-go ignores it for records that it may have sent.
func (p *produceProgress) stalls(ctx context.Context, c *kgo.Client, limit time.Duration) bool {
	done, moved := p.done.Load(), time.Now()
	for tick := time.Tick(limit / 20); time.Since(moved) < limit; {
		select {
		case <-ctx.Done():
			return false
		case <-tick:
		}
		if latest := p.done.Load(); latest != done || c.BufferedProduceRecords() == 0 {
			done, moved = latest, time.Now()
		}
	}
	return true
}

func TestTheWatchdogSeesOnlyTheTestThatRuns(t *testing.T) {
	t.Run("waits for its turn", func(t *testing.T) { t.Parallel() })
	t.Run("runs", func(t *testing.T) {
		eventually(t, "the other tests wait", func() error {
			running := runningTests()
			return unless(len(running) == 1 && strings.Contains(fmt.Sprint(running), "TestTheWatchdogSeesOnlyTheTestThatRuns.func2"), "it sees %v", running)
		})
	})
}

func TestProducingToADeadBrokerEnds(t *testing.T) {
	t.Parallel()
	b, fake := fakeBroker(t)
	b.create(1, "rides")
	progress := new(produceProgress)
	c, err := kgo.NewClient(kgo.SeedBrokers(b.address), kgo.WithHooks(progress))
	must(t, err)
	must(t, c.ProduceSync(t.Context(), jsonRecord("first")).FirstErr())
	fake.Close()
	go func() {
		progress.stalls(t.Context(), c, time.Second)
		c.Close()
	}()
	if c.ProduceSync(t.Context(), jsonRecord("second")).FirstErr() == nil {
		t.Error("a dead broker took a record")
	}
}
