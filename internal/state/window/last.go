package window

import (
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// sample is a signal's value at a time. In the record it is a ping under the signal's key, with the value for its actor.
type sample struct {
	second uint32
	moment uint32 // within the second
	value  int32
}

func sampleOf(p ping) sample {
	return sample{second: uint32(p.Second()), moment: uint32(p.Moment - piece.Start(p.Second())), value: int32(p.Actor)}
}

func pingOfSample(e *event.Event) ping {
	return ping{Actor: uint64(uint32(e.Value())), Moment: momentOf(e)}
}

// after reports whether s overrules other: it is later, or at the same time and higher.
func (s sample) after(other sample) bool {
	mine, theirs := uint64(s.second)<<32|uint64(s.moment), uint64(other.second)<<32|uint64(other.moment)
	return mine > theirs || mine == theirs && s.value > other.value
}

// recentSamples is the last sample of each of a key's latest seconds that have any, the latest first. As
// none is later than present+near, they answer for any second from present-near on. It fills a cache line.
type recentSamples struct {
	list [2*near + 1]sample
	_    [4]byte
}

// add reports whether a sample may be the last of its second.
func (r *recentSamples) add(s sample) bool {
	for i, known := range &r.list {
		switch {
		case s.second < known.second:
			continue
		case s.second > known.second:
			copy(r.list[i+1:], r.list[i:])
		case !s.after(known):
			return false
		}
		r.list[i] = s
		break
	}
	return true
}

// lastTable knows the last value of each signal's key. Nothing in it expires: a window has a last value only if it has a count.
// A slot that is used again has samples that are too old for any window, and so overrule none.
type lastTable struct {
	bySlot arena.Array[recentSamples]
	ahead  map[event.Second]map[Slot]sample // later than present+near
}

// add takes a sample of any age, and reports whether it may be the last of its second. Only those need be saved.
func (t *lastTable) add(slot Slot, s sample, present event.Second) bool {
	switch at := event.Second(s.second); {
	case at <= present-kept:
		return true
	case at <= present+near:
		t.bySlot.Grow(uint32(slot) + 1)
		return t.bySlot.At(uint32(slot)).add(s)
	}
	return t.addAhead(slot, s)
}

func (t *lastTable) addAhead(slot Slot, s sample) bool {
	at := event.Second(s.second)
	if t.ahead == nil {
		t.ahead = map[event.Second]map[Slot]sample{}
	}
	if t.ahead[at] == nil {
		t.ahead[at] = map[Slot]sample{}
	}
	if !s.after(t.ahead[at][slot]) {
		return false
	}
	t.ahead[at][slot] = s
	return true
}

func (t *lastTable) advance(present event.Second) {
	for at, samples := range t.ahead {
		if at <= present+near {
			delete(t.ahead, at)
			for slot, s := range samples {
				t.add(slot, s, present)
			}
		}
	}
}

// upTo returns a key's last value at the end of a second that memory reaches, if any window then has a count.
func (t *lastTable) upTo(slot Slot, last event.Second) int32 {
	if uint32(slot) < t.bySlot.Len() {
		for _, s := range &t.bySlot.At(uint32(slot)).list {
			if event.Second(s.second) <= last {
				return s.value
			}
		}
	}
	return 0
}

func (t *lastTable) bytes() int64 {
	const bytesInMap = 32
	total := t.bySlot.Bytes()
	for _, samples := range t.ahead {
		total += int64(len(samples)) * bytesInMap
	}
	return total
}

// takeSamples takes in the events that a round lists in lasts, once they have their slots.
func (l *live) takeSamples(b *round, events []event.Event) {
	lasts := &l.signals.lasts
	for batch := range slices.Chunk(b.lasts, runRows) {
		lasts.bySlot.Grow(uint32(len(l.cells.ids)))
		lines := b.lines[:len(batch)]
		for j, i := range batch {
			lines[j] = unsafe.Pointer(lasts.bySlot.At(uint32(b.slots[i])))
		}
		arena.Prefetch(lines)
		log := l.unsaved.reserve(piece.Pings, 2*len(batch))
		for _, i := range batch {
			if p := pingOfSample(&events[i]); lasts.add(b.slots[i], sampleOf(p), l.present) {
				log = appendPing(log, b.slots[i], p)
			}
		}
		l.unsaved.commit(piece.Pings, log)
	}
}
