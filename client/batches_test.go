package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAChainOfQuestionsWaitsOutTheOwnRegionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		regionOf := func(name string) *region {
			n := &node{Health: route.Health{Life: t.Context(), Ping: func(context.Context) error { return nil }, Overdue: time.Second, Limit: time.Second}}
			return &region{name: name, shards: [][]*node{{n}}}
		}
		own, twin := regionOf("east"), regionOf("west")
		c := &Client{life: t.Context(), cfg: Config{}.withDefaults()}
		c.table.Store(&table{own: own, twin: twin})
		answeredBy := func(want, leaderless *region) {
			t.Helper()
			got, err := askLog(t.Context(), c, 0, func(_ context.Context, n *node) (*node, error) {
				if leaderless != nil && n == leaderless.shards[0][0] {
					time.Sleep(timing.Stuck)
					return nil, &Error{Reason: Unavailable}
				}
				return n, nil
			})
			if got != want.shards[0][0] {
				t.Fatalf("the %s didn't answer, and the error is %v", want.name, err)
			}
		}
		began := time.Now()
		for range 20 {
			answeredBy(twin, own)
		}
		if took := time.Since(began); took > 2*timing.Stuck {
			t.Errorf("20 questions took %v", took)
		}
		time.Sleep(timing.Stuck)
		answeredBy(own, nil)
		answeredBy(twin, own)
		answeredBy(own, twin)
	})
}
