package recovery

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// TwinRuns is the objection to giving up a twin that is heard.
const TwinRuns = "the other region is running, and the logs will be trimmed as it catches up"

// GiveUpTwin lets the log be trimmed past what the twin has merged. A twin that returns then fails its test,
// as one on old disks does: it replays its tail, and is rebuilt.
func (s *Stage) GiveUpTwin(e *shardpb.Entry) { s.editPairing(e).TwinGivenUpAt = e.Closed }

// aloneStep is how far a log that is alone moves its horizon at a time.
const aloneStep event.Millis = 5000

// goOnAlone lets identities expire after the twin was given up, except those of the time of its tail.
//
// It begins once there is a later identity to forget, so a twin that returns sooner may still catch up. From then on
// the twin's entries could hold forgotten events, so they come only as a tail, which leaves those out in a declared gap.
// The horizon stands still while anything that was judged by it waits to be merged.
func (s *Stage) goOnAlone(e *shardpb.Entry, received event.Millis) {
	p, closed := s.Tip.Pairing(), event.Millis(e.Closed)
	if e.Pairing != nil || !s.Tip.TwinGivenUp() || e.TwinSaw >= p.TwinGivenUpAt || s.incoming != nil || int64(received) > e.TwinClosed {
		return
	}
	if s.Tip.Alone() {
		if closed-event.Millis(p.AloneThrough) >= aloneStep {
			s.editPairing(e).AloneThrough = e.Closed
		}
		return
	}
	latest := event.Millis(max(p.TwinGivenUpAt, e.TwinClosed)) + ledger.Millis(s.Cluster.MaxAhead) + ledger.AgeSlack
	if ledger.Oldest(s.Cluster, closed)-ledger.AgeSlack > latest {
		s.editPairing(e).TwinTail = &shardpb.Stretch{From: int64(s.Tip.Horizon(s.Cluster)), Through: int64(latest)}
		s.editPairing(e).AloneThrough = e.Closed
	}
}
