package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func reasonOf(err error) refusal.Reason {
	if e, ok := errors.AsType[*connect.Error](err); ok {
		return refusal.Reason(e.Meta().Get(transport.ReasonHeader))
	}
	return ""
}

const goodEvent = `{"time_ms":1798761600123,"cell":"892a100d2c3ffff","kind":"RIDE_REQUEST","actor":42}`

// afterGood puts an event at batches[1].events[1], behind good ones.
func afterGood(e string) string {
	return fmt.Sprintf(`{"batches":[{"source":"a","events":[%[1]s]},{"source":"b","first_seq":"7","events":[%[1]s,%[2]s]}]}`, goodEvent, e)
}

func spoiled(old, new string) string { return afterGood(strings.Replace(goodEvent, old, new, 1)) }

func TestAnswersAreExactlyAsDocumented(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.nodes[0][1].publish(publication(testCell, 3, 7, 140))
		counts := func(v int) string {
			return fmt.Sprintf(`{"driver_available":"%d","driver_busy":"%d","ride_request":"%d","trip_completed":"%d","fare_cents":"%d"}`, v, v+1, v+2, v+3, v+4)
		}
		v := int(madeUp(testCell, testNow.Second()+1).Windows[0].ByKind[0])
		window := func(seconds, v int) string {
			return fmt.Sprintf(`{"seconds":%d,"counts":%s,"drivers":"%d","riders":"%d","signals":{}}`, seconds, counts(v), v+5, v+6)
		}
		cell := fmt.Sprintf(`{"cell":"892a100d2c3ffff","window_end_ms":"1798761601000","watermark_ms":"1798761600400",`+
			`"watermarks":{"east":"1798761600400","west":"1798761600400"},"partial":false,"windows":[%s,%s,%s],"totals":%s,"shards":{"east":%s,"west":%s,"both":%s},"product":"",`+
			`"lives":{"east":7,"west":8},"gaps":[{"region":"east","after_ms":"1","through_ms":"2","open_ended":false,"may_count_twice":false,"growing":false},{"region":"west","after_ms":"3","through_ms":"4","open_ended":true,"may_count_twice":false,"growing":false}],"signal_totals":{}}`,
			window(60, v), window(300, v+10), window(900, v+20), counts(v+60), counts(v+50), counts(v+40), counts(v+30))
		multiplier := `{"cell":"892a100d2c3ffff","multiplier":1.4,"previous":1.2,"demand":"54","supply":"30","epoch":"3","version":"7",` +
			`"owner_region":"east","owner_node":"east-1","published_ms":"1798761600000","watermark_ms":"1798761600400","partial":false,"policy_version":"0","cap":"","product":"","inputs":{},"as_of_ms":"1798761600450","label":""}`

		w.each(func(n *node) {
			for _, c := range []struct{ path, body, want string }{
				{"/v1/cells/892a100d2c3ffff", "", cell},
				{"/v1/cells/892A100D2C3FFFF?window_end_ms=1798761601000&min_watermark_ms=5", "", cell},
				{"/v1/cells:read", `{"cells":["892a100d2c3ffff","892a100d2c3ffff"]}`, `{"cells":[` + cell + "," + cell + "]}"},
				{"/v1/cells:read", `{"cells":[]}`, `{"cells":[]}`},
				{"/v1/cells/892a100d2c3ffff/multiplier", "", multiplier},
				{"/v1/multipliers:read", `{"cells":["892a100d2c3ffff"]}`, `{"multipliers":[` + multiplier + `],"refused":[]}`},
				{"/healthz", "", "ok"},
				{"/readyz", "", "ok"},
			} {
				if res, got := n.curl(t, c.path, c.body); res.StatusCode != 200 || got != c.want {
					t.Errorf("%s %s: %s\n got %s\nwant %s", n.Node, c.path, res.Status, got, c.want)
				}
			}
		})
		_, got := w.nodes[0][0].curl(t, "/v1/events", `{"batches":[{"source":"s","first_seq":18446744073709551615,"events":[
		{"time_ms":"1798761600123","lat":40.7580,"lng":-73.9855,"kind":"TRIP_COMPLETED","actor":18446744073709551615,"fare_cents":950}]}]}`)
		if want := `{"commit_ms":"1798761600501","accepted":"1","duplicates":"0"}`; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		want := event.Event{Time: 1798761600123, Cell: 0x892a100d67bffff, Actor: 1<<64 - 1, FareCents: 950, Kind: event.TripCompleted}
		if got := w.events()[identity{"s", 1<<64 - 1}]; got != want {
			t.Errorf("stored %+v, want %+v", got, want)
		}
	})
}

