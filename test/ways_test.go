package test

import (
	"encoding/json"
	"testing"
)

func TestEveryWayInCountsTheSame(t *testing.T) {
	for _, via := range []string{"grpc", "grpc-unary", "http"} {
		t.Run(via, func(t *testing.T) {
			t.Parallel()
			var report struct {
				Wrong         int
				Failures      []string
				EventsPerS    float64 `json:"events_per_s"`
				EventsChecked int     `json:"events_checked"`
				Gates         []struct {
					Name  string
					Value float64
				}
			}
			out := execute("", "bench", "--via", via, "--dir", t.TempDir(), "--scale", "0.002", "--sources", "20", "--fill", "0s", "--settle", "1s", "--duration", "3s", "--json")
			must(t, json.Unmarshal([]byte(out.stdout), &report))
			if report.Wrong > 0 || len(report.Failures) > 0 || report.EventsPerS == 0 || report.EventsChecked == 0 {
				t.Error(out)
			}
			for _, gate := range report.Gates {
				if gate.Value >= 1e9 { // which is how the report says never
					t.Errorf("%s: some requests failed", gate.Name)
				}
			}
		})
	}
}
