package apiv1

// GatheredHeader, with the value "true" on a call of Send, says that the caller has gathered its events already.
// A busy node then doesn't hold the call for others to join.
const GatheredHeader = "Twinsurge-Gathered"
