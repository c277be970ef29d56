// Package budget divides among clients the stores that their events make grow.
//
// There is one rule, the dynamic threshold of Choudhury and Hahne for a switch's
// shared buffer: a client may add to a store while it holds less than alpha times
// what is still free. So the largest holder is refused first, no number of clients
// can fill the store, and what is left is room for those that hold little.
package budget

import "math"

// Store is something that events take room in.
type Store int

// The stores. Entries of the log have these numbers in them.
const (
	Identities  Store = iota // bytes of one shard's dedupe table
	Cells                    // cells that the region has in memory
	Windows                  // bytes of one copy of all the region's windows
	Disk                     // bytes of a log leader's disk
	Checkpoints              // bytes of one copy of all the region's checkpoints

	// These accounts have no room of their own. They are parts of the stores, and leave them at other times: see Amounts.In.
	Totals  // cells that were ever seen
	Unsaved // bytes of the windows that the next checkpoint frees

	Digests // bytes of one shard's digests of events, which are on its disk: see MayKeepDigests
	Early   // bytes of the windows that events take until their time has come; the first of EarlyAccounts

	Accounts = int(Early) + EarlyAccounts
	Stores   = int(Totals)
)

// EarlyAccounts is how many accounts early events have. The first one's charges last for --max-ahead, and each next one's half as long.
const EarlyAccounts = 8

func (s Store) String() string {
	return [Stores]string{"identities", "cells", "windows", "disk", "checkpoints"}[s]
}

// alpha is a half for what a cut can double: a client alone gets a third, and if it takes that in
// both regions, the merge still leaves a third for others. Windows are most of a node's memory, so
// one client must be able to use most of them, and there an Escrow keeps room for the merge, as it does for cells.
// Checkpoints are likewise most of a disk, but they must leave more: the logs and the waste in packs are on it too.
var alpha = [Stores]float64{Identities: 0.5, Cells: 2, Windows: 2, Disk: 0.5, Checkpoints: 1.5}

// Allowance returns what a client would hold when it was refused, if nobody else added anything.
func (s Store) Allowance(r Room, held int64) int64 {
	return max(0, int64(float64(held+r.Free)*alpha[s]/(1+alpha[s])))
}

// MayKeepDigests reports whether a client with so many bytes of them on a disk may add more. They stay for as long
// as identities and can be most of the disk, so they have a larger share than the log: four fifths, for a client alone.
func MayKeepDigests(disk Room, held int64) bool { return held/4 < disk.Free }

// Amounts has a number for each account.
type Amounts [Accounts]int64

// In returns how much of a store they make up.
func (a Amounts) In(s Store) int64 {
	switch s {
	case Windows:
		bytes := a[Windows] + a[Unsaved] + a[Cells]*CellBytes + a[Totals]*totalsInMemory
		for _, early := range a[Early:] {
			bytes += early
		}
		return bytes
	case Checkpoints:
		return a[Checkpoints] + a[Totals]*totalsOnDisk
	}
	return a[s]
}

// Add adds b to a.
func (a *Amounts) Add(b Amounts) {
	for account, amount := range b {
		a[account] += amount
	}
}

// Room is how full a store is. Free is negative in one that is over its limit.
type Room struct{ Used, Free int64 }

// Unlimited is the room of a store of which nothing is known.
var Unlimited = Room{Free: math.MaxInt64 / 4}

const (
	// CellBytes is a cell's sums, totals and price, and their copies while a checkpoint is made.
	CellBytes = 512
	// What a cell that was ever seen keeps for good, in bytes.
	totalsInMemory, totalsOnDisk = 2, 12
)

// Memory is what a node has. The zero Memory sets no limits.
type Memory struct {
	Limit     int64 // the most that the process may ever hold
	Available int64 // what it could still get, if other programs share the machine
}

const (
	// processBytes is what a node takes for its buffers and caches under load.
	processBytes = 512 << 20
	// maxIdentityBytes holds on any machine: a snapshot copies the whole table, and a restart reads it.
	maxIdentityBytes = 2 << 30
)

// IdentityLimit returns how large one dedupe table may be, on a node with that many. They share an eighth of the memory.
func (m Memory) IdentityLimit(tables int) int64 {
	return min(m.Limit/8/int64(max(tables, 1)), maxIdentityBytes)
}

// ForIdentities returns the room of one such table.
func (m Memory) ForIdentities(bytes int64, tables int) Room {
	return m.room(bytes, m.IdentityLimit(tables), 1)
}

// ForCells returns a node's room for cells, which may take a quarter of its memory.
func (m Memory) ForCells(cells int64) Room { return m.room(cells, m.Limit/4/CellBytes, CellBytes) }

// ForCellSets returns the room for a whole region's cells in a log leader's CellSets, which only a very large region fills first.
func (m Memory) ForCellSets(cells int64) Room {
	return m.room(cells, m.Limit/16/CellSetBytes, CellSetBytes)
}

// ForWindows returns a node's room for windows, their cells included: three quarters of what the process itself leaves.
// A machine that has no memory left grants no overdraft: see Room.Overdraft.
func (m Memory) ForWindows(bytes int64) Room {
	room := m.room(bytes, max(m.Limit-processBytes, m.Limit/2)/4*3, 1)
	if m.Available < 0 {
		room.Free -= bytes / overdraftParts
	}
	return room
}

func (m Memory) room(used, limit, unitBytes int64) Room {
	if m.Limit == 0 {
		return Room{used, Unlimited.Free}
	}
	return Room{used, min(limit-used, m.Available/unitBytes)}
}
