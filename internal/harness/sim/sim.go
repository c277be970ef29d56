// Package sim runs both regions' real protocol code (logs, shipping, ranges,
// checkpoints, leases and the planner) in a simulated world, under faults drawn
// from a seed, and checks every answer. See journal/simulation.md.
//
// A run has three acts. In the storm, faults strike while clients send and read.
// Then everything is mended, and the cluster must become healthy by itself, with
// only the help that status asks an operator for. Last, all replicas must agree,
// and every read ever made is held against a recount.
package sim

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/excuses"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// recoverWithin is generous: it is there to tell "never" from "slowly".
	recoverWithin = 150 * time.Second
	stride        = 250 * time.Millisecond
)

// Result is what came of one seed.
type Result struct {
	Err     error
	Trace   uint64 // the same for every run of the seed
	Reached map[string]int
	Elapsed time.Duration // simulated
}

// run is one seed's cluster, clients and faults.
type run struct {
	*world.World
	shape        shape
	regions      [2]*region
	priceReads   []*priceRead // those not yet judged
	shown        map[event.Cell][]showing
	made         map[making]event.Millis // the true time
	wrongClocks  []spell                 // of any one clock
	madeAhead    map[making]event.Millis // see latestDate
	ranAheadTo   event.Millis            // see latestDate
	thirdSite    *thirdSite              // nil without a witness
	foreignDisks map[string]diskCopy     // see foreignDisk
	ledger       *audit.Ledger
	prices       *audit.Prices
	steering     *audit.Steering // nil unless the use varies
	excuses      excuses.Tally   // but for those of the ledger and the prices
	clients      clients
	storm        storm
	lastTakeover uint32 // the term that it printed
	// prepareOrder, if set, adds to each order what a command would.
	prepareOrder func(*region, *shardpb.Order) *shardpb.Order
	outOfTime    bool                // see attendClocks
	paused       bool                // some machine has been, with its clocks
	falseWord    bool                // an operator has given one, at some time
	healthyAt    *replica.Watermarks // see noteAgreement
	err          error
}

// From FirstPassiveSeed on, standbys are passive. Earlier seeds replay as they always have.
const FirstPassiveSeed = 1_000_000_000

// allPassive makes them so in every seed and script.
var allPassive bool

// Run plays one seed, and describes it to transcript unless that is nil.
// Raft draws its timeouts from crypto/rand, so the seed replays only if the
// caller has pinned that too.
func Run(seed uint64, transcript io.Writer) Result {
	return play(seed, transcript, func(s *shape) {
		if seed%7 == 0 {
			s.addHistories()
		}
		if seed%11 == 0 {
			s.addForeignDisks()
		}
		if seed%4 == 0 {
			s.addOutages()
		}
		if seed%3 == 0 {
			s.addWitness()
		}
		if seed%5 == 4 {
			s.addPauses()
		}
		if seed%5 < 2 {
			s.addLives()
		}
		s.signals = seed%7 == 6 // never with a restore, which may take declarations back
		s.adrift = seed%2 == 1
		s.passive = s.passive || seed >= FirstPassiveSeed
		s.hashParents(seed)
		if seed%FirstGrowingSeed >= FirstVariedSeed {
			s.vary(seed)
		}
		if allGrow || seed%FirstPassiveSeed >= FirstGrowingSeed {
			s.addGrowth(seed)
		}
	}, (*run).rage)
}

// play lets a test bend the seed's shape, and put its own script in place of the storm.
func play(seed uint64, transcript io.Writer, bend func(*shape), script func(*run)) (result Result) {
	r := &run{World: world.New(seed), ledger: audit.NewLedger(), excuses: excuses.Tally{},
		shown: map[event.Cell][]showing{}, made: map[making]event.Millis{}, madeAhead: map[making]event.Millis{}}
	defer func() {
		if crash := recover(); crash != nil {
			r.fail(fmt.Errorf("panic: %v\n%s", crash, debug.Stack()))
		}
		result = Result{r.err, r.Trace(), r.Reached, r.Elapsed()}
	}()
	r.Transcript, r.shape = transcript, drawShape(r.World)
	bend(&r.shape)
	r.prices = audit.NewPrices(r.shape.cluster.Price.Step)
	r.Note("%v", &r.shape)
	r.build()
	untilFailed(func() {
		script(r)
		r.mend()
		r.converge()
	})
	r.audit()
	for _, n := range r.nodes() {
		n.Kill()
	}
	r.Run(0)
	return
}

