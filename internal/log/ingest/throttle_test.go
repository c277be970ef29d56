package ingest

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// plant is a throttled shard and its ranges, as fluids, in made-up time.
type plant struct {
	throttle
	capacity         int // bytes a second that the ranges apply
	flood            int // bytes a second that the twin offers
	merged           int
	waiting          int
	accepted         []int // in all, by the end of each beat
	entered          []int // the same, with what was merged
	lags             []time.Duration
	applied, refused int
	backlog          int           // of the twin's bytes
	fewLag           time.Duration // of a few ranges, whatever is taken
	hostsRanges      bool          // the leader's node does, so its goroutines wait while they have work left
	runDelay         time.Duration
	shared, busy     bool
	extraNodes       float64
}

const (
	beatsPerSecond = int(time.Second / timing.Beat)
	newsBeats      = beatsPerSecond / 2 // until the shard hears of a lag
)

func newPlant(capacity int) *plant {
	past := int(usualSpan / timing.Beat)
	return &plant{capacity: capacity, accepted: make([]int, past+1), entered: make([]int, past+1), lags: make([]time.Duration, past)}
}

// run offers so many bytes a second, and returns the rate applied and the worst lag.
func (p *plant) run(d time.Duration, offered int) (rate int, worst time.Duration) {
	before := p.applied
	for range d / timing.Beat {
		last := len(p.accepted) - 1
		total := p.accepted[last]
		hogging := p.waiting
		if offered < p.flood { // and so is modest
			hogging = 0
		}
		heard := p.lags[len(p.lags)-newsBeats]
		p.beat(timing.Beat, pressure{lag: heard, worstLag: max(heard, p.fewLag), usualBytes: int64(total - p.accepted[last-int(usualSpan/timing.Beat)]),
			queued: p.waiting > 0, hogging: hogging, shared: p.shared, busy: p.busy, extraNodes: p.extraNodes, runDelay: p.runDelay,
			twinAge: time.Duration(float64(p.backlog) / float64(max(p.flood, 1)) * float64(time.Second))})
		p.waiting += offered / beatsPerSecond
		excess := max(0, p.waiting-p.room())
		taken := min(p.waiting-excess, max(0, int(p.credit)))
		p.spend(taken)
		p.waiting, p.refused, p.accepted = p.waiting-excess-taken, p.refused+excess, append(p.accepted, total+taken)
		p.backlog += p.flood / beatsPerSecond
		for entry := p.flood / beatsPerSecond; entry > 0 && p.backlog > 0 && p.merge(entry); p.backlog -= entry {
			if p.merged += entry; p.wary == 0 { // the merger's own pace
				p.backlog -= entry
				break
			}
		}
		p.entered = append(p.entered, total+taken+p.merged)
		p.applied = min(p.applied+p.capacity/beatsPerSecond, total+taken+p.merged)
		var lag time.Duration
		for i := last + 1; p.entered[i] > p.applied; i-- {
			lag += timing.Beat
		}
		if p.hostsRanges {
			p.runDelay += (min(lag, 40*time.Millisecond) - p.runDelay) / 8
		}
		p.lags, worst = append(p.lags, lag), max(worst, lag)
	}
	return int(float64(p.applied-before) / d.Seconds()), worst
}

func TestAnOverloadIsTakenAtCapacityAndEnds(t *testing.T) {
	for _, capacity := range []int{1 << 20, 4 << 20, 32 << 20} {
		for _, factor := range []int{3, 30} {
			p := newPlant(capacity)
			for load := min(capacity/2, 4<<20); load < capacity; load *= 2 { // from cold, and doubling
				p.run(5*time.Second, load)
			}
			if p.refused > 0 {
				t.Errorf("capacity %d: refused %d bytes on the way to half load", capacity, p.refused)
			}
			rate, lag := p.run(time.Minute, factor*capacity)
			if rate < capacity*85/100 || lag > 3*time.Second || p.refused == 0 {
				t.Errorf("capacity %d, times %d: took %d a second, lagged by %v, refused %d", capacity, factor, rate, lag, p.refused)
			}
			p.run(10*time.Second, capacity/2)
			p.refused = 0
			if _, lag := p.run(time.Minute, capacity/2); lag > calmDelay || p.refused+p.waiting > 0 {
				t.Errorf("capacity %d, after times %d: lagged by %v, refused %d, held %d", capacity, factor, lag, p.refused, p.waiting)
			}
		}
	}
}