func TestBadRequestsAreNamedAndStoreNothing(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		const at = "batches[1].events[1]"
		list := func(item string, n int) string { return strings.Join(slices.Repeat([]string{item}, n), ",") }
		for _, c := range []struct {
			path, body string
			status     int
			reason     refusal.Reason
			names      string
		}{
			{"/v1/events", spoiled("892a100d2c3ffff", "892a100d2c3fff0"), 400, "invalid", at + ".cell"},
			{"/v1/events", spoiled(`"cell":"892a100d2c3ffff",`, ""), 400, "invalid", at + ".cell"},
			{"/v1/events", spoiled(`"cell":"892a100d2c3ffff"`, `"lat":91,"lng":0`), 400, "invalid", at + ".lat"},
			{"/v1/events", spoiled(`"cell":"892a100d2c3ffff"`, `"lat":0,"lng":"NaN"`), 400, "invalid", at + ".lng"},
			{"/v1/events", spoiled(`"cell":"892a100d2c3ffff"`, `"lat":0`), 400, "invalid", at + ".lng"},
			{"/v1/events", spoiled("RIDE_REQUEST", "TELEPORT"), 400, "invalid", at + ".kind"},
			{"/v1/events", spoiled(`"RIDE_REQUEST"`, "9"), 400, "invalid", at + ".kind"},
			{"/v1/events", spoiled("42", "-1"), 400, "invalid", at + ".actor"},
			{"/v1/events", spoiled("42", `1,"fare_cents":4294967296`), 400, "invalid", at + ".fare_cents"},
			{"/v1/events", spoiled("42", `1,"fare":5`), 400, "invalid", at + ".fare"},
			{"/v1/events", spoiled(`"time_ms":1798761600123,`, ""), 400, "invalid", at + ".time_ms"},
			{"/v1/events", spoiled("1798761600123", "1798758000499"), 400, "too_old", at + ".time_ms"},
			{"/v1/events", spoiled("1798761600123", "1798761660501"), 400, "too_new", at + ".time_ms"},
			{"/v1/events", afterGood("null"), 400, "invalid", at},
			{"/v1/events", strings.Replace(afterGood(goodEvent), `"b"`, `""`, 1), 400, "invalid", "batches[1].source"},
			{"/v1/events", strings.Replace(afterGood(goodEvent), `"b"`, `"`+strings.Repeat("é", 65)+`"`, 1), 400, "invalid", "batches[1].source"},
			{"/v1/events", strings.Replace(afterGood(goodEvent), `"7"`, "18446744073709551615", 1), 400, "invalid", "batches[1].first_seq"},
			{"/v1/events", `{"batches":[{"source":"a","packed":"AQID"}]}`, 400, "invalid", "batches[0].packed"},
			{"/v1/events", `{"batches":[]}`, 400, "invalid", "batches"},
			{"/v1/events", `{"batches":[{`, 400, "invalid", "not JSON"},
			{"/v1/events", `[]`, 400, "invalid", "body"},
			{"/v1/events", afterGood(list(goodEvent, schema.MaxEvents-1)), 413, "too_large", "50000 events"},
			{"/v1/events", afterGood(list("{}", 1_000_000)), 413, "too_large", "50000 events"},
			{"/v1/events", afterGood(goodEvent) + strings.Repeat(" ", 20<<20), 413, "too_large", "16 MiB"},
			{"/v1/cells:read", `{"cells":[` + list(`"892a100d2c3ffff"`, 1001) + "]}", 413, "too_large", "1000"},
			{"/v1/multipliers:read", `{"cells":["892a100d2c3ffff","x"]}`, 400, "invalid", "cells[1]"},
			{"/v1/cells/%ff", "", 400, "invalid", "cell"},
			{"/v1/cells/zzz/multiplier", "", 400, "invalid", "cell"},
			{"/v1/cells/892a100d2c3ffff?window_end_ms=1798761600500", "", 400, "invalid", "window_end_ms"},
			{"/v1/cells/892a100d2c3ffff?window_end_ms=1798761602000", "", 400, "invalid", "window_end_ms"},
			{"/v1/cells/892a100d2c3ffff?window_end_ms=1798760699000", "", 400, "invalid", "window_end_ms"},
			{"/v1/cells/892a100d2c3ffff?min_watermark_ms=soon", "", 400, "invalid", "min_watermark_ms"},
			{"/v1/multipliers:watch?zone=892a100d2c3ffff", "", 400, "invalid", "832a10fffffffff"},
			{"/v1/ranges/8/cells", "", 400, "invalid", "range"},
			{"/v1/caps?reason=Gl%E4tte", `{"max":1.5}`, 400, "invalid", "reason: it is not UTF-8"},
			{"/v1/region:abandon?nodes=a&nodes=%ff", "{}", 400, "invalid", "nodes: it is not UTF-8"},
			{"/v1/nodes/%ff:remove", "{}", 400, "invalid", "name: it is not UTF-8"},
			{"/v1/ranges/0/multipliers?cursor=0-0%ff", "", 400, "invalid", "cursor: it is not UTF-8"},
			{"/v1/events", "", 405, "invalid", "no call"},
			{"/v1/nothing", "", 404, "invalid", "no call"},
		} {
			res, body := w.nodes[0][1].curl(t, c.path, c.body)
			var answer struct{ Message string }
			json.Unmarshal([]byte(body), &answer)
			if res.StatusCode != c.status || res.Header.Get(transport.ReasonHeader) != string(c.reason) || !strings.Contains(answer.Message, c.names) {
				t.Errorf("%s %.300s:\n got %d %s\nwant %d, %s, naming %s", c.path, c.body, res.StatusCode, body, c.status, c.reason, c.names)
			}
		}
		if stored := w.events(); len(stored) > 0 {
			t.Errorf("refused requests stored %v", stored)
		}
		eventually(t, "the budget is whole again", func() bool { return w.nodes[0][1].Admission.Memory.Used() == 0 })
	})
}

