package caller

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// byHost answers as the cluster that a URL's host names. "dead" gives no answer, and "frozen" none until the caller gives up.
type byHost struct{}

func (byHost) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Header: http.Header{}}
	switch r.URL.Host {
	case "dead":
		return nil, errors.New("refused")
	case "frozen":
		<-r.Context().Done()
		return nil, r.Context().Err()
	case "proxy":
		return answer, nil
	}
	answer.Header.Set(apiv1.ClusterHeader, r.URL.Hostname())
	return answer, nil
}

func TestTheClusterIsLearnedFromTheGivenAddresses(t *testing.T) {
	for _, want := range []struct{ stated, hosts, cluster, failure string }{
		{"", "a a", "a", ""},
		{"", "dead frozen proxy a a:2", "a", ""},
		{"", "dead frozen proxy a", "", "--cluster a"},
		{"", "dead b b", "", "--cluster b"},
		{"", "a proxy b", "", "two clusters"},
		{"", "dead dead", "", "no node answers"},
		{"b", "a b", "b", ""},
		{"b", "a frozen", "b", ""},
		{"b", "a c", "b", "no address is of cluster b"},
	} {
		c, _ := New("", want.stated)
		patience := time.Minute
		if strings.Contains(want.hosts, "frozen") {
			patience = time.Second
		}
		err := c.Identify(t.Context(), byHost{}, strings.Fields("http://"+strings.ReplaceAll(want.hosts, " ", " http://")), patience)
		if c.Cluster() != want.cluster || (err != nil) != (want.failure != "") || !strings.Contains(fmt.Sprint(err), want.failure) {
			t.Errorf("%+v: got %q, %v", want, c.Cluster(), err)
		}
	}
}

func TestTheFirstClusterToAnswerIsKept(t *testing.T) {
	c, _ := New("", "")
	for _, host := range []string{"proxy", "a", "b", "a"} {
		answer, err := c.Client(byHost{}).Get("http://" + host)
		if err == nil {
			answer.Body.Close()
		}
		if (err != nil) != (host == "b") {
			t.Errorf("%s: %v", host, err)
		}
	}
}

func TestATokenIsCleanedAndFollowsNoRedirect(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") }))
	defer elsewhere.Close()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Authorization"); got != "Bearer secret" {
			t.Errorf("got %q", got)
		}
		http.Redirect(w, r, elsewhere.URL, http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	for _, token := range []string{"secret", "secret\r\n", "\ufeff secret\n"} {
		c, err := New(token, "")
		if err != nil {
			t.Fatal(err)
		}
		answer, err := InRegion(c.Client(nil), "east").Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
	}
	for _, token := range []string{"secret\nmore", "Bearer secret", "secret\x00"} {
		if _, err := New(token, ""); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", token, err)
		}
	}
}

func TestAnUnsignedAnswerCountsOnlyIfTheRoutesThereAreOurs(t *testing.T) {
	var cluster atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/routes" && cluster.Load() == "overloaded" {
			w.WriteHeader(http.StatusTooManyRequests)
		} else if r.URL.Path == "/v1/routes" {
			fmt.Fprintf(w, `{"cluster": %q}`, cluster.Load())
		}
	}))
	defer server.Close()
	c, _ := New("", "a")
	connections := new(http.Transport)
	for _, name := range []string{"a", "overloaded", "b"} {
		cluster.Store(name)
		for range 3 {
			answer, err := c.Client(connections).Post(server.URL+"/v1/events", "", nil)
			if err == nil {
				answer.Body.Close()
			}
			if (err == nil) != (name == "a") {
				t.Errorf("from %s: %v", name, err)
			}
		}
		connections = new(http.Transport)
	}
	if err := c.Identify(t.Context(), connections, []string{server.URL}, time.Minute); err == nil {
		t.Error("the other cluster's address was taken for ours")
	}
}

// slowHost delays the answers of host a.
type slowHost struct{ byHost }

func (s slowHost) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Hostname() == "a" {
		select {
		case <-time.After(2 * time.Second):
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	return s.byHost.RoundTrip(r)
}

func TestOneQuickAddressDoesNotOutrunTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New("", "")
		if err := c.Identify(t.Context(), slowHost{}, []string{"http://a", "http://a:2", "http://b"}, time.Second); !strings.Contains(fmt.Sprint(err), "two clusters") {
			t.Errorf("cluster %s was adopted", c.Cluster())
		}
	})
}

func TestAStrangerIsNotAdoptedWhileMostAddressesAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New("", "")
		if c.Identify(t.Context(), slowHost{}, []string{"http://a", "http://a:2", "http://b"}, time.Second/2) == nil || c.Cluster() != "" {
			t.Errorf("cluster %s was adopted, on the word of one address of three", c.Cluster())
		}
	})
}
