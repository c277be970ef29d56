package recovery

import "github.com/twinsurge/twinsurge/internal/log/shard/shardpb"

// TwinRuns is the objection to giving up a twin that is heard.
const TwinRuns = "the other region is running, and the logs will be trimmed as it catches up"

// GiveUpTwin lets the log be trimmed past what the twin has merged. A twin that returns then fails its test,
// as one on old disks does: it replays its tail, and is rebuilt. The identities of that tail's time are kept meanwhile.
func (s *Stage) GiveUpTwin(e *shardpb.Entry) { s.editPairing(e).TwinGivenUpAt = e.Closed }
