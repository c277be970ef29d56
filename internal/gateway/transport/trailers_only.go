package transport

import (
	"net/http"
	"strings"

	"github.com/twinsurge/twinsurge/internal/gateway/grpcserver"
)

// trailersOnly sends a gRPC answer that ends before it has begun as a single frame of headers,
// which gRPC calls Trailers-Only. Clients' retry policies, and proxies', retry only a refusal in
// that form: separate headers would tell them that the server had taken up the call.
type trailersOnly struct {
	http.ResponseWriter
	begun bool
}

func isGRPC(r *http.Request) bool { return grpcserver.IsGRPC(r.Header.Get("Content-Type")) }

func (w *trailersOnly) Write(p []byte) (int, error) {
	w.begun = true
	return w.ResponseWriter.Write(p)
}

// WriteHeader leaves gRPC's usual 200 to the first write, or to the handler's return.
func (w *trailersOnly) WriteHeader(status int) {
	if status != http.StatusOK {
		w.begun = true
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *trailersOnly) Flush() { w.FlushError() }

// FlushError sends a stream's headers early, unless the call has ended already.
func (w *trailersOnly) FlushError() error {
	if !w.begun && w.Header()[http.TrailerPrefix+"Grpc-Status"] != nil {
		return nil
	}
	w.begun = true
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *trailersOnly) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// finish moves the trailers of an answer that hasn't begun into its headers. net/http sends those
// with the end of the stream once the handler has returned, provided that nobody flushes first.
func (w *trailersOnly) finish() (moved bool) {
	if w.begun {
		return false
	}
	h := w.Header()
	h.Del("Trailer")
	for key, values := range h {
		if name, ok := strings.CutPrefix(key, http.TrailerPrefix); ok {
			delete(h, key)
			h[http.CanonicalHeaderKey(name)] = values
		}
	}
	return true
}

// afterStream calls done once an HTTP/2 stream is closed, which may be after its handler has returned.
func afterStream(w http.ResponseWriter, done func()) {
	//lint:ignore SA1019 the request's context ends with the handler, and not with the stream
	closed := w.(http.CloseNotifier).CloseNotify()
	go func() {
		<-closed
		done()
	}()
}
