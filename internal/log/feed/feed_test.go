package feed

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	ranges      = 4
	incarnation = 7
	entryEvery  = 50
)

// ticker is a log that has an entry every 50 ms. Each has the same cells, and its commit time as their time.
type ticker struct {
	*actortest.World
	trimmed event.Millis
	stopped event.Millis // if not zero, its last entry
	mended  event.Millis
	twin    func(closed event.Millis) event.Millis // if set, how far an entry has merged the twin's log
}

func (l *ticker) Extent() Extent {
	return Extent{Trimmed: l.trimmed, Integrity: Integrity{MendedAt: l.mended},
		Head: Position{Incarnation: incarnation, Closed: cmp.Or(l.stopped, l.Now()/entryEvery*entryEvery)}}
}

func (l *ticker) Next(after event.Millis) (Position, bool) {
	next := max(after/entryEvery*entryEvery+entryEvery, actortest.Epoch)
	at := Position{Incarnation: incarnation, Closed: next}
	if l.twin != nil {
		at.TwinClosed = l.twin(next)
	}
	return at, after >= l.trimmed && next <= l.Now()
}

func (l *ticker) Read(closed event.Millis) ([]Batch, []*leasepb.Step, error) {
	return []Batch{{Block: event.AppendBlock(nil, eventsAt(closed))}}, nil, nil
}

func eventsAt(closed event.Millis) (events []event.Event) {
	for cell := range event.Cell(10) {
		events = append(events, event.Event{Time: closed, Cell: cell})
	}
	return events
}

// stage is a node that follows every range, and three replicas of the log.
type stage struct {
	ticker
	follower *Follower
	server   *Server
	got      [ranges][]event.Event
	at       [ranges]Position
	stranded []event.Range
	lacked   map[event.Millis]bool // by the end of each frame

	canWait        [ranges]bool
	busy, logsBusy float64
}

func (s *stage) Apply(f Frame) {
	s.lacked[f.Through.Closed] = f.Integrity.LacksPrices
	for _, part := range f.Parts {
		s.got[part.Range], s.at[part.Range] = append(s.got[part.Range], slices.Concat(part.Events...)...), f.Through
	}
}

func (s *stage) Room() *feedpb.Room { return nil }

func (s *stage) DiskRoom() *feedpb.DiskRoom { return nil }
func (s *stage) Busy() float64              { return s.busy }

func (s *stage) Numbers() *registerpb.Numbers { return new(registerpb.Numbers) }

func (s *stage) Serving(r event.Range) bool { return !s.canWait[r] }
func (s *stage) CanWait(r event.Range) bool { return s.canWait[r] }

func (s *stage) Stranded(r event.Range, _ event.Shard, _ event.Millis) {
	s.stranded = append(s.stranded, r)
}

func newStage(seed uint64) *stage {
	s, cluster := &stage{ticker: ticker{World: actortest.NewWorld(seed)}, lacked: map[event.Millis]bool{}}, &settings.Cluster{Shards: 1, Ranges: ranges}
	replicas := []string{"a", "b", "c"}
	for _, node := range replicas {
		s.Start(actor.Addr{Node: node, Service: actor.Feed}, func(env actor.Env) actor.Actor {
			s.server = NewServer(env, cluster, &s.ticker, HotPart, func() float64 { return s.logsBusy })
			return s.server
		})
	}
	s.Start(actor.Addr{Node: "reader", Service: actor.State}, func(env actor.Env) actor.Actor {
		s.follower = NewFollower(env, cluster, s, new(rule.Source))
		env.Send(env.Self(), &plan.View{Local: &plan.Plan{Shards: []plan.Shard{{Nodes: replicas}}}})
		return s.follower
	})
	for r := range event.Range(ranges) {
		s.follower.Follow(r, make([]Position, 1))
	}
	return s
}

