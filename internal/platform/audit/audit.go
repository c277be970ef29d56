// Package audit logs one line, with the message "audit", for each call that changes something
// other than events, and for each such call that is refused.
//
// Anyone can have calls refused as fast as they can send them, and the log's reader can stall.
// Neither may hide a change, so:
//
//  1. A change's line goes to the log queue's reserve, which no other line can fill.
//  2. Refusals beyond a rate are counted, and logged as totals. Otherwise a flood could fill a
//     disk, or make a collector such as journald drop every line of this process.
//  3. A change whose line doesn't fit even in the reserve is still made, since a stalled log must
//     not stop an emergency cap. It is counted in Lost, and the count is logged once there is room.
package audit

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinsurge/twinsurge/internal/platform/logqueue"
)

const (
	// So many refusals get lines of their own: at once, and then each second.
	refusalBurst, refusalsPerSecond = 1000, 20
	// summaryInterval is how often the other refusals are logged as totals, and maxTotals how many totals are kept apart.
	summaryInterval, maxTotals = 5 * time.Second, 16
	// writeWait is how long a change's answer waits for its line to leave the process.
	writeWait = 200 * time.Millisecond
)

// Call is one attempt at a change.
type Call struct {
	By      string // a token's ID and holder, or else an address
	From    string // the address
	Method  string
	Outcome string // "ok", or the reason of the refusal
	// MayHaveChanged is false if the call is known to have changed nothing.
	MayHaveChanged bool
	// Details returns the rest of the line. It is called only if there is to be a line, and may be nil.
	Details func() []slog.Attr
}

// Trail writes the lines. It is safe for concurrent use.
type Trail struct {
	changes, refusals slog.Handler
	awaitWrite        func()

	mu sync.Mutex
	// Callers that are known only by an address have an allowance apart, so that they can't hide what a token's holder tried.
	strangers, holders allowance
	lost, lostLogged   uint64
	summary            *time.Timer // nil unless something waits to be summarized
}

type allowance struct {
	*rate.Limiter
	totals map[totalKey]uint64 // of the refusals beyond it, since the last summary
}

type totalKey struct{ by, method, outcome string }

// New returns a Trail that writes to a queue, in the format of the loggers that newLogger makes.
func New(queue *logqueue.Queue, newLogger func(io.Writer) *slog.Logger) *Trail {
	t := To(newLogger(queue))
	t.changes = newLogger(queue.Reserve()).Handler()
	t.awaitWrite = func() { queue.Flush(writeWait) }
	return t
}

// To returns a Trail that writes all its lines to one logger, with no reserve.
func To(logger *slog.Logger) *Trail {
	newAllowance := func() allowance {
		return allowance{rate.NewLimiter(refusalsPerSecond, refusalBurst), map[totalKey]uint64{}}
	}
	return &Trail{changes: logger.Handler(), refusals: logger.Handler(), awaitWrite: func() {}, strangers: newAllowance(), holders: newAllowance()}
}

// Record logs a call. Call it before answering, so that a crash can't lose the line of a change that was acknowledged.
func (t *Trail) Record(c Call) {
	if !c.MayHaveChanged {
		if t.allowRefusal(c) {
			write(t.refusals, c.attrs()...) // the queue counts what it drops
		}
		return
	}
	if write(t.changes, c.attrs()...) {
		t.awaitWrite()
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lost++
	t.summarizeLater()
}

func (c Call) attrs() []slog.Attr {
	attrs := []slog.Attr{slog.String("by", c.By), slog.String("from", c.From), slog.String("method", c.Method), slog.String("outcome", c.Outcome)}
	if c.Details != nil {
		attrs = append(attrs, c.Details()...)
	}
	return attrs
}

// write reports whether the line was taken.
func write(to slog.Handler, attrs ...slog.Attr) bool {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	line.AddAttrs(attrs...)
	return to.Handle(context.Background(), line) == nil
}

// allowRefusal reports whether a refusal gets a line of its own, and otherwise counts it.
func (t *Trail) allowRefusal(c Call) bool {
	a := t.holders
	if c.By == c.From {
		a = t.strangers
	}
	if a.Allow() {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	key := totalKey{c.By, c.Method, c.Outcome}
	if a.totals[key] == 0 && len(a.totals) >= maxTotals {
		key = totalKey{"others", "any", "refused"}
	}
	a.totals[key]++
	t.summarizeLater()
	return false
}

// summarizeLater needs t.mu.
func (t *Trail) summarizeLater() {
	if t.summary == nil {
		t.summary = time.AfterFunc(summaryInterval, t.Summarize)
	}
}

// Summarize logs the totals of the calls that got no line. That happens by itself, but call it before exiting.
func (t *Trail) Summarize() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.summary = nil
	for _, a := range []allowance{t.holders, t.strangers} {
		for key, count := range a.totals {
			write(t.refusals, slog.String("by", key.by), slog.String("method", key.method), slog.String("outcome", key.outcome), slog.Uint64("count", count))
		}
		clear(a.totals)
	}
	switch {
	case t.lost == t.lostLogged:
	case write(t.changes, slog.String("outcome", "lost"), slog.Uint64("count", t.lost-t.lostLogged)):
		t.lostLogged = t.lost
	default:
		t.summarizeLater()
	}
}

// Lost returns how many changes have no line.
func (t *Trail) Lost() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lost
}