func TestRefusalsOverGRPCCarryTheirReason(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][0]
		forged := someEvents(3)
		forged[2].Origin = event.EchoFrom(event.West)
		for want, batches := range map[refusal.Reason][]*apiv1.Batch{
			refusal.Invalid: {packed("a", 0, forged), packed("a", 0, []event.Event{{Time: testNow, Cell: 5}})},
			refusal.TooOld:  {packed("a", 0, []event.Event{{Time: -1 << 63, Cell: testCell}})},
			refusal.TooLarge: {packed("a", 0, slices.Repeat(someEvents(1), schema.MaxEvents+1)), {Packed: make([]byte, schema.MaxSendBytes+10)},
				{Events: slices.Repeat([]*apiv1.Event{{}}, 200_000)}},
		} {
			for _, batch := range batches {
				if _, err := n.send(batch); reasonOf(err) != want {
					t.Errorf("got %v (%q), want %s", err, reasonOf(err), want)
				}
			}
		}
	})
}

func TestStalledUploadsCannotTakeMoreThanTheBudget(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t, func(c *Config) { c.MaxBytesInFlight = 2 << 20 }).nodes[0][1]
		stalled, err := n.world.dial(t.Context(), "tcp", n.Node+clientPort)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(stalled, "POST /v1/events HTTP/1.1\r\nHost: x\r\nContent-Length: 16000000\r\n\r\n%s", strings.Repeat(" ", 300_000))
		eventually(t, "the upload is charged", func() bool { return n.Admission.Memory.Used() > 900_000 })
		if res, _ := n.curl(t, "/v1/events", afterGood(goodEvent)); res.StatusCode != 200 {
			t.Errorf("a small request got %s: only what has arrived should be charged", res.Status)
		}
		large := afterGood(goodEvent) + strings.Repeat(" ", 100_000)
		if res, _ := n.curl(t, "/v1/events", large); res.StatusCode != 429 || res.Header.Get("Retry-After") == "" {
			t.Errorf("got %s %v, want 429 with Retry-After", res.Status, res.Header)
		}
		if _, err := n.send(&apiv1.Batch{Packed: make([]byte, 100_000)}); reasonOf(err) != refusal.Overloaded {
			t.Errorf("over gRPC: got %v, want overloaded", err)
		}
		stalled.Close()
		eventually(t, "there is room again", func() bool {
			res, _ := n.curl(t, "/v1/events", large)
			return res.StatusCode == 200
		})
	})
}

