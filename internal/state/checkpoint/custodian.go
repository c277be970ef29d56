// Package checkpoint keeps ranges' checkpoints on this node's disk, and copies
// them between nodes so that each is on three.
package checkpoint

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Config sets up a Custodian. Numbers left at zero take their defaults.
type Config struct {
	Cluster *settings.Cluster
	FS      vfs.FS
	Dir     string // made if missing; the Custodian's alone

	Interval time.Duration // between checkpoints; 15 s
	CopyRate int64         // bytes a second fetched from other nodes; 64 MiB
}

// Custodian is the actor.Checkpoints actor.
type Custodian struct{}

// NewCustodian returns at once, and opens the store in the background.
func NewCustodian(env actor.Env, cfg Config) *Custodian { return &Custodian{} }

// Receive implements actor.Actor.
func (c *Custodian) Receive(from actor.Addr, msg any) {}

// Close releases the store's files. Call it once the node's actors have stopped.
func (c *Custodian) Close() {}
