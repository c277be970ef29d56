package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// machine is a node of one core in made-up time. Its delay is the work of the requests that it has admitted and not yet done.
type machine struct {
	*Controller
	other    atomic.Int64 // nanoseconds of each second that are not requests'
	asked    atomic.Int64 // by the requests admitted since the last look
	noise    atomic.Int64 // a delay that nothing here causes
	crowded  atomic.Bool  // a neighbour takes what the node leaves
	lagging  atomic.Bool
	worst    atomic.Int64 // delay
	requests sync.WaitGroup

	mu            sync.Mutex
	at            time.Time
	backlog, done time.Duration
	busy          float64
}

func (m *machine) delay() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	period := time.Since(m.at)
	other := worth(float64(m.other.Load())/1e9, period)
	m.at = time.Now()
	m.backlog += time.Duration(m.asked.Swap(0))
	work := min(m.backlog, period-other)
	m.backlog -= work
	if m.done += work + other; period > 0 {
		average(&m.busy, float64(work+other)/float64(period), period, 250*time.Millisecond)
	}
	delay := time.Millisecond/2 + m.backlog + time.Duration(m.noise.Load())
	m.worst.Store(max(m.worst.Load(), int64(delay)))
	return delay
}

func (m *machine) sample() Sample {
	s := Sample{Delay: m.delay(), Lagging: m.lagging.Load()}
	m.mu.Lock()
	defer m.mu.Unlock()
	s.Cores = m.done.Seconds() / timing.Poll.Seconds()
	m.done = 0
	return s
}

// commit stores events, which waits for the core at each of four steps.
func (m *machine) commit() {
	defer m.Committing()()
	for range 4 {
		time.Sleep(m.delay())
	}
}

func onMachine(t *testing.T, other float64, test func(*machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{Controller: New(1, 1<<20), at: time.Now(), busy: other}
		m.other.Store(int64(other * 1e9))
		m.Sensors.Probe = func(gap time.Duration, report func()) {
			time.AfterFunc(gap, func() { time.AfterFunc(min(m.delay(), timing.Poll), report) })
		}
		m.Sensors.Busy = func() float64 {
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.crowded.Load() {
				return 1
			}
			return m.busy
		}
		ctx, stop := context.WithCancel(t.Context())
		var sampling sync.WaitGroup
		sampling.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(timing.Poll) {
				m.Observe(m.sample())
			}
		})
		sampling.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(timing.Beat) {
				sampling.Go(m.commit)
			}
		})
		test(m)
		m.requests.Wait()
		stop()
		sampling.Wait()
	})
}

// ask offers requests that each cost so much beyond the least, and returns at once.
func (m *machine) ask(f Flow, cost time.Duration, perSecond, seconds int, admitted func()) *outcome {
	o := new(outcome)
	m.requests.Go(func() {
		for range perSecond * seconds {
			m.requests.Go(func() {
				start := time.Now()
				refused := m.Admit(context.Background(), f, cost)
				if waited := time.Since(start); waited > pacedPatience+timing.Poll || refused == nil && waited > 2*slowWait {
					o.slow.Add(1)
				}
				if refused != nil {
					o.refused.Add(1)
					return
				}
				m.asked.Add(int64(requestCost + cost))
				if o.served.Add(1); admitted != nil {
					admitted()
				}
			})
			time.Sleep(time.Second / time.Duration(perSecond))
		}
	})
	return o
}

var smallReader, largeReader = Flow{"reader", SmallRead}, Flow{"reader", Read}

