package budget

import (
	"math"

	"github.com/twinsurge/twinsurge/internal/admission"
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
	used    map[uint64]Sampled
	made    map[admission.Client]int // how many of used each is the Maker of
	sweptAt event.Millis
}

// Sampled is what a sample knows of an item.
type Sampled struct {
	Maker admission.Client // whose use began its stay
	Last  event.Millis     // when it was last paid for
}

func (s *sample) takes(item uint64) bool { return item>>(64-s.level) == 0 }

// use returns how many lives of an item this use adds: a whole one for a new item, and otherwise the time since
// the last. So one that is kept alive is paid for as long as it stays, by those that keep it, and only once.
// The item has been through a sample of that level before.
func (s *sample) use(item uint64, level uint32, by admission.Client, now event.Millis) float64 {
	if level = max(level, s.level); item>>(64-level) != 0 {
		return 0
	}
	lives := 1.0
	if was, known := s.used[item]; known && now-was.Last < s.life {
		if now-was.Last < s.life/renewals {
			return 0
		}
		lives = float64(now-was.Last) / float64(s.life)
		by = was.Maker
	}
	if s.put(item, Sampled{by, now}); len(s.used) > maxSampled {
		for s.sweep(now); len(s.used) > maxSampled*3/4; s.sweep(now) {
			s.level++
		}
	} else {
		s.expire(now)
	}
	return math.Ldexp(lives, int(level))
}

func (s *sample) put(item uint64, what Sampled) {
	if s.used == nil {
		s.used = map[uint64]Sampled{}
		s.made = map[admission.Client]int{}
	}
	s.remove(item)
	s.used[item] = what
	s.made[what.Maker]++
}

func (s *sample) remove(item uint64) {
	if was, known := s.used[item]; known {
		delete(s.used, item)
		if s.made[was.Maker]--; s.made[was.Maker] == 0 {
			delete(s.made, was.Maker)
		}
	}
}

// expire sweeps if that is due.
func (s *sample) expire(now event.Millis) {
	if now-s.sweptAt > s.life/4 {
		if s.sweep(now); len(s.used) < maxSampled/8 && s.level > 0 {
			s.level--
		}
	}
}

func (s *sample) sweep(now event.Millis) {
	s.sweptAt = now
	for item, was := range s.used {
		if now-was.Last >= s.life || !s.takes(item) {
			s.remove(item)
		}
	}
}