// Answers are lost, or come twice and late, while ranges start again from where they were.
func TestEachRangeGetsEachOfItsEventsOnceAndInOrder(t *testing.T) {
	for seed := range uint64(10) {
		s := newStage(seed)
		s.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			if to.Service == actor.State && s.Rand.IntN(2) == 0 {
				s.After(time.Duration(s.Rand.IntN(1000))*time.Millisecond, func() { s.follower.Receive(from, msg) })
			}
			return s.Rand.IntN(4) == 0
		}
		for range 20 {
			r := event.Range(s.Rand.IntN(ranges))
			s.follower.Unfollow(r)
			s.Run(time.Duration(s.Rand.IntN(2000)) * time.Millisecond)
			s.follower.Follow(r, []Position{s.at[r]})
			s.Run(time.Duration(s.Rand.IntN(300)) * time.Millisecond)
		}
		s.Lose = nil
		s.Run(3 * time.Second)
		for r := range event.Range(ranges) {
			var want []event.Event
			for closed := actortest.Epoch; closed <= s.at[r].Closed; closed += entryEvery {
				want = append(want, slices.DeleteFunc(eventsAt(closed), func(e event.Event) bool { return event.Range(e.Cell.Bucket(ranges)) != r })...)
			}
			if lag := s.Now() - s.at[r].Closed; !slices.Equal(s.got[r], want) || lag > timing.Lagging {
				t.Fatalf("seed %d: range %d got %d events, not %d, and lags by %d ms", seed, r, len(s.got[r]), len(want), lag)
			}
		}
	}
}

// The log has stopped. One replica is down, and another has nothing to give. Both lanes wait on the first at once.
func TestARangeThatIsBehindGetsToAskEveryReplica(t *testing.T) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		s, down, empty := newStage(1), order[:1], order[1:2]
		s.Run(3 * time.Second)
		s.stopped = s.Extent().Head.Closed
		s.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			if answer, ok := msg.(*feedpb.PullResponse); ok && from.Node == empty {
				s.After(time.Millisecond, func() { s.follower.Receive(from, &feedpb.PullResponse{Id: answer.Id}) })
				return true
			}
			return to.Node == down
		}
		s.Run(time.Second)
		for src := &s.follower.shards[0]; src.replica(&src.lanes[0]) != down || src.lanes[0].pull != nil; {
			s.Run(time.Millisecond)
		}
		s.at[0] = Position{}
		s.follower.Follow(0, make([]Position, 1))
		if s.Run(timing.Failover); s.at[0].Closed != s.stopped {
			t.Errorf("with %s down and %s empty, the range is at %d, not %d", down, empty, s.at[0].Closed, s.stopped)
		}
	}
}

// The log has stopped, a is down, and c has nothing to give. Delays that never vary keep the two lanes in step.
func TestARangeThatIsBehindIsFedWhateverTheDelays(t *testing.T) {
	delays := map[string]time.Duration{"b": 85 * time.Millisecond, "c": 150 * time.Millisecond}
	for begins := time.Second; begins < 4*time.Second; begins += 50 * time.Millisecond {
		s := newStage(1)
		s.Run(3 * time.Second)
		s.stopped, s.follower.pace = s.Extent().Head.Closed, 2
		s.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			answer, ok := msg.(*feedpb.PullResponse)
			if !ok {
				return to.Node == "a"
			}
			if from.Node != "b" {
				answer = &feedpb.PullResponse{Id: answer.Id}
			}
			s.After(delays[from.Node], func() { s.follower.Receive(from, answer) })
			return true
		}
		s.Run(begins)
		s.at[0] = Position{}
		s.follower.Follow(0, make([]Position, 1))
		if s.Run(10 * time.Second); s.at[0].Closed != s.stopped {
			t.Fatalf("a range that began after %v is at %d ten seconds later, not %d", begins, s.at[0].Closed, s.stopped)
		}
	}
}

