package transport

import (
	"net/http"
	"net/http/httptest"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestACallActsOnlyInTheClusterAndRegionThatItNames(t *testing.T) {
	for _, c := range []struct {
		cluster, region string
		acts            bool
	}{{"ours", "east", true}, {"theirs", "east", false}, {"ours", "west", false}} {
		call, acted := httptest.NewRequest(http.MethodPost, "/v1/caps", nil), false
		call.Header.Set(apiv1.ClusterHeader, c.cluster)
		call.Header.Set(apiv1.RegionHeader, c.region)
		port := new(Port)
		port.Cluster = "ours"
		port.Addressed(event.East, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { acted = true })).ServeHTTP(httptest.NewRecorder(), call)
		if acted != c.acts {
			t.Errorf("a call for the %s of %s acted: %t", c.region, c.cluster, acted)
		}
	}
}
