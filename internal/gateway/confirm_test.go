package gateway

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func confirmingBy(confirm func(*lease.Confirm)) func(*Config) {
	return func(c *Config) { c.Confirm, c.Witnessed = confirm, true }
}

func TestAPriceThatTheLogDoesNotConfirmIsGivenByNoNode(t *testing.T) {
	for name, confirm := range map[string]func(*lease.Confirm){"refused": func(c *lease.Confirm) { c.Done(nil) }, "silent": func(*lease.Confirm) {}} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				w := newWorld(t, confirmingBy(confirm))
				for _, n := range []*node{w.nodes[0][0], w.nodes[0][1], w.nodes[1][0]} {
					start := time.Now()
					if got, err := n.multiplier(testCell); reasonOf(err) != refusal.Unavailable || time.Since(start) > timing.Failover+wanHedge {
						t.Errorf("%s gave %v, %v after %v", n.Node, got, err, time.Since(start))
					}
					if _, got := n.curl(t, "/v1/multipliers:read", `{"cells":["892a100d2c3ffff"],"patience_ms":500}`); !strings.HasPrefix(got, `{"multipliers":[],`) {
						t.Errorf("%s gave %s", n.Node, got)
					}
				}
				time.Sleep(2 * lease.InquiryPatience) // for the questions that nobody waits for any more
			})
		})
	}
}

func TestAPriceThatWaitedForAnElectionIsTakenAgain(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, confirmingBy(func(c *lease.Confirm) { time.AfterFunc(timing.LinkSilence, func() { c.Done(lease.Unasked) }) }))
		time.AfterFunc(timing.LinkSilence/2, func() { w.set(func() { w.quotes[testCell] = publication(testCell, 1, 7, 34) }) })
		if got, err := w.nodes[0][1].multiplier(testCell); err != nil || got.Version != 7 {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

func TestTheCellsOfARequestShareAQuestionForEachShard(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		var asked atomic.Int64
		w := newWorld(t, confirmingBy(func(c *lease.Confirm) {
			asked.Add(1)
			time.AfterFunc(timing.Poll, func() { c.Done(lease.Unasked) })
		}))
		_, got := w.nodes[0][0].curl(t, "/v1/multipliers:read", `{"patience_ms":20,"cells":["`+strings.Join(hexes(cellsAround(100)), `","`)+`"]}`)
		if !strings.HasSuffix(got, `"refused":[]}`) || asked.Load() > int64(w.cluster.Shards) {
			t.Errorf("%d questions gave %.200s", asked.Load(), got)
		}
	})
}
