package sim

import (
	"fmt"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// labelled is the label that a read gave, with its as_of_ms.
type labelled struct {
	asOf  event.Millis
	label string
}

func (s *showing) noteLabel(got *board.Publication) {
	read, n := labelled{got.AsOf, audit.LabelOf(got)}, len(s.labels)
	if n > 1 && s.labels[n-1].label == read.label && s.labels[n-2].label == read.label {
		s.labels = s.labels[:n-1]
	}
	s.labels = append(s.labels, read)
}

// checkLabels wants the history to give each read's label for its as_of_ms, wherever it gives the read's publication.
func (r *run) checkLabels(h *recollection, s *showing, final event.Millis) error {
	for _, read := range s.labels {
		if !r.shape.experiments || read.asOf > final || read.asOf <= h.Start() || read.asOf > s.last+lead {
			continue
		}
		version, err := h.FollowedAt(s.Cell, r.shape.cluster.Home(s.Cell.Zone()), read.asOf)
		if err != nil {
			return err
		}
		then, known := r.steering.RuleAt(version, s.Cell, read.asOf)
		if !known {
			continue
		}
		past := s.Publication
		if past.LabelAt(read.asOf, then); audit.LabelOf(&past) != read.label {
			return fmt.Errorf("wrong label: %s has %q at %d, by policy %d, and clients were given %q with %+v", h.node, audit.LabelOf(&past), read.asOf, version, read.label, s.Publication)
		} else if read.label != "" {
			r.Reached["past label judged"]++
		}
	}
	return nil
}