func TestTooManyReadsLeaveTheNodeOnTimeAndCostOnlyTheExcess(t *testing.T) {
	const cost, capacity = 1900 * time.Microsecond, 250
	for _, factor := range []int{3, 10} {
		onMachine(t, 0.5, func(m *machine) {
			m.ask(smallReader, cost, capacity/2, 3, nil)
			m.requests.Wait()
			reads := m.ask(smallReader, cost, factor*capacity, 10, nil)
			writes := m.ask(Flow{smallReader.Client, Write}, 0, 100, 10, nil)
			time.Sleep(2 * time.Second)
			early := reads.served.Load()
			m.worst.Store(0)
			reads.slow.Store(0)
			time.Sleep(7 * time.Second)
			late := reads.slow.Load() // the last are late, as no newer ones push them out
			m.requests.Wait()
			if served, worst := (reads.served.Load()-early)/8, time.Duration(m.worst.Load()); served < capacity*7/10 || worst >= starvedDelay {
				t.Errorf("times %d: served %d reads a second, with delays up to %v", factor, served, worst)
			}
			if late > reads.served.Load()/50 || writes.refused.Load()+writes.slow.Load() > 0 || !m.Overloaded() {
				t.Errorf("times %d: %d reads were late; %d writes were refused, and %d late", factor, late, writes.refused.Load(), writes.slow.Load())
			}
			after := m.ask(smallReader, cost, capacity/2, 3, nil)
			if m.requests.Wait(); after.refused.Load() > 0 || m.Overloaded() {
				t.Errorf("times %d: afterwards %d reads were refused, and overloaded is %t", factor, after.refused.Load(), m.Overloaded())
			}
		})
	}
}

func TestLargeReadsAndTheGreediestClientAreShedFirst(t *testing.T) {
	onMachine(t, 0.5, func(m *machine) {
		large := m.ask(largeReader, 5*time.Millisecond, 500, 10, nil)
		time.Sleep(2 * time.Second)
		small, modest := m.ask(smallReader, 0, 1000, 8, nil), m.ask(Flow{"modest", Read}, 5*time.Millisecond, 10, 8, nil)
		if m.requests.Wait(); small.refused.Load() > 8000/50 || modest.refused.Load() > 0 || large.served.Load() < 300 || large.refused.Load() < 3000 {
			t.Errorf("refused: %d small reads, %d of another client, %d large; %d large were served",
				small.refused.Load(), modest.refused.Load(), large.refused.Load(), large.served.Load())
		}
	})
}

func TestReadsAreNotShedForADelayThatTheyDoNotCause(t *testing.T) {
	for name, c := range map[string]struct {
		other     float64
		noise     time.Duration
		perSecond int
	}{
		"a busy neighbour":               {0.2, starvedDelay / 2, 4000},
		"a few reads on a starving node": {0.99, time.Second, 1000},
	} {
		onMachine(t, 0.2, func(m *machine) {
			reads := m.ask(smallReader, 0, c.perSecond, 10, nil)
			time.Sleep(3 * time.Second)
			m.other.Store(int64(c.other * 1e9))
			m.noise.Store(int64(c.noise))
			if m.requests.Wait(); reads.refused.Load() > 0 {
				t.Errorf("%s: %d reads were refused", name, reads.refused.Load())
			}
		})
	}
}

func TestWritesThatTheLogsWouldRefuseAreRefusedUndecoded(t *testing.T) {
	const cost, logTakes = 900 * time.Microsecond, 400
	onMachine(t, 0.5, func(m *machine) {
		var stored atomic.Int64
		start := time.Now()
		flood := m.ask(flooder, cost, 5*logTakes, 10, func() {
			if float64(stored.Add(1)) > logTakes*time.Since(start).Seconds() {
				stored.Add(-1)
				m.Waste(flooder, cost)
			}
		})
		time.Sleep(2 * time.Second)
		early := flood.served.Load()
		modest := m.ask(writer, 0, 50, 8, nil)
		if m.requests.Wait(); flood.served.Load()-early > 8*logTakes*3/2 || stored.Load() < 10*logTakes*95/100 || modest.refused.Load() > 0 {
			t.Errorf("%d were decoded, %d stored, and %d of another client refused", flood.served.Load()-early, stored.Load(), modest.refused.Load())
		}
	})
}

