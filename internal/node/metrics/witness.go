package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Witnessed is what a witness has seen of one region.
type Witnessed struct {
	Logs, Exempt int
	Asks, Fences uint64
}

// NewWitnessRegistry returns a witness's metrics, with those of its process and of the Go runtime.
func NewWitnessRegistry(report func() [2]Witnessed) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(witnessCollector(report), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

type witnessCollector func() [2]Witnessed

func (witnessCollector) Describe(chan<- *prometheus.Desc) {}

func (report witnessCollector) Collect(out chan<- prometheus.Metric) {
	for r, seen := range report() {
		s := scrape{out: out}.by("region", event.Region(r).String())
		s.gauge("witness_logs_heard", "On the witness: the region's logs that have asked for support in the last 5 s.", uint64(seen.Logs))
		s.gauge("witness_logs_exempt", "On the witness: those of them that only an operator can take over.", uint64(seen.Exempt))
		s.counter("witness_asks_total", "On the witness: the region's asks for support.", seen.Asks)
		s.counter("witness_fences_total", "On the witness: answers that let the twin take over one of the region's logs.", seen.Fences)
	}
}
