package ingest

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAFloodReturnsToWhatTheTwinMatchedAfterItsStall(t *testing.T) {
	const quiet, flood = leastUsualRate, 10 * leastUsualRate
	var limit twinLimit
	run := func(span time.Duration, usual float64, flooding bool, behind time.Duration) (ceiling float64) {
		for range span / timing.Beat {
			ceiling = limit.beat(timing.Beat, usual, flooding, true, behind)
		}
		return ceiling
	}
	run(time.Minute, quiet, false, 0)
	run(10*time.Second, flood, true, 0)
	held := run(3*time.Second, 2*flood, true, twinJitter+strictTo)
	if held == 0 || held > 2*quiet {
		t.Fatalf("beside a stalled twin the ceiling is %.0f", held)
	}
	if ceiling := run(timing.Beat, held, true, 0); ceiling < 0.85*flood || ceiling > flood {
		t.Fatalf("the twin had matched %d, and afterwards the ceiling is %.0f", flood, ceiling)
	}
}

func TestAStepThatTheTwinKeepsUpWithIsSoonTaken(t *testing.T) {
	const load = 8 << 20
	p := &twinPlant{capacity: 3 * load, memory: usualSpan / 2}
	p.run(time.Minute, 0)
	p.flood = true
	if p.run(5*time.Second, load); p.rate < load {
		t.Errorf("after 5 s it takes %.2f of the load", p.rate/load)
	}
}
