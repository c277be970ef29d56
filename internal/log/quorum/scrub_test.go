package quorum

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spoil flips a bit wherever a replica's log has some text.
func (w *trio) spoil(d *diary, text string) {
	names, _ := d.disk.List("/log/0")
	found := false
	for _, name := range names {
		file, _ := d.disk.OpenReadWrite("/log/0/"+name, "")
		data, _ := io.ReadAll(file)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			file.WriteAt([]byte{data[at] ^ 1}, int64(at))
			file.Sync()
			found = true
		}
		file.Close()
	}
	if !found {
		w.t.Fatalf("%s doesn't have %q", d.name, text)
	}
}

func (w *trio) writeSeveral() []string {
	entries := []string{"first"}
	for i := range 8 {
		entries = append(entries, fmt.Sprint("entry ", i))
		w.write(entries[i+1])
	}
	w.wantEverywhere(entries...)
	return entries
}

func TestDamageIsMendedBeforeTheNextDiskIsLost(t *testing.T) {
	eachSeed(t, func(w *trio) {
		entries := w.writeSeveral()
		w.cutPower(w.c)
		for _, d := range []*diary{w.a, w.b} {
			w.Run(5 * time.Second)
			w.spoil(d, "entry 3")
			if w.Run(30 * time.Second); d.Status().Damaged || d.Status().Unread > 15*time.Second || w.leader() == nil {
				w.t.Fatalf("half a minute after the damage: %+v", d.Status())
			}
		}
		w.cutPower(w.a, w.b)
		w.c.disk = vfs.NewCrashableMem()
		w.start(w.a, w.b, w.c)
		w.wantEverywhere(entries...)
	})
}

func TestDamageThatNobodyCanMendIsReportedAndStopsNothing(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.writeSeveral()
		w.cutPower(w.c)
		w.Run(5 * time.Second)
		w.spoil(w.a, "entry 3")
		w.spoil(w.b, "entry 3")
		if w.Run(time.Minute); !w.a.Status().Damaged || !w.b.Status().Damaged {
			w.t.Fatal("the damage is not reported")
		}
		w.write("after")
	})
}

func (w *trio) spoilSnapshots(diaries ...*diary) {
	w.writeSeveral()
	for _, d := range diaries {
		d.Trim(d.TrimPoint(), func(to io.Writer) error {
			_, err := io.WriteString(to, "the state")
			return err
		}, func() {})
	}
	w.Run(time.Second)
	for _, d := range diaries {
		w.spoil(d, "the state")
	}
}

func TestNoReplicaStopsForARefillFromSnapshotsThatAreDamagedToo(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.spoilSnapshots(w.a, w.b)
		if w.Run(time.Minute); w.a.stopped() || w.b.stopped() || !w.a.Status().Damaged {
			w.t.Fatal("one has stopped, or reports no damage")
		}
	})
}

func TestAReplicaWithADamagedSnapshotStopsToBeRefilled(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.spoilSnapshots(w.a)
		if !w.RunUntil(30*time.Second, w.a.stopped) {
			w.t.Fatal("it goes on")
		}
	})
}

func TestLogsThatAreDamagedAtDifferentEntriesLoseNone(t *testing.T) {
	for _, damage := range [][2]string{{"entry 1", "entry 4"}, {"entry 2", "entry 3"}, {"entry 1,entry 5", "entry 3,entry 6"}, {"TSWAL", "entry 0"}} {
		eachSeed(t, func(w *trio) {
			entries := w.writeSeveral()
			w.cutPower(w.a, w.b, w.c)
			for i, d := range []*diary{w.a, w.b} {
				for text := range strings.SplitSeq(damage[i], ",") {
					w.spoil(d, text)
				}
			}
			w.c.disk = vfs.NewCrashableMem()
			w.start(w.a, w.b, w.c)
			w.wantEverywhere(entries...)
			w.write("after")
			if w.Run(time.Second); w.a.Status().Damaged || w.b.Status().Damaged {
				w.t.Fatal("a replica is still called damaged")
			}
		})
	}
}
