// Package shard is one replica of one log shard: it takes events in, drops
// the ones it has seen, stamps and closes time, and trades its log with its twin.
package shard

import "github.com/twinsurge/twinsurge/internal/event"

// Ack says that some spans are on a majority's disks.
type Ack struct {
	Commit               event.Millis
	Accepted, Duplicates int
}
