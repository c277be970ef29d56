package gather

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/clock/clocktest"
)

const gap, trip = 5 * time.Millisecond, time.Millisecond

// answer says what was asked, and when the call left.
type answer struct {
	question int
	left     time.Time
}

func newQueue(t *testing.T, calls *atomic.Int64) *Queue[int, answer] {
	return &Queue[int, answer]{Gap: gap, Max: 80, Call: func(questions []int) (answers []answer, _ error) {
		if calls.Add(1); len(questions) > 80 {
			t.Errorf("a call has %d questions", len(questions))
		}
		for _, q := range questions {
			answers = append(answers, answer{q, time.Now()})
		}
		time.Sleep(trip)
		return answers, nil
	}}
}

func ask(q *Queue[int, answer], questions ...int) []answer {
	got := make(chan []answer)
	q.Ask(questions, func(answers []answer, _ error) { got <- answers })
	return <-got
}

func TestOneAskerNeverWaits(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		q, start := newQueue(t, new(atomic.Int64)), time.Now()
		for i := range 10 {
			ask(q, i)
		}
		if took := time.Since(start); took != 10*trip || !q.Alone() {
			t.Errorf("ten calls took %v", took)
		}
	})
}

func TestACrowdSharesCallsThatLeaveAfterEachAsked(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var calls atomic.Int64
		var crowd sync.WaitGroup
		q := newQueue(t, &calls)
		for i := range 1000 {
			time.Sleep(gap / 50)
			crowd.Go(func() {
				asked := time.Now()
				got := ask(q, i, -i)
				if waited := got[0].left.Sub(asked); waited < 0 || waited > gap || !slices.Equal(got, []answer{{i, got[0].left}, {-i, got[0].left}}) {
					t.Errorf("question %d got %v after %v", i, got, waited)
				}
			})
		}
		if crowd.Wait(); calls.Load() > 50 {
			t.Errorf("%d calls in 20 gaps", calls.Load())
		}
	})
}

func TestCallsToASlowServerLeaveLessOften(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var calls atomic.Int64
		var crowd sync.WaitGroup
		q := newQueue(t, &calls)
		quick := q.Call
		q.LongestGap, q.Call = 4*gap, func(questions []int) ([]answer, error) {
			defer time.Sleep(100 * gap)
			return quick(questions)
		}
		for i := range 400 {
			time.Sleep(gap / 4)
			crowd.Go(func() {
				asked := time.Now()
				if waited := ask(q, i)[0].left.Sub(asked); waited > q.LongestGap {
					t.Errorf("question %d waited %v", i, waited)
				}
			})
		}
		if crowd.Wait(); calls.Load() > 30 {
			t.Errorf("%d calls in 100 gaps", calls.Load())
		}
	})
}

func TestSharedCallsLeaveOnTheBeat(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var crowd sync.WaitGroup
		q := newQueue(t, new(atomic.Int64))
		q.OnBeat = true
		time.Sleep(gap / 3)
		for i := range 200 {
			time.Sleep(gap / 20)
			crowd.Go(func() {
				asked := time.Now()
				if left := ask(q, i)[0].left; left.Sub(asked) > gap || i > 0 && left.UnixNano()%int64(gap) != 0 {
					t.Errorf("question %d was asked at %v, and left at %v", i, asked, left)
				}
			})
		}
		crowd.Wait()
	})
}
