package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// sender offers one request at a time without waiting for answers, and keeps count of them.
type sender struct {
	client  admission.Client
	events  []event.Event
	sent    uint64
	acked   int // events
	slowest time.Duration
	refused []error
}

func newSender(client admission.Client, size int) *sender {
	one := span("", 0, 1)
	events, _ := event.DecodeBlock(nil, one.Block)
	return &sender{client: client, events: slices.Repeat(events, size)}
}

func (s *sender) offer(w *twins, l *leader) {
	start := w.Uptime()
	s.sent++
	w.Tell(l.env.Self(), &Append{Client: s.client, Spans: []event.Span{event.NewSpan(string(s.client), s.sent<<event.PageBits, s.events)},
		Done: func(ack Ack, err error) {
			if err != nil {
				s.refused = append(s.refused, err)
				return
			}
			s.acked, s.slowest = s.acked+ack.Accepted, max(s.slowest, w.Uptime()-start)
		}})
}

// slowRange is a range that counts so many events a second, and tells the leader how far it has got.
type slowRange struct {
	perSecond int
	at        event.Millis
	credit    int
	reports   uint64
	worstLag  event.Millis
}

func (r *slowRange) follow(w *twins, l *leader, elapsed time.Duration) {
	for r.credit = min(r.credit, 0) + int(float64(r.perSecond)*elapsed.Seconds()); r.credit > 0; {
		next, ok := l.history.Next(r.at)
		if !ok {
			break
		}
		batches, _, _ := l.history.Read(next.Closed)
		for _, b := range batches {
			count, _ := event.BlockLen(b.Block)
			r.credit -= count
		}
		r.at = next.Closed
	}
	r.reports, r.worstLag = r.reports+1, max(r.worstLag, l.ledger.Closed()-r.at)
	l.shared.Readers.Observe("a", &feedpb.Progress{Seq: r.reports, ValidForMs: 1000, Applied: []*feedpb.Cursor{{Ranges: []uint32{0},
		At: &feedpb.Position{Incarnation: l.tip.Pairing().Incarnation, Closed: int64(r.at)}}}}, l.ledger.Closed(), l.env.Uptime())
}

// The flooder's events are all alike, so that 50,000 of them take 50 bytes.
func TestAFloodIsRefusedAndAnotherSenderIsNot(t *testing.T) {
	const capacity, step, seconds = 500_000, 50 * time.Millisecond, 20
	for name, flood := range map[string]int{"ten times the capacity": 10 * capacity, "a little over it": capacity * 6 / 5} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			w.Run(10 * time.Second) // until the lead is where the plan wants it
			l := w.leader(east)
			ordinary, flooder := newSender("ordinary", capacity/10/20), newSender("flooder", 10_000)
			counting := &slowRange{perSecond: capacity, at: l.ledger.Closed()}
			for i := range int(seconds * time.Second / step) {
				for int(flooder.sent)*len(flooder.events) < (i-20)*flood/20 {
					flooder.offer(w, l)
				}
				ordinary.offer(w, l)
				w.Run(step)
				counting.follow(w, l, step)
			}
			if len(ordinary.refused) > 0 || ordinary.slowest > 100*time.Millisecond {
				t.Errorf("the ordinary sender waited up to %v, and was refused %d times: %.200s", ordinary.slowest, len(ordinary.refused), fmt.Sprint(ordinary.refused))
			}
			if counting.worstLag > 1000 {
				t.Errorf("the range fell %d ms behind", counting.worstLag)
			}
			if flooder.acked < capacity*seconds*2/3 || len(flooder.refused) == 0 {
				t.Fatalf("the flooder stored %d events, and was refused %d times", flooder.acked, len(flooder.refused))
			}
			if refused := flooder.refused[0].(*refusal.Error); refused.Resource != ingest.Intake || !strings.Contains(refused.Message, "flooder") {
				t.Errorf("it was told %+v", refused)
			}
		})
	}
}

