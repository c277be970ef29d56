package test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	events "github.com/twinsurge/twinsurge/internal/event"
)

// How fast the ordinary sender is served is for scripts/flood to measure.
func TestAFlooderIsRefusedAndNamed(t *testing.T) {
	c := newSecuredCluster(t)
	flooder := strings.TrimSpace(run(t, "token", "--certs", c.certs, "greedy", "--scope", "write", "--any-source"))
	ordinary := c.token("--scope", "write", "--any-source", "--scope", "read")
	cell, err := events.ParseCell(cells[1])
	must(t, err)
	alike := slices.Repeat([]events.Event{{Time: events.Millis(time.Now().UnixMilli()), Cell: cell, Kind: events.RideRequest, Actor: 1}}, 50_000)
	packed := base64.StdEncoding.EncodeToString(events.NewSpan("flood", 0, alike).Block)

	ctx, stop := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	var page atomic.Uint64
	var told atomic.Pointer[string]
	for range 64 {
		flooding.Go(func() {
			for ctx.Err() == nil {
				request := fmt.Sprintf(`{"batches":[{"source":"flood","first_seq":%d,"packed":%q}]}`, page.Add(1)<<16, packed)
				if status, body, _ := c.ask("east-1", flooder, "/v1/events", request); status == http.StatusTooManyRequests && strings.Contains(body, "(greedy)") {
					told.Store(&body)
				}
			}
		})
	}
	sent := 0
	eventually(t, "the flooder is told and named", func() error {
		for _, node := range []string{"east-1", "east-2", "east-3", "west-1"} {
			sent++
			// A machine that is busy enough may cost a log its leader, and so an answer of 503.
			if status, body, err := c.ask(node, ordinary, "/v1/events", oneEventFrom(fmt.Sprint("ordinary-", sent))); status/100 == 4 {
				t.Fatalf("the ordinary sender, at %s: %d %s %v", node, status, body, err)
			}
		}
		_, metrics, _ := c.ask("east-1", ordinary, "/metrics", "")
		status := execute("", c.as(ordinary, "east-2", "status")...).stdout
		return unless(told.Load() != nil && strings.Contains(status, "(greedy) has used up its share of") && strings.Contains(status, "log intake") &&
			strings.Contains(metrics, `twinsurge_client_refusals_total{client="token `), "told: %v\n%s", told.Load() != nil, status)
	})
	contains(t, *told.Load(), "overloaded", "its share of")
}
