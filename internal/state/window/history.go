package window

import "github.com/twinsurge/twinsurge/internal/event"

// SetHistory changes Spans.History, from the next Advance on. What has been forgotten doesn't come back.
func (r *Range) SetHistory(history event.Second) { r.history = history }
