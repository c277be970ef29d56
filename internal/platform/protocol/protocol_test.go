package protocol

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

const path = "/twinsurge.cluster.Coordinator/Hello"

var quiet = slog.New(slog.DiscardHandler)

// serve returns the URL of a call that fails the test if it arrives unwanted.
func serve(t *testing.T, wanted bool, wrap func(http.Handler) http.Handler) string {
	mux := http.NewServeMux()
	mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
		if !wanted {
			t.Error("the call was taken")
		}
		io.WriteString(w, "hello")
	})
	server := httptest.NewServer(wrap(mux))
	t.Cleanup(server.Close)
	return server.URL + path
}

func call(from *Gate, url string) (string, error) {
	answer, err := (&http.Client{Transport: from.Transport(&http.Transport{DisableKeepAlives: true})}).Get(url)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	return string(body), err
}

func wantRefusals(t *testing.T, g *Gate, want ...string) {
	t.Helper()
	if got := g.Refusals(); !slices.Equal(got, want) {
		t.Errorf("%s has refused %q, and not %q", g.self, got, want)
	}
}

func TestOneVersionPasses(t *testing.T) {
	east, west := NewGate("east-1", 4, quiet), NewGate("west-1", 4, quiet)
	url := serve(t, true, west.Handler)
	if body, err := call(east, url); err != nil || body != "hello" {
		t.Errorf("got %q, %v", body, err)
	}
	if body, err := call(east, url+"Again"); err != nil || !strings.Contains(body, "not found") {
		t.Errorf("an unknown path got %q, %v", body, err)
	}
	wantRefusals(t, east)
	wantRefusals(t, west)
}

func TestTwoVersionsRefuseEachOtherByName(t *testing.T) {
	east, west := NewGate("east-1", 40, quiet), NewGate("west-1", 4, quiet)
	if _, err := call(east, serve(t, false, west.Handler)); !errors.As(err, new(MismatchError)) {
		t.Errorf("got %v", err)
	}
	wantRefusals(t, east, "west-1 runs cluster version 4, but east-1 runs version 40")
	wantRefusals(t, west, "east-1 runs cluster version 40, but west-1 runs version 4")
}

// The server parses the header as version 3 does, and refuses another cluster as that does.
func TestANodeOfVersion3TakesNoCallAndIsToldWhy(t *testing.T) {
	east := NewGate("east-1", 4, quiet)
	url := serve(t, false, func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var cluster, other uint64
			var node string
			_, err := fmt.Sscanf(r.Header.Get("Twinsurge-Cluster"), "%x %d %x %x %s", &cluster, &other, &other, &other, &node)
			if err != nil || cluster == 0 || node != "east-1(upgraded-to-cluster-version-4)" {
				t.Errorf("it read node %q of cluster %x: %v", node, cluster, err)
			}
			w.Header().Set("Twinsurge-Cluster", "abc1 1 77 78 west-1")
			w.WriteHeader(http.StatusConflict)
		})
	})
	if _, err := call(east, url); !errors.As(err, new(MismatchError)) {
		t.Errorf("got %v", err)
	}
	wantRefusals(t, east, "west-1 runs cluster version 3 or earlier, but east-1 runs version 4")
}

// Versions 1 and 2 check no header, and nor does an earlier witness.
func TestAProgramThatChecksNothingTakesNoCall(t *testing.T) {
	_, err := call(NewGate("east-1", 4, quiet), serve(t, false, func(next http.Handler) http.Handler { return next }))
	if err == nil || !strings.Contains(err.Error(), "runs cluster version 3 or earlier") {
		t.Errorf("got %v", err)
	}
}

func TestAnEarlierProgramGetsNoAnswer(t *testing.T) {
	west := NewGate("west-1", 4, quiet)
	request, _ := http.NewRequest(http.MethodGet, serve(t, false, west.Handler), nil)
	request.Header.Set("Twinsurge-Cluster", "abc1 0 78 77 east-1")
	if answer, err := new(http.Transport).RoundTrip(request); err == nil {
		t.Errorf("it was answered with %s", answer.Status)
	}
	wantRefusals(t, west, "east-1 runs cluster version 3 or earlier, but west-1 runs version 4")
}

func TestARefusalEndsWithThePeersUpgrade(t *testing.T) {
	for _, eastCalls := range []bool{true, false} {
		east, west := NewGate("east-1", 5, quiet), NewGate("west-1", 5, quiet)
		for _, old := range []*Gate{NewGate("west-1", 4, quiet), NewGate("west-2", 4, quiet), NewGate("west-3", 6, quiet)} {
			call(east, serve(t, false, old.Handler))
		}
		if eastCalls {
			call(east, serve(t, true, west.Handler))
		} else {
			call(west, serve(t, true, east.Handler))
		}
		const later = "west-3 runs cluster version 6, but east-1 runs version 5"
		wantRefusals(t, east, "west-2 runs cluster version 4, but east-1 runs version 5", later)
		if got := east.Refusals("west-2", "west-3"); !slices.Equal(got, []string{later}) {
			t.Errorf("of those that a plan has at this version, it names %q", got)
		}
	}
}
