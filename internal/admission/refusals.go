package admission

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// maxRefused bounds what an operator is shown, and so the series of a metric.
const maxRefused = 16

// Refusals counts who was refused for want of what. Since the client that has the
// most of a resource is refused first, that is also who is using it up.
type Refusals struct {
	mu     sync.Mutex
	recent map[shortage]*Refused
}

type shortage struct {
	client   Client
	resource string
}

// Refused is one client's refusals for one resource.
type Refused struct {
	Client   Client
	Resource string
	Count    uint64
	Last     time.Time
}

// Count records a refusal, unless it names no resource. A newcomer to a full list
// replaces the client that was refused least, so a flooder stays on it.
func (r *Refusals) Count(c Client, resource string, now time.Time) {
	if resource == "" {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	key := shortage{c, resource}
	if r.recent[key] == nil {
		if r.recent == nil {
			r.recent = map[shortage]*Refused{}
		}
		if all := r.list(now); len(all) == maxRefused {
			least := all[len(all)-1]
			delete(r.recent, shortage{least.Client, least.Resource})
		}
		r.recent[key] = &Refused{Client: c, Resource: resource}
	}
	r.recent[key].Count++
	r.recent[key].Last = now
}

// List returns those refused lately, the most refused first.
func (r *Refusals) List(now time.Time) []Refused {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.list(now)
}

func (r *Refusals) list(now time.Time) (all []Refused) {
	maps.DeleteFunc(r.recent, func(_ shortage, e *Refused) bool { return now.Sub(e.Last) > timing.Lately })
	for _, e := range r.recent {
		all = append(all, *e)
	}
	slices.SortFunc(all, func(a, b Refused) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Client, b.Client), cmp.Compare(a.Resource, b.Resource))
	})
	return all
}