// The flood's handshakes and refusals take three quarters of the cores, and the node notices that in two of its samples.
func TestAFloodThatFillsTheCoresIsHeldBeforeItsLagIsHeardOf(t *testing.T) {
	const capacity, noticed = 512 << 10, 3 * timing.Poll
	p := newPlant(capacity)
	p.shared = true
	p.run(10*time.Second, capacity/10)
	p.capacity = capacity / 4
	p.run(noticed, 10*capacity)
	p.busy = true
	if rate, lag := p.run(15*time.Second, 10*capacity); lag > timing.Fresh*3/4 || rate < p.capacity/2 {
		t.Errorf("the ranges fell %v behind, and took %d bytes a second", lag, rate)
	}
}

func TestAFloodInTheTwinLeavesRoomForOurOwnSenders(t *testing.T) {
	for _, capacity := range []int{1 << 20, 16 << 20} {
		for _, flood := range []int{capacity * 5 / 4, capacity * 3} {
			p := newPlant(capacity)
			p.flood = flood
			p.run(20*time.Second, capacity/8)
			p.refused = 0
			if rate, lag := p.run(time.Minute, capacity/8); p.refused > 0 || rate < capacity*3/4 || lag > overloadDelay {
				t.Errorf("capacity %d, flood %d: refused %d bytes, applied %d a second, lagged by %v", capacity, flood, p.refused, rate, lag)
			}
		}
	}
}

// own returns the bytes a second that are accepted from this region's senders in a run.
func (p *plant) own(d time.Duration, offered int) (rate int, worst time.Duration) {
	before := p.accepted[len(p.accepted)-1]
	_, worst = p.run(d, offered)
	return int(float64(p.accepted[len(p.accepted)-1]-before) / d.Seconds()), worst
}

func TestFloodsInBothRegionsLeaveOurOwnSendersWhatTheyHad(t *testing.T) {
	for _, capacity := range []int{1 << 20, 16 << 20} {
		p := newPlant(capacity)
		p.flood = capacity * 45 / 100
		p.run(time.Minute, p.flood)
		held := p.flood
		p.flood *= 3
		p.busy = true
		for range 3 {
			if rate, lag := p.own(10*time.Second, p.flood); rate < held*85/100 || lag >= timing.Fresh {
				t.Errorf("capacity %d: took %d a second after %d, and lagged by %v", capacity, rate, held, lag)
			}
		}
	}
}

func TestAStallsBacklogOfTheTwinDrainsBesideAFloodHere(t *testing.T) {
	const usual = 16 << 20
	p := newPlant(4 * usual)
	p.flood = usual
	p.run(time.Minute, usual)
	p.capacity = 0
	p.run(3*time.Second, usual) // the ranges replay after a restart
	p.capacity = 4 * usual
	if rate, _ := p.own(15*time.Second, 5*usual); rate < usual || p.backlog > usual/4 {
		t.Errorf("it takes %.2f times its usual rate, and %d bytes of the twin's wait", float64(rate)/usual, p.backlog)
	}
}

func TestARegionCatchesUpWithItsTwinThoughBothAreOfferedTooMuch(t *testing.T) {
	const capacity = 16 << 20
	p := newPlant(capacity)
	p.flood = capacity / 2
	p.run(time.Minute, capacity/2)
	p.backlog += 5 * p.flood
	p.busy = true
	if rate, _ := p.own(time.Minute, 3*capacity); rate < capacity*4/10 || p.backlog > 3*p.flood/2 {
		t.Errorf("it takes %.2f of the capacity, and is %.1f s behind", float64(rate)/capacity, float64(p.backlog)/float64(p.flood))
	}
}

func TestAStrongerTwinsFloodLeavesALateNodeItsOwnShare(t *testing.T) {
	const capacity = 16 << 20
	p := newPlant(capacity)
	p.hostsRanges = true
	p.flood = capacity / 10
	p.run(time.Minute, capacity/10)
	p.flood = capacity
	p.busy = true
	p.run(30*time.Second, 3*capacity)
	if rate, _ := p.own(30*time.Second, 3*capacity); rate < capacity*4/10 {
		t.Errorf("it takes %.2f of the capacity", float64(rate)/capacity)
	}
}

// The twin's lag adds to this region's, so a lag of half of promise 4 in each makes reads partial.
func TestAFloodLeavesRoomForARoundOfCheckpoints(t *testing.T) {
	const capacity = 2 << 20
	p := newPlant(capacity)
	p.shared = true
	p.hostsRanges = true
	p.run(10*time.Second, capacity/10)
	p.busy = true
	if rate, _ := p.run(time.Minute, 10*capacity); rate < capacity*3/4 {
		t.Errorf("a flood gets %.2f of the capacity", float64(rate)/capacity)
	}
	p.capacity = capacity / 3
	if _, lag := p.run(3*time.Second, 10*capacity); lag >= overloadDelay {
		t.Errorf("the ranges fell %v behind", lag)
	}
}

