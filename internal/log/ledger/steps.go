package ledger

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
)

// MaxStepBytesPerEntry leaves further steps for the next entry.
const MaxStepBytesPerEntry = 4 << 20

// WeighSteps returns what price steps count for against a limit in bytes.
func WeighSteps(steps []*leasepb.Step) (bytes int) {
	const stepOverhead = 32
	for _, s := range steps {
		bytes += stepOverhead + len(s.Body) + len(s.Notices) + len(s.Summary) + len(s.Returned)
	}
	return bytes
}

// stepsOf returns an entry's steps in the order in which they apply.
func stepsOf(e *shardpb.Entry) (steps []*leasepb.Step) {
	for _, m := range e.Merged {
		steps = append(steps, m.Steps...)
	}
	return append(steps, e.Steps...)
}

// recentStepEntries covers a second or more, in which every stream's node reads the log at least once.
const recentStepEntries = 64

// Steps returns the holders' steps in the entries after a commit time, as many as can be read and are
// about maxBytes long, and the commit time to go on from. It may be called from any goroutine.
func (h *History) Steps(after event.Millis, maxBytes int) (steps []*leasepb.Step, through event.Millis) {
	const maxEntries = 1024
	through = after
	for entries, bytes := 0, 0; entries < maxEntries && bytes < maxBytes; entries++ {
		h.mu.Lock()
		i := h.after(through)
		if through < h.extent.Trimmed || i == len(h.lines) {
			h.mu.Unlock()
			break
		}
		line := h.lines[i]
		h.mu.Unlock()
		some := line.steps
		if line.hasSteps && some == nil {
			e, err := h.Entry(line.closed)
			if err != nil {
				break
			}
			some = stepsOf(e)
			bytes += len(e.Accepted) // reading them took that long
		}
		steps = append(steps, some...)
		through = line.closed
		bytes += WeighSteps(some)
	}
	return slices.DeleteFunc(steps, lease.IsReturned), through
}
