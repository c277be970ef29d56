package recovery

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

func TestAPairingChangesOnlyByItsRules(t *testing.T) {
	was := &shardpb.Pairing{Incarnation: 1, TwinIncarnation: 3, Phase: shardpb.Phase_PHASE_OPEN, Forgot: shardpb.Loss_LOSS_EVENTS, Shards: 5}
	for name, c := range map[string]struct {
		edit    func(*shardpb.Pairing)
		allowed bool
	}{
		"more logs":            {func(p *shardpb.Pairing) { p.Shards++ }, true},
		"fewer logs":           {func(p *shardpb.Pairing) { p.Shards-- }, false},
		"back to pairing":      {func(p *shardpb.Pairing) { p.Phase = 0 }, false},
		"starting over":        {func(p *shardpb.Pairing) { p.Incarnation, p.Phase = 5, 0 }, true},
		"starting over open":   {func(p *shardpb.Pairing) { p.Incarnation = 5 }, false},
		"another twin":         {func(p *shardpb.Pairing) { p.TwinIncarnation = 5 }, false},
		"a loss is forgotten":  {func(p *shardpb.Pairing) { p.Forgot = 0 }, false},
		"the twin is refilled": {func(p *shardpb.Pairing) { p.TwinIncarnation, p.TwinRebuiltAt, p.Forgot = 5, 100, 0 }, true},
	} {
		e := &shardpb.Entry{Closed: 100, Pairing: proto.CloneOf(was)}
		if c.edit(e.Pairing); (brokenRule(was, e) == "") != c.allowed {
			t.Errorf("%s: %q", name, brokenRule(was, e))
		}
	}
}
