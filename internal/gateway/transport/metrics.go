package transport

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

// meters are the gateway's own metrics. Their labels come from the schema and
// from the list of reasons, never from a request.
type meters struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func (p *Port) newMeters() meters {
	with := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"region": p.Region.String(), "node": p.Node}, p.Metrics))
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("twinsurge_requests_held_bytes", "Memory charged to requests in flight.", p.Admission.Memory.Used)
	gauge("twinsurge_requests_limit_bytes", "The memory that requests may hold. One client may hold half of it.", p.Admission.Memory.Limit)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinsurge_scheduling_delay_seconds", Help: "How long a goroutine waits to run."},
		func() float64 { delay, _, _ := p.Admission.Limits(); return delay.Seconds() })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinsurge_read_limit_cores", Help: "The CPU that reads are held to, by an estimate of their cost. 0 unless the cores are full and other work is waiting."},
		func() float64 { _, reads, _ := p.Admission.Limits(); return reads })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "twinsurge_write_limit_cores", Help: "The same for writes, which are limited only after reads."},
		func() float64 { _, _, writes := p.Admission.Limits(); return writes })
	gauge("twinsurge_connections", "Open connections of the client port.", p.holdings.connections.Len)
	gauge("twinsurge_connections_limit", "How many there may be. Beyond that, the client with the most loses its oldest.", func() int64 { return int64(p.maxConnections()) })
	gauge("twinsurge_read_connections", "Open connections of the read port.", p.holdings.readers.Len)
	gauge("twinsurge_read_connections_limit", "How many there may be. Beyond that, new ones are accepted slowly.", func() int64 { return int64(p.maxReadConnections()) })
	gauge("twinsurge_watch_subscribers", "Open streams of multipliers.", p.Subscribers)
	gauge("twinsurge_ready", "1 if /readyz would answer 200.", func() int64 {
		if p.ready() != nil {
			return 0
		}
		return 1
	})
	with.NewCounterFunc(prometheus.CounterOpts{Name: "twinsurge_audit_lines_lost_total", Help: "Changes that have no audit line, because the reader of standard error had stalled for long."},
		func() float64 { return float64(p.Audit.Lost()) })
	if p.Credentials != nil {
		gauge("twinsurge_certificate_expiry_timestamp_seconds", "When this node's certificate runs out.", func() int64 { return p.Credentials.Expiry().Unix() })
	}
	return meters{
		with.NewCounterVec(prometheus.CounterOpts{Name: "twinsurge_requests_total",
			Help: "Requests from clients, by their outcome: ok, or the reason for refusing."}, []string{"method", "outcome"}),
		with.NewHistogramVec(prometheus.HistogramOpts{Name: "twinsurge_request_duration_seconds",
			Help:    "Time from a request's headers to its answer, for those that succeeded. Streams are left out.",
			Buckets: []float64{.001, .002, .005, .01, .02, .05, .1, .2, .5, 1, 2, 5}}, []string{"method"}),
	}
}

// observer returns the function that records each of a method's requests.
func (m meters) observer(method string, timed bool) func(start time.Time, refused *refusal.Error) {
	ok := m.requests.WithLabelValues(method, "ok")
	var durations prometheus.Observer = prometheus.ObserverFunc(func(float64) {})
	if timed {
		durations = m.durations.WithLabelValues(method)
	}
	return func(start time.Time, refused *refusal.Error) {
		if refused != nil {
			m.requests.WithLabelValues(method, string(Public(refused).Reason)).Inc()
			return
		}
		ok.Inc()
		durations.Observe(time.Since(start).Seconds())
	}
}
