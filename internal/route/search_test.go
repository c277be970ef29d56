package route

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const hedge, overdue, restraint, patience = 100 * time.Millisecond, 50 * time.Millisecond, time.Second, 10 * time.Second

// node behaves as its name says.
type node struct {
	Health
	name string
}

var errDead = errors.New("connection refused")

func (n *node) ping(ctx context.Context) error {
	switch n.name {
	case "dead":
		return errDead
	case "frozen":
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *node) answer(ctx context.Context) (final bool, err error) {
	if n.name == "slow" {
		select {
		case <-time.After(5 * time.Second):
		case <-ctx.Done():
		}
	}
	return n.name != "useless", n.ping(ctx)
}

func TestSearch(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		nodes, asked, winner string
		once                 bool
		least, most          time.Duration
	}{
		{nodes: "good slow", asked: "good", winner: "good"},
		{nodes: "dead useless good", asked: "dead useless good", winner: "good"},
		{nodes: "frozen good", asked: "frozen good", winner: "good", least: hedge + overdue, most: 200 * ms},
		{nodes: "slow good", asked: "slow good", winner: "good", least: restraint, most: restraint + longestPause},
		{nodes: "slow", asked: "slow", winner: "slow", least: 5 * time.Second, most: 5 * time.Second},
		{nodes: "frozen", asked: "frozen", once: true, least: patience, most: patience + longestPause},
		{nodes: "dead useless", asked: "dead useless", once: true},
		{nodes: "slow useless", asked: "slow useless", winner: "slow", once: true, least: 5 * time.Second, most: 5 * time.Second},
		{nodes: "useless frozen", asked: "useless frozen", once: true, least: time.Second, most: 1300 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			var nodes []*node
			for name := range strings.FieldsSeq(test.nodes) {
				n := &node{name: name}
				n.Health = Health{Life: t.Context(), Ping: n.ping, Overdue: overdue, Limit: time.Second}
				nodes = append(nodes, n)
			}
			var asked []string
			var calls sync.WaitGroup
			t.Cleanup(calls.Wait)
			winner, start := "", time.Now()
			s := Search[*node, int, bool]{Questions: []int{0}, Hedge: hedge, Restraint: restraint, Patience: patience, Once: test.once,
				Nodes: func(int) []*node { return nodes },
				Ask: func(to *node, _ []int, done func([]bool, error)) {
					asked = append(asked, to.name)
					calls.Go(func() {
						final, err := to.answer(t.Context())
						done([]bool{final}, err)
					})
				},
				Settle: func(_ int, from *node, final *bool) bool {
					if *final {
						winner = from.name
					}
					return *final
				}}
			s.Run(t.Context())
			if got, took := strings.Join(asked, " "), time.Since(start); got != test.asked || winner != test.winner || took < test.least || took > test.most {
				t.Errorf("%+v: asked %q, and %q won after %v", test, got, winner, took)
			}
		})
	}
}

func TestANodeThatAnswersCallsIsNotSuspectedForASlowProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{name: "frozen"}
		n.Health = Health{Life: t.Context(), Ping: n.ping, Overdue: overdue, Limit: 4 * overdue}
		for range 100 {
			n.Doubt()
			if time.Sleep(overdue / 3); n.Suspect() {
				t.Fatal("it is suspected")
			}
			n.Heard()
		}
		time.Sleep(4 * overdue)
		n.Doubt()
		if time.Sleep(2 * overdue); !n.Suspect() {
			t.Error("it is trusted though it has fallen silent")
		}
	})
}

func TestHedgesAgainstASlowNodeAreATenthOfSearchesAndAgainstAFrozenOneFree(t *testing.T) {
	const searches = 3000
	for first, want := range map[string]int{"slow": savedHedges + searches/searchesPerHedge, "frozen": searches} {
		synctest.Test(t, func(t *testing.T) {
			nodes := []*node{{name: first}, {name: "good"}}
			for _, n := range nodes {
				n.Health = Health{Life: t.Context(), Ping: n.ping, Overdue: overdue, Limit: time.Second}
			}
			var budget Budget
			var hedges atomic.Int64
			var running sync.WaitGroup
			for range searches {
				s := Search[*node, int, bool]{Questions: []int{0}, Hedge: hedge, Patience: 3 * hedge, Budget: &budget,
					Nodes:  func(int) []*node { return nodes },
					Settle: func(int, *node, *bool) bool { return true },
					Ask: func(to *node, _ []int, done func([]bool, error)) {
						if to == nodes[1] {
							hedges.Add(1)
							done([]bool{true}, nil)
						}
					}}
				running.Go(func() { s.Run(t.Context()) })
				time.Sleep(hedge / 10)
			}
			if running.Wait(); int(hedges.Load()) > want+1 || int(hedges.Load()) < want*9/10 {
				t.Errorf("beside a %s node, the other was asked %d times; want %d", first, hedges.Load(), want)
			}
		})
	}
}
