package cores

import (
	"context"
	"os"
	"time"
)

// Prober measures how long a packet waits for the goroutine that reads it.
//
// A timer alone would not show that: Go runs what a timer wakes ahead of its queue, and looks at the
// network only when it has nothing else to do. So the timer writes to a pipe, which waits in line with the sockets.
type Prober struct {
	in, out *os.File
	probes  chan probe
}

type probe struct {
	due    time.Time
	report func(delay time.Duration)
}

// NewProber returns a prober, which reports only while Run does.
func NewProber() (*Prober, error) {
	in, out, err := os.Pipe()
	return &Prober{in: in, out: out, probes: make(chan probe, 1)}, err
}

// Probe measures the delay after a gap. The next call must wait until report has begun.
func (p *Prober) Probe(gap time.Duration, report func(delay time.Duration)) {
	p.probes <- probe{time.Now().Add(gap), report}
	time.AfterFunc(gap, func() { p.out.Write([]byte{0}) })
}

// Run reports the probes until ctx ends.
func (p *Prober) Run(ctx context.Context) {
	defer p.in.Close()
	context.AfterFunc(ctx, func() { p.out.Close() })
	for signal := make([]byte, 1); ; {
		if _, err := p.in.Read(signal); err != nil {
			return
		}
		next := <-p.probes
		next.report(time.Since(next.due))
	}
}