// STATE-41
func TestAReplayIsNotAskedOfTwoReplicasThatAreShortOfCPU(t *testing.T) {
	s := newStage(1)
	s.Run(5 * time.Minute)
	asked := map[uint64]int{}
	s.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
		switch m := msg.(type) {
		case *feedpb.Pull:
			if positionOf(m.Cursors[0].At).Closed < s.Now()-timing.Backlog {
				asked[m.Id]++
			}
		case *feedpb.PullResponse:
			s.After(800*time.Millisecond, func() { s.follower.Receive(from, m) })
			return true
		}
		return false
	}
	s.at[1] = Position{}
	s.follower.Follow(1, []Position{{}})
	s.Run(10 * time.Second)
	if lag := s.Now() - s.at[1].Closed; lag > timing.Backlog || slices.Max(slices.Collect(maps.Values(asked))) > 1 {
		t.Errorf("the replay is %d ms behind, and its pulls were sent so often: %v", lag, asked)
	}
}

// STATE-41
func TestAReplicaThatIsDownIsAskedOnlyOnceTheOthersAreFarBehind(t *testing.T) {
	s := newStage(1)
	s.Run(3 * time.Second)
	s.follower.Receive(actor.Addr{}, &plan.View{Local: &plan.Plan{Members: []plan.Member{{Name: "a"}, {Name: "b"}, {Name: "c", Down: true}},
		Shards: []plan.Shard{{Nodes: []string{"a", "b", "c"}}}}})
	var asked int
	s.Lose = func(_, to actor.Addr, msg proto.Message) bool {
		if _, ok := msg.(*feedpb.Pull); ok && to.Node == "c" {
			asked++
		}
		return to.Node == "c"
	}
	s.stopped = s.Extent().Head.Closed
	if s.Run(timing.Fresh); asked > 0 {
		t.Errorf("while the others were a little late, it was asked %d times", asked)
	}
	if s.Run(timing.Fresh); asked == 0 {
		t.Error("it was never asked, though the plan may be wrong")
	}
}

func TestARangeReadsOnlyTheShardsThatItIsLeft(t *testing.T) {
	s := newStage(1)
	s.Run(time.Second)
	s.follower.FollowOnly(0, []bool{true})
	s.follower.FollowOnly(1, []bool{false})
	if s.Run(3 * time.Second); s.Now()-s.at[0].Closed > timing.Lagging || s.Now()-s.at[1].Closed < 2000 {
		t.Errorf("the ranges are at %v", s.at)
	}
}

func TestAReplayRestsOnlyIfItCanWaitAndEitherEndIsBusy(t *testing.T) {
	takes := func(canWait bool, here, there float64) time.Duration {
		s := newStage(1)
		s.Run(10 * time.Minute)
		s.canWait[1], s.busy, s.logsBusy, s.at[1] = canWait, here, there, Position{}
		s.follower.Follow(1, []Position{{}})
		s.RunUntil(time.Second, func() bool { return s.at[1].Closed > 0 })
		began := s.Now()
		s.RunUntil(time.Minute, func() bool { return s.Now()-s.at[1].Closed < timing.Lagging })
		if s.Now()-s.at[0].Closed > timing.Lagging {
			t.Errorf("it held up the other ranges, which are at %v", s.at)
		}
		return time.Duration(s.Now()-began) * time.Millisecond
	}
	fastest := takes(false, 0, 0)
	if urgent, idle := takes(false, 1, 1), takes(true, 0.7, 0.7); max(urgent, idle) > fastest {
		t.Errorf("a replay of %v took %v when urgent, and %v with cores to spare", fastest, urgent, idle)
	}
	if here, there := takes(true, 0.9, 0), takes(true, 0, 0.9); min(here, there) < 3*fastest || max(here, there) > 20*fastest {
		t.Errorf("a replay of %v took %v on a busy node, and %v from a busy one", fastest, here, there)
	}
}

