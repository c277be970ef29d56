package admission

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"
)

// Fair orders the clients that wait for something by how much of it they have had
// lately, least first. That is max-min fairness: whoever asks for less than an equal
// share gets it at once, and the others split the rest. B is a client's backlog.
//
// "Lately" is measured in work, not in time, so that a stall doesn't make a flooder
// look modest. Fair has no lock and no clock, and is deterministic. The zero value is ready.
type Fair[B any] struct {
	shares      map[Client]*Share[B]
	waiting     byUse[B]
	total, most int64 // the sum and the greatest of every Share.used
}

// Share is one client's standing in a Fair.
type Share[B any] struct {
	Client  Client
	Backlog B

	used  int64
	place int // in Fair.waiting, or -1
}

func (f *Fair[B]) share(c Client) *Share[B] {
	s := f.shares[c]
	if s == nil {
		if f.shares == nil {
			f.shares = map[Client]*Share[B]{}
		}
		s = &Share[B]{Client: c, place: -1}
		f.shares[c] = s
	}
	return s
}

// Wait puts a client among those waiting, unless it is, and returns its share.
func (f *Fair[B]) Wait(c Client) *Share[B] {
	s := f.share(c)
	if s.place < 0 {
		heap.Push(&f.waiting, s)
	}
	return s
}

// Done takes a client whose backlog is empty from among those waiting.
func (f *Fair[B]) Done(s *Share[B]) {
	heap.Remove(&f.waiting, s.place)
	if s.used == 0 {
		delete(f.shares, s.Client)
	}
}

// Next returns the waiting client that is due, or nil.
func (f *Fair[B]) Next() *Share[B] {
	if len(f.waiting) == 0 {
		return nil
	}
	return f.waiting[0]
}

// Waiting yields every waiting client. The loop must not change who waits.
func (f *Fair[B]) Waiting() iter.Seq[*Share[B]] { return slices.Values(f.waiting) }

// Charge counts work done for a client. Whenever all that is remembered exceeds memory, half is forgotten.
func (f *Fair[B]) Charge(c Client, cost, memory int64) {
	if cost <= 0 {
		return
	}
	s := f.share(c)
	s.used += cost
	f.total, f.most = f.total+cost, max(f.most, s.used)
	if s.place >= 0 {
		heap.Fix(&f.waiting, s.place)
	}
	for f.total > memory {
		f.halve()
	}
}

func (f *Fair[B]) halve() {
	f.total, f.most = 0, f.most/2
	for c, s := range f.shares {
		if s.used /= 2; s.used == 0 && s.place < 0 {
			delete(f.shares, c)
		}
		f.total += s.used
	}
	heap.Init(&f.waiting) // rounding makes ties
}

// CountBeside returns how many clients other than c are waiting, or have been served lately.
func (f *Fair[B]) CountBeside(c Client) int {
	if f.shares[c] != nil {
		return len(f.shares) - 1
	}
	return len(f.shares)
}

// BacklogOf returns what a client waits for.
func (f *Fair[B]) BacklogOf(c Client) (backlog B) {
	if s := f.shares[c]; s != nil {
		backlog = s.Backlog
	}
	return backlog
}

// Part returns the fraction of the work done lately that was for c.
func (f *Fair[B]) Part(c Client) float64 {
	if s := f.shares[c]; s != nil && s.used > 0 {
		return float64(s.used) / float64(f.total)
	}
	return 0
}

// Modest reports whether some other client has lately had clearly more than c.
func (f *Fair[B]) Modest(c Client) bool {
	var used int64
	if s := f.shares[c]; s != nil {
		used = s.used
	}
	return used < f.most*3/4
}

// Outbid reports whether c, with all that it waits for, would have had clearly less than another client with its own.
func (f *Fair[B]) Outbid(c Client, by *Share[B], size func(B) int) bool {
	s := f.shares[c]
	return by != nil && s != nil && s.used+int64(size(s.Backlog)) < (by.used+int64(size(by.Backlog)))*3/4
}

// byUse implements heap.Interface.
type byUse[B any] []*Share[B]

func (h byUse[B]) Len() int { return len(h) }

func (h byUse[B]) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].used, h[j].used), cmp.Compare(h[i].Client, h[j].Client)) < 0
}

func (h byUse[B]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *byUse[B]) Push(x any) {
	s := x.(*Share[B])
	s.place, *h = len(*h), append(*h, s)
}

func (h *byUse[B]) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	s.place, (*h)[last], *h = -1, nil, (*h)[:last]
	return s
}
