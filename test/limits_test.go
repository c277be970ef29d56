package test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
)

// plainGRPC has the limit of 4 MiB that a gRPC client has by default.
type plainGRPC struct {
	apiv1connect.SurgeClient
	apiv1connect.PricingClient
	apiv1connect.CatalogClient
}

func dialGRPC(url string) plainGRPC {
	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	over, options := &http.Client{Transport: &http.Transport{Protocols: h2c}}, connect.WithClientOptions(connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
	return plainGRPC{apiv1connect.NewSurgeClient(over, url, options), apiv1connect.NewPricingClient(over, url, options), apiv1connect.NewCatalogClient(over, url, options)}
}

// answerTo repeats a call only while the cluster asks for that.
func answerTo[Req, Res any](t *testing.T, method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) *Res {
	t.Helper()
	var res *connect.Response[Res]
	var err error
	eventually(t, fmt.Sprintf("a %T is answered", req), func() error {
		res, err = method(t.Context(), connect.NewRequest(req))
		return unless(connect.CodeOf(err) != connect.CodeUnavailable && connect.CodeOf(err) != connect.CodeResourceExhausted, "%v", err)
	})
	must(t, err)
	return res.Msg
}

// zoneCells returns so many cells of the zone.
func zoneCells(n int) (list []string) {
	for i := range n {
		cell := 0x892a1000003ffff
		for shift := 18; i > 0; i, shift = i/7, shift+3 {
			cell |= i % 7 << shift
		}
		list = append(list, fmt.Sprintf("%x", cell))
	}
	return list
}

// declareTheMost declares 32 signals and 63 products. The last of each has the longest name, and the other signals short ones, so that a target can read the most.
func declareTheMost(t *testing.T, api plainGRPC) (signals []string, product string) {
	signals = append(strings.Fields("a b c d e f g h i j k l m n o p q r s t u v w x y z a1 b1 c1 d1 e1"), strings.Repeat("s", 32))
	for _, name := range signals {
		answerTo(t, api.PutSignal, &apiv1.PutSignalRequest{Name: name, Keep: []string{"count", "sum", "distinct", "last"}})
	}
	product = strings.Repeat("p", 32)
	if added := answerTo(t, api.AddProduct, &apiv1.AddProductRequest{Name: product}); added.Number != 63 {
		t.Fatalf("the product is %v", added)
	}
	return signals, product
}

// largestPolicy has 10,000 rules in 1 MiB, and 16 targets of 1,000 bytes, each of which reads 94 figures.
func largestPolicy(signals []string, product string) *apiv1.PutPolicyRequest {
	var figures []string
	for _, name := range signals {
		figures = append(figures, name+"_sum_60", name+"_sum_300", name+"_sum_900")
	}
	figures = figures[:len(figures)-2]
	put := &apiv1.PutPolicyRequest{RequestId: math.MaxUint64}
	for i := range 16 {
		put.Rules = append(put.Rules, &apiv1.Rule{Areas: []string{zone}, Product: product, Max: new(1000.0), Step: new(1000.0), Smoothing: new(0.01),
			Target: new(fmt.Sprintf("%-995s+%d.0", strings.Join(figures, "+"), 10+i))})
	}
	put.Rules[0].Target = new(fmt.Sprintf("%-1000s", strings.Join(figures, "+")))
	for len(put.Rules) < 10_000 {
		put.Rules = append(put.Rules, &apiv1.Rule{Areas: []string{"8001fffffffffff"}, Weights: []uint32{1 << 20, 1 << 20, 1 << 20}, Cushion: new(uint32(1 << 20))})
	}
	put.Rules[9999].Areas = zoneCells((1<<20 - proto.Size(put)) / 17)
	return put
}

// startWithTheMostProducts leaves room for declareTheMost's.
func startWithTheMostProducts(t *testing.T) *cluster {
	var founding []string
	for i := range 62 {
		founding = append(founding, fmt.Sprintf("%032d", i))
	}
	return startCluster(t, "--ranges", "1", "--shards", "1", "--products", strings.Join(founding, ",")) // so that one step has every cell
}

func TestEveryLimitAtItsMaximumOutlastsARestartAScanAndAnExport(t *testing.T) {
	long(t)
	if racing() {
		t.Skip("pages of this size take minutes under the race detector")
	}
	t.Parallel()
	c := startWithTheMostProducts(t)
	api := dialGRPC(c.any(east))
	signals, product := declareTheMost(t, api)
	priced := zoneCells(1500) // more than fit in a page, with those inputs
	put := answerTo(t, api.PutPolicy, largestPolicy(signals, product))
	set := answerTo(t, api.SetCap, &apiv1.SetCapRequest{Id: "ffffffffffffffff", Max: 250, Product: product, Reason: strings.Repeat("é", 500), Areas: zoneCells(61_600)})

	batch := &apiv1.Batch{Source: strings.Repeat("s", 128), FirstSeq: math.MaxInt64 - 50_000}
	for i := range 50_000 {
		batch.Events = append(batch.Events, &apiv1.Event{TimeMs: time.Now().UnixMilli(), Cell: priced[i%len(priced)], Product: product,
			Signal: signals[i%len(signals)], Actor: new(math.MaxUint64 - uint64(i)), Value: math.MaxInt32})
	}
	send := &apiv1.SendRequest{Batches: []*apiv1.Batch{batch}}
	answerTo(t, api.Send, send)

	// check returns the number of records in the history.
	check := func(api plainGRPC) (records int) {
		eventually(t, "every cell is at the cap", func() error {
			capped, req := 0, &apiv1.ReadAreaRequest{Product: product, Area: append(zoneCells(999), zone), Above: new(249.9)}
			for more := true; more; more = req.After != "" {
				page := answerTo(t, api.ReadArea, req)
				capped, req.After = capped+len(page.Multipliers), page.Next
			}
			return unless(capped == len(priced), "%d are", capped)
		})
		if got := answerTo(t, api.ReadCells, &apiv1.ReadCellsRequest{Cells: priced[:1000], Product: product}); len(got.Cells) != 1000 {
			t.Errorf("a read has %d cells", len(got.Cells))
		}
		if got := answerTo(t, api.ListPolicies, new(apiv1.ListPoliciesRequest)); !slices.ContainsFunc(got.Policies, func(p *apiv1.Policy) bool { return proto.Equal(p, put) }) {
			t.Error("the policy is not listed as it was put")
		}
		if got := answerTo(t, api.ListCaps, new(apiv1.ListCapsRequest)); len(got.Caps) != 1 || !proto.Equal(got.Caps[0], set) {
			t.Error("the cap is not listed as it was set")
		}
		capped, page := map[string]bool{}, new(apiv1.ScanHistoryResponse)
		eventually(t, "the history has every cell at the cap, with its inputs", func() error {
			for more := true; more; more = page.More {
				page = answerTo(t, api.ScanHistory, &apiv1.ScanHistoryRequest{Cursor: page.Cursor, Limit: 10_000})
				for _, r := range page.Records {
					if m := r.Multiplier; m.Cap == set.Id && m.PolicyVersion == put.Version && len(m.Inputs) == 96 {
						capped[m.Cell] = true
					}
					if !r.Restated {
						records++
					}
				}
			}
			return unless(len(capped) == len(priced), "it has %d", len(capped))
		})
		return records
	}
	before := check(api)
	all := append(c.names(east), c.names(west)...)
	c.kill(all...)
	c.start(all...)
	c.waitUntilHealthy()
	api = dialGRPC(c.any(west))
	if again := answerTo(t, api.Send, send); again.Duplicates != 50_000 {
		t.Errorf("a repeat of the events gets %v", again)
	}
	if after := check(api); after != before {
		t.Errorf("the history had %d publications, and has %d", before, after)
	}
	contains(t, c.run("export", filepath.Join(t.TempDir(), "prices.parquet")), fmt.Sprintf("Wrote %d,%03d publications", before/1000, before%1000))
}
