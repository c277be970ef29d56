package apiv1

// The values of the witness field of a Status or a ShardStatus.
const (
	WitnessReady       = "ready"       // either region would take the other over
	WitnessWaiting     = "waiting"     // it answers, but has yet to hear that both regions are bound
	WitnessOneSided    = "one_sided"   // the twin's leader has not been told of it
	WitnessUnreachable = "unreachable" // it doesn't answer
)
