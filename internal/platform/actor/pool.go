package actor

import "sync"

const maxIdleGoroutines = 64

// pool reuses goroutines, the latest first. A new one would have to grow its stack to an actor's depth, in memory that is cold.
type pool struct {
	mu     sync.Mutex
	idle   []chan func()
	closed bool
}

// run is a go statement. It never blocks.
func (p *pool) run(fn func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- fn
		p.idle = p.idle[:last]
		return
	}
	go p.serve(fn)
}

func (p *pool) serve(fn func()) {
	for next := make(chan func(), 1); fn != nil; fn = <-next {
		fn()
		if !p.park(next) {
			return
		}
	}
}

func (p *pool) park(next chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.idle) >= maxIdleGoroutines {
		return false
	}
	p.idle = append(p.idle, next)
	return true
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, next := range p.idle {
		close(next)
	}
	p.idle = nil
}
