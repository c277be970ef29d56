package budget

// Escrow keeps room in a store for events of the twin's that have yet to be merged.
//
// Both regions hold all events in the end, but in a cut each lets clients in by itself. So a region takes the twin to grow
// as much as it does, and each spends half of what was free. A load that doesn't grow needs no more room, even if it all moves here.
// The zero Escrow has yet to measure anything.
type Escrow struct {
	Level int64 // what the store held when the regions were last level; zero if that is unknown

	twins    int64 // the least that the twin's events have taken since
	measured bool
}

// Kept takes a measure of the store, and of the part that the twin's events take, and returns how much room to keep.
func (e *Escrow) Kept(used, twins int64, level bool) int64 {
	if level || e.Level == 0 {
		e.Level = max(used, 1)
	}
	if level || !e.measured || twins < e.twins {
		e.twins = twins
		e.measured = true
	}
	merged := twins - e.twins
	grown := used - merged - e.Level
	return max(grown-merged, 0)
}

// The merge can fill the room for windows, since it refuses nobody. Clients that hold little must go on even then, so the
// store may be overdrawn by one part in overdraftParts. One such client gets under a hundredth of the store.
const overdraftParts, overdraftDivisor = 16, 16

// Overdraft returns the least free room by which clients are let into windows that have this much.
func (r Room) Overdraft() int64 {
	return (r.Free + (r.Used+r.Free)/overdraftParts) / overdraftDivisor
}
