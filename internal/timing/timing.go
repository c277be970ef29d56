// Package timing derives the system's periods, timeouts and lags from its promises.
//
// No answer depends on any of them for being right: one that is too short causes
// needless work, and one that is too long a late answer. The exceptions are Lapse, and leases,
// whose length is a setting of the cluster. Before giving a new timer a number
// of its own, see whether it means one of these. What remains beside the code is
// what has no bearing on a promise: a controller's gains, and measured costs.
package timing

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The promises, and what they assume.
const (
	// Fresh is the age from which a watermark makes an answer partial, and so how long a read waits for one.
	Fresh = 2 * time.Second
	// Skew is how far apart clocks may be for Fresh to hold.
	Skew = 250 * time.Millisecond
	// Failover is the longest that the loss of a node holds up a log or a multiplier.
	// So it is also how long an election, or a call that needs one, is given.
	Failover = 3 * time.Second
	// Stuck is the longest that anything may pause, even in a rescale. A request is given that long, and
	// what has made no progress for that long isn't waited for.
	Stuck = 5 * time.Second
)

// How far a copy is behind, in commit time. Each step takes a larger share of Fresh, and calls for a stronger remedy.
const (
	// From Lagging, background work gives way.
	Lagging = Late / 2
	// From Late, another replica is tried.
	Late = Overloaded / 2
	// From Stale, a serving copy is known to be short of CPU, and readers ask the other one too.
	Stale = Late + Lagging
	// From Overloaded, senders are refused.
	Overloaded = Partial / 2
	// From Partial, readers are told.
	Partial = event.Millis(Fresh / time.Millisecond)

	// Backlog is more than a failover explains. What is that old is caught up on in the background.
	Backlog = event.Millis(Failover / time.Millisecond)
	// HeadStart is how long before its commit time a policy that smooths more cells is stored. Their neighbours
	// take about Late to announce their targets, and a failover more, and no price may turn Partial meanwhile.
	HeadStart = Late + Backlog - Partial
	// Replaying is more than an overload explains, as intake has stopped long before. It comes of a stall or a cut.
	Replaying = 5 * Partial

	// Ahead is how far a log may be past the time of day. Beyond that a clock is wrong, or has been.
	Ahead = Partial + Overloaded
)

// Periods. Each is a multiple of the one before, so that timers share their wake-ups.
const (
	// Beat is when Go clients send: at its whole multiples in the time of day, and under a heavy load half way between them too.
	Beat = Poll / 2
	// Poll is the period of each stage between an ack and a read. An event waits for about four, which must be less than Late.
	Poll = Fresh / 20
	// Heartbeat is how often a peer is told or asked something that may have been lost.
	Heartbeat = 2 * Poll
	// IdleBeat is how often a log with nothing to store closes time. It is less than Lagging.
	IdleBeat = Heartbeat
	// Report is how often state that changes slowly is passed on.
	Report = 5 * Heartbeat
	// Checkpoint is how often a range is saved, unless a flag says otherwise.
	Checkpoint = 15 * Report
	// Housekeeping is the period of work that no request waits for.
	Housekeeping = 5 * Report
	// Compare is how often, in commit time, the regions' totals are compared.
	Compare = event.Millis(Housekeeping / time.Millisecond)
)

// How long a peer may say nothing.
const (
	// After LinkSilence the twin is taken to be cut off. It leaves time to open a connection between regions, with TLS, and use it.
	LinkSilence = Fresh / 3
	// After Silence a node of the same region is passed over, while there is still time to ask another.
	Silence = Fresh / 2
	// After Gone, what was kept or begun for a node is dropped.
	Gone = 2 * Stuck
	// SlowCall is what a call is given that may wait for a disk, or for several elections.
	SlowCall = 2 * Stuck
	// Restart is how long a node may take to come back with its state loaded.
	Restart = 30 * time.Second
	// After Lapse without a quorum, a log can't know that no other has replaced it, and begins a new life.
	// Safety rests on it: whatever replaces a log must first wait that long.
	Lapse = 30 * time.Second
	// After Idle, a connection that nobody uses is closed.
	Idle = time.Minute
	// Lately is how long a past trouble still counts, and is shown to an operator.
	Lately = 5 * time.Minute
	// LeapHold ends the wait for a leap of the clocks to be confirmed where nothing can do so: in an idle cluster, behind a load balancer
	// that heeds /readyz, or if senders are stuck on events from before an outage. It is half of what an operator's commands wait for.
	LeapHold = Lately / 2
)