func TestTheStartOfAFloodOfReadsLeavesTheNodeOnTime(t *testing.T) {
	const cost, capacity = 1900 * time.Microsecond, 200
	onMachine(t, 0.5, func(m *machine) {
		for _, factor := range []int{1, 3} {
			m.ask(smallReader, cost, factor*capacity, 3, nil)
			m.requests.Wait()
		}
		if worst := time.Duration(m.worst.Load()); worst >= starvedDelay {
			t.Errorf("each step of an ack waited up to %v", worst)
		}
	})
}

func TestANeighbourThatStarvesANodeCostsItsOrdinaryReadsOnlyOnceEventsLag(t *testing.T) {
	const seconds = 10
	for perSecond, beyond := range map[int]bool{500: false, 5000: true} {
		for _, lagging := range []bool{false, true} {
			onMachine(t, 0.1, func(m *machine) {
				m.ask(smallReader, 0, perSecond, seconds, nil)
				m.requests.Wait()
				m.noise.Store(int64(2 * starvedDelay))
				m.crowded.Store(true)
				m.lagging.Store(lagging)
				reads := m.ask(smallReader, 0, perSecond, seconds, nil)
				m.requests.Wait()
				if refused := int(reads.refused.Load()); !beyond && !lagging && refused > 0 || (beyond || lagging) && refused < perSecond*seconds/2 {
					t.Errorf("with lagging %t, %d of %d reads were refused", lagging, refused, perSecond*seconds)
				}
			})
		}
	}
}

func TestLateEventsCostNoReadsWhileTheCoresHaveRoom(t *testing.T) {
	onMachine(t, 0.1, func(m *machine) {
		m.noise.Store(int64(2 * starvedDelay))
		m.lagging.Store(true)
		reads := m.ask(smallReader, 0, 1500, 10, nil)
		writes := m.ask(writer, 0, 1500, 10, nil)
		if m.requests.Wait(); reads.refused.Load()+writes.refused.Load() > 0 || m.Overloaded() {
			t.Errorf("%d reads and %d writes were refused, and overloaded is %t", reads.refused.Load(), writes.refused.Load(), m.Overloaded())
		}
	})
}

// FLOOD-7
func TestAFloodOfReadsLeavesTheAcksOfANearlyFullNodeOnTime(t *testing.T) {
	const cost, capacity = 400 * time.Microsecond, 180
	const ackTarget, ackSteps = 100 * time.Millisecond, 10
	var worst time.Duration
	onMachine(t, 0.9, func(m *machine) {
		m.ask(smallReader, cost, 3*capacity, 10, nil)
		time.Sleep(5 * time.Second)
		m.worst.Store(0)
		m.requests.Wait()
		worst = time.Duration(m.worst.Load())
	})
	if ackSteps*worst >= ackTarget {
		t.Errorf("5 s into the flood, each step of an ack still waited up to %v", worst)
	}
}

func TestASlowMachineWithIdleCoresTakesNewReads(t *testing.T) {
	onMachine(t, 0.3, func(m *machine) {
		m.noise.Store(int64(starvedDelay / 2))
		time.Sleep(time.Minute)
		reads := m.ask(smallReader, 0, 3000, 5, nil)
		time.Sleep(time.Second)
		early := reads.refused.Load()
		if m.requests.Wait(); early > 600 || reads.refused.Load() > early {
			t.Errorf("%d reads were refused, %d of them in the first second", reads.refused.Load(), early)
		}
	})
}

func TestReadsAreAllServedASecondAfterAStall(t *testing.T) {
	onMachine(t, 0.3, func(m *machine) {
		reads := m.ask(smallReader, 0, 4000, 10, nil)
		time.Sleep(3 * time.Second)
		m.noise.Store(int64(time.Second))
		m.crowded.Store(true)
		m.lagging.Store(true)
		time.Sleep(2 * time.Second)
		m.noise.Store(0)
		m.crowded.Store(false)
		m.lagging.Store(false)
		time.Sleep(time.Second)
		early := reads.refused.Load()
		if m.requests.Wait(); early == 0 || reads.refused.Load() > early || m.Overloaded() {
			t.Errorf("%d reads were refused, %d of them in the stall; overloaded is %t", reads.refused.Load(), early, m.Overloaded())
		}
	})
}
