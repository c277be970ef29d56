package kafka

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/twinsurge/twinsurge/client"
)

// The outcomes of a record, beside the reasons of dead letters.
const accepted, duplicate, skipped = "accepted", "duplicate", "skipped"

type sourceMeters struct {
	records              *prometheus.CounterVec
	expired, truncations prometheus.Counter
	since                atomic.Pointer[time.Time] // when the records in hand were fetched
}

func newSourceMeters(registry prometheus.Registerer, lag lagMeter) *sourceMeters {
	with := promauto.With(registry)
	m := &sourceMeters{
		records: with.NewCounterVec(prometheus.CounterOpts{Name: "twinsurge_kafka_source_records_total",
			Help: "Records by what became of them: accepted, duplicate, skipped, or the reason of their dead letter."}, []string{"outcome"}),
		expired: with.NewCounter(prometheus.CounterOpts{Name: "twinsurge_kafka_source_expired_offsets_total",
			Help: "Offsets that retention or an operator removed from the topic before they were read."}),
		truncations: with.NewCounter(prometheus.CounterOpts{Name: "twinsurge_kafka_source_truncations_total",
			Help: "Times that Kafka lost the end of a partition, or the topic was made anew."}),
	}
	if registry != nil {
		registry.MustRegister(lag)
	}
	for _, outcome := range []client.Reason{accepted, duplicate, skipped, client.Invalid, client.TooOld, client.TooNew, client.IdentityReused} {
		m.count(outcome, 0) // so that the first one shows as a rise
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinsurge_kafka_source_waiting_seconds",
		Help: "How long the records in hand have waited to be stored."}, func() float64 {
		if since := m.since.Load(); since != nil {
			return time.Since(*since).Seconds()
		}
		return 0
	})
	return m
}

func (m *sourceMeters) count(outcome client.Reason, records int) {
	m.records.WithLabelValues(string(outcome)).Add(float64(records))
}

type sinkMeters struct {
	written, gaps   prometheus.Counter
	cells, declared prometheus.Gauge
	delay           prometheus.Histogram
}

func newSinkMeters(registry prometheus.Registerer) sinkMeters {
	with := promauto.With(registry)
	return sinkMeters{
		with.NewCounter(prometheus.CounterOpts{Name: "twinsurge_kafka_sink_records_total", Help: "Publications that Kafka has acknowledged."}),
		with.NewCounter(prometheus.CounterOpts{Name: "twinsurge_kafka_sink_gaps_total", Help: "Times that a range's history had expired past where the sink had stopped."}),
		with.NewGauge(prometheus.GaugeOpts{Name: "twinsurge_kafka_sink_cells", Help: "Cells that have a record in the topic."}),
		with.NewGauge(prometheus.GaugeOpts{Name: "twinsurge_kafka_sink_declared_gap_end_seconds",
			Help: "Unix time at which the last gap ends that the cluster has declared in its history, or zero. The topic may lack a gap's publications."}),
		with.NewHistogram(prometheus.HistogramOpts{Name: "twinsurge_kafka_sink_delay_seconds",
			Help: "Time from a publication to Kafka's acknowledgement of it.", Buckets: []float64{.1, .25, .5, 1, 2, 5, 15, 60, 300}}),
	}
}
