package transport

import (
	"net/http"
	"strings"

	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
)

const cellsPath = "/v1/cells/"

// fastRoutes leads the REST calls that come by the thousand straight to their doors.
func (p *Port) fastRoutes() fastpath.Router {
	route := func(pattern string) http.Handler {
		serve := p.byPattern[pattern]
		if serve == nil {
			return nil
		}
		return p.accounted(p.screened(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var fields map[string]string
			if cell, _ := cutCell(r.URL.Path); cell != "" {
				fields = map[string]string{"cell": cell}
			}
			serve(w, r, fields)
		})))
	}
	gets, posts := map[string]http.Handler{}, map[string]http.Handler{}
	for _, rest := range []string{"", "/multiplier"} {
		gets[rest] = route("GET " + cellsPath + "{cell}" + rest)
	}
	for _, path := range []string{"/v1/events", "/v1/cells:read", "/v1/multipliers:read"} {
		posts[path] = route("POST " + path)
	}
	area := route("GET /v1/multipliers")
	return func(method, path string) http.Handler {
		switch cell, rest := cutCell(path); {
		case method == http.MethodPost:
			return posts[path]
		case method == http.MethodGet && cell != "":
			return gets[rest]
		case method == http.MethodGet && path == "/v1/multipliers":
			return area
		}
		return nil
	}
}

// cutCell returns the cell or position that a path names, and what follows. It finds
// none in a segment that the general routers would clean, or take to end in a verb.
func cutCell(path string) (cell, rest string) {
	tail, ok := strings.CutPrefix(path, cellsPath)
	cell, _, _ = strings.Cut(tail, "/")
	if !ok || strings.HasPrefix(cell, ".") || strings.ContainsAny(cell, ":%") {
		return "", ""
	}
	return cell, tail[len(cell):]
}
