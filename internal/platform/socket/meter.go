package socket

import (
	"maps"
	"slices"
	"sync"
	"syscall"
)

// Packets counts TCP segments, bare acknowledgements included.
type Packets struct{ Sent, Received uint64 }

// Meter counts the packets of the connections that it has wrapped. It asks the kernel for its
// counts, so reads and writes cost no more. A nil Meter counts nothing, and nor does any outside Linux.
type Meter struct {
	mu    sync.Mutex
	open  map[syscall.RawConn]segments // as last read
	total Packets
}

// segments are the kernel's counts for one connection, which wrap around.
type segments struct{ out, in uint32 }

// Packets returns the counts so far.
func (m *Meter) Packets() Packets {
	m.mu.Lock()
	conns := slices.Collect(maps.Keys(m.open))
	m.mu.Unlock()
	for _, c := range conns {
		m.update(c)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.total
}

func (m *Meter) update(c syscall.RawConn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before, open := m.open[c]
	if now, ok := countSegments(c); ok && open {
		m.total.Sent += uint64(now.out - before.out)
		m.total.Received += uint64(now.in - before.in)
		m.open[c] = now
	}
}
