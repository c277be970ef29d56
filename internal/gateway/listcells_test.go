package gateway

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestAnAreasWindowsArePagedWithNoCellMissedOrRepeated(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		var want, got []string
		for i, cell := range cellsAround(70_000) {
			if w.cluster.RangeOf(cell) == 3 || i < 12_000 {
				w.quotes[cell], want = publication(cell, 1, 1, 200), append(want, cell.String())
			}
		}
		slices.Sort(want)
		n, pages := w.nodes[0][0], 0
		for req := new(apiv1.ListCellsRequest); pages == 0 || req.After != ""; pages++ {
			res, err := n.client.ListCells(t.Context(), connect.NewRequest(req))
			if err != nil {
				t.Fatal(err)
			}
			page := res.Msg
			if len(page.Cells) > maxAreaCells || proto.Size(page) >= 4<<20 || page.Partial || len(page.Gaps) != len(testScope.Gaps) {
				t.Fatalf("a page has %d cells in %d bytes, the gaps %v, and partial %v", len(page.Cells), proto.Size(page), page.Gaps, page.Partial)
			}
			for _, cell := range page.Cells {
				got = append(got, cell.Cell)
			}
			req = &apiv1.ListCellsRequest{After: page.Next, WindowEndMs: page.WindowEndMs}
		}
		if pages < 2 || !slices.Equal(got, want) {
			t.Errorf("%d pages have %d cells, want %d", pages, len(got), len(want))
		}
		if held := n.Admission.Memory.Used(); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}
