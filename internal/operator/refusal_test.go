package operator

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestADeadNodeDoesNotHideAnothersRefusal(t *testing.T) {
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, errors.New("a voter is silent")))
	}))
	defer refusing.Close()
	dead := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer dead.Close()
	for _, urls := range [][]string{{refusing.URL, dead.URL}, {dead.URL, refusing.URL}} {
		_, err := ask(t.Context(), Region{URLs: urls}, node.ResumePricing, &apiv1.ResumePricingRequest{})
		if err == nil || !strings.Contains(err.Error(), "a voter is silent") {
			t.Errorf("the operator is told: %v", err)
		}
	}
}
