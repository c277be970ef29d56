package shard

import (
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
