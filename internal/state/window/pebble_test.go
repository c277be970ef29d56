//go:build linux

package window_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// A trial of where past seconds should live. Every store gets the same combined,
// packed records, so only the storing is compared:
//
//	go test ./internal/state/window -run - -bench PastSeconds -benchtime 1x -scale 0.1 -fill 0
const (
	keptRounds, windowRounds = 124, 60 // of 15 s
	trialRounds              = 160
)

type pastStore interface {
	write(round int, pieces *[benchRanges]trialPiece)
	expire(round int, pieces *[benchRanges]trialPiece)
	restore(from, to int) // touches every record of those rounds
	read(cell event.Cell, from, to int)
	written() int64
}

type trialPiece struct {
	data []byte
	meta piece.Meta
}

func (p trialPiece) each(fn func(event.Cell, []byte)) {
	for r := piece.Open(bytes.NewReader(p.data), int64(len(p.data)), p.meta); r.Next(); {
		fn(r.Cell(), r.Body())
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// fileStore keeps each round's pieces in one file, as the checkpoint store does.
type fileStore struct {
	dir     string
	rounds  *[trialRounds][benchRanges]trialPiece
	files   [trialRounds]*os.File
	offsets [trialRounds][benchRanges]int64
	bytes   int64
}

func (s *fileStore) written() int64 { return s.bytes }

func (s *fileStore) write(round int, pieces *[benchRanges]trialPiece) {
	f, err := os.Create(filepath.Join(s.dir, fmt.Sprint(round)))
	check(err)
	start := s.bytes
	for r, p := range pieces {
		_, err = f.Write(binary.LittleEndian.AppendUint64(bytes.Clone(p.data), xxhash.Sum64(p.data)))
		check(err)
		s.offsets[round][r] = s.bytes - start
		s.bytes += int64(len(p.data)) + 8
	}
	check(f.Sync())
	s.files[round] = f
}

func (s *fileStore) expire(round int, _ *[benchRanges]trialPiece) {
	check(s.files[round].Close())
	check(os.Remove(s.files[round].Name()))
}

func (s *fileStore) with(round, r int, fn func(*piece.Reader)) {
	p := s.rounds[round][r]
	size := int64(len(p.data))
	reader := piece.Open(io.NewSectionReader(s.files[round], s.offsets[round][r], size), size, p.meta)
	fn(reader)
	check(reader.Err())
}

func (s *fileStore) restore(from, to int) {
	for r := range benchRanges {
		for round := from; round < to; round++ {
			s.with(round, r, func(reader *piece.Reader) {
				for reader.Next() {
				}
			})
		}
	}
}

func (s *fileStore) read(cell event.Cell, from, to int) {
	for round := from; round < to; round++ {
		s.with(round, int(cell.Range(benchRanges)), func(reader *piece.Reader) { reader.Find(cell) })
	}
}

// pebbleStore has no write-ahead log: a checkpoint is a flush.
type pebbleStore struct {
	db        *pebble.DB
	cellFirst bool // keys are (range, cell, round), or else (round, range, cell)
}

func (s *pebbleStore) key(round int, cell event.Cell) []byte {
	key := make([]byte, 0, 13)
	if !s.cellFirst {
		key = binary.BigEndian.AppendUint32(key, uint32(round))
	}
	key = binary.BigEndian.AppendUint64(append(key, byte(cell.Range(benchRanges))), uint64(cell))
	if s.cellFirst {
		key = binary.BigEndian.AppendUint32(key, uint32(round))
	}
	return key
}

func (s *pebbleStore) write(round int, pieces *[benchRanges]trialPiece) {
	for _, p := range pieces {
		batch := s.db.NewBatch()
		p.each(func(cell event.Cell, body []byte) { check(batch.Set(s.key(round, cell), body, nil)) })
		check(batch.Commit(pebble.NoSync))
		check(batch.Close())
	}
	check(s.db.Flush())
	for quiet := 0; quiet < 3; time.Sleep(10 * time.Millisecond) {
		if quiet++; s.db.Metrics().Compact.NumInProgress > 0 {
			quiet = 0
		}
	}
}

func (s *pebbleStore) expire(round int, pieces *[benchRanges]trialPiece) {
	if !s.cellFirst {
		check(s.db.DeleteRange(s.key(round, 0)[:4], s.key(round+1, 0)[:4], pebble.NoSync))
		return
	}
	for _, p := range pieces {
		batch := s.db.NewBatch()
		p.each(func(cell event.Cell, _ []byte) { check(batch.SingleDelete(s.key(round, cell), nil)) })
		check(batch.Commit(pebble.NoSync))
		check(batch.Close())
	}
}

func (s *pebbleStore) scan(lower, upper []byte) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	check(err)
	for it.First(); it.Valid(); it.Next() {
		it.Value()
	}
	check(it.Close())
}

func (s *pebbleStore) restore(from, to int) {
	if s.cellFirst {
		s.scan(nil, nil)
	} else {
		s.scan(s.key(from, 0)[:4], s.key(to, 0)[:4])
	}
}

func (s *pebbleStore) read(cell event.Cell, from, to int) {
	if s.cellFirst {
		s.scan(s.key(from, cell), s.key(to, cell))
		return
	}
	for round := from; round < to; round++ {
		if _, closer, err := s.db.Get(s.key(round, cell)); err == nil {
			check(closer.Close())
		}
	}
}

func (s *pebbleStore) written() int64 {
	total := s.db.Metrics().Total()
	return int64(total.TableBytesFlushed - total.TableBytesIn + total.TableBytesCompacted)
}

func processTime(work func()) time.Duration {
	start := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	work()
	return cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - start
}

func dirBytes(dir string) (total int64) {
	entries, err := os.ReadDir(dir)
	check(err)
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

func BenchmarkPastSeconds(b *testing.B) {
	c, rounds := newStateCopy(b, shapes[0]), new([trialRounds][benchRanges]trialPiece)
	for round := range rounds {
		for range checkpointEvery {
			c.second(0)
		}
		for r := range c.ranges {
			for _, p := range c.ranges[r].checkpoint {
				if meta, _ := piece.ParseMeta(p.Meta); !meta.Base {
					rounds[round][r] = trialPiece{c.ranges[r].pieces[p.ID], meta}
				}
			}
		}
	}
	for _, name := range []string{"pieces", "pebble-time-first", "pebble-cell-first"} {
		dir := b.TempDir()
		var store pastStore = &fileStore{dir: dir, rounds: rounds}
		if name != "pieces" {
			db, err := pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 256 << 20})
			check(err)
			defer db.Close()
			store = &pebbleStore{db: db, cellFirst: name == "pebble-cell-first"}
		}
		run := func(from, to int) {
			for round := from; round < to; round++ {
				if round >= keptRounds {
					store.expire(round-keptRounds, &rounds[round-keptRounds])
				}
				store.write(round, &rounds[round])
			}
		}
		run(0, keptRounds)
		before, events := store.written(), float64((trialRounds-keptRounds)*checkpointEvery*c.rate)
		writing := processTime(func() { run(keptRounds, trialRounds) })
		restoring := processTime(func() { store.restore(trialRounds-windowRounds, trialRounds) })
		reading := processTime(func() {
			for range 500 {
				store.read(cellID(c.pickCell(c.now)), trialRounds-windowRounds, trialRounds)
			}
		})
		b.Logf("%s: %.1f ns/event, %.2f B/event written, %d MB held, restore %.2f s, read %v", name,
			float64(writing)/events, float64(store.written()-before)/events, dirBytes(dir)>>20, restoring.Seconds(), reading/500)
	}
}
