package quorum

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// crash stops replicas, and keeps their marks and all that they have written.
func (w *trio) crash(diaries ...*diary) {
	for _, d := range diaries {
		w.Kill(actor.Addr{Node: d.name})
		d.Group = nil
	}
}

func (w *trio) wantNoLeader() {
	w.t.Helper()
	w.Run(2 * time.Second) // for one that is left alone to notice
	if w.RunUntil(time.Minute, func() bool { return w.leader() != nil }) {
		w.t.Fatalf("%s leads", w.leader().name)
	}
}

func TestMostVotersGoOnWithoutTheThirdAfterACrash(t *testing.T) {
	for name, script := range map[string]func(*trio){
		"two crash and one returns":  func(w *trio) { w.crash(w.a, w.b); w.start(w.b) },
		"three crash and two return": func(w *trio) { w.crash(w.a, w.b, w.c); w.start(w.b, w.c) },
		"an hour later":              func(w *trio) { w.crash(w.a, w.b, w.c); w.Run(time.Hour); w.start(w.b, w.c) },
		"one crashes again and again": func(w *trio) {
			w.crash(w.a, w.c)
			for range 10 {
				w.crash(w.b)
				w.start(w.b)
				w.Run(time.Second)
			}
			w.start(w.c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(w *trio) {
				w.Run(time.Second)
				w.write("acknowledged")
				script(w)
				w.Run(3 * time.Second)
				if w.leader() == nil {
					w.t.Fatalf("no leader: %+v, %+v", w.b.Status(), w.c.Status())
				}
				w.write("after")
				w.start(w.a)
				w.wantEverywhere("first", "acknowledged", "after")
			})
		})
	}
}

func TestMarksCountOnceTheRostersAreTrimmedAway(t *testing.T) {
	w := newTrio(t, 1)
	w.Run(time.Second)
	life := w.leader().Life()
	for _, d := range w.running() {
		if !d.Trim(d.TrimPoint(), func(io.Writer) error { return nil }, func() {}) {
			t.Fatal("not trimmed")
		}
	}
	w.Run(time.Second)
	w.crash(w.a, w.b, w.c)
	w.start(w.b, w.c)
	if w.write("after"); w.leader().Life() != life {
		t.Fatalf("the life was %v, and is %v", life, w.leader().Life())
	}
}

// Only a and b have the last entry, and a stays down.
func TestAMarkProvesNoDiskButTheLatest(t *testing.T) {
	for name, spoil := range map[string]func(w *trio, old *vfs.MemFS){
		"an old copy":   func(w *trio, old *vfs.MemFS) { w.b.disk = old },
		"an empty disk": func(w *trio, _ *vfs.MemFS) { w.b.disk = vfs.NewCrashableMem() },
		"a lost segment": func(w *trio, _ *vfs.MemFS) {
			names, _ := w.b.disk.List("/log/0")
			w.b.disk.Remove("/log/0/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })))
		},
		"a torn mark": func(w *trio, _ *vfs.MemFS) { w.b.mark[MarkBytes-1]++ },
		"an old copy that is started twice": func(w *trio, old *vfs.MemFS) {
			w.b.disk = old
			w.start(w.b)
			w.Run(time.Second)
			w.crash(w.b)
		},
		"its own disk, after it has run on another": func(w *trio, old *vfs.MemFS) {
			own := w.b.disk
			w.b.disk = old
			w.start(w.b)
			w.crash(w.b)
			w.b.disk = own
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(w *trio) {
				w.Run(time.Second)
				w.crash(w.c)
				w.write("second")
				old := w.b.synced()
				w.write("acknowledged")
				w.crash(w.a, w.b)
				spoil(w, old)
				w.start(w.b, w.c)
				w.wantNoLeader()
				w.start(w.a)
				w.wantEverywhere("first", "second", "acknowledged")
			})
		})
	}
}

func BenchmarkMark(b *testing.B) {
	g := newTrio(b, 1).a.Group
	for b.Loop() {
		g.host.writeMark(g.currentMark())
	}
}
