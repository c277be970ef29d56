package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func (n *node) handle(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	req, res := httptest.NewRequest(method, n.url+path, strings.NewReader(body)), httptest.NewRecorder()
	req.ProtoMajor = 2
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	n.Handler().ServeHTTP(res, req)
	return res
}

func TestAnEmptyBodyIsNotTakenForAnEmptyObject(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][0]
		for _, call := range []string{"PUT /v1/policy", "PUT /v1/policy?if_version=0", "POST /twinsurge.v1.Pricing/PutPolicy",
			"POST /v1/caps?max=1", "POST /v1/events", "POST /v1/cells:read", "POST /v1/multipliers:read"} {
			method, path, _ := strings.Cut(call, " ")
			for _, body := range []string{"", " \r\n", "\ufeff", "\ufeff\r\n"} {
				res := n.handle(method, path, body, "Content-Type", "application/json")
				if res.Code != http.StatusBadRequest || !strings.Contains(res.Body.String(), "body: it is empty") {
					t.Errorf("%s with %q: %d %s", call, body, res.Code, res.Body)
				}
			}
		}
		if res := n.handle("POST", "/v1/region:takeover", ""); res.Code == http.StatusBadRequest {
			t.Errorf("an order needs no body: %s", res.Body)
		}
	})
}

func TestABodyAsWindowsSavesItIsReadOrItsEncodingIsNamed(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][0]
		if _, got := n.curl(t, "/v1/events", "\ufeff"+afterGood(goodEvent)+"\r\n"); !strings.Contains(got, `"accepted":"3"`) {
			t.Errorf("with a byte order mark: %s", got)
		}
		for _, body := range []string{"\xff\xfe{\x00}\x00", "\xfe\xff\x00{\x00}", "{\x00}\x00"} {
			if res, got := n.curl(t, "/v1/events", body); res.StatusCode != http.StatusBadRequest || !strings.Contains(got, "UTF-16") {
				t.Errorf("%q: %s %s", body, res.Status, got)
			}
		}
	})
}

func TestACompressedRequestIsRefusedInItsOwnProtocol(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][0]
		for _, method := range []string{"twinsurge.v1.Surge/GetRoutes", "twinsurge.v1.Surge/SendStream", "twinsurge.v1.Surge/WatchMultipliers",
			"grpc.health.v1.Health/Check", "grpc.reflection.v1.ServerReflection/ServerReflectionInfo"} {
			for _, compression := range []string{"gzip", "deflate", "zstd"} {
				h := n.handle("POST", "/"+method, "\x00\x00\x00\x00\x00", "Content-Type", "application/grpc", "Grpc-Encoding", compression).Header()
				if _, named := h["Grpc-Encoding"]; named || h.Get("Grpc-Status") != "12" || h.Get("Grpc-Accept-Encoding") != "identity" {
					t.Errorf("%s with %s: %v", method, compression, h)
				}
			}
		}
		res, got := n.curl(t, "/v1/events", "\x1f\x8b", "Content-Type", "application/json", "Content-Encoding", "gzip")
		if res.StatusCode != http.StatusBadRequest || !strings.Contains(got, "gzip") {
			t.Errorf("over REST: %s %s", res.Status, got)
		}
	})
}

func TestWhatAFailedStepLeavesDoesNotEraseThePolicy(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][0]
		const rpc = "/twinsurge.v1.Pricing/PutPolicy"
		for method, path := range map[string]string{"PUT": "/v1/policy", "POST": rpc} {
			for body, refused := range map[string]bool{
				`null`: true, `{}`: true, `[]`: true, `""`: true, `{"rules": null}`: true, `{"if_version": "0", "rules": null}`: true,
				`{"if_version": null}`: true, `{"rules": [null]}`: true, `{"rules": [{"max": 2}`: true, `{"error": "not found"}`: true,
				`{"rules": []}`: false, `{"if_version": "0"}`: false, `{"requestId": "7"}`: false, // protobuf's JSON leaves out an empty list
			} {
				if res := n.handle(method, path, body, "Content-Type", "application/json"); (res.Code == http.StatusBadRequest) != refused {
					t.Errorf("%s with %s: %d %s", path, body, res.Code, res.Body)
				}
			}
		}
		if res := n.handle("POST", rpc, "", "Content-Type", "application/proto"); res.Code != http.StatusBadRequest {
			t.Errorf("an empty body of protobuf: %d %s", res.Code, res.Body)
		}
	})
}
