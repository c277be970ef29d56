package kafka

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestEachGrowingGapIsReportedOnce(t *testing.T) {
	r := gapReporter{logger: slog.New(slog.DiscardHandler), lastEnd: prometheus.NewGauge(prometheus.GaugeOpts{Name: "end"})}
	for _, c := range []struct {
		after, through int64
		growing, news  bool
	}{{10, 20, true, true}, {10, 30, true, false}, {10, 40, false, true}, {100, 110, true, true}, {100, 120, true, false}} {
		before := len(r.reported)
		r.report([]*apiv1.Gap{{Region: "west", AfterMs: c.after, ThroughMs: c.through, Growing: c.growing}})
		if got := len(r.reported) > before; got != c.news {
			t.Errorf("%+v: reported is %v", c, got)
		}
	}
}
