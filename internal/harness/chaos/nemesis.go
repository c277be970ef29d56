package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// A fault starts something, confirms that it happened, and says how to end it.
// It must return an undo for what it did even if it fails.
type fault func(*nemesis) (undo func() error, err error)

// A claim is a thing that only one fault of a round may do.
type claim int

const (
	theLink claim = 1 << iota
	// goodCopies guards the fault model: a round destroys one disk's worth at most,
	// and then doesn't also take a node away.
	goodCopies
	theNetwork
	theClocks
	theWitness
)

type kind struct {
	start fault
	// Faults start in order of stage, so that one that needs a working node to be
	// confirmed comes before those that stop nodes.
	stage  int
	claims claim
	// solo faults take whole regions. Only a cut may join them.
	solo bool
	// A fault of oneNode may cost the others only 5 s, if it is the only one of its round.
	oneNode bool
	// An operation can finish only once the round's other faults are over.
	operation bool
	// A fault that sparesLogs is no excuse for a takeover.
	sparesLogs bool
	// witness faults need one. Only those of them that are solo excuse a takeover, and say so themselves.
	witness bool
}

var kinds = map[string]kind{
	"zone_move":          {start: (*nemesis).moveZone, stage: 1, operation: true, sparesLogs: true},
	"cut":                {start: (*nemesis).cut, stage: 2, claims: theLink, sparesLogs: true},
	"long_cut":           {start: (*nemesis).longCut, stage: 2, claims: theLink, sparesLogs: true},
	"narrow_cut":         {start: (*nemesis).narrowCut, stage: 2, claims: theLink, sparesLogs: true},
	"thin_link":          {start: (*nemesis).thinLink, stage: 2, claims: theLink, sparesLogs: true},
	"one_way_cut":        {start: (*nemesis).oneWayCut, stage: 2, claims: theLink, sparesLogs: true},
	"flapping_cut":       {start: (*nemesis).flappingCut, stage: 2, claims: theLink, sparesLogs: true},
	"slow_disk":          {start: (*nemesis).slowDisk, stage: 3, oneNode: true},
	"hung_disk":          {start: (*nemesis).hungDisk, stage: 7, oneNode: true},
	"clock_jump":         {start: (*nemesis).clockJump, stage: 3, claims: theClocks},
	"full_disk":          {start: (*nemesis).fullDisk, stage: 4},
	"failed_fsync":       {start: (*nemesis).failedFsync, stage: 4},
	"partition":          {start: (*nemesis).partition, stage: 5, claims: theNetwork},
	"failing_resolver":   {start: (*nemesis).failingResolver, stage: 1, sparesLogs: true},
	"no_new_connections": {start: (*nemesis).noNewConnections, stage: 8, claims: theLink | theNetwork, solo: true},
	"add_node":           {start: (*nemesis).addNode, stage: 0, claims: goodCopies, operation: true, sparesLogs: true},
	"remove_node":        {start: (*nemesis).removeNode, stage: 0, claims: goodCopies, operation: true},
	"old_disk":           {start: (*nemesis).oldDisk, stage: 6, claims: goodCopies},
	"empty_disk":         {start: (*nemesis).emptyDisk, stage: 6, claims: goodCopies},
	"flipped_bits":       {start: (*nemesis).flippedBits, stage: 6, claims: goodCopies},
	"unseen_damage":      {start: (*nemesis).unseenDamage, stage: 6, claims: goodCopies, solo: true},
	"other_settings":     {start: (*nemesis).otherSettings, stage: 7, claims: goodCopies, solo: true},
	"other_cluster":      {start: (*nemesis).otherCluster, stage: 7, claims: goodCopies},
	"freeze":             {start: (*nemesis).freeze, stage: 7, oneNode: true},
	"kill":               {start: (*nemesis).kill, stage: 7, oneNode: true},
	"long_outage":        {start: (*nemesis).longOutage, stage: 7, oneNode: true},
	"power_loss":         {start: (*nemesis).powerLoss, stage: 7, oneNode: true},
	"lost_domain":        {start: (*nemesis).lostDomain, stage: 8, claims: goodCopies | theLink, solo: true},
	"slow_node":          {start: (*nemesis).slowNode, stage: 8, claims: theLink | theNetwork, solo: true},
	"stampede":           {start: (*nemesis).stampede, stage: 8, claims: theLink | theNetwork, solo: true, sparesLogs: true},
	"full_etcd":          {start: (*nemesis).fullEtcd, stage: 8, solo: true},
	"damaged_etcd":       {start: (*nemesis).damagedEtcd, stage: 8, solo: true},
	"region_clock_jump":  {start: (*nemesis).regionClockJump, stage: 8, solo: true},
	"wrong_clock_start":  {start: (*nemesis).wrongClockStart, stage: 8, claims: theLink, solo: true},
	"wrong_clock_cut":    {start: (*nemesis).wrongClockInCut, stage: 8, claims: theLink | theNetwork, solo: true},
	"region_power_loss":  {start: (*nemesis).regionPowerLoss, stage: 8, solo: true},
	"region_crash":       {start: (*nemesis).regionCrash, stage: 8, solo: true},
	"blackout":           {start: (*nemesis).blackout, stage: 8, claims: theLink, solo: true},
	"takeover":           {start: (*nemesis).takeover, stage: 8, claims: theLink | theNetwork, solo: true},
	"region_loss":        {start: (*nemesis).regionLoss, stage: 8, claims: goodCopies | theLink, solo: true},
	"abandon":            {start: (*nemesis).abandon, stage: 8, claims: goodCopies | theLink, solo: true},
	"stale_majority":     {start: (*nemesis).staleMajority, stage: 8, claims: goodCopies | theLink, solo: true},

	"kill_witness":      {start: (*nemesis).killWitness, stage: 1, claims: theWitness, witness: true},
	"freeze_witness":    {start: (*nemesis).freezeWitness, stage: 1, claims: theWitness, witness: true},
	"cut_from_witness":  {start: (*nemesis).cutFromWitness, stage: 1, claims: theWitness, witness: true},
	"kill_witness_late": {start: (*nemesis).killWitnessLate, stage: 3, claims: theWitness, witness: true},
	"region_death":      {start: (*nemesis).regionDeath, stage: 8, claims: theLink | theNetwork, solo: true, witness: true},
	"region_freeze":     {start: (*nemesis).regionFreeze, stage: 8, claims: theLink | theNetwork, solo: true, witness: true},
	"region_isolation":  {start: (*nemesis).regionIsolation, stage: 8, claims: theLink | theNetwork, solo: true, witness: true},
}

