package shard

import (
	"strings"
	"testing"
	"time"
)

func TestDamagedSnapshotsAreWrittenAgainFromMemory(t *testing.T) {
	for _, cut := range []bool{false, true} {
		w := shelved(t)
		w.cut = cut
		w.Run(10 * time.Second)
		var before []*replica
		for _, n := range w.nodes[east] {
			file, _ := n.disk.OpenReadWrite("/log/0/snapshot", "")
			file.WriteAt([]byte("damage"), 150)
			before = append(before, n.replica)
		}
		w.Run(30 * time.Second)
		for i, n := range w.nodes[east] {
			if n.replica != before[i] {
				t.Fatalf("%v has stopped", n.addr)
			}
			if _, _, err := n.log.Snapshot(); err != nil {
				t.Fatal(err)
			}
		}
		w.cut = false
		w.restart(east)
		w.wantPartsJudgedRightly(east)
	}
}

// NEW6-3. The files are damaged together, and whichever is found first, nothing looks sound until the last is mended.
func TestADiskIsSuspectUntilEveryDamagedFileIsMended(t *testing.T) {
	t.Parallel()
	for _, damaged := range [][]string{{"snapshot", ".wal"}, {"snapshot", ".digests"}, {".wal", ".digests"}, {".digests"}} {
		w := shelved(t)
		w.awaitDigests()
		n := w.nodes[east][0]
		files, _ := n.disk.List("/log/0")
		for _, suffix := range damaged {
			for _, name := range files {
				if strings.HasSuffix(name, suffix) {
					file, _ := n.disk.OpenReadWrite("/log/0/"+name, "")
					file.WriteAt([]byte("damage"), 100)
				}
			}
		}
		alarmed := func() bool {
			return n.Scrubs.Suspect() || len(n.Status().DamagedOn) > 0 || n.Status().LackingDigestBytes > 0 || n.Status().Role == "joining"
		}
		w.await("the first finding", 15*time.Second, alarmed)
		w.await("the mending", 5*time.Minute, func() bool { return !alarmed() })
		if w.RunUntil(30*time.Second, alarmed) {
			t.Errorf("with damage to %q, more was found after the disk had looked sound", damaged)
		}
	}
}