func untilFailed(fn func()) {
	defer func() {
		if crash := recover(); crash != nil && crash != errFailed {
			panic(crash)
		}
	}()
	fn()
}

func (r *run) build() {
	r.Network.Local, r.Network.Far, r.Network.Tap = r.shape.local, r.shape.far, r.noteMade
	r.OnLog = func(from actor.Addr, line slog.Record) {
		r.noteTakeover(from, line)
		r.noteLaterWinner(from, line)
	}
	for id := range r.regions {
		r.regions[id] = newRegion(r, event.Region(id))
		r.every(200*ms, r.regions[id].readSteps)
	}
	if r.shape.witness {
		r.addWitness()
	}
	r.startClients()
	r.every(time.Second, r.attend)
}

// fail keeps the first violation.
func (r *run) fail(err error) {
	if r.err == nil && err != nil {
		r.err = err
		r.Note("FAILED: %v", err)
	}
}

func (r *run) every(interval time.Duration, fn func()) {
	r.After(r.Between(interval/2, interval*3/2), func() {
		fn()
		r.every(interval, fn)
	})
}

// when calls fn once, at the first stride at whose end it is due.
func (r *run) when(due func() bool, fn func()) {
	r.After(stride, func() {
		if due() {
			fn()
		} else {
			r.when(due, fn)
		}
	})
}

// errFailed unwinds a script whose run has failed. Time stops then, and a script that waited for it would hang.
var errFailed = errors.New("the run has failed")

// pass lets d go by, or ends the script if the run fails first.
func (r *run) pass(d time.Duration) {
	for ; d > 0; d -= stride {
		if r.err != nil {
			panic(errFailed)
		}
		r.Run(min(d, stride))
	}
}

// await runs until nothing is amiss. The time for which a fault still keeps a log from having a leader is not that of a recovery.
func (r *run) await(amiss func() error) {
	for deadline := r.Elapsed() + recoverWithin; r.err == nil; r.Run(stride) {
		err := amiss()
		if err == nil {
			return
		}
		if slices.ContainsFunc(r.regions[:], (*region).stoppedByOutage) {
			deadline += stride
		}
		if r.Elapsed() > deadline {
			r.describe()
			r.fail(fmt.Errorf("stuck: %w", err))
		}
	}
}

func (r *run) unhealthy() error {
	return errors.Join(r.regions[event.East].unhealthy(), r.regions[event.West].unhealthy())
}

func (r *run) settle() {
	r.await(func() error {
		if r.outOfTime {
			return nil
		}
		if r.storm.unfinished > 0 || r.storm.takingOver {
			return errors.Join(errors.New("an operator's command never finished"), r.unhealthy())
		}
		return r.unhealthy()
	})
}

func (r *run) converge() {
	if r.shape.wildClocks {
		r.pass(timing.Stuck) // until then a log may not know that it has run ahead
	}
	if r.settle(); r.outOfTime {
		return
	}
	r.regrow()
	r.clients.closing = true
	r.await(r.unanswered)
	// An attempt that was never answered may have been stored up to now.
	r.pass(time.Second)
	through := r.ledger.LastCommits()
	for _, g := range r.regions {
		through[g.id] = max(through[g.id], g.closed())
	}
	r.await(func() error {
		return errors.Join(r.unhealthy(), r.uncompared(through), r.behind(through), r.unwitnessed(), r.unpriced())
	})
}

func (r *run) audit() {
	r.Reached["epoch change"], r.Reached["surge carried on by a new owner"] = r.prices.EpochChanges, r.prices.CarriedOn
	if r.err == nil && !r.excuses.Grant("never_recovers", r.outOfTime) {
		r.fail(r.compareReplicas())
		r.fail(r.checkHistories())
	}
	reads, exact, err := r.ledger.Check()
	if err != nil { // whatever else went wrong, a wrong answer is the worse news
		r.err = errors.Join(err, r.err)
	}
	r.Reached["cell read"], r.Reached["cell read with one right answer"] = reads, exact
	for _, tally := range []excuses.Tally{r.excuses, r.ledger.Excuses, r.prices.Excuses} {
		for name, uses := range tally {
			r.Reached["excuse: "+name] += uses
		}
	}
}
