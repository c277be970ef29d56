// Package console serves the web console. It is static files, which the
// browser fills through the public API of both regions.
//
// The page and its style are in site, and the script's sources in web. The
// bundle is committed, so that building the binary needs no Node.js: after a
// change in web, run "make console".
package console

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed site
var embedded embed.FS

// policy lets the page run only its own script. It may connect anywhere,
// because the nodes are learned from the API. It may not be framed, or another
// site could lure a click onto the demo's buttons.
const policy = "default-src 'self'; connect-src *; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'; form-action 'none'"

// Config tells the page where it is. A node's is the zero value.
type Config struct {
	// Nodes are URLs at which to start, if the page's own origin isn't a node.
	Nodes []string `json:"nodes,omitempty"`
	// Places can be gone to by name, and the map opens at the first. Left out, they are the busiest that are found.
	Places []Place `json:"places,omitempty"`
	// Demo shows the buttons, which the page's origin must serve under /demo/.
	Demo bool `json:"demo,omitempty"`
}

// Place is a cell with a name.
type Place struct {
	Name string `json:"name"`
	Cell string `json:"cell"`
}

// Handler serves the console's files, and leaves other requests to rest.
func Handler(config Config, rest http.Handler) http.Handler {
	site, _ := fs.Sub(embedded, "site") // it was there at compile time
	files, _ := fs.Glob(site, "*")
	mux := http.NewServeMux()
	mux.Handle("/", rest)
	mux.HandleFunc("GET /config.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(config)
	})
	for _, name := range append(files, "{$}") {
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			if strings.HasSuffix(name, ".js.gz") { // every browser takes gzip
				w.Header().Set("Content-Type", "text/javascript")
				w.Header().Set("Content-Encoding", "gzip")
			}
			http.FileServerFS(site).ServeHTTP(w, r)
		})
	}
	return mux
}
