package gateway

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

func TestTheLeaderListsBatchesUnlessTheTwinIsOfVersion2(t *testing.T) {
	w := newWorld(t)
	expect := func(query string, status int, words string) {
		t.Helper()
		for _, n := range w.nodes[0] {
			if res, body := n.curl(t, "/v1/batches?"+query, ""); res.StatusCode != status || !strings.Contains(body, words) {
				t.Errorf("%s answers %s with %s %s", n.Node, query, res.Status, body)
			}
		}
	}
	twinAt := func(version format.Version) {
		twin := *w.view[1]
		twin.Members = slices.Clone(twin.Members)
		for i := range twin.Members {
			twin.Members[i].Reads = version
		}
		for _, n := range w.nodes[0] {
			n.SetView(&plan.View{Local: w.view[0], Twin: &twin})
		}
	}
	twinAt(2)
	expect("source=s", http.StatusConflict, "has been upgraded")
	expect("source=s&page=2&skip=5&count=3", http.StatusOK, `"first_seq"`)
	twinAt(3)
	w.set(func() { w.leader[0] = 2 })
	expect("source=s&page=2", http.StatusOK, `"batches":[{"first_seq":"131072","count":65536,"digest":7}]`)
	expect("source=s&page=2&more_pages=281474976710656", http.StatusBadRequest, "more_pages")
	expect("source=s&skip=65535&count=2", http.StatusBadRequest, "count")
	expect("source=s&skip=1", http.StatusBadRequest, "count")
	expect("page=2", http.StatusBadRequest, "source")
	expect("source=s&page=281474976710656", http.StatusBadRequest, "page")
}
