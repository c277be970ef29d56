package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestADiskThatHangsShowsUntilItHasKeptUpForAWhile(t *testing.T) {
	var now, during time.Duration
	var watch *stallWatch
	hang := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync {
			now += 25 * time.Second
			during = watch.stalled()
		}
		return nil
	})
	watch = watchStalls(errorfs.Wrap(vfs.NewMem(), hang), func() time.Duration { return now })
	f, err := watch.Create("segment", vfs.WriteCategoryUnspecified)
	if err != nil || watch.stalled() != 0 {
		t.Fatal(err, watch.stalled())
	}
	if err := f.Sync(); err != nil || during != 25*time.Second {
		t.Fatalf("%v, with a stall of %v", err, during)
	}
	if now += 10 * time.Second; watch.stalled() == 0 {
		t.Error("it was forgotten before the next could show")
	}
	if now += 10 * time.Second; watch.stalled() != 0 {
		t.Error("it still shows")
	}
}

func TestADiskIsSlowOnlyWhileNoSyncIsQuick(t *testing.T) {
	var now, takes time.Duration
	delay := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync {
			now += takes
		}
		return nil
	})
	watch := watchStalls(errorfs.Wrap(vfs.NewMem(), delay), func() time.Duration { return now })
	f, err := watch.Create("segment", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	const quick = time.Millisecond
	for i, step := range []struct{ takes, want time.Duration }{
		{time.Second, 0}, {quick, 0}, {time.Second, 0}, {time.Second, time.Second}, {3 * time.Second, time.Second}, {quick, 0}, {3 * time.Second, 3 * time.Second},
	} {
		takes = step.takes
		if err := f.Sync(); err != nil || watch.slowSyncs() != step.want {
			t.Fatalf("after sync %d: %v, not %v (%v)", i, watch.slowSyncs(), step.want, err)
		}
	}
	if now += time.Minute; watch.slowSyncs() != 0 {
		t.Error("a disk that has long been idle is still slow")
	}
}

func TestADiskOnWhichNoSyncEndsShowsSooner(t *testing.T) {
	var now time.Duration
	watch := watchStalls(nil, func() time.Duration { return now })
	watch.begin()
	if now += 6 * time.Second; watch.stalled() != now {
		t.Errorf("it has hung for %v, not %v", now, watch.stalled())
	}
	if watch.endSync(watch.begin()); watch.stalled() != 0 {
		t.Error("one slow file was taken for the disk")
	}
}

func TestADiskThatHangsShowsWithinAFailover(t *testing.T) {
	var now time.Duration
	watch := watchStalls(nil, func() time.Duration { return now })
	watch.begin()
	if now += 4 * time.Second; watch.stalled() == 0 {
		t.Errorf("a hang of %v doesn't show", now)
	}
	if watch.stuck() != 0 {
		t.Error("so short a hang takes the node out of service")
	}
	if now += 2 * time.Second; watch.stuck() != now {
		t.Errorf("a hang of %v leaves the node in service", now)
	}
}
