package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestPingsKeepTheirConnection(t *testing.T) {
	const pings = 5
	from := make(chan string, pings)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from <- r.RemoteAddr
		io.WriteString(w, "ok\n")
	}))
	defer server.Close()
	c, connections := &http.Client{Transport: newCallTransport(Config{})}, map[string]bool{}
	for range pings {
		if err := ping(t.Context(), c, server.URL); err != nil {
			t.Fatal(err)
		}
		connections[<-from] = true
	}
	if len(connections) > 1 {
		t.Errorf("%d pings took %d connections", pings, len(connections))
	}
}
