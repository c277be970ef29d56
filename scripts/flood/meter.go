package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// tally is what both tokens saw in a span of time.
type tally struct {
	offered, taken int // by the flooder

	plainAcks, goAcks, reads []time.Duration
	oldest                   time.Duration // of the watermarks read
	partial                  int
	failures                 []string
}

func (t *tally) add(u tally) {
	t.offered, t.taken, t.partial, t.oldest = t.offered+u.offered, t.taken+u.taken, t.partial+u.partial, max(t.oldest, u.oldest)
	t.plainAcks, t.goAcks, t.reads = append(t.plainAcks, u.plainAcks...), append(t.goAcks, u.goAcks...), append(t.reads, u.reads...)
	t.failures = append(t.failures, u.failures...)
}

func (t tally) over(span time.Duration) string {
	line := fmt.Sprintf("flooder offered %.0fk/s, got %.0fk/s; ordinary p99: ack %v, by the Go client %v, read %v; oldest watermark %v, %d of %d partial, %d failed",
		float64(t.offered)/span.Seconds()/1e3, float64(t.taken)/span.Seconds()/1e3,
		percentile99(t.plainAcks), percentile99(t.goAcks), percentile99(t.reads), t.oldest, t.partial, len(t.reads), len(t.failures))
	if len(t.failures) > 0 {
		line += ", first with " + t.failures[0]
	}
	return line
}

func percentile99(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[len(times)*99/100].Round(time.Millisecond)
}

type meter struct {
	mu    sync.Mutex
	tally tally
}

func (m *meter) add(t tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tally.add(t)
}

// note adds the outcome of one of the ordinary token's calls.
func (m *meter) note(t tally, err error) {
	if err != nil {
		t = tally{failures: []string{err.Error()}}
	}
	m.add(t)
}

func (m *meter) take() (t tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t, m.tally = m.tally, tally{}
	return t
}
