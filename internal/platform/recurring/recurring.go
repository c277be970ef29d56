// Package recurring finds the loops that keep failing, by the errors that they log.
package recurring

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// After is how long a failure must go on to be listed.
const After = time.Minute

// Errors notes the warnings that have an error among their attributes. Its zero value is ready.
type Errors struct {
	mu   sync.Mutex
	runs map[string]run // by message
}

// A run is of failures that came within timing.Restart of each other.
type run struct {
	first, last time.Time
	longestGap  time.Duration
	err         error
}

// Watch returns a logger that also tells e.
func (e *Errors) Watch(logger *slog.Logger) *slog.Logger {
	return slog.New(slog.NewMultiHandler(logger.Handler(), handler{e}))
}

// List describes the failures that have gone on for After, and are not yet overdue.
func (e *Errors) List() (failures []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, message := range slices.Sorted(maps.Keys(e.runs)) {
		if r := e.runs[message]; r.last.Sub(r.first) >= After && time.Since(r.last) <= 2*r.longestGap {
			failures = append(failures, strings.ToValidUTF8(fmt.Sprintf("%s: %v", message, r.err), "?"))
		}
	}
	return failures
}

func (e *Errors) note(message string, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.runs == nil {
		e.runs = map[string]run{}
	}
	r, now := e.runs[message], time.Now()
	if now.Sub(r.last) > timing.Restart {
		r = run{first: now, last: now}
	}
	e.runs[message] = run{r.first, now, max(r.longestGap, now.Sub(r.last)), err}
}

type handler struct{ *Errors }

func (handler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }
func (h handler) WithAttrs([]slog.Attr) slog.Handler             { return h }
func (h handler) WithGroup(string) slog.Handler                  { return h }

func (h handler) Handle(_ context.Context, record slog.Record) error {
	for attr := range record.Attrs {
		if err, ok := attr.Value.Any().(error); ok {
			h.note(record.Message, err)
		}
	}
	return nil
}