// Each answer takes 100 ms and holds 500 ms of the log, so at an eighth of the time the replay would lose ground.
func TestAReplayOnABusyNodeStillGainsOnTheLog(t *testing.T) {
	s := newStage(1)
	s.Run(10 * time.Second)
	s.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
		pull, ok := msg.(*feedpb.Pull)
		if ok {
			s.stopped = min(max(positionOf(pull.Cursors[0].At).Closed, actortest.Epoch)+500, s.Extent().Head.Closed)
			answer := s.server.answer(pull, false).marshal(HotPart)
			s.stopped = 0
			s.After(100*time.Millisecond, func() {
				answer.Head = int64(s.Extent().Head.Closed)
				s.follower.Receive(from.Sibling(actor.Feed, 0), answer)
			})
		}
		return ok
	}
	s.canWait[1], s.busy, s.at[1] = true, 1, Position{}
	s.follower.Follow(1, []Position{{}})
	if s.Run(15 * time.Second); s.Now()-s.at[1].Closed > timing.Partial {
		t.Errorf("a replay that began 10 s behind is %d ms behind", s.Now()-s.at[1].Closed)
	}
}

func TestARangeThatHasYetToServeKeepsTheLogButHoldsUpNoSender(t *testing.T) {
	const behind = 3000
	for _, serving := range []bool{true, false} {
		s, tracker := newStage(1), NewTracker(&settings.Cluster{Ranges: ranges})
		for r := range s.canWait {
			s.canWait[r] = !serving
		}
		s.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
			if p, ok := msg.(*feedpb.Progress); ok {
				tracker.Observe(from.Node, p, s.Now()+behind, s.Uptime())
			}
			return false
		}
		s.Run(5 * time.Second)
		var saved cursors
		for r := range event.Range(ranges) {
			saved.add(r, Position{Incarnation: incarnation, Closed: s.Now() + behind})
		}
		for _, node := range []string{"a", "b", "c"} {
			tracker.Observe(node, &feedpb.Progress{ValidForMs: 1000, Saved: saved}, s.Now()+behind, s.Uptime())
		}
		if lag, kept := tracker.Assess(incarnation, s.Uptime()); (lag.Worst >= behind) != serving || kept > s.Now() {
			t.Errorf("serving %v: the lag is %d ms, and the log is kept from %d ms after the ranges", serving, lag, kept-s.Now())
		}
	}
}

func TestANewLeaseDoesNotWaitForTheNextRound(t *testing.T) {
	s := newStage(1)
	s.Run(time.Second)
	s.follower.pace, s.follower.beats = 1000, 1
	granted := s.Now() + 2*entryEvery
	s.follower.Receive(actor.Addr{}, lease.Awaited{Closed: granted})
	if s.Run(10 * timing.Poll); s.at[0].Closed < granted || s.at[0].Closed > granted+timing.Lagging {
		t.Errorf("the range stopped %d ms after the grant", s.at[0].Closed-granted)
	}
}

func TestARangeLacksPricesUntilItHasReadThoseThatWereHandedBack(t *testing.T) {
	s := newStage(1)
	s.Run(2 * maxResponseEntries * entryEvery * time.Millisecond)
	s.mended, s.lacked = s.Now()-entryEvery, map[event.Millis]bool{}
	for r := range event.Range(ranges) {
		s.follower.Follow(r, make([]Position, 1))
	}
	s.Run(5 * time.Second)
	if first := slices.Min(slices.Collect(maps.Keys(s.lacked))); first >= s.mended {
		t.Fatal("the ranges were never behind")
	}
	for at, lacked := range s.lacked {
		if lacked != (at < s.mended) {
			t.Errorf("at %d ms from the mending, LacksPrices is %v", at-s.mended, lacked)
		}
	}
}