func TestAFewLaggingRangesStopNothingButGrowth(t *testing.T) {
	const usual = 8 << 20
	p := newPlant(10 * usual)
	p.flood = usual
	p.run(time.Minute, usual)
	p.fewLag, p.refused, p.backlog = 5*time.Second, 0, 0
	if p.run(time.Minute, usual); p.refused > 0 || p.waiting > usual/10 || p.backlog > usual/10 {
		t.Errorf("refused %d bytes; %d of ours wait, and %d of the twin's", p.refused, p.waiting, p.backlog)
	}
	if rate, _ := p.own(time.Minute, 5*usual); rate < usual || rate > usual*3/2 {
		t.Errorf("of a flood, it takes %.2f times its usual rate", float64(rate)/usual)
	}
}

func TestIntakeIsBackAtWhatItHeldSoonAfterAStall(t *testing.T) {
	const capacity, usual = 64 << 20, 48 << 20
	for _, shared := range []bool{false, true} {
		p := newPlant(capacity)
		p.run(time.Minute, usual)
		p.capacity, p.shared = 0, shared
		p.run(20*time.Second, usual)
		p.capacity = capacity
		p.run(5*time.Second, usual)
		if rate, lag := p.own(time.Second, usual); rate < usual*95/100 || lag > overloadDelay {
			t.Errorf("5 s after the stall it takes %.2f of what it did, and lags by %v", float64(rate)/usual, lag)
		}
	}
}

func TestANewLeaderOnFullCoresStartsAtItsPredecessorsRate(t *testing.T) {
	const usual = 48 << 20
	p := newPlant(2 * usual)
	p.busy = true
	p.inherit(0, 0, usual)
	if rate, _ := p.own(2*time.Second, usual); rate < usual*95/100 {
		t.Errorf("it takes %.2f of that", float64(rate)/usual)
	}
}

func TestWhatWasHeldBeforeDoesNotOverloadARegionThatHasShrunk(t *testing.T) {
	const capacity = 64 << 20
	p := newPlant(capacity)
	p.run(time.Minute, capacity*3/4)
	p.capacity = capacity / 4
	p.run(15*time.Second, capacity*3/4)
	if rate, lag := p.run(time.Minute, capacity*3/4); rate < p.capacity*85/100 || lag > timing.Fresh*3/4 {
		t.Errorf("it takes %.2f of the capacity, and lags by %v", float64(rate)/float64(p.capacity), lag)
	}
}

func TestAHiccupRefusesNothing(t *testing.T) {
	const capacity = 8 << 20
	p := newPlant(capacity)
	for range 10 {
		p.run(5*time.Second, capacity/2)
		p.waiting += capacity / 2 // a second's requests, all at once
	}
	if p.refused > 0 {
		t.Errorf("refused %d bytes", p.refused)
	}
}

// The throttle can't tell a jump from an overload until it has seen the ranges keep up.
func TestAJumpFromColdIsRefusedOnlyBriefly(t *testing.T) {
	const capacity = 32 << 20
	p := newPlant(capacity)
	if p.run(5*time.Second, capacity/2); p.refused > capacity*3/4 {
		t.Errorf("in the first 5 s: refused %d bytes", p.refused)
	}
	p.refused = 0
	if _, lag := p.run(time.Minute, capacity/2); lag > calmDelay || p.refused+p.waiting > 0 {
		t.Errorf("afterwards: lagged by %v, refused %d, held %d", lag, p.refused, p.waiting)
	}
}

// twinPlant is a limited region, and a twin that merges at its own speed, as fluids.
type twinPlant struct {
	twinLimit
	capacity float64 // bytes a second that the twin merges
	cut      bool
	flood    bool
	usual    float64 // the mean of rate over memory
	memory   time.Duration
	backlog  []float64 // what is unmerged of each beat
	rate     float64
}

