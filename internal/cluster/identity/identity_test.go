package identity

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestWhoIsAStranger(t *testing.T) {
	named := Badge{Node: "a", Cluster: 1, Lineage: 10}
	for name, c := range map[string]struct {
		a, b     Badge
		stranger bool
	}{
		"another cluster":              {named, Badge{Node: "b", Cluster: 2, Lineage: 20}, true},
		"another cluster's twin":       {named, Badge{Node: "b", Region: event.West, Cluster: 2, Lineage: 20}, true},
		"a region founded apart":       {named, Badge{Node: "b", Lineage: 20}, true},
		"an older program":             {named, Badge{}, true},
		"a disk from before a rebuild": {named, Badge{Node: "b", Cluster: 1, Lineage: 9}, false},
		"a disk from before the name":  {named, Badge{Node: "b", Lineage: 10}, false},
		"an empty disk":                {named, Badge{Node: "b"}, false},
		"a twin to be refilled":        {named, Badge{Node: "b", Region: event.West, Lineage: 20}, false},
		"an upgrade":                   {Badge{Node: "a", Lineage: 10}, Badge{}, false},
	} {
		if c.a.Stranger(c.b) != c.stranger || c.b.Stranger(c.a) != c.stranger {
			t.Errorf("%s: want %v", name, c.stranger)
		}
	}
}

func guarding(b Badge) *Guard { return NewGuard(b, slog.New(slog.DiscardHandler)) }

func get(g *Guard, url string, header http.Header) error {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	request.Header = header
	answer, err := g.Transport(http.DefaultTransport).RoundTrip(request)
	if err == nil {
		answer.Body.Close()
	}
	return err
}

func TestAStrangerIsRefusedWithBothNamesAndKinLearnsTheName(t *testing.T) {
	guard, served := guarding(Badge{Node: "a", Cluster: 1, Lineage: 10}), make(chan struct{}, 2)
	server := httptest.NewServer(guard.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served <- struct{}{} }), nil))
	defer server.Close()

	err := get(guarding(Badge{Node: "b", Cluster: 2, Lineage: 20}), server.URL, http.Header{})
	if _, refused := errors.AsType[*StrangerError](err); !refused || len(served) > 0 {
		t.Fatalf("a stranger was served: %v", err)
	}
	for _, said := range []string{err.Error(), guard.Strangers()[0]} {
		if !strings.Contains(said, Name(1).String()) || !strings.Contains(said, Name(2).String()) {
			t.Error(said)
		}
	}

	kin := guarding(Badge{Node: "c", Lineage: 10})
	if err := get(kin, server.URL, http.Header{}); err != nil || kin.Badge().Cluster != 1 {
		t.Fatalf("%v, %+v", err, kin.Badge())
	}
}

func TestAnUpgradedConnectionEndsWhenItsCallerBecomesAStranger(t *testing.T) {
	guard := guarding(Badge{Node: "a", Region: event.West, Lineage: 20})
	ended := make(chan error, 1)
	server := httptest.NewServer(guard.Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		guard.Adopt(2)
		ended <- r.Context().Err()
	}), nil))
	defer server.Close()
	_ = get(guarding(Badge{Node: "b", Cluster: 1, Lineage: 10}), server.URL, http.Header{"Upgrade": {"any"}})
	if <-ended == nil {
		t.Fatal("it goes on")
	}
}

// Its twin would take it for a sign that the cluster has no name, and might give it a second.
func TestANewcomerHasTheNameAsSoonAsItHasThePlan(t *testing.T) {
	for lineage, want := range map[uint64]Name{10: 1, 20: 0} {
		newcomer, answer := guarding(Badge{Node: "b"}), http.Header{}
		guarding(Badge{Node: "a", Cluster: 1, Lineage: 10}).Show(answer)
		if err := newcomer.Check(answer); err != nil || newcomer.Badge().Cluster != 0 {
			t.Fatalf("%v, %+v", err, newcomer.Badge())
		}
		if newcomer.Follow(lineage, 0); newcomer.Badge().Cluster != want {
			t.Errorf("with a plan of lineage %d it shows %+v", lineage, newcomer.Badge())
		}
	}
}
