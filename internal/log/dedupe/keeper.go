package dedupe

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	scrubBytes = 1 << 20          // are read again in each call of Tend, in whole files
	scrubEvery = 10 * time.Second // at most, a pass begins
)

// Keeper makes a replica's Shelf hold what its Table needs: it saves new annexes, deletes those that have expired,
// reads the rest again and again, and fetches those that are missing (fetch.go). It is used by the replica's actor.
type Keeper struct {
	// Hurry lifts the limit on what is fetched from the twin, while a rebuild waits for that.
	Hurry bool

	env   actor.Env
	shelf *Shelf

	busy      bool
	restUntil time.Duration // after an error
	unread    []*annex      // what is left of this pass
	passing   bool          // a pass has begun, and its end is yet to be reported
	nextPass  time.Duration
	lacking   []*block // oldest first
	fetcher
}

// NewKeeper returns the Keeper of a Shelf.
func NewKeeper(env actor.Env, shelf *Shelf) *Keeper {
	return &Keeper{env: env, shelf: shelf, fetcher: fetcher{helped: map[actor.Addr]bool{}}}
}

// LackingBytes returns the size of the digests that are yet to be fetched.
func (k *Keeper) LackingBytes() (size uint64) {
	for _, b := range k.lacking {
		size += uint64(b.annex.size)
	}
	return size
}

// Empty reports whether no file is left.
func (k *Keeper) Empty() bool { return !k.busy && len(k.shelf.list()) == 0 }

// Tend is called a few times a second. The table's records are committed up to a stamp, and peers are the replicas to fetch from, the nearest first.
func (k *Keeper) Tend(t *Table, committed event.Millis, peers []actor.Addr) {
	files := k.shelf.list()
	spare := maps.Clone(files)
	var stored []*annex
	k.lacking = nil
	for _, b := range slices.Concat(t.spared.blocks, t.archive.blocks) {
		if b.annex == nil {
			continue
		}
		if delete(spare, b.annex.name); files[b.annex.name] {
			stored = append(stored, b.annex)
		} else if b.annex.held.Load() == nil && !k.shelf.has(b.annex.name) {
			k.lacking = append(k.lacking, b)
		}
	}
	k.table, k.peers = t, peers
	k.fetch()
	if k.busy || k.env.Uptime() < k.restUntil {
		return
	}
	if len(spare) > 0 {
		k.unread = slices.DeleteFunc(k.unread, func(a *annex) bool { return spare[a.name] })
	}
	if len(k.unread) == 0 {
		k.turnPass(stored)
	}
	unsaved := slices.DeleteFunc(slices.Clone(t.unsaved), func(b *block) bool { return b.newest > committed || b.annex.held.Load() == nil })
	k.work(slices.SortedFunc(maps.Keys(spare), func(a, b annexName) int { return bytes.Compare(a[:], b[:]) }), unsaved)
}

// turnPass ends the pass that has read its last file, and begins the next if that is due.
func (k *Keeper) turnPass(stored []*annex) {
	passes := k.shelf.passes
	if k.passing {
		passes.End()
	}
	if k.passing = k.env.Uptime() >= k.nextPass || passes.Suspects(); k.passing {
		passes.Begin()
		k.unread, k.nextPass = stored, k.env.Uptime()+scrubEvery
	}
}

func (k *Keeper) work(spare []annexName, unsaved []*block) {
	var scrubbed []*annex
	limit := scrubBytes
	if k.shelf.passes.Suspects() {
		limit *= scrub.Haste
	}
	for size := 0; size < limit && len(k.unread) > 0; k.unread = k.unread[1:] {
		scrubbed, size = append(scrubbed, k.unread[0]), size+max(k.unread[0].size, scrubBytes/2)
	}
	if len(spare)+len(unsaved)+len(scrubbed) == 0 {
		return
	}
	var failed error
	k.busy = true
	k.env.Go(func() {
		k.shelf.remove(spare)
		failed = k.shelf.save(unsaved)
		for _, a := range scrubbed {
			if _, err := k.shelf.read(a, 0, a.size, durable.PastCache{}); err != nil && err != ErrLacking {
				failed = err
			}
		}
	}, func() {
		if k.busy = false; failed != nil {
			k.env.Logger().Warn("could not save or read the digests of some events", "error", failed)
			k.passing = false // a file may not have been read
			k.restUntil = k.env.Uptime() + timing.Report
		}
	})
}
