package recovery

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// OP-302
func TestALogThatVersion4AddedAgainSupersedesTheOneTakenBack(t *testing.T) {
	for _, logZeroDoes := range []bool{false, true} {
		east := admitted(t, event.East)
		old := admitted(t, event.West).Greeting(0, ledger.Latest{})
		old.Pairing = &shardpb.Pairing{Incarnation: 98, TwinIncarnation: 99, Phase: shardpb.Phase_PHASE_OPEN}
		east.Hear("a", old, 0)
		east.HearCount(&shardpb.ShardCount{Own: 2, RebuiltAt: 5, TwinSuperseded: logZeroDoes})
		if east.commit(t, ledger.Elections{}); east.Supersedes(old) != logZeroDoes {
			t.Errorf("log 0 supersedes its twin: %t, and this log has %v", logZeroDoes, east.Tip.Pairing())
		}
	}
}

func TestLogZeroStillSupersedesATwinThatHasStartedOver(t *testing.T) {
	east := admitted(t, event.East)
	emptied := admitted(t, event.West).Greeting(0, ledger.Latest{})
	emptied.Pairing = &shardpb.Pairing{Incarnation: 98, AwaitsRefill: true}
	east.Hear("a", emptied, 0)
	if count := east.AnswerCount(east.Self(), new(shardpb.CountQuery)).Body.(*shardpb.ShardCount); !count.TwinSuperseded {
		t.Errorf("an added log is told %v", count)
	}
}
