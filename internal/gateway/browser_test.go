package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOtherSitesCanNeitherReadNorAct(t *testing.T) {
	t.Parallel()
	handler := newWorld(t).nodes[0][0].Handler()
	const stranger, console = "https://stranger.example", "http://127.0.0.1:1"
	for _, c := range []struct {
		origin, method, path string
		refused, readable    bool
	}{
		{console, "GET", "/v1/routes", false, true},
		{console, "POST", "/v1/cells:read", false, true},
		{console, "POST", "/v1/region:takeover", true, false},
		{console, "GET", "/metrics", false, false},
		{stranger, "GET", "/v1/routes", false, false},
		{stranger, "POST", "/v1/cells:read", true, false},
		{stranger, "POST", "/v1/events", true, false},
		{"null", "POST", "/twinsurge.v1.Admin/TakeOver", true, false},
	} {
		request, answer := httptest.NewRequest(c.method, "http://127.0.0.1:2"+c.path, strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Origin", c.origin)
		handler.ServeHTTP(answer, request)
		refused, readable := answer.Code == http.StatusForbidden, answer.Header().Get("Access-Control-Allow-Origin") != ""
		if refused != c.refused || readable != c.readable {
			t.Errorf("%+v: refused %v, readable %v", c, refused, readable)
		}
	}
}

func TestAPageCannotRebindItsNameToANode(t *testing.T) {
	t.Parallel()
	for _, exposed := range []bool{false, true} {
		handler := newWorld(t, func(c *Config) { c.Exposed, c.Advertise = exposed, "east-1.example" }).nodes[0][0].Handler()
		for host, known := range map[string]bool{"evil.example:1": false, "evil.example.": false, "127.0.0.1.evil.example": false,
			"127.0.0.1:1": true, "[::1]:1": true, "localhost:1": true, "East-1.example:1": true} {
			for method, path := range map[string]string{"GET": "/v1/routes", "POST": "/v1/events"} {
				request, answer := httptest.NewRequest(method, "http://"+host+path, strings.NewReader(afterGood(goodEvent))), httptest.NewRecorder()
				if method == "POST" {
					request.Header.Set("Origin", "http://"+host)
				}
				handler.ServeHTTP(answer, request)
				if allowed := known || exposed && method == "GET"; (answer.Code != http.StatusForbidden) != allowed {
					t.Errorf("%s as %s, exposed %v: got %d %s", method, host, exposed, answer.Code, answer.Body)
				}
			}
		}
	}
}
