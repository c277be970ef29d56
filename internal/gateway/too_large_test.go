package gateway

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func TestATopThatAGRPCClientCannotTakeIsTooLarge(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, _ := newAreaWorld(t)
		receipt := widestReceipt()
		for _, p := range publications(cellsAround(2500), 1) {
			p.Receipt = receipt
			w.quotes[p.Cell] = p
		}
		n := w.nodes[0][0]
		_, err := n.client.ReadArea(t.Context(), connect.NewRequest(&apiv1.ReadAreaRequest{Top: 2500}))
		if reasonOf(err) != refusal.TooLarge {
			t.Errorf("over gRPC it gets %v", err)
		}
		if _, body := n.curl(t, "/v1/multipliers?top=2500", ""); strings.Count(body, `"cell"`) != 2500 {
			t.Errorf("over REST it gets %.200s", body)
		}
	})
}

func TestWhatCouldNeverFitInMemoryIsTooLarge(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := worldWithStep(t, largeStep(5000, ""), func(c *Config) { c.MaxBytesInFlight = 8 << 20 }).nodes[0][0]
		for query, want := range map[string]string{"": "too_large", "?limit=100": "cursor"} {
			if _, body := n.curl(t, "/v1/ranges/0/multipliers"+query, ""); !strings.Contains(body, want) {
				t.Errorf("%q gets %.200s", query, body)
			}
		}
	})
}
