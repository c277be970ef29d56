package security

import "net/http"

// NoBrowsers guards a port that is only for other nodes. Without certificates, a
// page could reach it by pointing its own name at the node. Every request by
// which a page can change something names its origin.
func NoBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Origin") != "" {
			http.Error(w, "this port is for other nodes", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