// A longRun has time for every fault, and for the two waits of spareTheOthers.
const longRun = 10 * time.Minute

// lengthy faults are left out of a short run, unless it names them.
var lengthy = []string{"long_outage", "narrow_cut", "thin_link", "hung_disk", "other_cluster", "stampede", "wrong_clock_cut", "failing_resolver", "no_new_connections"}

// A nemesis breaks a cluster in rounds. A round starts up to three faults, lets
// them act, ends them in any order, waits until the cluster says that it is
// well, and then holds it to that for a moment.
type nemesis struct {
	*run
	cluster *local.Cluster
	random  *rand.Rand
	deck    []string
	// repaired is when each region last recovered from losing a disk or a node.
	repaired map[string]record.Time
	homes    map[string]string // by cell, in a run with a witness

	// These last for one round.
	now    record.Conditions
	drawn  []string
	region string // where most of its faults fall
	alone  bool   // it has one fault only, beside any of the witness
	// Victims are nodes that were there when it began, and that no other fault has.
	veterans map[string]int // their process IDs then
	busy     map[string]bool
	filled   string // the node with a full disk, whose log replicas restart though its process doesn't
	hold     time.Duration
	// attend starts what an operator would do once only operations are left, which may all be waiting for it.
	attend func()
}

func newNemesis(r *run, cluster *local.Cluster) *nemesis {
	return &nemesis{run: r, cluster: cluster, random: rand.New(rand.NewPCG(r.Seed, 0)), repaired: map[string]record.Time{}}
}

func (n *nemesis) targets() (nodes []load.Node) {
	for _, node := range n.cluster.Nodes() {
		nodes = append(nodes, load.Node{Name: node.Name, URL: node.URL, ReadURL: node.ReadURL, Region: slices.Index(record.Regions[:], node.Region)})
	}
	return nodes
}

// rounds stops early if the cluster doesn't recover, and leaves it as it is.
func (n *nemesis) rounds(ctx context.Context) {
	if n.Witness {
		n.learnHomes()
	}
	for n.recover() && load.Sleep(ctx, n.between(2*time.Second, 7*time.Second)) {
		if n.Calm {
			<-ctx.Done()
			return
		}
		n.round(n.draw())
	}
}

