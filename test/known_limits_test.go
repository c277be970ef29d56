package test

import (
	"math"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The race detector stands in for very slow cores.
func TestOnSlowCoresARangePricesManyCellsByTheLargestTarget(t *testing.T) {
	if os.Getenv("TWINSURGE_LOADS") == "" || !racing() {
		t.Skip("an open bug that takes slow cores: set TWINSURGE_LOADS, and give -race")
	}
	api := dialGRPC(startWithTheMostProducts(t).any(east))
	signals, product := declareTheMost(t, api)
	answerTo(t, api.PutPolicy, largestPolicy(signals, product))
	cells, batch := zoneCells(10_001), &apiv1.Batch{Source: "s", FirstSeq: 1}
	for i := range 50_000 {
		batch.Events = append(batch.Events, &apiv1.Event{TimeMs: time.Now().UnixMilli(), Cell: cells[i%len(cells)], Product: product,
			Signal: signals[i%len(signals)], Actor: new(uint64(i)), Value: math.MaxInt32})
	}
	answerTo(t, api.Send, &apiv1.SendRequest{Batches: []*apiv1.Batch{batch}})
	began := time.Now()
	for ; time.Since(began) < time.Minute; time.Sleep(time.Second) {
		page, err := api.ReadArea(t.Context(), connect.NewRequest(&apiv1.ReadAreaRequest{Product: product, Area: []string{zone}, Above: new(1.0)}))
		if err != nil {
			t.Log(err)
		} else if len(page.Msg.Multipliers) > 0 {
			break
		}
	}
	known.Measure(t, "PRICE-1703").Below("seconds without a new price", time.Since(began).Seconds(), 60)
}
