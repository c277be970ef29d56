package transport

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinsurge/twinsurge/internal/admission"
)

func TestAnEdgeKnowsWhichRefusalsToAudit(t *testing.T) {
	p := New(Config{Life: t.Context(), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), Admission: admission.New(1, 1<<20)})
	p.HandlerOr(http.NotFoundHandler())
	for _, c := range []struct{ verb, path, want string }{
		{"POST", "/v1/caps", "SetCap"},
		{"DELETE", "/regions/west/v1/caps/1", "LiftCap"},
		{"POST", "/twinsurge.v1.Pricing/PutPolicy", "PutPolicy"},
		{"GET", "/v1/caps", ""},
		{"POST", "/v1/events", ""},
	} {
		if got := p.changes.methodOf(httptest.NewRequest(c.verb, c.path, nil)); got != c.want {
			t.Errorf("%s %s is taken for %q", c.verb, c.path, got)
		}
	}
}
