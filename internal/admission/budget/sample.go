package budget

import (
	"maps"
	"math"

	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// maxSampled makes a large holder's count right to a few percent.
	maxSampled = 2048
	// An item is charged for again at most this often in a life.
	renewals = 16
	forever  = event.Millis(math.MaxInt64)
)

// sample counts distinct items in bounded memory. An item is a hash, and is in the sample if its top
// level bits are zero. It then stands for 2^level items (Flajolet's adaptive sampling).
type sample struct {
	life    event.Millis // how long an item stays after its last use
	level   uint32
	used    map[uint64]event.Millis
	sweptAt event.Millis
}

func (s *sample) takes(item uint64) bool { return item>>(64-s.level) == 0 }

// use returns how many lives of an item this use adds: a whole one for a new item, and otherwise the time since
// the last. So one that is kept alive is paid for as long as it stays, by those that keep it, and only once.
// The item has been through a sample of that level before.
func (s *sample) use(item uint64, level uint32, now event.Millis) float64 {
	if level = max(level, s.level); item>>(64-level) != 0 {
		return 0
	}
	lives := 1.0
	if last, known := s.used[item]; known {
		if now-last < s.life/renewals {
			return 0
		}
		lives = min(float64(now-last)/float64(s.life), 1)
	}
	if s.used == nil {
		s.used = map[uint64]event.Millis{}
	}
	if s.used[item] = now; len(s.used) > maxSampled {
		for s.sweep(now); len(s.used) > maxSampled*3/4; s.sweep(now) {
			s.level++
		}
	} else if now-s.sweptAt > s.life/4 {
		if s.sweep(now); len(s.used) < maxSampled/8 && s.level > 0 {
			s.level--
		}
	}
	return math.Ldexp(lives, int(level))
}

func (s *sample) sweep(now event.Millis) {
	s.sweptAt = now
	maps.DeleteFunc(s.used, func(item uint64, last event.Millis) bool { return now-last >= s.life || !s.takes(item) })
}
