package kafka

import (
	"maps"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// positions is how far a source has got in each partition that its group has given it.
//
// Every offset below a position is stored, as an event or a dead letter, or holds nothing to store,
// or has been reported as expired. The epoch is that of the last record read, and shows a later truncation.
type positions struct {
	mu     sync.Mutex
	next   map[int32]kgo.EpochOffset
	stored map[int32]mark // what this connector has committed
	taken  map[int32]time.Time
	// sentBefore bounds what the connectors that had a partition earlier may have sent of it.
	sentBefore map[int32]int64
	stopped    bool
}

// mark is a position as it is committed.
type mark struct {
	kgo.EpochOffset
	stopped bool // the group has sent no record beyond it
}

func newPositions() *positions {
	return &positions{next: map[int32]kgo.EpochOffset{}, stored: map[int32]mark{}, taken: map[int32]time.Time{}, sentBefore: map[int32]int64{}}
}

func (p *positions) take(partition int32, at kgo.EpochOffset, sentBefore int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sentBefore[partition] = sentBefore
	p.next[partition] = at
	p.taken[partition] = time.Now()
	delete(p.stored, partition)
}

func (p *positions) release(partitions []int32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, partition := range partitions {
		delete(p.next, partition)
	}
}

// move ignores a partition that was released while its records were being stored, even if the group has given it back since.
func (p *positions) move(partition int32, to kgo.EpochOffset, fetchedAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, owned := p.next[partition]; owned && !fetchedAt.Before(p.taken[partition]) {
		p.next[partition] = to
	}
}

func (p *positions) all() map[int32]kgo.EpochOffset {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.next)
}

func (p *positions) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopped = true
}

// announced reports whether this connector has committed in each of its partitions, so that none is still marked as stopped.
func (p *positions) announced() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for partition := range p.next {
		if _, ok := p.stored[partition]; !ok {
			return false
		}
	}
	return true
}

func (p *positions) uncommitted() map[int32]mark {
	p.mu.Lock()
	defer p.mu.Unlock()
	moved := map[int32]mark{}
	for partition, at := range p.next {
		now := mark{at, p.stopped && at.Offset >= p.sentBefore[partition]}
		if stored, ok := p.stored[partition]; !ok || stored != now {
			moved[partition] = now
		}
	}
	return moved
}

func (p *positions) committed(partition int32, at mark) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stored[partition] = at
}

// committedPast reports whether this connector has committed a later offset in one of its partitions.
func (p *positions) committedPast(partition int32, offset int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, owned := p.next[partition]
	return owned && p.stored[partition].Offset > offset
}
