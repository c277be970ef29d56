package plain

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestEachReadOverHTTPSaysWhetherItWasPartial(t *testing.T) {
	for _, partial := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			format := `{"watermark_ms":"7","partial":%t}`
			if r.Method == http.MethodPost {
				format = `{"multipliers":[{"partial":false},{"partial":%t}],"refused":[]}`
			}
			fmt.Fprintf(w, format+"\n", partial)
		}))
		defer server.Close()
		ctx, cells := t.Context(), []event.Cell{0x8928308280fffff}
		c := New(ctx, Config{Protocol: JSON, URLs: []string{server.URL}, Once: true})
		check := func(answer Answer, err error) {
			t.Helper()
			if err != nil || answer.Partial != partial {
				t.Errorf("got %+v and %v for an answer with partial = %v", answer, err, partial)
			}
		}
		check(c.ReadCell(ctx, cells[0]))
		check(c.ReadMultiplier(ctx, cells[0]))
		check(c.ReadCells(ctx, cells))
		check(c.ReadMultipliers(ctx, cells))
	}
}
