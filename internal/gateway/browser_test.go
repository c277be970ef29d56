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
		request, answer := httptest.NewRequest(c.method, c.path, strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Origin", c.origin)
		handler.ServeHTTP(answer, request)
		refused, readable := answer.Code == http.StatusForbidden, answer.Header().Get("Access-Control-Allow-Origin") != ""
		if refused != c.refused || readable != c.readable {
			t.Errorf("%+v: refused %v, readable %v", c, refused, readable)
		}
	}
}
