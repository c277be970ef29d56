package gateway

import (
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

func TestOnlyTheWritesOfOldLibrariesAreRefused(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const send, list = "/twinsurge.v1.Surge/Send", "/twinsurge.v1.Surge/ListBatches"
		w := newWorld(t, func(c *Config) { c.ClusterName = "ours" })
		encode := func(m proto.Message) string {
			body, _ := proto.Marshal(m)
			return string(body)
		}
		sendOf := func(b *apiv1.Batch) string { return encode(&apiv1.SendRequest{Batches: []*apiv1.Batch{b}}) }
		block := sendOf(packed("a", 7, someEvents(3)))
		e := someEvents(1)[0]
		listed := &apiv1.Event{TimeMs: int64(e.Time), Cell: e.Cell.String(), Kind: apiv1.Kind_RIDE_REQUEST, Actor: new(uint64(1))}
		stub := []string{"Connect-Protocol-Version", "1", "User-Agent", "connect-go/1.19"}
		for name, c := range map[string]struct {
			path, body string
			headers    []string
			refused    bool
		}{
			"packed events":              {send, block, stub, true},
			"a rewritten User-Agent":     {send, block, stub[:2], true},
			"only the User-Agent":        {send, block, stub[2:], true},
			"a reservation":              {send, sendOf(&apiv1.Batch{Source: "a", FirstSeq: 1 << 63, Reserved: new(true)}), stub, true},
			"a list":                     {list, encode(&apiv1.ListBatchesRequest{Source: "a"}), stub, true},
			"a stated old version":       {send, block, append(stub, apiv1.ClientVersionHeader, "4", apiv1.ClusterHeader, "ours"), true},
			"version 5":                  {send, block, append(stub, apiv1.ClusterHeader, "ours"), false},
			"a stated version":           {send, block, append(stub, apiv1.ClientVersionHeader, "6"), false},
			"a plain post of a block":    {send, block, nil, false},
			"a stub's list of events":    {send, sendOf(&apiv1.Batch{Source: "b", FirstSeq: 7, Events: []*apiv1.Event{listed}}), stub, false},
			"an old library's GetRoutes": {"/twinsurge.v1.Surge/GetRoutes", "", stub, false},
		} {
			res := w.nodes[0][0].handle(http.MethodPost, c.path, c.body, append([]string{"Content-Type", "application/proto"}, c.headers...)...)
			givesHeader := res.Code == http.StatusForbidden && strings.Contains(res.Body.String(), apiv1.ClusterHeader+": ours")
			if c.refused && !givesHeader || !c.refused && res.Code != http.StatusOK {
				t.Errorf("%s: got %d, %q", name, res.Code, res.Body)
			}
		}
		if res := w.nodes[0][0].handle(http.MethodGet, express.Path, "", "Connection", "Upgrade", "Upgrade", "twinsurge-express"); res.Code != http.StatusForbidden {
			t.Errorf("an old library's express connection gets %d", res.Code)
		}
	})
}

func TestANodeThatMissedTheUpgradeKeepsNoConnectorWaiting(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		for versions, want := range map[[3]format.Version]bool{{4, 4, 4}: true, {5, 4, 5}: false, {6, 6, 6}: false} {
			twin := &plan.Plan{Version: 1, Shards: w.view[1].Shards, Ranges: w.view[1].Ranges}
			for i, member := range w.view[1].Members {
				member.Reads = versions[i]
				twin.Members = append(twin.Members, member)
			}
			n := w.nodes[0][0]
			n.SetView(&plan.View{Local: w.view[0], Twin: twin})
			if got := n.TwinIsBefore(5); got != want {
				t.Errorf("a twin with the versions %v awaits its upgrade: %t", versions, got)
			}
		}
	})
}
