package feed

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Follower keeps a node's ranges level with every shard, and tells the shards'
// leaders how far they have come. It lives inside the state actor, which
// passes it every message, the *plan.View included.
type Follower struct{}

// NewFollower returns a Follower of no ranges yet.
func NewFollower(env actor.Env, cluster *settings.Cluster, sink Sink) *Follower { return &Follower{} }

// Receive takes the messages that are the Follower's, and ignores others.
func (f *Follower) Receive(from actor.Addr, msg any) {}

// Follow starts feeding r from those positions, one for each shard.
func (f *Follower) Follow(r event.Range, from []Position) {}

// Unfollow stops feeding r at once.
func (f *Follower) Unfollow(r event.Range) {}

// Saved records that this node's disk holds a whole, verified checkpoint of r
// at those positions, or with nil that it no longer does. Logs are trimmed on
// the strength of it.
func (f *Follower) Saved(r event.Range, at []Position) {}
