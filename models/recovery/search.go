// Package recovery is a model of how a log comes back: restart marks, lives and their admission, the strides of zone terms,
// the witness, and the operator's resume, takeover, abandon and rebuild. It shares no code with the product.
//
// state.go has what is stored, election.go and steps.go what can happen, and judge.go what must hold.
// ../README.md gives the bounds, the assumptions and what is left out.
package recovery

import (
	"fmt"
	"hash/maphash"
	"slices"
	"unsafe"
)

// Bounds limit one search.
type Bounds struct {
	Logs    int // in each region: 1 or 2
	Witness bool
	Commits uint8 // entries with a commit time, each with an event or without
	Copies  uint8 // second sets of disks: a backup, or a replica that has fallen behind
	Stops   uint8 // of one log; a start beside a running set of disks counts as one
	Moves   uint8 // handovers, takeovers of either kind, and rebuilds
}

func (b Bounds) String() string {
	return fmt.Sprintf("logs=%d witness=%t commits=%d copies=%d stops=%d moves=%d", b.Logs, b.Witness, b.Commits, b.Copies, b.Stops, b.Moves)
}

// Result is what a search found.
type Result struct {
	States    int
	Violation string   // empty if the model holds
	Trace     []string // a shortest way to the violation
	Reached   map[string]bool
}

// A search explores one variant of the model.
type search struct {
	Bounds
	flaw      string // the safeguard or assumption that is taken out, if any
	elections [2][]election
	reached   map[string]bool
	violation string
}

// fail records the first violation.
func (s *search) fail(violation string) {
	if s.violation == "" {
		s.violation = violation
	}
}

// reach records that something useful has happened. Rules that refused everything would be safe too.
func (s *search) reach(goal string, happened bool) {
	if happened {
		s.reached[goal] = true
	}
}

// An edge is how the search first came to a state.
type edge struct {
	parent int32
	who    place
	what   string
}

// Search visits every state within the bounds, breadth first, and stops at the first violation.
// States are told apart by a 64-bit hash, so the chance of missing one of ten million is under one in 100,000.
func Search(bounds Bounds, flaw string) Result {
	s := &search{Bounds: bounds, flaw: flaw, reached: map[string]bool{}}
	s.elections = [2][]election{s.outcomes(false), s.outcomes(true)}

	seed := maphash.MakeSeed()
	seen := map[uint64]struct{}{}
	edges := []edge{{}}
	frontier := []world{founded(bounds.Logs)}
	for parent := int32(0); len(frontier) > 0; {
		var next []world
		for i := range frontier {
			for after, e := range s.successors(&frontier[i]) {
				e.parent = parent
				if s.judge(after); s.violation != "" {
					return Result{len(edges), s.violation, trace(edges, e), s.reached}
				}
				// A world is all bytes, so it has no padding, and hashing it whole is much quicker than by field.
				key := maphash.Bytes(seed, unsafe.Slice((*byte)(unsafe.Pointer(after)), unsafe.Sizeof(*after)))
				if _, known := seen[key]; !known {
					seen[key] = struct{}{}
					edges = append(edges, e)
					next = append(next, *after)
				}
			}
			parent++
		}
		frontier = next
	}
	return Result{States: len(edges), Reached: s.reached}
}

func trace(edges []edge, last edge) (steps []string) {
	for e := last; e.what != ""; e = edges[e.parent] {
		steps = append(steps, fmt.Sprint(e.who, " ", e.what))
	}
	slices.Reverse(steps)
	return steps
}
