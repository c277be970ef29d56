package route

import "time"

// ReadGap returns how long single reads wait for company on their way to a region of so many nodes.
//
// Every client calls every node once in a gap, and a large region has many clients, so with one
// gap for all sizes a node's calls would grow with the region. Each gap is a multiple of the shorter
// ones, so that all calls still reach a node together.
func ReadGap(nodes int) time.Duration {
	switch {
	case nodes >= 100:
		return 20 * time.Millisecond
	case nodes >= 32:
		return 10 * time.Millisecond
	}
	return 5 * time.Millisecond
}
