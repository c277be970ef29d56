package kafka

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestASinkWritesALostPriceThatReturnsAfterALaterOne(t *testing.T) {
	bug := known.Bug(t, "REC-15")
	s, p := &Sink{meters: newSinkMeters(nil)}, &position{written: map[string]stamp{}}
	if !s.advance(p, &apiv1.Multiplier{Cell: "892a100d2c3ffff", Epoch: 7000, Version: 1}) {
		t.Fatal("the resumed region's price is left out")
	}
	if !s.advance(p, &apiv1.Multiplier{Cell: "892a100d2c3ffff", Epoch: 1, Version: 1}) {
		bug.Errorf("a price that the topic never had is left out")
	}
}
