// Package guard ties an operator's order to the state that it was given against.
//
// A status has a guard, an order carries it, and each log checks its own part in the entry that would carry the order out.
// So a copy that a paused node or a proxy has held back does nothing. journal/guards.md has the reasons.
package guard

import (
	"encoding/base64"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/guard/guardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Lasts is for how long the guard of a status is good.
const Lasts = 30 * time.Second

// Why a log refuses a guard.
const (
	Expired = "the order's guard has expired, or was read while this log had no leader, so the log did nothing; take a new guard from GET /v1/status"
	MovedOn = "the log has moved on since the order was given, so it did nothing; see 'twinsurge status', and give the order again if it is still right"
)

// Add notes a log by its leader, or by all its replicas if the one in that place doesn't lead.
func Add(g *pb.Guard, leader *apiv1.ShardStatus, replicas []*apiv1.ShardStatus) {
	if leader.Role == "leader" {
		life, _ := strconv.ParseUint(leader.Life, 16, 64)
		g.Replicas = append(g.Replicas, &pb.Replica{Shard: leader.Shard, ClockMs: leader.ClockMs, Life: life, TopTerm: leader.TopTerm})
		return
	}
	for _, s := range replicas {
		if s.LeaderlessSinceMs != 0 {
			g.Replicas = append(g.Replicas, &pb.Replica{Shard: s.Shard, Node: s.Node, ClockMs: s.ClockMs, LeaderlessSinceMs: s.LeaderlessSinceMs})
		}
	}
}

// Encode returns a guard as the API gives it.
func Encode(g *pb.Guard) string {
	data, _ := proto.Marshal(g) // the names came out of messages
	return base64.RawURLEncoding.EncodeToString(data)
}

// Parse reads a request's guard. Its error is a refusal.
func Parse(text string) (*pb.Guard, error) {
	g := new(pb.Guard)
	if data, err := base64.RawURLEncoding.DecodeString(text); err != nil || proto.Unmarshal(data, g) != nil || g.ReadMs == 0 {
		return nil, refusal.New(refusal.Invalid, `guard: this call needs the "guard" that GET /v1/status has given in this region within the last %v, `+
			"so that a late copy of the call does nothing", Lasts)
	}
	return g, nil
}

// Renew returns the guard for another try of an order. It has the clocks of the latest guard, and each state as the first saw it.
// Either may be nil.
func Renew(first, latest *pb.Guard, lasts time.Duration) *pb.Guard {
	if latest == nil {
		return first
	}
	g := &pb.Guard{ReadMs: latest.GetReadMs()}
	proto.Merge(g, first)
	g.LastsMs = lasts.Milliseconds()
	for _, r := range latest.GetReplicas() {
		if seen := Find(g, r.Shard, r.Node); seen != nil {
			seen.ClockMs = r.ClockMs
		} else {
			g.Replicas = append(g.Replicas, r)
		}
	}
	return g
}

// Seen returns what a guard says of a replica, or of a leader for the node "". It is nil if the guard has expired by that replica's clock.
// The same clock dated it, so no two clocks need agree.
func Seen(g *pb.Guard, shard event.Shard, node string, now event.Millis) (_ *pb.Replica, left time.Duration) {
	r := Find(g, uint32(shard), node)
	age, lasts := int64(now)-r.GetClockMs(), min(g.GetLastsMs(), Lasts.Milliseconds())
	if r == nil || age >= lasts || age <= -lasts {
		return nil, 0
	}
	return r, time.Duration(lasts-max(age, 0)) * time.Millisecond
}

// Find is Seen at any age.
func Find(g *pb.Guard, shard uint32, node string) *pb.Replica {
	if i := slices.IndexFunc(g.GetReplicas(), func(r *pb.Replica) bool { return r.Shard == shard && r.Node == node }); i >= 0 {
		return g.Replicas[i]
	}
	return nil
}
