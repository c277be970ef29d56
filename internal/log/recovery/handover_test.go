package recovery

import (
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The east is restored, and declares "rating" again. A disk of the west's earlier log has an event that it had merged from the east.
func TestAfterARestoreAnEventIsTakenBackOrReported(t *testing.T) {
	const committed, declaredAgain = 10, 20 + timing.Ahead
	for _, c := range []struct {
		name                     string
		declared, countedThrough event.Millis
		taken                    int
	}{{"rating", 1, 0, 1}, {"eta", 1, 0, 0}, {"rating", declaredAgain, 0, 0}, {"rating", 1, committed, 0}} {
		east := admitted(t, event.East)
		amended, err := east.Cluster.Amended(settings.Changes{At: 1, Signals: event.Signals{{Name: "rating"}}, SignalsAt: []event.Millis{declaredAgain}})
		if err != nil {
			t.Fatal(err)
		}
		east.Cluster = east.Cluster.ForNode()
		east.Cluster.Hear(amended)
		span := event.NewSpan("s", 0, []event.Event{{Time: east.Tip.Closed(), Cell: 0x892a100d2c3ffff, Kind: event.Signal(1).Kind()}})
		p := east.Tip.Pairing()
		r, usable := east.TakeHandover(event.West, &shardpb.Handover{
			Settings: east.settings,
			Pairing:  &shardpb.Pairing{Incarnation: p.TwinIncarnation + 100, TwinIncarnation: p.Incarnation},
			Numbers:  &registerpb.Numbers{Signals: []*apiv1.PutSignalRequest{{Name: c.name}}, SignalsMs: map[string]int64{c.name: int64(c.declared)}},
			Entries:  []*shardpb.Held{{Closed: committed, Spans: ledger.AppendSpan(nil, &span)}},
			Order:    &shardpb.TakeBack{CountedThrough: int64(c.countedThrough)},
		}, nil)
		if !usable || len(r.Spans) != c.taken || int(r.LeftOut) != 1-c.taken {
			t.Errorf("%+v: usable %v, %d taken, %d left out", c, usable, len(r.Spans), r.LeftOut)
		}
	}
}

func TestTwoLogsDoNotProlongEachOthersWaitForNames(t *testing.T) {
	east := admitted(t, event.East)
	env := &running{Env: east.Env}
	east.Env = env
	m := &memory{names: new(registerpb.Numbers), tailNames: &registerpb.Numbers{Products: []string{"xl"}}}
	for _, want := range []bool{true, false} {
		for life := range uint64(2) {
			if east.awaitsNames(m, life+1) != want {
				t.Errorf("after %v, whether log %d waits is not %v", env.uptime, life, want)
			}
			east.HearNames(m.names)
		}
		env.uptime += timing.Restart
	}
}

type running struct {
	ledger.Env
	uptime time.Duration
}

func (e *running) Uptime() time.Duration { return e.uptime }
