package node

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// stallWatch times the writes and syncs of a file system's files. A disk that hangs gives no
// error, and a follower goes on applying what the others commit, so nothing else would show it.
type stallWatch struct {
	vfs.FS
	now func() time.Duration

	mu       sync.Mutex
	next     uint64
	begun    map[uint64]time.Duration // the calls under way
	lastSlow struct{ took, ended time.Duration }
	syncedAt time.Duration // when the last sync ended
	streak   slowStreak
}

// slowStreak is the syncs that have ended since the last quick one. A large file is slow to
// sync on any disk, so only a disk on which none is quick counts as slow.
type slowStreak struct{ began, ended, quickest time.Duration }

// slowSyncs returns the quickest of the latest syncs, if each was slow for timing.Fresh or more, and otherwise zero.
// A call that hangs counts once it is stuck.
func (w *stallWatch) slowSyncs() time.Duration {
	hung := w.stuck()
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.streak; s.ended-s.began >= timing.Fresh && w.now()-s.ended < timing.Gone {
		return s.quickest
	}
	return hung
}

// endSync is end for a sync.
func (w *stallWatch) endSync(call uint64) {
	defer w.end(call)
	w.mu.Lock()
	defer w.mu.Unlock()
	began, now := w.begun[call], w.now()
	w.syncedAt = now
	switch s := &w.streak; {
	case now-began < planner.SlowSync:
		*s = slowStreak{}
	case s.quickest == 0 || began-s.ended > timing.Gone:
		*s = slowStreak{began: began, ended: now, quickest: now - began}
	default:
		s.ended = now
		s.quickest = min(s.quickest, now-began)
	}
}

func watchStalls(disk vfs.FS, now func() time.Duration) *stallWatch {
	return &stallWatch{FS: disk, now: now, begun: map[uint64]time.Duration{}}
}

// stalled returns how long a call has taken, if that is over timing.SlowCall, and otherwise zero.
// While no other sync ends, it is the disk that hangs and not a large file, so timing.Fresh is enough.
// One that has ended counts for as long again, by when the next would show if it hangs too.
func (w *stallWatch) stalled() time.Duration { return w.longest(timing.Fresh) }

// stuck is stalled for those who take work from the node. It waits longer, since a shared disk can stall every node for seconds.
func (w *stallWatch) stuck() time.Duration { return w.longest(timing.Stuck) }

func (w *stallWatch) longest(withoutSync time.Duration) (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	if now-w.lastSlow.ended <= timing.SlowCall+timing.Report {
		longest = w.lastSlow.took
	}
	for _, begun := range w.begun {
		if now-begun > timing.SlowCall || now-max(begun, w.syncedAt) > withoutSync {
			longest = max(longest, now-begun)
		}
	}
	return longest
}

func (w *stallWatch) begin() (call uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next++
	w.begun[w.next] = w.now()
	return w.next
}

func (w *stallWatch) end(call uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := w.now(); now-w.begun[call] > timing.SlowCall {
		w.lastSlow.took, w.lastSlow.ended = now-w.begun[call], now
	}
	delete(w.begun, call)
}

func (w *stallWatch) Unwrap() vfs.FS { return w.FS }

func (w *stallWatch) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer w.end(w.begin())
	return w.wrap(w.FS.Create(name, category))
}

func (w *stallWatch) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return w.wrap(w.FS.OpenReadWrite(name, category, options...))
}

func (w *stallWatch) OpenDir(name string) (vfs.File, error) { return w.wrap(w.FS.OpenDir(name)) }

func (w *stallWatch) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, w}, nil
}

type watchedFile struct {
	vfs.File
	watch *stallWatch
}

func (f watchedFile) Write(p []byte) (int, error) {
	defer f.watch.end(f.watch.begin())
	return f.File.Write(p)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.watch.end(f.watch.begin())
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Sync() error {
	defer f.watch.endSync(f.watch.begin())
	return f.File.Sync()
}

func (f watchedFile) SyncData() error {
	defer f.watch.endSync(f.watch.begin())
	return f.File.SyncData()
}
