package feed

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A replay that can wait rests for restFactor times as long as it has worked, while either end is busy.
// Rests never slow it below leastReplaySpeed times the log's own speed, or a busy node would never regain its standbys.
const restFactor, leastReplaySpeed = 7, 2

// Follower keeps a node's ranges level with every shard, and tells the shards'
// leaders how far they have come. It lives inside the state actor, which
// passes it every message, the *plan.View included.
type Follower struct {
	env   actor.Env
	sink  Sink
	plan  *plan.Plan
	rules *register.Reader

	ranges []*followed // in order of range
	shards []source    // never moved, since timers point into it
	pulls  uint64
	pace   int // beats from one round of pulls to the next
	beats  int
	extras extras
	buf    []event.Event

	reporter
}

type followed struct {
	id   event.Range
	at   []Position
	pull []uint64 // for each shard, the pull that the range is part of, or zero
	fed  []bool   // and whether it has had a frame
	only []bool   // unless nil, the shards that it still reads
}

func (r *followed) reads(s event.Shard) bool {
	return int(s) < len(r.at) && (r.only == nil || int(s) < len(r.only) && r.only[s])
}

func (r *followed) awaits(s event.Shard, pull uint64) bool {
	return int(s) < len(r.pull) && r.pull[s] == pull
}

// source is the dealings with one shard's replicas.
type source struct {
	replicas []string     // the preferred first
	awaited  event.Millis // unless zero, pulls don't wait for their round until they are this far
	reached  Position     // by the last answer that moved the level ranges
	lanes    [2]lane      // for the ranges that are level, and for those behind
}

// lane has at most one pull open. Each lane goes round the replicas by itself, so that neither can make the other skip one.
type lane struct {
	choice
	pull  *feedpb.Pull
	node  string // that was last sent it
	tries int
	sent  time.Duration
	// beforeHedge is the choice that an early hedge replaced. It is restored if that replica still answers first.
	beforeHedge *choice
	// resting means that a timer will start the next pull.
	resting bool
}

// choice is the replica that a lane asks.
type choice struct {
	passed int // how many it has passed over
	since  time.Duration
}

// NewFollower returns a Follower of no ranges yet. While it has any, it keeps rules at least as far along as they are.
func NewFollower(env actor.Env, cluster *settings.Cluster, sink Sink, rules *rule.Source) *Follower {
	f := &Follower{env: env, sink: sink, rules: catalog.NewReader(cluster, rules), shards: make([]source, cluster.Shards, event.MaxShards)}
	f.reporter = newReporter(env, cluster)
	f.pulls = env.Rand().Uint64() >> 1                       // so that an answer to an earlier life matches nothing
	f.beats = int(xxhash.Sum64String(env.Self().Node) >> 48) // so that nodes started together pull apart
	actor.OnBeat(env, timing.Poll, f.onBeat)
	return f
}

func (f *Follower) find(r event.Range) (int, bool) {
	return slices.BinarySearchFunc(f.ranges, r, func(x *followed, r event.Range) int { return int(x.id) - int(r) })
}

// Follow starts feeding r from those positions, one for each shard.
func (f *Follower) Follow(r event.Range, from []Position) {
	f.Unfollow(r)
	i, _ := f.find(r)
	f.ranges = slices.Insert(f.ranges, i, &followed{id: r, at: slices.Clone(from), pull: make([]uint64, len(from)), fed: make([]bool, len(from))})
	f.addSources(len(from))
}

// Extend has r read the logs that have been added too, from the last of those positions.
func (f *Follower) Extend(id event.Range, from []Position) {
	i, ok := f.find(id)
	if !ok {
		return
	}
	r := f.ranges[i]
	for _, at := range from[len(r.at):] {
		r.at = append(r.at, at)
		r.pull = append(r.pull, 0)
		r.fed = append(r.fed, false)
	}
	f.addSources(len(from))
}

func (f *Follower) addSources(shards int) {
	if shards <= len(f.shards) {
		return
	}
	f.shards = f.shards[:shards]
	f.last = f.last[:shards]
	if f.plan != nil {
		f.setPlan(f.plan)
	}
}

