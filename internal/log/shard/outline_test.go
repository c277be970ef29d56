package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/replication"
)

// garbler flips a bit in every read that is no larger than a part.
type garbler struct {
	vfs.FS
	on *bool
}

type garbledFile struct {
	vfs.File
	on *bool
}

func (g garbler) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(name, options...)
	return garbledFile{file, g.on}, err
}

func (f garbledFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(p, at)
	for i := 0; *f.on && n > replication.PartBytes/2 && n <= replication.PartBytes && i < n; i += 37 {
		p[i] ^= 1
	}
	return n, err
}

// scatterResends has the cache hold no copy for long, and returns how many times over the east read its log from the disk.
func scatterResends(t *testing.T, garble bool) (times int) {
	const sources, each, resent = 4000, 4, 12
	w := newTwins(t, 1, func(w *twins) { w.tuning.CopiesBytes, w.tuning.Log.CacheBytes = 1<<10, 1<<10 })
	read, garbling := 0, false
	for _, n := range w.nodes[east] {
		w.kill(n)
		n.disk = readMeter{garbler{n.disk, &garbling}, &read}
		w.start(n)
	}
	w.settle()
	w.cut = true
	phone := func(s, from, to int) event.Span { return span(fmt.Sprint("phone-", s), s*each+from, s*each+to) }
	for seq := range each {
		var spans []event.Span
		for s := range sources {
			spans = append(spans, phone(s, seq, seq+1))
		}
		w.send(east, spans)
	}
	for s := range resent {
		w.send(west, []event.Span{phone(s*sources/resent, 0, each)})
	}
	w.Run(3 * time.Second) // until they are not among the latest entries, which stay in memory
	logBytes, _, _ := w.leader(east).log.Bytes(0)
	read, garbling, w.cut = 0, garble, false
	w.settle()
	times = read / int(logBytes)
	w.wantEachOnce(sources * each)
	return times
}

func TestScatteredResendsReadOnlyTheirPartsOfTheLog(t *testing.T) {
	t.Parallel()
	if times := scatterResends(t, false); times > 5 { // to ship it, twice to compare, to outline it, and the parts
		t.Errorf("the east read its log %d times", times)
	}
}

func TestADamagedPartIsNotTakenForACopy(t *testing.T) {
	t.Parallel()
	scatterResends(t, true)
}