func TestARangeBehindTheTrimOrOfAnotherLogIsStranded(t *testing.T) {
	s := newStage(1)
	s.Run(2 * time.Second)
	s.trimmed = actortest.Epoch + 1000
	s.follower.Follow(1, []Position{{Incarnation: incarnation, Closed: s.trimmed - entryEvery}})
	s.follower.Follow(2, []Position{{Incarnation: incarnation + 1, Closed: s.at[2].Closed}})
	s.Run(time.Second)
	if slices.Sort(s.stranded); !slices.Equal(s.stranded, []event.Range{1, 2}) {
		t.Fatalf("stranded: %v", s.stranded)
	}
}

func TestAReplicaOfAnEarlierIncarnationStrandsNobody(t *testing.T) {
	s := newStage(1)
	s.Run(5 * time.Second)
	s.stopped = actortest.Epoch + 1000
	s.follower.Follow(2, []Position{{Incarnation: incarnation + 1, Closed: s.at[2].Closed}})
	if s.Run(time.Second); len(s.stranded) > 0 {
		t.Fatalf("stranded: %v", s.stranded)
	}
}

func TestNoLogIsTrimmedForCheckpointsPastItsEnd(t *testing.T) {
	tracker := NewTracker(&settings.Cluster{Ranges: 1})
	saved := []*feedpb.Cursor{{At: Position{Incarnation: incarnation, Closed: 501}.proto(), Ranges: []uint32{0}}}
	for _, node := range []string{"a", "b", "c"} {
		tracker.Observe(node, &feedpb.Progress{ValidForMs: 1000, Saved: saved}, 500, 0)
	}
	if _, got := tracker.Assess(incarnation, 0); got != 0 {
		t.Fatalf("the log may go up to %d", got)
	}
}

func TestTheLogIsNeededUntilThreeNodesHaveSavedEveryRange(t *testing.T) {
	tracker := NewTracker(&settings.Cluster{Ranges: 2})
	for _, step := range []struct {
		node     string
		ranges   []uint32
		at, want event.Millis
	}{
		{"a", []uint32{0, 0, 0, 1, 1, 1}, 300, 0},
		{"b", []uint32{0, 1}, 200, 0},
		{"c", []uint32{0}, 400, 0},
		{"d", []uint32{1}, 100, 100},
	} {
		saved := []*feedpb.Cursor{{At: Position{Incarnation: incarnation, Closed: step.at}.proto(), Ranges: step.ranges}}
		tracker.Observe(step.node, &feedpb.Progress{ValidForMs: 1000, Saved: saved}, 500, 0)
		if _, got := tracker.Assess(incarnation, 0); got != step.want {
			t.Fatalf("after %s's report the log may go up to %d, not %d", step.node, got, step.want)
		}
	}
}

func TestTheLogIsKeptForALoadThatOutlastsItsCheckpointButNotForEver(t *testing.T) {
	const from = 1000
	at := func(closed event.Millis) []*feedpb.Cursor {
		return bookmarks{0: {{Incarnation: incarnation, Closed: closed}}}.cursors(0)
	}
	for head, want := range map[event.Millis]event.Millis{from + 5000: from, from + 200_000: from, from + waitForLaggard: from + waitForLaggard} {
		tracker := NewTracker(&settings.Cluster{Ranges: 1})
		for _, node := range []string{"a", "b", "c"} {
			tracker.Observe(node, &feedpb.Progress{ValidForMs: 1000, Saved: at(head)}, head, 0)
		}
		tracker.Observe("d", &feedpb.Progress{ValidForMs: 1000, Saved: at(from), Loading: at(from)}, head, 0)
		if lag, got := tracker.Assess(incarnation, time.Second); got != want || lag.Worst != 0 {
			t.Errorf("at %d the log may go up to %d, not %d, and lags by %d", head, got, want, lag)
		}
	}
}

