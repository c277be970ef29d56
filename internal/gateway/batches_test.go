package gateway

import (
	"net/http"
	"strings"
	"testing"
)

func TestTheLeaderListsBatches(t *testing.T) {
	w := newWorld(t)
	expect := func(query string, status int, words string) {
		t.Helper()
		for _, n := range w.nodes[0] {
			if res, body := n.curl(t, "/v1/batches?"+query, ""); res.StatusCode != status || !strings.Contains(body, words) {
				t.Errorf("%s answers %s with %s %s", n.Node, query, res.Status, body)
			}
		}
	}
	w.set(func() { w.leader[0] = 2 })
	expect("source=s&page=2", http.StatusOK, `"batches":[{"first_seq":"131072","count":65536,"digest":7}]`)
	expect("page=2", http.StatusBadRequest, "source")
	expect("source=s&page=281474976710656", http.StatusBadRequest, "page")
}
