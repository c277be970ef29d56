package identity

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestANameIsSixteenHexDigits(t *testing.T) {
	for range 64 {
		if name := NewName(); name.IsInherited() {
			t.Errorf("%v seems to be an earlier release's", name)
		}
	}
	name := NewName()
	if parsed, err := ParseName(name.String()); err != nil || parsed != name || name == NewName() {
		t.Fatalf("%s became %s: %v", name, parsed, err)
	}
	for _, bad := range []string{"", "0", "0000000000000000", "production", name.String()[1:], name.String() + "0"} {
		if _, err := ParseName(bad); err == nil {
			t.Errorf("%q is taken for a name", bad)
		}
	}
}

func guarding(b Badge) *Guard { return NewGuard(b, slog.New(slog.DiscardHandler)) }

func get(g *Guard, url string, header http.Header) error {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	request.Header = header
	answer, err := g.TransportTo("", http.DefaultTransport).RoundTrip(request)
	if err == nil {
		answer.Body.Close()
	}
	return err
}

func TestAStrangerIsRefusedWithBothNames(t *testing.T) {
	guard, served := guarding(Badge{Node: "a", Cluster: 1}), make(chan struct{}, 2)
	server := httptest.NewServer(guard.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served <- struct{}{} })))
	defer server.Close()

	err := get(guarding(Badge{Node: "b", Cluster: 2}), server.URL, http.Header{})
	if _, refused := errors.AsType[*StrangerError](err); !refused || len(served) > 0 {
		t.Fatalf("a stranger was served: %v", err)
	}
	for _, said := range []string{err.Error(), guard.Strangers()[0]} {
		if !strings.Contains(said, Name(1).String()) || !strings.Contains(said, Name(2).String()) {
			t.Error(said)
		}
	}

	answer, err := http.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusConflict || len(served) > 0 {
		t.Fatalf("a caller without a badge got %s", answer.Status)
	}
	if err := get(guarding(Badge{Node: "c", Cluster: 1}), server.URL, http.Header{}); err != nil || len(served) != 1 {
		t.Fatalf("a node of the same cluster was not served: %v", err)
	}
}
