package apiv1

// The values of ShardStatus.dormant: what a log that acknowledges nothing waits for.
const (
	DormantRefused     = "refused"      // a rebuild, as it doesn't continue what the other region has seen of it
	DormantSettling    = "settling"     // ShardStatus.dormant_left_ms to pass
	DormantVoters      = "voters"       // a second voter
	DormantTwin        = "twin"         // word from the other region
	DormantTwinRefused = "twin_refused" // a rebuild of the other region, whose log can't vouch for this one
	DormantAdmission   = "admission"    // the other region's answer, which waits until an earlier life is silent
	DormantClock       = "clock"        // its clocks to pass the other region's time
)
