package arrivals

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	minute, hour = 60, 3600
	eta          = event.Kinds
	began        = event.Millis(1_798_761_617_000)
)

// rates are events a second, by kind.
type rates [eta + 1]float64

var city = rates{1000, 300, 100, 10, 0}

func (r rates) with(kind event.Kind, rate float64) rates {
	r[kind] = rate
	return r
}

func (r rates) times(factor float64) rates {
	for kind := range r {
		r[kind] *= factor
	}
	return r
}

type profile func(second int) rates

func steady(r rates) profile { return func(int) rates { return r } }

// then follows p until a second, and r from there.
func (p profile) then(at int, r rates) profile {
	return func(second int) rates {
		if second >= at {
			return r
		}
		return p(second)
	}
}

// region has two logs of two replicas, which take turns at the events.
type region struct {
	replicas [2][2]Recorder
	random   *rand.Rand
}

// draw gives counts that vary about as independent events would.
func (r *region) draw(p profile, second int) *Batch {
	b := &Batch{Commit: began + event.Millis(second*1000)}
	if p == nil {
		return b
	}
	for kind, rate := range p(second) {
		if rate > 50 {
			b.Live[kind] = uint64(rate + r.random.NormFloat64()*math.Sqrt(rate))
			continue
		}
		for at := r.random.ExpFloat64(); at < rate; at += r.random.ExpFloat64() {
			b.Live[kind]++
		}
	}
	return b
}

func (r *region) judge(now event.Millis) []Fall {
	var reports []*pb.Arrivals
	for shard := range r.replicas {
		for i := range r.replicas[shard] {
			reports = append(reports, r.replicas[shard][i].Report(event.Shard(shard)))
		}
	}
	return Judge(reports, len(r.replicas), now)
}

type scenario struct {
	name            string
	own, twin       profile
	seconds         int
	cutAt, healAt   int
	restartAt       int // of one replica of each log
	want            string
	wantFrom, until int // it must be found from 40 s after wantFrom, and never 20 s after until
}

func (s scenario) play(t *testing.T) {
	r := &region{random: rand.New(rand.NewPCG(1, 2))}
	var backlog []*Batch
	twinClosed := began
	for second := range s.seconds {
		own := r.draw(s.own, second)
		backlog = append(backlog, r.draw(s.twin, second))
		var merged []*Batch
		if second < s.cutAt || second >= s.healAt {
			merged, backlog = backlog[:min(len(backlog), 10)], backlog[min(len(backlog), 10):]
			twinClosed = merged[len(merged)-1].Commit
		}
		for shard := range r.replicas {
			for i := range r.replicas[shard] {
				replica := &r.replicas[shard][i]
				if second == s.restartAt && i == shard {
					replica.Forget()
				}
				if replica.Advance(own.Commit, twinClosed); second/7%2 == shard {
					replica.AddOwn(own, i == 0)
					for _, b := range merged {
						replica.AddTwin(b)
					}
				}
			}
		}
		if second%5 != 0 || second > 10*minute && second%35 != 0 {
			continue
		}
		var found string
		for _, f := range r.judge(own.Commit) {
			found += fmt.Sprint(f.Kind)
			slack := minute
			if second < s.wantFrom+2*minute {
				slack = 5
			}
			if since := int(f.Since-began) / 1000; since < s.wantFrom-slack || since > s.wantFrom+slack {
				t.Fatalf("at %d s: %+v is said to have begun at %d s", second, f, since)
			}
		}
		until := cmp.Or(s.until, s.seconds)
		mayFind, mustFind := s.want != "" && second > s.wantFrom && second < until+20, second >= s.wantFrom+40 && second < until
		if found != "" && !mayFind || mustFind && found != s.want {
			t.Fatalf("at %d s: found the kinds %q, want %q from %d s", second, found, s.want, s.wantFrom)
		}
	}
}

