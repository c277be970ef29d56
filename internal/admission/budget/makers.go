package budget

import (
	"maps"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
)

// Only an event for a new cell can be refused, so a cell counts against its maker for as long as it stays, whoever keeps it alive.
// Otherwise a maker's charges would lapse while another client kept its cells, and it would get a new share every CellLife.

// Made returns how many of the cells in memory a client has made, of so many that the ranges have measured.
func (s *Survey) Made(client admission.Client, measured int64) int64 {
	cells := &s.samples[inMemory]
	made := int64(cells.made[client])
	if made == 0 {
		return 0
	}
	return min(measured*made/int64(len(cells.used)), made<<cells.level)
}

// LargestMaker returns the client for which Made is highest.
func (s *Survey) LargestMaker() (largest admission.Client) {
	most := 0
	for client, made := range s.samples[inMemory].made {
		if client != Others && (made > most || made == most && client < largest) {
			largest = client
			most = made
		}
	}
	return largest
}

// ExpireCells forgets the makers of cells that have left memory, even if no event comes.
func (s *Survey) ExpireCells(now event.Millis) { s.samples[inMemory].expire(now) }

// Makers returns a copy of the sample of the cells in memory, which must outlast a leader.
func (s *Survey) Makers() (cells map[uint64]Sampled, level uint32) {
	return maps.Clone(s.samples[inMemory].used), s.samples[inMemory].level
}

// RecallMakers adds what Makers has returned, where that is later than what s knows.
func (s *Survey) RecallMakers(cells map[uint64]Sampled, level uint32, now event.Millis) {
	sample := &s.samples[inMemory]
	for cell, theirs := range cells {
		if theirs.Last > sample.used[cell].Last {
			sample.put(cell, theirs)
		}
	}
	sample.level = min(max(sample.level, level), 63)
	sample.sweep(now)
}