func TestANewLeaderDoesNotTakeACopyThatIsCatchingUpForAnOverload(t *testing.T) {
	const head = 10_000
	tracker := NewTracker(&settings.Cluster{Ranges: 1})
	lagAfter := func(node string, behind event.Millis, now time.Duration) event.Millis {
		applied := []*feedpb.Cursor{{At: Position{Incarnation: incarnation, Closed: head - behind}.proto(), Ranges: []uint32{0}}}
		tracker.Observe(node, &feedpb.Progress{Seq: uint64(now), ValidForMs: 3000, Applied: applied}, head, now)
		lag, _ := tracker.Assess(incarnation, now)
		return lag.Worst
	}
	if lag := lagAfter("new", 5000, time.Second); lag != 0 {
		t.Errorf("before the range's other replica could report, the lag is %d ms", lag)
	}
	if lag := lagAfter("new", 4000, 3*time.Second); lag != 4000 {
		t.Errorf("with no other replica, the lag is %d ms", lag)
	}
	if lag := lagAfter("old", 100, 3*time.Second); lag != 100 {
		t.Errorf("with a level replica, the lag is %d ms", lag)
	}
}

func TestALagIsBroadOnceMoreThanAQuarterOfTheRangesHaveIt(t *testing.T) {
	const head, behind = 10_000, 3000
	for lagging, broad := range map[int]event.Millis{1: 0, 2: 0, 3: behind} {
		tracker, all := NewTracker(&settings.Cluster{Ranges: 8}), []uint32{0, 1, 2, 3, 4, 5, 6, 7}
		for _, node := range []string{"a", "b"} {
			tracker.Observe(node, &feedpb.Progress{ValidForMs: 3000, Applied: []*feedpb.Cursor{
				{At: Position{Incarnation: incarnation, Closed: head - behind}.proto(), Ranges: all[:lagging]},
				{At: Position{Incarnation: incarnation, Closed: head}.proto(), Ranges: all[lagging:]}}}, head, time.Second)
		}
		if lag, _ := tracker.Assess(incarnation, time.Second); lag != (Lag{Worst: behind, Broad: broad}) {
			t.Errorf("with %d of 8 ranges behind, the lag is %+v", lagging, lag)
		}
	}
}

func TestTheLeaderHearsOfTheBusierOfAReaderAndItsServer(t *testing.T) {
	s, tracker := newStage(1), NewTracker(&settings.Cluster{Ranges: ranges})
	s.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
		if p, ok := msg.(*feedpb.Progress); ok {
			tracker.Observe(from.Node, p, s.Now(), s.Uptime())
		}
		return false
	}
	for _, busy := range [][2]float64{{0.25, 0.5}, {0.75, 0.5}, {0.125, 0}} {
		s.busy, s.logsBusy = busy[0], busy[1]
		if s.Run(2 * timing.Report); tracker.Busy() != max(busy[0], busy[1]) {
			t.Errorf("of %v, the leader has heard %v", busy, tracker.Busy())
		}
	}
}

func TestOneNodeThatCannotCheckpointDoesNotHoldIntakeBack(t *testing.T) {
	tracker := NewTracker(&settings.Cluster{Ranges: 2})
	for i, step := range []struct {
		node           string
		strained, want bool
	}{{"a", false, false}, {"b", true, false}, {"a", true, true}, {"b", false, false}} {
		applied := bookmarks{0: {{Incarnation: incarnation}}}.cursors(0)
		tracker.Observe(step.node, &feedpb.Progress{Seq: uint64(i), ValidForMs: 1000, Strained: step.strained, Applied: applied}, 0, 0)
		if tracker.Strained(incarnation) != step.want {
			t.Errorf("step %d: strained is %v", i, !step.want)
		}
	}
}

func TestAStretchOfAFewBytesCannotClaimMuchMemory(t *testing.T) {
	block := event.AppendBlock(nil, make([]event.Event, blockEvents))
	if _, buf, err := unmarshalResponse(&feedpb.PullResponse{Blocks: slices.Repeat([][]byte{block}, 5000)}, nil); err == nil {
		t.Fatalf("%d bytes became %d events", 5000*len(block), len(buf))
	}
}

func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

