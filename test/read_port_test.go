package test

import (
	"net/http"
	"testing"
	"time"
)

func TestTheReadPortServesOnlyReads(t *testing.T) {
	c := newCluster(t)
	n := c.Node("east-2")
	one := batch{"read-port", 0, []event{{TimeMs: time.Now().UnixMilli(), Cell: cells[0], Kind: "RIDE_REQUEST", Actor: 1}}}
	servesOnlyReads(t, n.ReadURL, one)

	sent, err := postEvents(n.URL, one)
	must(t, err)
	must(t, unless(sent.Accepted == 1, "the read port had stored the event: %+v", sent))
	eventually(t, "status gives the read port", func() error {
		var status struct {
			Nodes []struct {
				Name    string
				ReadURL string `json:"read_url"`
			}
		}
		if err := get(n.ReadURL+"/v1/status", &status); err != nil {
			return err
		}
		return unless(status.Nodes[1].ReadURL == n.ReadURL, "%+v", status)
	})
}

func servesOnlyReads(t *testing.T, url string, one batch) {
	for _, base := range []string{url, url + "/regions/east", url + "/regions/west"} {
		for _, path := range []string{"/v1/cells/" + cells[0], "/v1/cells/" + cells[0] + "/multiplier", "/v1/caps"} {
			eventually(t, "GET "+base+path, func() error { return get(base+path, new(any)) })
		}
		for _, path := range []string{"/v1/cells:read", "/v1/multipliers:read", "/twinsurge.v1.Surge/ReadCells"} {
			must(t, post(base+path, map[string]any{"cells": cells[:3]}, new(any)))
		}
		for path, body := range map[string]any{
			"/v1/events":               map[string]any{"batches": []batch{one}},
			"/twinsurge.v1.Surge/Send": map[string]any{"batches": []batch{one}},
			"/v1/nodes/east-3:remove":  "{}",
			"/v1/caps":                 "{}",
		} {
			why := refusalIn(post(base+path, body, new(any)))
			must(t, unless(why.Status == http.StatusForbidden, "POST %s: %v", base+path, why))
			contains(t, why.Message, "read port")
		}
		why := refusalIn(get(base+"/debug/pprof/heap", new(any)))
		must(t, unless(why.Status == http.StatusForbidden, "a profile from %s: %v", base, why))
	}
}