// PullNow spares the ranges that have just been followed the wait for the next round of pulls.
func (f *Follower) PullNow() {
	for s := range f.shards {
		for i, l := range f.shards[s].lanes {
			if f.plan != nil && l.pull == nil && !l.resting {
				f.startPull(event.Shard(s), i)
			}
		}
	}
}

// FollowOnly stops asking any but the marked shards for r, until the next Follow.
func (f *Follower) FollowOnly(r event.Range, shards []bool) {
	if i, ok := f.find(r); ok {
		f.ranges[i].only = shards
	}
}

// SetCounted passes on the Position.Counted that r keeps for a shard.
func (f *Follower) SetCounted(r event.Range, s event.Shard, counted [2]event.Millis) {
	if i, ok := f.find(r); ok {
		f.ranges[i].at[s].Counted = counted
	}
}

// Unfollow stops feeding r at once.
func (f *Follower) Unfollow(r event.Range) {
	if i, ok := f.find(r); ok {
		f.ranges = slices.Delete(f.ranges, i, i+1)
	}
}

// Receive takes the messages that are the Follower's, and ignores others.
func (f *Follower) Receive(from actor.Addr, msg any) {
	if view, ok := msg.(*plan.View); ok {
		f.setPlan(view.Local)
	}
	if _, ok := msg.(*registerpb.NumbersQuery); ok {
		f.env.Send(from, f.sink.Numbers())
	}
	if awaited, ok := msg.(lease.Awaited); ok {
		src := &f.shards[awaited.Shard]
		if src.awaited = awaited.Closed; f.plan != nil && src.lanes[0].pull == nil && !src.lanes[0].resting {
			f.startPull(awaited.Shard, 0)
		}
	}
	if from.Service != actor.Feed || from.Region != f.env.Self().Region || int(from.Shard) >= len(f.shards) {
		return
	}
	switch msg := msg.(type) {
	case *response:
		f.take(from, msg)
		msg.release()
	case *feedpb.PullResponse:
		s, buf, err := unmarshalResponse(msg, f.buf)
		if f.buf = buf; err == nil {
			f.take(from, s)
		} else {
			impossible.Report("entries from the log of "+from.Node, err)
		}
	}
}

func (f *Follower) setPlan(p *plan.Plan) {
	f.plan, f.pace = p, paceOf(p)
	for s := range min(len(f.shards), len(p.Shards)) {
		nodes := rankReplicas(p, event.Shard(s), f.env.Self().Node, f.pace)
		if src := &f.shards[s]; !slices.Equal(src.replicas, nodes) {
			src.replicas = nodes
			for i := range src.lanes {
				src.lanes[i].choice = choice{}
			}
		}
	}
}

func (f *Follower) onBeat() {
	if f.plan == nil {
		return
	}
	f.beats++
	f.room = f.sink.Room()
	for s := range f.shards {
		shard, src := event.Shard(s), &f.shards[s]
		for i := range src.lanes {
			l := &src.lanes[i]
			if f.env.Uptime()-l.since > timing.Stuck {
				l.passed = 0 // the preferred replica gets another chance
			}
			switch idle := l.pull == nil && !l.resting; {
			case idle && (f.beats%f.pace == 0 || i == 0 && f.pullsOutOfTurn(src)):
				f.startPull(shard, i)
			case l.pull == nil:
			case f.env.Uptime()-l.sent > f.hedgeAfter(i, l.tries):
				f.passOver(src, l, l.node)
				f.sendPull(shard, l)
			case i == 0 && f.hedgesEarly(src):
				l.beforeHedge = new(l.choice)
				f.passOver(src, l, l.node)
				f.sendPull(shard, l)
			}
		}
		if f.beats%f.pace == 0 {
			f.extras.earn()
		}
		if f.env.Uptime()-f.last[s].answered > 2*timing.Poll*time.Duration(f.pace) { // else it is done on an answer, when positions are fresh
			f.report(shard, false)
		}
	}
}

