package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

func TestTheLeaderListsBatchesFromVersion3(t *testing.T) {
	w := newWorld(t)
	expect := func(query string, status int, words string) {
		t.Helper()
		for _, n := range w.nodes[0] {
			if res, body := n.curl(t, "/v1/batches?"+query, ""); res.StatusCode != status || !strings.Contains(body, words) {
				t.Errorf("%s answers %s with %s %s", n.Node, query, res.Status, body)
			}
		}
	}
	expect("source=s", http.StatusConflict, `"conflict"`)
	raised := *w.view[0]
	raised.Raised = 3
	for _, n := range w.nodes[0] {
		n.SetView(&plan.View{Local: &raised, Twin: w.view[1]})
	}
	w.set(func() { w.leader[0] = 2 })
	expect("source=s&page=2", http.StatusOK, `"batches":[{"first_seq":"131072","count":65536,"digest":7}]`)
	expect("page=2", http.StatusBadRequest, "source")
	expect("source=s&page=281474976710656", http.StatusBadRequest, "page")
}

func TestNoPageIsReservedBeforeVersion3(t *testing.T) {
	res, body := newWorld(t).nodes[0][0].curl(t, "/v1/events", `{"batches": [{"source": "s", "reserved": true}]}`)
	if res.StatusCode != http.StatusConflict {
		t.Errorf("it answers %s %s", res.Status, body)
	}
}