// draw deals from a shuffled deck, so that every kind comes up before any
// comes up again, and half the time adds others that go with it.
func (n *nemesis) draw() []string {
	var drawn []string
	var claimed claim
	for size := []int{1, 1, 2, 3, 3}[n.random.IntN(5)]; len(drawn) < size; {
		if len(n.deck) == 0 {
			n.shuffle()
		}
		i := slices.IndexFunc(n.deck, func(name string) bool {
			return kinds[name].claims&claimed == 0 && !slices.ContainsFunc(drawn, func(other string) bool { return n.clash(name, other) })
		})
		if i < 0 {
			break
		}
		drawn, claimed = append(drawn, n.deck[i]), claimed|kinds[n.deck[i]].claims
		n.deck = slices.Delete(n.deck, i, i+1)
	}
	slices.SortStableFunc(drawn, func(a, b string) int { return kinds[a].stage - kinds[b].stage })
	return drawn
}

func (n *nemesis) clash(a, b string) bool {
	if a == "narrow_cut" || b == "narrow_cut" { // its rate is reckoned for the traffic of a healthy cluster
		return true
	}
	// A takeover would send the zone home again, or never let it leave.
	if n.Witness && (a == "zone_move" && !kinds[b].sparesLogs || b == "zone_move" && !kinds[a].sparesLogs) {
		return true
	}
	return kinds[a].solo && kinds[b].claims != theLink || kinds[b].solo && kinds[a].claims != theLink
}

func (n *nemesis) shuffle() {
	if n.deck = slices.Clone(n.Faults); len(n.deck) == 0 {
		// The commonest faults come up twice as often.
		n.deck = append(Kinds(), "kill", "freeze", "power_loss", "cut", "partition", "old_disk", "add_node", "remove_node")
		n.deck = slices.DeleteFunc(n.deck, func(name string) bool {
			return kinds[name].witness && !n.Witness || name == "long_cut" && n.Duration < 4*n.MaxAge || slices.Contains(lengthy, name) && n.Duration < longRun
		})
	}
	n.random.Shuffle(len(n.deck), func(i, j int) { n.deck[i], n.deck[j] = n.deck[j], n.deck[i] })
}

func (n *nemesis) round(names []string) {
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return kinds[name].claims == theWitness })
	n.drawn, n.region, n.alone, n.busy = names, record.Regions[n.random.IntN(2)], len(others) == 1, map[string]bool{}
	n.hold, n.veterans, n.filled, n.attend = n.between(time.Second, 9*time.Second), map[string]int{}, "", func() {}
	for _, node := range n.cluster.Nodes() {
		n.veterans[node.Name] = node.PID
	}
	destroys := slices.ContainsFunc(names, func(name string) bool { return kinds[name].claims&goodCopies != 0 })
	if destroys && !n.awaitCheckpoints() {
		return
	}
	n.declare(func(c *record.Conditions) {
		*c = record.Conditions{Mode: record.Faulty, Note: strings.Join(names, "+")}
		if c.NewLife = n.mayStopALog(); c.NewLife && n.Witness {
			c.Lost = record.Either
		}
	})
	n.say("round: %s", n.now.Note)
	var undos []func() error
	for _, name := range names {
		undo, err := kinds[name].start(n)
		if kinds[name].oneNode && len(names) == 1 {
			undo = n.spareTheOthers(undo)
		}
		if undos = append(undos, undo); err != nil {
			n.fail(FaultMissed, "%s: %v", name, err)
		} else {
			n.report.Faults[name]++
		}
	}
	time.Sleep(n.hold)
	order := n.random.Perm(len(undos))
	slices.SortStableFunc(order, func(i, j int) int { return lastIf(kinds[names[i]].operation) - lastIf(kinds[names[j]].operation) })
	attend := sync.OnceFunc(n.attend)
	for _, i := range order {
		if kinds[names[i]].operation {
			attend()
		}
		if err := undos[i](); err != nil {
			n.fail(Stuck, "ending %s: %v", names[i], err)
		}
		time.Sleep(n.between(0, time.Second))
	}
	n.declare(func(c *record.Conditions) { c.Mode = record.Faulty })
	if destroys {
		n.repaired[n.region] = 0
	}
}

func lastIf(last bool) int {
	if last {
		return 1
	}
	return 0
}

