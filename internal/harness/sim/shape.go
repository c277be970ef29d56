package sim

import (
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const ms = time.Millisecond

// shape is all that a seed decides before it starts. Each seed gets only some
// of the faults, so that they come thick enough to meet each other: Groce et
// al., "Swarm Testing". Sizes are tiny, so that segments roll, logs are trimmed
// and caches miss within seconds.
type shape struct {
	cluster         settings.Cluster
	tuning          shard.Tuning
	nodes           int // in each region, at first
	domains         int // none are named if zero
	logReplicas     int
	growth          int // the most logs that may be added
	witness         bool
	passive         bool // standbys are, however few the events; otherwise none is
	checkpointEvery time.Duration
	replaceAfter    time.Duration

	local, far, disk time.Duration // latencies
	weather          world.Weather
	skew             time.Duration // of each clock, either way

	sources     int
	sendEvery   time.Duration
	resend      float64       // the share of sends that repeat old events
	repeats     bool          // senders say much the same again, and the feed combines it
	vouching    bool          // every sender does for its source; otherwise most batches have digests
	signals     bool          // see declareSomething
	varied      bool          // see vary
	experiments bool          // see FirstExperimentSeed
	wildClocks  bool          // see jumpManyClocks
	adrift      bool          // no machine calls its clock synchronised; otherwise all do, right or wrong
	pauses      bool          // see addPauses
	warm        bool          // the storm waits for the cluster to form
	longCut     time.Duration // before the storm; it heals in the middle of that
	stormFor    time.Duration
	again       bool // a second storm meets what the first left behind
	faultEvery  time.Duration
	faults      []fault
}

func drawShape(w *world.World) shape {
	s := shape{
		cluster: settings.Cluster{Shards: world.Pick(w, 1, 1, 1, 2, 2, 3), Ranges: world.Pick(w, 1, 2, 3, 4),
			MaxAge: world.Pick(w, 5*time.Second, time.Hour), MaxAhead: world.Pick(w, time.Second, time.Minute),
			History: world.Pick(w, 20*time.Second, 15*time.Minute), Lease: world.Pick(w, time.Second, 2*time.Second), Resolution: 9, PriceHistory: time.Hour, Price: rule.Default()},
		tuning:          shard.DefaultTuning(),
		nodes:           world.Pick(w, 3, 3, 3, 4, 5),
		checkpointEvery: world.Pick(w, time.Second, 2*time.Second, 5*time.Second),
		replaceAfter:    world.Pick(w, 3*time.Second, 8*time.Second, time.Minute),

		local: world.Pick(w, ms/5, ms, 5*ms), far: world.Pick(w, 5*ms, 40*ms, 80*ms), disk: world.Pick(w, ms/2, 5*ms, 30*ms),
		weather: world.Weather{Loss: world.Pick(w, 0, 0, 0.002, 0.03), Repeat: world.Pick(w, 0, 0, 0.02),
			Overtake: world.Pick(w, 0, 0, 0.005, 0.05), Straggle: world.Pick(w, 0, 0, 0.02), StraggleFor: world.Pick(w, time.Second, 8*time.Second)},
		skew: world.Pick(w, 0, 20*ms, 125*ms),

		sources: 4, sendEvery: world.Pick(w, 40*ms, 150*ms, 600*ms), resend: world.Pick(w, 0.05, 0.5),
		passive: allPassive, warm: w.Chance(0.9), again: w.Chance(0.25),
		stormFor: w.Between(10*time.Second, 30*time.Second), faultEvery: world.Pick(w, 700*ms, 2*time.Second, 4*time.Second),
	}
	s.tuning.CommitEvery, s.tuning.TrimSlack = world.Pick(w, 25*ms, 50*ms), world.Pick(w, 0, time.Second, 4*time.Second)
	s.tuning.Log.SegmentBytes, s.tuning.Log.CacheBytes = world.Pick[int64](w, 512, 4<<10, 32<<10), world.Pick(w, 0, 2<<10, 1<<20)
	s.tuning.DedupeBlock = int(s.tuning.Log.SegmentBytes / 128) // small too, or none would ever be sealed
	for _, i := range w.Rand.Perm(len(faults))[:world.Pick(w, 2, 4, 6, 10, len(faults))] {
		s.faults = append(s.faults, faults[i])
	}
	switch {
	case w.Chance(0.05):
		s.wildClocks, s.faults = true, append(s.faults, fault{"many clocks jump", jumpManyClocks})
	case w.Chance(0.1): // few, since only the region's last reads are then recounted
		s.faults = append(s.faults, fault{"abandon acknowledged data", abandonData})
	case w.Chance(0.02): // identities are due to be forgotten, and enough of them to fill a chunk
		s.longCut, s.sendEvery, s.resend = 130*time.Second, 40*ms, 0.5
		s.cluster.Shards, s.cluster.MaxAge, s.cluster.MaxAhead = 1, 5*time.Second, time.Second
	case w.Chance(0.002): // every window slides past
		s.longCut, s.cluster.Shards, s.sendEvery = 17*time.Minute, 1, 600*ms
	}
	if s.nodes > plan.Copies && s.stormFor/ms%2 == 0 { // half of them; their logs also grow and shrink, as nodes come and go
		s.logReplicas = plan.MaxLogReplicas
	}
	if s.repeats = s.nodes > plan.Copies && s.stormFor/ms%3 == 0; s.repeats { // among three, a node feeds itself
		s.tuning.HotPart = 2
	}
	return s
}

// hashParents has about half of all seeds keep neighbours in one range. The others hash each cell, as an earlier release's cluster does.
func (s *shape) hashParents(seed uint64) {
	s.cluster.RangeResolution = [...]int{0, 7, 0, 8}[seed%13%4]
}

// addWitness gives the faults of the witness about as much weight as the seed's others.
func (s *shape) addWitness() {
	s.witness = true
	for range (len(s.faults) + len(witnessFaults) - 1) / len(witnessFaults) {
		s.faults = append(s.faults, witnessFaults...)
	}
}

// addPauses stops machines with their clocks, which no lease can notice.
func (s *shape) addPauses() {
	s.pauses = true
	for range 1 + len(s.faults)/8 {
		if s.wildClocks {
			s.faults = append(s.faults, fault{"pause a machine", pauseMachine})
		}
	}
}

// addOutages has nodes stay down or full for longer than the logs wait for them, and scales the disks' reserve to the seed's data.
func (s *shape) addOutages() {
	s.tuning.Log.SpareBytes, s.tuning.DiskReserve = 2<<10, 32<<10
	for range 1 + len(s.faults)/8 {
		s.faults = append(s.faults, fault{"long outage of a node", stayDown}, fault{"small disk", shrinkDisk})
	}
}

// addHistories has two histories of a log meet, in one way for each seed.
func (s *shape) addHistories() {
	f := historyFaults[int(s.stormFor/ms)/6%len(historyFaults)]
	for range 1 + len(s.faults)/4 {
		s.faults = append(s.faults, f)
	}
}

// addLives ends the lives of logs, in two ways for each seed.
func (s *shape) addLives() {
	draw := int(s.stormFor / ms / 24)
	for range 1 + len(s.faults)/8 {
		s.faults = append(s.faults, lifeFaults[draw%len(lifeFaults)], lifeFaults[draw/len(lifeFaults)%len(lifeFaults)])
	}
}

// addForeignDisks has nodes start on the disks of another cluster.
func (s *shape) addForeignDisks() {
	for range 1 + len(s.faults)/4 {
		s.faults = append(s.faults, fault{"another cluster's disk", foreignDisk})
	}
}

func (s *shape) String() string {
	described := *s
	described.faults = nil
	var names []string
	for _, f := range s.faults {
		names = append(names, f.name)
	}
	return fmt.Sprintf("%+v %q", described, names)
}
