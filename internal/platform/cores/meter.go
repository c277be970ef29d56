package cores

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// meterSpan is long enough for the kernel's counts, which go by hundredths of a second.
	meterSpan = 250 * time.Millisecond
	// meterMemory outlasts a checkpoint, which fills a small node's cores for a moment and harms nobody.
	meterMemory = 1500 * time.Millisecond
)

// Meter tells how much of a process's cores is in use. It measures only when asked.
type Meter struct {
	cores float64

	mu   sync.Mutex
	at   time.Time
	last usage
	// The share in the last span, and its moving average.
	recent, share float64
}

// usage is in seconds since some time.
type usage struct {
	own         float64 // this process's
	taken, idle float64 // of the cores that it may run on
}

// NewMeter measures a process that may use so many cores.
func NewMeter(cores float64) *Meter {
	return &Meter{cores: cores, at: time.Now(), last: readUsage()}
}

// Busy returns the share that was lately in use: of the cores that
// the process may run on, by anyone, or if that is more, of its quota.
func (m *Meter) Busy() float64 {
	_, share := m.measure()
	return share
}

// BusyNow is Busy over only the last quarter of a second, or since the last call if that is longer ago.
func (m *Meter) BusyNow() float64 {
	recent, _ := m.measure()
	return recent
}

func (m *Meter) measure() (recent, share float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := time.Now(); now.Sub(m.at) >= meterSpan {
		u, span := readUsage(), now.Sub(m.at).Seconds()
		m.recent = u.shareSince(m.last, m.cores*span)
		m.share += (m.recent - m.share) * min(span/meterMemory.Seconds(), 1)
		m.at, m.last = now, u
	}
	return m.recent, m.share
}

func (u usage) shareSince(last usage, quota float64) float64 {
	share := (u.own - last.own) / quota
	if taken, idle := u.taken-last.taken, u.idle-last.idle; taken > 0 && idle >= 0 {
		share = max(share, taken/(taken+idle))
	}
	return min(share, 1)
}

// readUsage counts niced work as idle, since it gives way. Without Linux's files it knows only the process's own.
func readUsage() usage {
	u := usage{own: Used().Seconds()}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	stat, _ := proc.Stat()
	allowed := affinity()
	for number, cpu := range stat.CPU {
		if allowed(int(number)) {
			u.taken += cpu.User + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			u.idle += cpu.Idle + cpu.Iowait + cpu.Nice
		}
	}
	return u
}
