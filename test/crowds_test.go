package test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/security"
)

// unsettled matches what changes when a lease moves or a node is late.
var unsettled = regexp.MustCompile(`"(epoch|version|owner_node|partial)":[^,]*,`)

// crowdReads keeps enough connections busy for a node to answer them in batches. Each reader goes on until read reports false.
func crowdReads(transport *http.Transport, read func(client *http.Client, reader, round int) bool) {
	var readers sync.WaitGroup
	for reader := range 24 {
		readers.Go(func() {
			client := &http.Client{Transport: transport.Clone(), Timeout: patience}
			defer client.CloseIdleConnections()
			for round := 0; read(client, reader, round); round++ {
			}
		})
	}
	readers.Wait()
}

func TestACrowdOfReadersGetsALoneReadersAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--zone-home", "83754efffffffff=west")
	n, foreign := c.Node("east-1"), "89754e64993ffff"
	paths := []string{"/v1/cells/" + foreign + "/multiplier", "/v1/cells/nonsense", "/v1/cells/" + cells[0] + "?product=none", "/v1/cells/40.75,-73.99"}
	for i, cell := range cells[8:20] {
		b := ride(fmt.Sprint("crowd-", i), 0, cell)
		b.Events[0].Kind, b.Events[0].FareCents = "TRIP_COMPLETED", uint32(100+i)
		sent, err := c.deliver(east, b)
		must(t, err)
		for _, url := range c.URLs(east) {
			must(t, get(fmt.Sprint(url, "/v1/cells/", cell, "?min_watermark_ms=", sent.CommitMs), new(any)))
		}
		paths = append(paths, "/v1/cells/"+cell, "/v1/cells/"+cell+"/multiplier")
	}
	want := map[string]string{}
	for _, path := range paths {
		want[path] = unsettled.ReplaceAllString(exchange(n.ReadURL+path, "GET", ""), "")
	}
	crowdReads(new(http.Transport), func(client *http.Client, reader, round int) bool {
		path := paths[(reader+round)%len(paths)]
		got := unsettled.ReplaceAllString(exchangeBy(client, n.ReadURL+path, "GET", ""), "")
		if got != want[path] && got[:3] != "429" {
			t.Errorf("%s in a crowd:\n%s\nand alone:\n%s", path, got, want[path])
		}
		return round < 2*len(paths) && !t.Failed()
	})
}

func TestATokenThatExpiresInACrowdIsRefused(t *testing.T) {
	c := newSecuredCluster(t)
	authority, err := security.OpenAuthority(c.certs)
	must(t, err)
	token, _, err := authority.IssueToken("brief", []security.Scope{security.Read}, nil, 3*time.Second)
	must(t, err)
	expired := time.Now().Add(3 * time.Second)
	crowdReads(&http.Transport{TLSClientConfig: c.trust}, func(client *http.Client, reader, _ int) bool {
		request, _ := http.NewRequest("GET", c.url("east-1")+"/v1/cells/"+cells[reader]+"/multiplier", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		late := time.Now().After(expired)
		response, err := client.Do(request)
		if err != nil {
			t.Error(err)
			return false
		}
		defer response.Body.Close()
		io.Copy(io.Discard, response.Body)
		if late && response.StatusCode != http.StatusUnauthorized {
			t.Errorf("an expired token got %s", response.Status)
		}
		return !late
	})
}