// passOver turns a lane to the next replica, unless it has left that node already.
func (f *Follower) passOver(src *source, l *lane, node string) {
	if node == src.replica(l) {
		l.choice = choice{l.passed + 1, f.env.Uptime()}
	}
}

// skipDown turns a lane past the replicas that the plan has down, unless one has just answered.
// While the others are merely late, each round of them would otherwise add a hedge's wait to the lag.
func (f *Follower) skipDown(src *source, l *lane, answered string) {
	for range src.replicas {
		if member, _ := f.plan.Member(src.replica(l)); !member.Down || member.Name == answered {
			return
		}
		l.passed++
	}
}

func (src *source) replica(l *lane) string {
	if len(src.replicas) == 0 {
		return ""
	}
	return src.replicas[l.passed%len(src.replicas)]
}

func (f *Follower) startPull(s event.Shard, laneIndex int) {
	var foremost event.Millis
	for _, r := range f.ranges {
		if int(s) < len(r.at) {
			foremost = max(foremost, r.at[s].Closed)
		}
	}
	var list cursors
	for _, r := range f.ranges {
		if !r.reads(s) {
			continue
		}
		// A range far behind the foremost reads apart, so as not to hold it back.
		if behind := r.at[s].Closed < foremost-timing.Overloaded; r.pull[s] == 0 && behind == (laneIndex == 1) {
			list.add(r.id, r.at[s])
			r.pull[s] = f.pulls + 1
		}
	}
	l := &f.shards[s].lanes[laneIndex]
	if list == nil { // an idle lane learns from the other which replicas are down
		l.choice = f.shards[s].lanes[1-laneIndex].choice
		return
	}
	f.pulls++
	*l = lane{choice: l.choice, pull: &feedpb.Pull{Id: f.pulls, Cursors: list}}
	if s == register.Shard {
		l.pull.Register = f.rules.Have()
	}
	f.sendPull(s, l)
}

func (f *Follower) sendPull(s event.Shard, l *lane) {
	l.sent, l.tries = f.env.Uptime(), l.tries+1
	if l.node = f.shards[s].replica(l); l.node != "" {
		f.env.Send(f.env.Self().Sibling(actor.Feed, s).At(l.node), l.pull)
	}
}

// take applies the first answer to a pull. A range takes part only if it has
// been waiting on that very pull, which is what makes delivery exactly once.
func (f *Follower) take(from actor.Addr, answer *response) {
	s, src := from.Shard, &f.shards[from.Shard]
	laneIndex := slices.IndexFunc(src.lanes[:], func(l lane) bool { return l.pull != nil && l.pull.Id == answer.id })
	if laneIndex < 0 {
		return
	}
	if err := f.rules.Update(answer.register); err != nil {
		f.env.Logger().Error("this node can't price by the cluster's policy and caps", "error", err)
		impossible.Report("the policy and the caps", err)
	}
	asked := src.lanes[laneIndex]
	src.lanes[laneIndex].pull = nil
	waiting := func(r event.Range) *followed {
		if i, ok := f.find(r); ok && f.ranges[i].awaits(s, answer.id) {
			return f.ranges[i]
		}
		return nil
	}
	frame := Frame{Shard: s, Through: answer.through, Head: answer.head, Parts: answer.parts[:0], Integrity: answer.integrity, Dated: answer.dated}
	var ahead []Frame // see Server.deal
	for _, part := range answer.parts {
		r := waiting(part.Range)
		if r == nil {
			continue
		}
		through := answer.through
		if r.at[s].Incarnation == through.Incarnation && r.at[s].TwinClosed > through.TwinClosed {
			through.TwinClosed = r.at[s].TwinClosed
			ahead = append(ahead, Frame{s, through, answer.head, []Part{part}, answer.integrity, answer.dated})
		} else {
			frame.Parts = append(frame.Parts, part)
		}
		r.at[s], r.pull[s], r.fed[s] = r.at[s].Then(through), 0, true
	}
	stranded := slices.DeleteFunc(slices.Clone(answer.stranded), func(id uint32) bool {
		// A replica on an old disk may be of an earlier incarnation. It can't speak of what came after it.
		r := waiting(event.Range(id))
		return r == nil || answer.head < min(r.at[s].Closed, f.env.Now()-timing.Late)
	})
	for _, r := range f.ranges {
		if !r.awaits(s, answer.id) {
			continue
		}
		if r.pull[s] = 0; !r.fed[s] && answer.endsBy(r.at[s]) {
			r.fed[s], ahead = true, append(ahead, Frame{s, r.at[s], answer.head, []Part{{Range: r.id}}, unknownIntegrity, true})
		}
	}
	for _, frame := range append(ahead, frame) {
		if len(frame.Parts) > 0 {
			f.sink.Apply(frame)
		}
	}
	for _, r := range stranded {
		f.Unfollow(event.Range(r))
		f.sink.Stranded(event.Range(r), s, answer.rebuiltFrom)
	}
	f.afterTake(from, laneIndex, asked, answer, len(frame.Parts) > 0)
}

