package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
)

func newTestInquiry() (w *actortest.World, q *Inquiry[string], await func(), answers *[]string) {
	w, answers = actortest.NewWorld(1), new([]string)
	w.Start(actor.Addr{}, func(env actor.Env) actor.Actor {
		q = &Inquiry[string]{Env: env, Gap: 10 * time.Millisecond, Retry: 100 * time.Millisecond, Ask: func(uint64, bool) {}}
		return nil
	})
	return w, q, func() {
		q.Await(func(answer *string) {
			if answer == nil {
				answer = new("none")
			}
			*answers = append(*answers, *answer)
		})
	}, answers
}

func TestAWaiterGetsNoAnswerToAQuestionThatLeftBeforeItCame(t *testing.T) {
	w, q, await, answers := newTestInquiry()
	await()
	await()
	await()
	q.Answer(2, new("unasked"))
	q.Answer(1, new("first"))
	w.Run(15 * time.Millisecond)
	await()
	q.Answer(1, new("repeated"))
	q.Answer(2, new("second"))
	if w.Run(2 * InquiryPatience); !slices.Equal(*answers, []string{"first", "second", "second", "none"}) {
		t.Errorf("got %q", *answers)
	}
}

func TestAFloodOfWaitersSharesItsQuestions(t *testing.T) {
	w, q, await, answers := newTestInquiry()
	q.Ask = func(seq uint64, _ bool) {
		if seq%3 != 0 { // a later answer does for one that is lost
			w.After(80*time.Millisecond, func() { q.Answer(seq, new("yes")) })
		}
	}
	for range 10_000 {
		await()
		w.Run(100 * time.Microsecond)
	}
	if w.Run(300 * time.Millisecond); len(*answers) != 10_000 || slices.Contains(*answers, "none") || q.seq > 105 {
		t.Errorf("%d questions gave %d answers", q.seq, len(*answers))
	}
}
