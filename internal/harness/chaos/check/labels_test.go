package check

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

func TestAReadMustHaveTheLabelOfItsTimeAndKeepToItsMax(t *testing.T) {
	for _, read := range []struct {
		asOfMS     int64
		label      string
		multiplier float64
		right      bool
	}{{19_999, "", 3, true}, {19_999, "concert", 1, false}, {20_000, "concert", 1.5, true}, {20_000, "", 1.5, false}, {20_000, "concert", 1.51, false}, {20_000, "", 3, false}} {
		blamed := false
		c := New(func(Violation) { blamed = true })
		c.timeline = timeline{{Mode: record.Calm}}
		put := &record.Steer{Holds: map[string][]string{park: {park}},
			Policy: &record.Policy{RequestID: 1, Rules: []record.Rule{{Areas: []string{park}, FromMS: t0 + 20_000, Label: "concert", Max: 1.5}}}}
		put.Answer.Version, put.Answer.CommitMS = 2, t0
		c.steering.note(&record.Call{Start: record.FromMS(t0), End: record.FromMS(t0), Status: 200, Steer: put})
		at := t0 + read.asOfMS
		c.checkLabel(&record.Call{Start: record.FromMS(at), End: record.FromMS(at), Price: new(record.Price)},
			record.Multiplier{Cell: park, Multiplier: read.multiplier, Label: read.label, PublishedMS: t0, AsOfMS: at, WatermarkMS: at})
		if blamed == read.right {
			t.Errorf("%+v: blamed is %t", read, blamed)
		}
	}
}