func TestAFallIsNamedUntilItEnds(t *testing.T) {
	noDrivers := city.with(0, 0)
	for _, s := range []scenario{
		{name: "a stop, for 100 minutes", own: steady(city).then(300, noDrivers), seconds: 105 * minute, want: "0", wantFrom: 300},
		{name: "in a new cluster", own: steady(city).then(25, noDrivers), seconds: 200, want: "0", wantFrom: 25},
		{name: "until it is back", own: steady(city).then(100, noDrivers).then(400, city), seconds: 600, want: "0", wantFrom: 100, until: 400},
		{name: "a fall to a fifth", own: steady(city).then(100, city.with(2, 20)), seconds: 500, want: "2", wantFrom: 100},
		{name: "two kinds", own: steady(city).then(100, noDrivers.with(1, 0)), seconds: 500, want: "01", wantFrom: 100},
		{name: "a signal", own: steady(city.with(eta, 5)).then(100, city), seconds: 500, want: "4", wantFrom: 100},
		{name: "a small town", own: steady(rates{3, 0, 1}).then(100, rates{0, 0, 1}), seconds: 200, want: "0", wantFrom: 100},
		{name: "through a restart", own: steady(city).then(100, noDrivers), restartAt: 200, seconds: 500, want: "0", wantFrom: 100},
		{name: "in a cut", own: steady(city).then(100, noDrivers), twin: steady(city), cutAt: 60, healAt: 300, seconds: 500, want: "0", wantFrom: 100},
		{name: "in one region of two", own: steady(city).then(100, noDrivers), twin: steady(city), seconds: 500, want: "0", wantFrom: 100},
		{name: "a feed of the other region", own: steady(noDrivers), twin: steady(rates{1000}).then(100, rates{}), seconds: 500, want: "0", wantFrom: 100},
	} {
		t.Run(s.name, s.play)
	}
}

func TestOrdinaryChangesAreNoFall(t *testing.T) {
	noDrivers := city.with(0, 0)
	every := func(period, length int) profile {
		return func(second int) rates {
			if second > 2*minute && second%period < length {
				return city.with(eta, 5000)
			}
			return city
		}
	}
	night := func(second int) rates { // riders all but vanish within half an hour
		fall := math.Pow(0.5, float64(min(second, 30*minute))/180)
		return rates{200 + 800*fall, 300 * fall, 100 * fall, 10 * fall}
	}
	for _, s := range []scenario{
		{name: "a quiet night", own: night, seconds: hour},
		{name: "a trickle", own: steady(rates{2, 0.8, 0.5, 0.1}), seconds: 3 * hour},
		{name: "everything falls at once", own: steady(city).then(100, city.times(0.02)), seconds: 500},
		{name: "a finished file", own: steady(city).then(100, rates{}), seconds: 500},
		{name: "a file beside live feeds", own: steady(city).then(200, city.with(eta, 1e5)).then(240, city), seconds: 500},
		{name: "one file after another", own: steady(rates{1000}).then(200, rates{2: 1000}), seconds: 600},
		{name: "the end of a concert", own: steady(city).then(600, city.with(2, 2000)).then(900, city), seconds: 1300},
		{name: "a batch each minute", own: every(minute, 15), seconds: 20 * minute},
		{name: "a batch each 5 minutes", own: every(5*minute, 30), seconds: 40 * minute},
		{name: "a batch each 20 s", own: every(20, 1), seconds: 10 * minute},
		{name: "a cut", own: steady(noDrivers), twin: steady(rates{1000}), cutAt: 100, healAt: 400, seconds: 600},
		{name: "a feed moves to the other region, and then a cut", own: steady(city).then(100, noDrivers), twin: steady(city).then(103, city.with(0, 2000)),
			cutAt: 300, healAt: 400, seconds: 600},
		{name: "an outage, after which one feed catches up", own: steady(city).then(100, rates{}).then(140, rates{2: 2000}).then(142, noDrivers).then(150, city), seconds: 400},
		{name: "a restart", own: steady(city), restartAt: 100, seconds: 300},
	} {
		t.Run(s.name, s.play)
	}
}

func TestOldEventsCountButAreNoSignOfAFeed(t *testing.T) {
	var r Recorder
	b := &Batch{Commit: began}
	b.Add(new(event.NewSpan("file", 0, []event.Event{{Time: began - 2*liveWithin, Kind: event.RideRequest}})))
	r.Advance(began, began)
	r.AddOwn(b, true)
	r.AddOwn(b, false)
	if led, kinds := r.Led(), r.Report(0).Own.Kinds; led[event.RideRequest] != 1 || kinds != nil {
		t.Errorf("counted %v, with the history %v", led, kinds)
	}
}

func BenchmarkJudge(b *testing.B) {
	r := &region{random: rand.New(rand.NewPCG(1, 2))}
	var batch *Batch
	for second := range 2 * hour {
		batch = r.draw(steady(city).then(hour, city.with(0, 0)), second)
		for i := range 4 {
			r.replicas[i/2][i%2].Advance(batch.Commit, batch.Commit)
			r.replicas[i/2][i%2].AddOwn(batch, false)
			r.replicas[i/2][i%2].AddTwin(batch)
		}
	}
	for b.Loop() {
		r.judge(batch.Commit)
	}
}
