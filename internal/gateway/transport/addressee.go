package transport

import (
	"context"
	"io"
	"net/http"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// sign says in an answer's header which cluster and region gave it.
func (p *Port) sign(h http.Header) {
	h[apiv1.ClusterHeader] = []string{p.Cluster}
	h[apiv1.RegionHeader] = []string{p.Region.String()}
}

// Addressed signs every answer, and keeps from next the requests that name another cluster, or a region other than the one that next acts in.
// It comes before every other check, since another cluster's verdict on a token or a body would mislead the caller.
func (p *Port) Addressed(region event.Region, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.sign(w.Header())
		refused := misdirected("cluster", r.Header[apiv1.ClusterHeader], p.Cluster)
		if refused == nil {
			refused = misdirected("region", r.Header[apiv1.RegionHeader], region.String())
		}
		if refused == nil {
			next.ServeHTTP(w, r)
			return
		}
		p.auditUnserved(r, refused)
		if r.ProtoMajor == 1 { // simple clients write all of a request before they read
			io.CopyN(io.Discard, r.Body, maxDiscardBytes)
		}
		Refuse(w, r, refused)
	})
}

// Naming has next treat every request as one that names the region, as a path under apiv1.RegionURL does.
func Naming(region event.Region, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.Clone(r.Context())
		r.Header.Add(apiv1.RegionHeader, region.String())
		next.ServeHTTP(w, r)
	})
}

// ForEitherRegion reports whether ctx is that of a plain client's request which names no region.
// The Go client chooses the region by itself.
func ForEitherRegion(ctx context.Context) bool {
	v := VisitIn(ctx)
	return v != nil && v.anyRegion
}

func misdirected(what string, named []string, own string) *refusal.Error {
	i := slices.IndexFunc(named, func(name string) bool { return name != own })
	if i < 0 {
		return nil
	}
	return refusal.New(refusal.Misdirected, "this call is for %s %.40q, but has reached %s, which did nothing: go to another address", what, named[i], own)
}
