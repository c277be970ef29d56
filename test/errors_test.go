package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/express"
	reasons "github.com/twinsurge/twinsurge/internal/refusal"
)

// coarseCell is of resolution 8.
const coarseCell = "882a100d21fffff"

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
		{events, after(`"actor"`, `"rider_id"`), 400, "invalid", []string{third, "rider_id"}},
		{events, after(`, "actor": 1`, ""), 400, "invalid", []string{third, "actor"}},
		{events, after(`"actor": 1`, `"actor": null`), 400, "invalid", []string{third, "actor"}},
		{events, after(`"kind": "RIDE_REQUEST",`, ""), 400, "invalid", []string{third, "kind"}},
		{events, after(fmt.Sprintf(`"time_ms": %d,`, now), ""), 400, "invalid", []string{third, "time_ms"}},
		{events, after(cells[0], coarseCell), 400, "invalid", []string{third, "cell", "resolution"}},
		{events + "?source=a", after("", ""), 400, "invalid", []string{"source"}},
		{"/twinsurge.v1.Surge/Send", after(`"actor"`, `"rider_id"`), 400, "invalid", []string{third, "rider_id"}},
		{cell + "/multiplier?window_end_ms=1000", nil, 400, "invalid", []string{"window_end_ms"}},
		{cell + "?window_end=1000", nil, 400, "invalid", []string{"window_end"}},
		{cell + "?cell=" + cells[1], nil, 400, "invalid", []string{"cell"}},
		{cell + "?min_watermark_ms=1;window_end_ms=1000", nil, 400, "invalid", []string{"query"}},
		{"/v1/multipliers:watch?city=" + zone, nil, 400, "invalid", []string{"city"}},
		{"/v1/status?region=west", nil, 400, "invalid", []string{"region"}},
		{"/v1/cells:read", map[string]any{"cells": cells[:1], "window": 60}, 400, "invalid", []string{"window"}},
		{"/v1/cells/" + coarseCell, nil, 400, "invalid", []string{"cell", "resolution"}},
		{"/v1/cells/" + coarseCell + "/multiplier", nil, 400, "invalid", []string{"cell", "resolution"}},
		{"/v1/cells:read", map[string]any{"cells": []string{cells[0], coarseCell}}, 400, "invalid", []string{"cells[1]", "resolution"}},
		{"/v1/multipliers:read", map[string]any{"cells": []string{coarseCell}}, 400, "invalid", []string{"cells[0]", "resolution"}},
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

	refusedInProtobuf(t, c.any(east))
	refusedBySend(t, c)

	// The refusals used up no identity, and the limits themselves are allowed.
	largest, last := randomBatch(50_000, cells...), randomBatch(1, cells...)
	largest.Source, largest.FirstSeq = "b", 0
	last.Source, last.FirstSeq = strings.Repeat("s", 128), 1<<64-1
	last.Events[0].Actor = 0
	c.send(l, east, largest)
	c.send(l, west, last)
	c.verify(l)
}

// refusedInProtobuf sends bad events over gRPC, over an express connection, and packed by the Go client.
func refusedInProtobuf(t *testing.T, url string) {
	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	grpc := apiv1connect.NewSurgeClient(&http.Client{Transport: &http.Transport{Protocols: h2c}}, url, connect.WithGRPC())
	pool := &express.Pool{URL: url, Life: t.Context(), HTTP: new(http.Client)}
	defer pool.CloseIdle()
	eventually(t, "there is an express connection", func() error {
		return pool.Call(t.Context(), express.GetRoutes, new(apiv1.GetRoutesRequest), new(apiv1.Routes))
	})
	for field, spoil := range map[string]func(*apiv1.Event){
		"actor":    func(e *apiv1.Event) { e.ProtoReflect().Clear(e.ProtoReflect().Descriptor().Fields().ByName("actor")) },
		"cell":     func(e *apiv1.Event) { e.Cell = coarseCell },
		"field 15": func(e *apiv1.Event) { e.ProtoReflect().SetUnknown([]byte{15 << 3, 1}) },
	} {
		e := new(apiv1.Event)
		must(t, protojson.Unmarshal(fmt.Appendf(nil, `{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": 1}`, time.Now().UnixMilli(), cells[0]), e))
		spoil(e)
		request, want := &apiv1.SendRequest{Batches: []*apiv1.Batch{{Source: field, Events: []*apiv1.Event{e}}}}, "batches[0].events[0]."+field
		_, err := grpc.Send(t.Context(), connect.NewRequest(request))
		if got, ok := errors.AsType[*connect.Error](err); !ok || got.Meta().Get("Twinsurge-Reason") != "invalid" || !strings.HasPrefix(got.Message(), want) {
			t.Errorf("over gRPC, a bad %s got %v", field, err)
		}
		err = pool.Call(t.Context(), express.Send, request, new(apiv1.SendResponse))
		if reasons.ReasonOf(err) != reasons.Invalid || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("over express, a bad %s got %v", field, err)
		}
	}
	sender, err := client.Dial(t.Context(), client.Config{URLs: []string{url}})
	must(t, err)
	defer sender.Close()
	fine, _ := client.ParseCell(cells[0])
	coarse, _ := client.ParseCell(coarseCell)
	for field, e := range map[string]client.Event{"time_ms": {Cell: fine}, "cell": {Time: client.Millis(time.Now().UnixMilli()), Cell: coarse}} {
		_, err := sender.Send(t.Context(), client.Batch{Source: "packed/" + field, Events: []client.Event{e}})
		if client.ReasonOf(err) != client.Invalid || !strings.Contains(err.Error(), "events[0]."+field) {
			t.Errorf("packed, a bad %s got %v", field, err)
		}
	}
}

func refusedBySend(t *testing.T, c *cluster) {
	now := time.Now().UnixMilli()
	for want, file := range map[string]string{
		"line 1: fare":  fmt.Sprintf("time_ms,cell,kind,actor,fare\n%d,%s,TRIP_COMPLETED,1,900", now, cells[0]),
		"line 1: cell":  fmt.Sprintf(`{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": 1}`, now, coarseCell),
		"line 1: actor": fmt.Sprintf(`{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST"}`, now, cells[0]),
	} {
		if o := execute(file, "send", "-", "--dir", c.dir); o.err == nil || !strings.Contains(o.stderr, want) {
			t.Errorf("send should have refused %s\n%s", want, o)
		}
	}
}