// run offers so many bytes a second, and reports whether any were held back.
func (p *twinPlant) run(d time.Duration, offered float64) (held bool) {
	for range d / timing.Beat {
		p.usual += (p.rate - p.usual) * timing.Beat.Seconds() / max(p.memory, timing.Beat).Seconds()
		ceiling := p.beat(timing.Beat, p.usual, p.flood, !p.cut, p.behind())
		if p.rate = offered; ceiling > 0 && ceiling < offered {
			p.rate, held = ceiling, true
		}
		p.backlog = append(p.backlog, p.rate)
		for room := p.capacity; !p.cut && room > 0 && len(p.backlog) > 0; {
			if room, p.backlog[0] = room-p.backlog[0], p.backlog[0]-room; room >= 0 {
				p.backlog = p.backlog[1:]
			}
		}
	}
	return held
}

func (p *twinPlant) behind() time.Duration {
	return time.Duration(len(p.backlog)) * timing.Beat
}

func TestOnlyAFloodThatOutrunsTheTwinIsHeldForIt(t *testing.T) {
	const usual = 4 << 20
	p := &twinPlant{capacity: 4 * usual}
	if p.run(10*time.Minute, usual) || p.run(10*time.Second, 3*usual) {
		t.Error("held back what the twin could merge")
	}
	if p.run(30*time.Second, 8*usual); p.behind() > 5*time.Second {
		t.Errorf("after a flood the twin is %v behind", p.behind())
	}
	if p.run(10*time.Second, usual); p.behind() > 0 {
		t.Errorf("10 s later the twin is %v behind", p.behind())
	}
	if p.cut = true; p.run(10*time.Minute, usual) || p.run(time.Second, 8*usual) {
		t.Error("held back in a cut")
	}
	if p.cut = false; p.run(time.Minute, 3*usual) {
		t.Error("held back in a drain")
	}
	if p.capacity = 0; p.run(time.Hour, 2*usual) {
		t.Error("held back ordinary traffic for a twin that has stalled")
	}
}

func TestAFloodThatIsHeldHereLeavesTheTwinFresh(t *testing.T) {
	const usual = 4 << 20
	p := &twinPlant{capacity: 8 * usual, memory: usualSpan / 2}
	p.run(time.Minute, usual)
	p.flood = true
	for range 60 {
		if p.run(time.Second, 80*usual); p.behind() > timing.Fresh/2 {
			t.Fatalf("the twin is %v behind", p.behind())
		}
	}
	if p.capacity = 0; p.run(time.Hour, 2*usual) {
		t.Error("held back ordinary traffic for a twin that has stalled")
	}
}

// The flood's handshakes and refusals take most of a small region's cores, just as its first events are let in.
func TestTheStartOfAFloodMakesNoReadPartial(t *testing.T) {
	const capacity = 512 << 10
	p := newPlant(capacity)
	p.shared = true
	p.run(10*time.Second, capacity/10)
	p.capacity = capacity / 4
	if _, lag := p.run(15*time.Second, 10*capacity); lag >= timing.Fresh {
		t.Errorf("the ranges fell %v behind", lag)
	}
}

// In a large region some machine is always stalling, and a load that has just risen has no ordinary rate to fall back on.
func TestOneMachinesStallsCostAFloodLittle(t *testing.T) {
	const capacity = 16 << 20
	p := newPlant(capacity)
	p.shared = true
	p.run(10*time.Second, 0)
	p.run(30*time.Second, 2*capacity)
	for range 5 {
		p.fewLag = 1500 * time.Millisecond
		if rate, _ := p.own(2*time.Second, 2*capacity); rate < capacity/2 { // it swings nearly that far without a stall
			t.Fatalf("during a stall it takes %.2f of the capacity", float64(rate)/capacity)
		}
		p.fewLag = 0
		p.run(4*time.Second, 2*capacity)
	}
}

func TestALargeRegionTakesAStepFromNothingAtOnce(t *testing.T) {
	const load = 2 << 20
	p := newPlant(4 * load)
	p.shared = true
	p.extraNodes = (12 - 3) / 4.0
	p.run(10*time.Second, 0)
	for range 10 * beatsPerSecond {
		if p.run(timing.Beat, load); p.refused > 0 || p.waiting > load/10 {
			t.Fatalf("refused %d bytes, and held %d", p.refused, p.waiting)
		}
	}
}

func TestANewLeaderBesideAFloodKeepsUpWithTheTwin(t *testing.T) {
	const usual = 2 << 20
	p := newPlant(usual * 9 / 4)
	p.flood = usual
	p.run(time.Minute, usual)
	p.throttle = throttle{}
	p.inherit(usual, usual, usual)
	p.backlog = 0
	if p.run(30*time.Second, 3*usual); p.backlog > usual {
		t.Errorf("%.1f s of the twin's events wait", float64(p.backlog)/usual)
	}
}