func (f *Follower) afterTake(from actor.Addr, laneIndex int, asked lane, answer *response, moved bool) {
	s, src, now := from.Shard, &f.shards[from.Shard], f.env.Now()
	f.last[s].leader = answer.leader
	if first := asked.beforeHedge; first != nil && asked.tries == 2 && from.Node != asked.node {
		src.lanes[laneIndex].choice = *first
	}
	if answer.head < now-timing.Late {
		f.passOver(src, &src.lanes[laneIndex], from.Node)
	}
	if answer.head >= now-timing.Backlog {
		f.skipDown(src, &src.lanes[laneIndex], from.Node)
	}
	// A fast drain fills every response. To leave the rest for the next round would add a lag, by which the drain is paced.
	if left := answer.head - answer.through.Closed; moved && (left > event.Millis(timing.Poll.Milliseconds()) || left > 0 && answer.through.behindTwin()) {
		f.pullAgain(s, laneIndex, f.restAfter(asked, answer))
	}
	if laneIndex == 0 && answer.through.Closed >= src.awaited {
		src.awaited = 0
	}
	if moved && laneIndex == 0 {
		src.reached = answer.through
		last := &f.last[s]
		draining := answer.through.behindTwin() && answer.through.TwinClosed > last.twinClosed
		last.answered, last.twinClosed, last.busy = f.env.Uptime(), answer.through.TwinClosed, 0
		if answer.through.behindTwin() {
			last.busy = max(answer.busy, float32(f.sink.Busy()))
		}
		f.report(s, draining || answer.through.Closed < now-timing.Lagging)
	}
}

func (f *Follower) pullAgain(s event.Shard, laneIndex int, rest time.Duration) {
	if rest <= 0 {
		f.startPull(s, laneIndex)
		return
	}
	l := &f.shards[s].lanes[laneIndex]
	l.resting = true
	f.env.After(rest/2+time.Duration(f.env.Rand().Int64N(int64(rest))), func() { // so that the shards' responses come apart
		l.resting = false
		f.startPull(s, laneIndex)
	})
}

// restAfter lets a replay have only the cores that live work leaves, here and at the log.
// It runs in the actors that feed the serving ranges, so it can't give way between short steps as a load does.
func (f *Follower) restAfter(asked lane, answer *response) time.Duration {
	urgent := func(p Part) bool { _, followed := f.find(p.Range); return followed && !f.sink.CanWait(p.Range) }
	if slices.ContainsFunc(answer.parts, urgent) || max(float64(answer.busy), f.sink.Busy()) < actor.BusyEnough {
		return 0
	}
	from := answer.through.Closed
	for _, cursor := range asked.pull.Cursors {
		from = min(from, positionOf(cursor.At).Closed)
	}
	replayed := time.Duration(min(answer.through.Closed-from, waitForLaggard)) * time.Millisecond
	worked := f.env.Uptime() - asked.sent
	return min(restFactor*worked, replayed/leastReplaySpeed-worked, timing.Report)
}
