package event

import "github.com/twinsurge/twinsurge/internal/event/vector"

// hashVectors is rangesOf for the first cells, and returns how many those were.
func hashVectors(dst []Range, cells []uint64, p Partitioner) int {
	groups := min(len(dst), len(cells)) / 8
	if !vector.AVX512 || groups == 0 {
		return 0
	}
	keep, set := p.masks()
	hashGroups((*uint32)(&dst[0]), &cells[0], groups, uint64(p.Ranges), uint64(keep), uint64(set))
	return 8 * groups
}
