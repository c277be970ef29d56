package stored

import (
	"testing"
	"testing/synctest"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAListWaitsForTheTwinToHaveTheReservationsUnlessItIsCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		reserved, cut bool
		mergedAfter   time.Duration
		least, most   time.Duration
		cutOff        bool
	}{
		"nothing is reserved":    {mergedAfter: time.Hour, most: time.Second},
		"the twin merges late":   {reserved: true, mergedAfter: 3 * time.Second, least: 3 * time.Second, most: 3 * time.Second},
		"the link works one way": {reserved: true, mergedAfter: time.Hour, least: 2 * timing.Fresh, most: 2 * timing.Fresh, cutOff: true},
		"the link is cut":        {reserved: true, cut: true, mergedAfter: time.Hour, most: timing.Fresh, cutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				lister := &Lister{Reserved: c.reserved}
				_, err := lister.awaitTwin(func() (*apiv1.ListBatchesResponse, error) {
					now := time.Now().UnixMilli()
					res := &apiv1.ListBatchesResponse{Watermarks: &apiv1.Watermarks{East: now, West: now}, TwinMergedMs: start.UnixMilli()}
					if c.cut {
						res.Watermarks.West = start.UnixMilli()
					}
					if time.Since(start) >= c.mergedAfter {
						res.TwinMergedMs = now
					}
					return res, nil
				})
				if took := time.Since(start); err != nil || took < c.least || took > c.most+timing.Beat || lister.CutOff != c.cutOff {
					t.Errorf("after %v the error is %v, and CutOff is %v", took, err, lister.CutOff)
				}
			})
		})
	}
}