// awaitCheckpoints waits until the round's region has made up for the last disk
// or node that it lost.
func (n *nemesis) awaitCheckpoints() bool {
	since, damaged := n.repaired[n.region]
	if !damaged {
		return true
	}
	err := eventually(patience, func(ctx context.Context) error {
		s, err := n.status(ctx, n.cluster.URLs(n.region)[0])
		return errors.Join(err, s.checkpointedSince(since))
	})
	if err != nil {
		n.fail(Stuck, "%s has not checkpointed: %v", n.region, err)
	}
	return err == nil
}

// recover reports whether every node came to say that all is well.
func (n *nemesis) recover() bool {
	began := time.Now()
	lastWord := began
	err := eventually(patience, func(ctx context.Context) error {
		err := n.allHealthy(ctx)
		if err != nil && time.Since(lastWord) > 10*time.Second {
			lastWord = time.Now()
			n.say("waiting: %v", err)
		}
		return err
	})
	if err != nil {
		n.fail(Stuck, "no recovery within %v of %q: %v", patience, n.now.Note, err)
		return false
	}
	n.say("healthy after %.1fs", time.Since(began).Seconds())
	// What the nodes say of each other may be a moment old.
	time.Sleep(2 * time.Second)
	n.declare(func(c *record.Conditions) { *c = record.Conditions{Mode: record.Calm, Note: "after " + c.Note} })
	for region := range n.repaired {
		if n.repaired[region] == 0 {
			n.repaired[region] = n.now.At
		}
	}
	return true
}

func (n *nemesis) allHealthy(ctx context.Context) error {
	for _, node := range n.cluster.Nodes() {
		if !node.Running {
			return n.restartCrashed(node)
		}
	}
	for _, node := range n.cluster.Nodes() {
		s, err := n.status(ctx, node.URL)
		if err == nil {
			err = errors.Join(s.healthy(), n.load.Ask(ctx, node.URL+"/readyz", nil, nil))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *nemesis) restartCrashed(node local.Node) error {
	n.fail(Crashed, "%s stopped by itself during %q: %s", node.Name, n.now.Note, lastWords(node.Log))
	time.Sleep(5 * time.Second) // It may well do so again.
	return errors.Join(fmt.Errorf("%s keeps stopping", node.Name), n.cluster.Start(node.Name))
}

// lastWords returns a log's last panic, or else its end.
func lastWords(path string) string {
	data, _ := os.ReadFile(path)
	tail := string(data[max(len(data)-64<<10, 0):])
	from := max(strings.LastIndex(tail, "\npanic: "), strings.LastIndex(tail, "\nfatal error: "))
	if from < 0 {
		from = max(len(tail)-400, 0)
	}
	return fmt.Sprintf("%.400q", tail[from:])
}

// declare tells the checker what is owed from now on. Faults declare less before
// they act, and more only after.
func (n *nemesis) declare(change func(*record.Conditions)) {
	change(&n.now)
	n.now.At = record.Now()
	declared := n.now
	n.recorder.Add(record.Entry{Conditions: &declared})
}

func (n *nemesis) nodesOf(region string) []local.Node {
	return slices.DeleteFunc(n.cluster.Nodes(), func(node local.Node) bool { return node.Region != region })
}

// victim takes a node that no other fault of the round has, most often in the
// round's region.
func (n *nemesis) victim() local.Node {
	if n.random.IntN(4) == 0 {
		return n.victimIn(twinOf(n.region))
	}
	return n.victimIn(n.region)
}

// victimIn always finds one, since a region has as many nodes as a round has faults.
func (n *nemesis) victimIn(region string) local.Node {
	free := slices.DeleteFunc(n.nodesOf(region), func(node local.Node) bool { return n.busy[node.Name] || n.veterans[node.Name] == 0 })
	node := free[n.random.IntN(len(free))]
	n.busy[node.Name] = true
	n.now.Note += " " + node.Name
	n.declare(func(*record.Conditions) {})
	n.say("  on %s", node.Name)
	return node
}

func twinOf(region string) string { return record.Regions[1-slices.Index(record.Regions[:], region)] }

func (n *nemesis) between(least, most time.Duration) time.Duration {
	return least + time.Duration(n.random.Int64N(int64(most-least)))
}

func nothing() error { return nil }

// fork is for draws whose number depends on the cluster, so that the seed's
// later faults don't.
func (n *nemesis) fork() *rand.Rand { return rand.New(rand.NewPCG(n.random.Uint64(), 0)) }