type fakeAdmin struct {
	apiv1connect.UnimplementedAdminHandler
}

func (fakeAdmin) RemoveNode(_ context.Context, req *connect.Request[apiv1.RemoveNodeRequest]) (*connect.Response[apiv1.RemoveNodeResponse], error) {
	return nil, refusal.New(refusal.Invalid, "no node is called %s", req.Msg.Name)
}

func TestEveryMethodOfTheSchemaIsServed(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t, func(c *Config) { c.Admin = fakeAdmin{} }).nodes[0][0]
		for _, methods := range []protoreflect.MethodDescriptors{surgeMethods, adminMethods} {
			for i := range methods.Len() {
				want := http.StatusUnsupportedMediaType
				if methods.Get(i).IsStreamingClient() {
					want = http.StatusHTTPVersionNotSupported
				}
				if res, _ := n.curl(t, transport.Procedure(methods.Get(i)), "{}"); res.StatusCode != want {
					t.Errorf("%s: got %s", transport.Procedure(methods.Get(i)), res.Status)
				}
			}
		}
		if res, body := n.curl(t, "/v1/nodes/east-9:remove", "{}"); res.StatusCode != 400 || !strings.Contains(body, "called east-9") {
			t.Errorf("got %s %s", res.Status, body)
		}
		if _, body := n.curl(t, "/v1/ranges/3/cells?limit=5", ""); !strings.Contains(body, fmt.Sprint(uint64(testCell))) {
			t.Errorf("a scan at a node without the range gave %s", body)
		}
		routes, err := n.client.GetRoutes(t.Context(), connect.NewRequest(&apiv1.GetRoutesRequest{}))
		if err != nil || routes.Msg.Regions[1].Name != "west" || !slices.Equal(routes.Msg.Regions[0].Shards[3].Nodes, []uint32{1, 2, 0}) {
			t.Errorf("got %v, %v", routes, err)
		}
	})
}

// It may have been started with other settings than its cluster's.
func TestANodeThatHasNotJoinedCallsNothingInvalid(t *testing.T) {
	g := New(Config{Node: "east-1", Cluster: new(settings.Default())})
	defer g.Close()
	for _, request := range [][3]string{
		{"POST", "/v1/events", `{"batches": [{"source": "s", "events": [{"time_ms": 1, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "actor": 1, "product": "pool"}]}]}`},
		{"GET", "/v1/cells/882a100d2dfffff"},
		{"GET", "/v1/cells/892a100d2c3ffff/multiplier?product=pool"},
		{"GET", "/v1/cells/892a100d2c3ffff/multipliers?product=pool"},
		{"GET", "/v1/multipliers:watch?product=pool"},
	} {
		answer := httptest.NewRecorder()
		g.handler.ServeHTTP(answer, httptest.NewRequest(request[0], "http://localhost"+request[1], strings.NewReader(request[2])))
		if answer.Code != http.StatusServiceUnavailable {
			t.Errorf("%s: %d %s", request[1], answer.Code, answer.Body)
		}
	}
}