var someCursors = []*feedpb.Cursor{{At: Position{Incarnation: incarnation, Closed: actortest.Epoch, TwinClosed: 1}.proto(), Ranges: []uint32{0, 3, 3, ranges}}, {Ranges: []uint32{1}}}

func FuzzPull(f *testing.F) {
	f.Add(marshal(&feedpb.Pull{Id: 1, Cursors: someCursors}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, pull := newStage(1), new(feedpb.Pull); proto.Unmarshal(data, pull) == nil {
			s.Run(200 * time.Millisecond)
			s.server.Receive(actor.Addr{Node: "other"}, pull)
		}
	})
}

// FuzzPullResponse changes any fields of a true answer to a pull.
func FuzzPullResponse(f *testing.F) {
	f.Add(marshal(&feedpb.PullResponse{Through: Position{Incarnation: 1, Closed: 2, TwinClosed: 3}.proto(), Ranges: []uint32{0, ranges}, Counts: []uint32{4, 6},
		Blocks: [][]byte{event.AppendBlock(nil, eventsAt(1))}, Stranded: []uint32{1, 1, ranges}, Leader: "x"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newStage(1)
		s.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
			answer, ok := msg.(*feedpb.PullResponse)
			return ok && proto.UnmarshalOptions{Merge: true}.Unmarshal(data, answer) != nil
		}
		s.Run(150 * time.Millisecond)
	})
}

func FuzzProgress(f *testing.F) {
	f.Add(marshal(&feedpb.Progress{ValidForMs: 1, Applied: someCursors, Saved: someCursors}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if tracker, p := NewTracker(&settings.Cluster{Ranges: ranges}), new(feedpb.Progress); proto.Unmarshal(data, p) == nil {
			tracker.Observe("a", p, actortest.Epoch, 0)
			if _, checkpointed := tracker.Assess(incarnation, 0); checkpointed > 0 {
				t.Fatalf("one node's word lets the log go up to %d", checkpointed)
			}
		}
	})
}

// BenchmarkSplit goes round more memory than a core's cache holds, as a node does between two pulls.
func BenchmarkSplit(b *testing.B) {
	for _, size := range []int{50, 500} {
		b.Run(fmt.Sprint(size, " events a span"), func(b *testing.B) {
			const spans = 50
			s, entries := &Server{cluster: &settings.Cluster{Ranges: 128}}, make([]*split, 4e6/size/spans)
			for i := range entries {
				var batches []Batch
				for range spans {
					events := make([]event.Event, size)
					for j := range events {
						events[j] = event.Event{Time: rand.N[event.Millis](60_000), Cell: rand.N[event.Cell](1 << 34), Actor: rand.Uint64N(40e6)}
					}
					batches = append(batches, Batch{Block: event.AppendBlock(nil, events)})
				}
				entries[i] = s.split(new(split), batches, nil)
			}
			spare, third := new(split), slices.Repeat([]bool{true, false, false}, 43)[:128]
			for i := 0; b.Loop(); i = (i + 1) % len(entries) {
				s.split(spare, entries[i].batches, third)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size*spans), "ns/event")
		})
	}
}

// BenchmarkReplay is what an old entry costs a follower when a node replays it for four ranges.
func BenchmarkReplay(b *testing.B) {
	s, events := &Server{cluster: &settings.Cluster{Ranges: 128}}, make([]event.Event, 2000)
	for i := range events {
		events[i] = event.Event{Time: rand.N[event.Millis](60_000), Cell: rand.N[event.Cell](1 << 34), Actor: rand.Uint64N(40e6)}
	}
	batches, few := slices.Repeat([]Batch{{Block: event.AppendBlock(nil, events)}}, 15), make([]bool, 128)
	few[1], few[20], few[50], few[100] = true, true, true, true
	for name, only := range map[string][]bool{"split": nil, "sifted": few} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s.split(new(split), batches, only)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(batches)*len(events)), "ns/event")
		})
	}
}
