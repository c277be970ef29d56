package gateway

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

const defaultGRPCBytes = 4 << 20

// widestReceipt has as many variables as a target can read, whose names and values take the least room that they can.
func widestReceipt() rule.Receipt {
	by := rule.Rule{Smoothing: 1, Formula: &rule.Formula{Reads: rule.Rides}}
	for i := range 94 {
		by.Formula.Signals = append(by.Formula.Signals, rule.SignalVariable{Name: fmt.Sprintf("%c_sum_%d0", 'a'+i%26, i/26)})
	}
	return by.Receipt(&rule.Inputs{Signals: make([]float64, 94)}, 120, rule.MeanOf(600, 6))
}

// largeStep has one publication of each of so many cells.
func largeStep(cells int, receipt rule.Receipt) *board.Step {
	step := &board.Step{Node: "east-1", Commit: testNow - 600}
	for _, p := range publications(cellsAround(cells), 1) {
		step.Published = append(step.Published, board.Dated{Quote: p.Quote, ZoneTerm: 1, Receipt: receipt})
	}
	return step
}

type oneHistory struct {
	Prices
	*history.History
}

func (h oneHistory) PriceHistory(event.Range) (history.View, replica.Watermarks, error) {
	return h.View(), replica.Watermarks{testNow, testNow}, nil
}

func worldWithStep(t *testing.T, step *board.Step, edits ...func(*Config)) *world {
	h, _ := history.Load(nil, nil, 3_600_000, new(history.Share))
	h.Add(&leasepb.Step{CommitMs: int64(step.Commit), Body: step.Body()}, step)
	return newWorld(t, append(edits, func(c *Config) { c.Prices = oneHistory{c.Prices, h} })...)
}

func TestEveryPageOfAScanFitsADefaultGRPCClient(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const cells = 2500
		n, seen := worldWithStep(t, largeStep(cells, widestReceipt())).nodes[0][0], 0
		for page := (&apiv1.ScanHistoryResponse{More: true}); page.More; seen += len(page.Records) {
			res, err := n.client.ScanHistory(t.Context(), connect.NewRequest(&apiv1.ScanHistoryRequest{Cursor: page.Cursor}))
			if err != nil {
				t.Fatal(err)
			} else if page = res.Msg; proto.Size(page) > defaultGRPCBytes {
				t.Fatalf("a page has %d bytes", proto.Size(page))
			}
		}
		if seen != cells {
			t.Errorf("the pages have %d of %d records", seen, cells)
		}
	})
}

func TestEveryPageOfAnAreaFitsADefaultGRPCClient(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, _ := newAreaWorld(t)
		receipt, seen := widestReceipt(), 0
		for _, p := range publications(cellsAround(2500), 1) {
			p.Receipt = receipt
			w.quotes[p.Cell] = p
		}
		for after := ""; seen == 0 || after != ""; {
			page := w.nodes[0][0].readArea(t, &apiv1.ReadAreaRequest{After: after})
			if after, seen = page.Next, seen+len(page.Multipliers); proto.Size(page) > defaultGRPCBytes {
				t.Fatalf("a page has %d bytes", proto.Size(page))
			}
		}
		if seen != len(w.quotes) {
			t.Errorf("the pages have %d of %d cells", seen, len(w.quotes))
		}
	})
}

func TestACursorIsRefusedUnderAWiderFilter(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const from, to = int64(testNow - 5000), int64(testNow - 1000)
		n, zone := worldWithStep(t, largeStep(1, "")).nodes[0][0], testCell.Zone().String()
		first, err := n.client.ScanHistory(t.Context(), connect.NewRequest(&apiv1.ScanHistoryRequest{FromMs: from, ToMs: to, Zone: zone}))
		if err != nil {
			t.Fatal(err)
		}
		for req, refused := range map[*apiv1.ScanHistoryRequest]bool{
			{FromMs: from, ToMs: to, Zone: zone}:         false,
			{FromMs: from + 1, ToMs: to - 1, Zone: zone}: false,
			{FromMs: from - 1, ToMs: to, Zone: zone}:     true,
			{FromMs: from, Zone: zone}:                   true,
			{FromMs: from, ToMs: to}:                     true,
		} {
			req.Cursor = first.Msg.Cursor
			if _, err := n.client.ScanHistory(t.Context(), connect.NewRequest(req)); (err != nil) != refused || refused && connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("%v gets %v", req, err)
			}
		}
	})
}
