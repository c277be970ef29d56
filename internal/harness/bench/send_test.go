package bench

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// JUDGE-17.
func TestEverySourceFillsFasterThanAcksComeBack(t *testing.T) {
	load := Load{Seed: 1, Shape: "one-source", Scale: 0.25, Sources: 4, Parts: 1}
	all, err := traffic.New(load.spec(traffic.Time(1)))
	if err != nil {
		t.Fatal(err)
	}
	for _, source := range all.SourcesOf(0) {
		s := &sender{source: source}
		if s.gatherFill(func() bool { return true }); time.Duration(s.tick)*traffic.Tick <= 2*timing.Beat {
			t.Errorf("%s sends %d ticks, of %d events in all, for each ack", source.Name, s.tick, len(s.events))
		}
	}
}
