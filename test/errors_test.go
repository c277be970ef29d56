package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestBadRequestsAreRefusedAndStoreNothing(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	now := time.Now().UnixMilli()
	good := fmt.Sprintf(`{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": 1}`, now, cells[0])
	// The bad event is the third of the second batch, behind good ones.
	after := func(old, new string) string {
		return fmt.Sprintf(`{"batches": [{"source": "a", "events": [%s]}, {"source": "b", "events": [%[1]s, %[1]s, %s]}]}`,
			good, strings.Replace(good, old, new, 1))
	}
	from := func(source, firstSeq, events string) string {
		return fmt.Sprintf(`{"batches": [{"source": %q, "first_seq": %q, "events": [%s]}]}`, source, firstSeq, events)
	}
	const events, third = "/v1/events", "batches[1].events[2]"
	cell, tooMany := "/v1/cells/"+cells[0], map[string]any{"cells": slices.Repeat(cells[:1], 1001)}

	for _, bad := range []struct {
		path   string
		body   any // nil for a GET
		status int
		reason string
		names  []string
	}{
		{events, after(cells[0], "892a100d2c3fff"), 400, "invalid", []string{third, "cell"}},
		{events, after("RIDE_REQUEST", "TAXI"), 400, "invalid", []string{third, "kind"}},
		{events, after(`"actor": 1`, `"actor": -1`), 400, "invalid", []string{third, "actor"}},
		{events, after(`"actor": 1`, `"fare_cents": 4294967296`), 400, "invalid", []string{third, "fare_cents"}},
		{events, after(`"cell": "`+cells[0]+`"`, `"lat": 91, "lng": 0`), 400, "invalid", []string{third, "lat"}},
		{events, after(fmt.Sprint(now), fmt.Sprint(now-61*60_000)), 400, "too_old", []string{third, "time_ms"}},
		{events, after(fmt.Sprint(now), fmt.Sprint(now+10*60_000)), 400, "too_new", []string{third, "time_ms"}},
		{events, from("", "0", good), 400, "invalid", []string{"source"}},
		{events, from(strings.Repeat("s", 129), "0", good), 400, "invalid", []string{"source"}},
		{events, from("s", "18446744073709551615", good+","+good), 400, "invalid", []string{"first_seq"}},
		{events, `{"batches": [`, 400, "invalid", nil},
		{events, from("s", "0", strings.Repeat(good+",", 50_000)+good), 413, "too_large", nil},
		{events, from("s", "0", strings.Repeat(" ", 16<<20)+good), 413, "too_large", nil},
		{"/v1/cells:read", tooMany, 413, "too_large", nil},
		{"/v1/multipliers:read", tooMany, 413, "too_large", nil},
		{"/v1/cells/nowhere", nil, 400, "invalid", []string{"cell"}},
		{"/v1/cells/nowhere/multiplier", nil, 400, "invalid", []string{"cell"}},
		{fmt.Sprint(cell, "?window_end_ms=", now/1000*1000-1), nil, 400, "invalid", []string{"window_end_ms"}},
		{fmt.Sprint(cell, "?window_end_ms=", (now/1000-20*60)*1000), nil, 400, "", []string{"window_end_ms"}},
		{fmt.Sprint(cell, "?window_end_ms=", (now/1000+10*60)*1000), nil, 400, "", []string{"window_end_ms"}},
	} {
		err := get(c.any(east)+bad.path, new(any))
		if bad.body != nil {
			err = post(c.any(east)+bad.path, bad.body, new(any))
		}
		got := refusalIn(err)
		unnamed := slices.ContainsFunc(bad.names, func(name string) bool { return !strings.Contains(got.Message, name) })
		if got.Status != bad.status || got.Reason == "" || bad.reason != "" && got.Reason != bad.reason || got.Message == "" || unnamed {
			t.Errorf("%s %.300v\ngot %v\nwant %d %s, naming %v", bad.path, bad.body, err, bad.status, bad.reason, bad.names)
		}
	}

	// The refusals used up no identity, and the limits themselves are allowed.
	largest, last := randomBatch(50_000, cells...), randomBatch(1, cells...)
	largest.Source, largest.FirstSeq = "b", 0
	last.Source, last.FirstSeq = strings.Repeat("s", 128), 1<<64-1
	c.send(l, east, largest)
	c.send(l, west, last)
	c.verify(l)
}
