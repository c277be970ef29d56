package cores

import (
	"context"
	"os"
	"time"
)

// Prober tells when the work that is ready to run has had its turn.
//
// A timer alone would not show that: Go runs what a timer wakes ahead of its queue, and looks at the
// network only when it has nothing else to do. So the timer writes to a pipe, which waits in line with the sockets.
type Prober struct {
	in, out *os.File
	probes  chan func()
}

// NewProber returns a prober, which reports only while Run does.
func NewProber() (*Prober, error) {
	in, out, err := os.Pipe()
	return &Prober{in: in, out: out, probes: make(chan func(), 1)}, err
}

// Probe has report called after a gap and a turn. The next call must wait until report has begun.
func (p *Prober) Probe(gap time.Duration, report func()) {
	p.probes <- report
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
		report := <-p.probes
		report()
	}
}
