package health

import (
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// checkWitness leaves a region healthy only if a dead one would be taken over, unless the witness is still being brought in.
func (a *assessment) checkWitness() {
	twin := a.Region.Twin()
	a.checkSupport()
	if borrowed, named := a.shardsWhere((*apiv1.ShardStatus).GetBorrowedZones); borrowed != nil {
		a.add(degraded, fmt.Sprintf("%s: the zones of %s are priced here, as it was silent", named, twin),
			fmt.Sprintf("they go home by themselves once %s has been back for some seconds, and has caught up", twin))
	}
	for _, state := range []struct {
		name           string
		severity       severity
		what, nextStep string
	}{
		{apiv1.WitnessUnreachable, degraded, "the witness doesn't answer, so a takeover needs an operator", "start it, and check --witness and its certificate"},
		{apiv1.WitnessWaiting, degraded, "the witness has yet to hear both regions, so a takeover may need an operator", fmt.Sprintf("that takes a second once %s reaches both this region and the witness", twin)},
		{apiv1.WitnessOneSided, notice, fmt.Sprintf("%s has not been told of the witness, so a takeover needs an operator", twin), "give --witness to every node"},
		{apiv1.WitnessReady, notice, "", ""},
	} {
		shards, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.Witness == state.name && !s.Adding })
		if shards != nil && a.status.Witness == "" {
			a.status.Witness = state.name
		}
		if shards != nil && state.what != "" {
			a.add(state.severity, named+": "+state.what, state.nextStep)
		}
	}
	if without, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return led(s) && s.Pairing == "paired" && s.Witness == "" }); without != nil && a.status.Witness != "" {
		a.status.Witness = apiv1.WitnessOneSided
		a.add(notice, named+": the leader has not been told of the witness, so a takeover needs an operator", "give --witness to every node")
	}
}
