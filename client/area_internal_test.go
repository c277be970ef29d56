package client

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestARefusalIsDroppedOnlyIfTheOtherRegionHasAllItsZones(t *testing.T) {
	zone := &apiv1.Refused{Cell: "832a10fffffffff"}
	parent := func(zones ...byte) *apiv1.Refused { return &apiv1.Refused{Cell: "802bfffffffffff", Zones: zones} }
	for theirs, kept := range map[*apiv1.Refused]bool{zone: true, {Cell: "832a11fffffffff"}: false, {Cell: "832c10fffffffff"}: false,
		parent(): true, parent(0, 0, 3): true, parent(0, 0, 2): false} {
		if overlap(zone, theirs) != kept || overlap(parent(0, 0, 1), theirs) != kept {
			t.Errorf("beside %v, a refusal should be kept: %v", theirs, kept)
		}
	}
}