func TestALargeSteadySenderDoesNotPayForAFloodersStall(t *testing.T) {
	const capacity, step = 1_000_000, 50 * time.Millisecond
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	l := w.leader(east)
	steady, flooder := newSender("steady", capacity/3/20), newSender("flooder", capacity/20)
	counting := &slowRange{perSecond: capacity, at: l.ledger.Closed()}
	for now := time.Duration(0); now < 30*time.Second; now += step {
		if now > 5*time.Second {
			flooder.offer(w, l)
			flooder.offer(w, l)
		}
		if counting.perSecond = capacity; now > 20*time.Second && now < 21*time.Second {
			counting.perSecond = 0
		}
		steady.offer(w, l)
		w.Run(step)
		counting.follow(w, l, step)
	}
	if len(steady.refused) > 0 || steady.slowest > 300*time.Millisecond || counting.worstLag < 1000 {
		t.Errorf("with a lag of %d ms, it waited up to %v, and was refused %d times", counting.worstLag, steady.slowest, len(steady.refused))
	}
}

// From the tenth second the range gets no CPU for three, as a flood that the nodes refuse can bring about.
func TestASmallSenderIsNotRefusedForALagThatAnotherHasCaused(t *testing.T) {
	const step, stall = 50 * time.Millisecond, 10 * time.Second
	for name, floods := range map[string]func(now time.Duration) bool{
		"by requests that never reach the log": func(time.Duration) bool { return false },
		"by one large request":                 func(now time.Duration) bool { return now == stall },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			w.Run(10 * time.Second)
			l := w.leader(east)
			small, flooder := newSender("small", 300), newSender("flooder", 50_000)
			for i := range flooder.events {
				flooder.events[i].Actor = uint64(i) * 0x9e3779b97f4a7c15 // which doesn't pack
			}
			counting := &slowRange{at: l.ledger.Closed()}
			for now := time.Duration(0); now < stall+5*time.Second; now += step {
				if counting.perSecond = 500_000; now >= stall && now < stall+3*time.Second {
					counting.perSecond = 0
				}
				if floods(now) {
					flooder.offer(w, l)
				}
				small.offer(w, l)
				w.Run(step)
				counting.follow(w, l, step)
			}
			if len(small.refused) > 0 || small.slowest > 300*time.Millisecond || counting.worstLag < 2000 {
				t.Errorf("with a lag of %d ms, it waited up to %v, and was refused %d times", counting.worstLag, small.slowest, len(small.refused))
			}
		})
	}
}

// A client that has been silent passes for modest. Its request of many sources weighs more than the whole overdraft.
func TestANewcomersLargeRequestLeavesASmallSenderItsOverdraft(t *testing.T) {
	sendBesideNewcomers(t, 1, 300)
	sendBesideNewcomers(t, 1, 1600) // more than a trickle
}

// Two use it up, and the third's request waits.
func TestSeveralNewcomersLeaveATrickleItsOverdraft(t *testing.T) { sendBesideNewcomers(t, 3, 300) }

func sendBesideNewcomers(t *testing.T, newcomers, events int) {
	const step, stall = 50 * time.Millisecond, 3 * time.Second
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	l := w.leader(east)
	small, counting := newSender("small", events), &slowRange{at: l.ledger.Closed()}
	var large []*Append
	for n := range newcomers {
		large = append(large, &Append{Client: admission.Client(fmt.Sprint("newcomer-", n)), Done: func(Ack, error) {}})
		for i := range 15_000 {
			large[n].Spans = append(large[n].Spans, span(fmt.Sprint("source-", n, "-", i), 0, 1))
		}
	}
	for now := time.Duration(0); now < stall+4*time.Second; now += step {
		if counting.perSecond = 500_000; now >= stall && now < stall+3*time.Second {
			counting.perSecond = 0
		}
		if now == stall+1500*time.Millisecond {
			for _, request := range large {
				w.Tell(l.env.Self(), request)
			}
		}
		small.offer(w, l)
		w.Run(step)
		counting.follow(w, l, step)
	}
	if len(small.refused) > 0 || small.slowest > 300*time.Millisecond || counting.worstLag < 2000 {
		t.Errorf("with a lag of %d ms, it waited up to %v, and was refused %d times", counting.worstLag, small.slowest, len(small.refused))
	}
}
