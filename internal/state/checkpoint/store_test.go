package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const testDir = "checkpoints"

var testCluster = &settings.Cluster{Shards: 2, Ranges: 2}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func mustOpen(fs vfs.FS) *store { return must(openStore(fs, testDir, testCluster, func() {})) }

func noise(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(le.AppendUint64(make([]byte, 24), seed))).Read(data)
	return data
}

// contentAt is the checkpoint of a made-up range in that round: one piece that
// lasts for ever, one from each of the last two rounds, and a transient one.
func contentAt(r event.Range, round int) [][]byte {
	seed := uint64(r) << 32
	return [][]byte{noise(seed, 300), noise(seed+uint64(round), 50_000), noise(seed+uint64(round)+1, 50_000), noise(^seed-uint64(round), minTransientBytes)}
}

func saveRound(s *store, round int) error {
	b := s.begin()
	for r := range event.Range(2) {
		m := &Manifest{Range: r, At: Positions{{Closed: event.Millis(round)}, {}}}
		for _, piece := range contentAt(r, round) {
			p := window.Piece{ID: idOf(piece), Size: int64(len(piece)), Meta: []byte{1}, Transient: len(piece) == minTransientBytes}
			b.add(p.ID, piece, p.Transient)
			m.Pieces = append(m.Pieces, p)
		}
		b.set(m)
	}
	b.relocate(nil, usualEffort)
	err := b.commit()
	s.sweep(nil)
	return err
}

func readPiece(disk window.Disk, p window.Piece) ([]byte, error) {
	data := make([]byte, p.Size)
	_, err := disk.Piece(p.ID).ReadAt(data, 0)
	return data, err
}

// roundHeld returns the round that the store holds, after checking every byte of it.
func roundHeld(t *testing.T, s *store) (round int) {
	t.Helper()
	for r, m := range s.held() {
		round = int(m.At[0].Closed)
		for i, want := range contentAt(r, round) {
			if got, err := readPiece(s, m.Pieces[i]); !bytes.Equal(got, want) {
				t.Fatalf("round %d, range %d: piece %d is wrong (%v)", round, r, i, err)
			}
		}
	}
	return round
}

// STATE-602.
func TestRoundsTakeFewFilesWhileInodesAreScarce(t *testing.T) {
	disk, limit := vfs.NewMem(), usualEffort
	s := mustOpen(disk)
	limit.joins = true
	var pieces []window.Piece
	for round := range uint64(300) {
		b, data := s.begin(), noise(round, 1000)
		pieces = append(pieces, window.Piece{ID: idOf(data), Size: int64(len(data)), Meta: []byte{1}})
		b.add(idOf(data), data, false)
		b.set(&Manifest{At: Positions{{Closed: event.Millis(round)}, {}}, Pieces: slices.Clone(pieces)})
		b.relocate(nil, limit)
		if err := b.commit(); err != nil {
			t.Fatal(err)
		}
		s.sweep(nil)
		if files := len(must(disk.List(testDir))); files > 16 {
			t.Fatalf("round %d left %d files", round, files)
		}
	}
	s = mustOpen(disk)
	for round, p := range pieces {
		if got, err := readPiece(s, p); !bytes.Equal(got, noise(uint64(round), 1000)) {
			t.Fatalf("the piece of round %d is wrong (%v)", round, err)
		}
	}
}

func TestCrashAtEveryWrite(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var committed, crashes int
	crash := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		for _, unsynced := range []int{0, 50, 50, 50, 100} {
			crashes++
			s := mustOpen(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: rng}))
			if got := roundHeld(t, s); got != committed && got != committed+1 {
				t.Fatalf("a crash after round %d left round %d", committed, got)
			}
		}
		return nil
	})
	s := mustOpen(errorfs.Wrap(disk, crash))
	for round := 1; round <= 8; round++ {
		if err := saveRound(s, round); err != nil {
			t.Fatal(err)
		}
		committed = round
		if got := roundHeld(t, mustOpen(disk.CrashClone(vfs.CrashCloneCfg{}))); got != round {
			t.Fatalf("round %d was committed, but a crash left round %d", round, got)
		}
	}
	t.Log(crashes, "crashes")
}

func TestFailureAtEveryOperation(t *testing.T) {
	for failing, reached := 0, true; reached; failing++ {
		disk, left := vfs.NewCrashableMem(), -1
		s := mustOpen(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left == -1 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		if err := errors.Join(saveRound(s, 1), saveRound(s, 2)); err != nil {
			t.Fatal(err)
		}
		left = failing
		want := 3
		if saveRound(s, 3) != nil {
			want = 2
		}
		reached, left = left < 0, -1
		if got := roundHeld(t, s); got != want {
			t.Fatalf("with operation %d failing, the store holds round %d, want %d", failing, got, want)
		}
		if got := roundHeld(t, mustOpen(disk.CrashClone(vfs.CrashCloneCfg{}))); got < want {
			t.Fatalf("with operation %d failing, the disk holds round %d, want %d", failing, got, want)
		}
		if err := saveRound(s, 4); err != nil || roundHeld(t, mustOpen(disk.CrashClone(vfs.CrashCloneCfg{}))) != 4 {
			t.Fatalf("the round after operation %d failed wasn't saved: %v", failing, err)
		}
	}
}

func filesOf(fs vfs.FS, suffix string) (paths []string) {
	for _, name := range slices.Sorted(slices.Values(must(fs.List(testDir)))) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(testDir, name))
		}
	}
	return paths
}

func sizeOfFile(fs vfs.FS, path string) int64 { return must(fs.Stat(path)).Size() }

func flipBit(fs vfs.FS, path string, offset int64) {
	file := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	var b [1]byte
	must(file.ReadAt(b[:], offset))
	b[0] ^= 1 << (offset % 8)
	must(file.WriteAt(b[:], offset))
	_ = file.Sync()
}

func TestEveryFlippedBitIsFound(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := mustOpen(disk)
	b, piece := s.begin(), noise(1, blockBytes+100)
	want := &Manifest{At: Positions{{Closed: 1}, {Closed: 2}}, Pieces: []window.Piece{{ID: must(b.put(piece)), Size: int64(len(piece))}}}
	if b.set(want); b.commit() != nil {
		t.Fatal("can't commit")
	}
	for _, path := range filesOf(disk, "") {
		for offset := range sizeOfFile(disk, path) {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			flipBit(damaged, path, offset)
			s := mustOpen(damaged)
			s.verify()
			m := s.held()[0]
			if m == nil {
				continue
			}
			if _, err := readPiece(s, m.Pieces[0]); err == nil || len(s.lacking(m)) == 0 {
				t.Fatalf("a flip at byte %d of %s went unnoticed", offset, path)
			}
		}
	}
}

func TestScrubFindsDamageAndPutMendsIt(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(disk)
	_ = saveRound(s, 1)
	damagedPack := filesOf(disk, packSuffix)[0]
	flipBit(disk, damagedPack, 10)
	if s.scrub(); len(s.lacking(s.held()[0])) != 1 {
		t.Fatal("the scrub should find one damaged piece")
	}
	for range 3 {
		_ = saveRound(s, 1)
	}
	if roundHeld(t, s); slices.Contains(filesOf(disk, packSuffix), damagedPack) {
		t.Error("the damaged pack should have been emptied and deleted")
	}
}

func TestScrubRescuesAPackThatARestartWouldLose(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(disk)
	_ = saveRound(s, 1)
	path := filesOf(disk, packSuffix)[0]
	flipBit(disk, path, sizeOfFile(disk, path)-20)
	s.scrub()
	_ = saveRound(s, 1)
	if got := roundHeld(t, mustOpen(disk)); got != 1 {
		t.Fatalf("holds round %d", got)
	}
}

func TestDiskUseLevelsOff(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(disk)
	used := func() (bytes int64) {
		for _, path := range filesOf(disk, "") {
			bytes += sizeOfFile(disk, path)
		}
		return bytes
	}
	for round := 1; round <= 50; round++ {
		before := s.held()
		_ = saveRound(s, round)
		for m := range maps.Values(before) {
			if _, err := readPiece(s, m.Pieces[1]); err != nil {
				t.Fatalf("a read begun before round %d failed after it: %v", round, err)
			}
		}
	}
	if live := int64(200_000); used() > 2*live {
		t.Errorf("%d bytes on disk for %d held", used(), live)
	}
	s.drop(0)
	s.drop(1)
	for range 2 {
		_ = s.begin().commit()
		s.sweep(nil)
	}
	if used() > 1000 || len(mustOpen(disk).held()) > 0 {
		t.Errorf("%d bytes on disk with nothing held", used())
	}
}

// growingCut keeps every lasting piece, and replaces its transient one.
type growingCut struct {
	Cut
	lasting []window.Piece
}

func (c *growingCut) At() Positions { return make(Positions, 2) }

func (c *growingCut) Encode(put func([]byte) (window.PieceID, error)) ([]window.Piece, error) {
	seed := uint64(len(c.lasting))
	c.lasting = append(c.lasting, window.Piece{ID: must(put(noise(seed, 30_000))), Size: 30_000})
	return append(slices.Clone(c.lasting), window.Piece{ID: must(put(noise(^seed, 10_000))), Size: 10_000, Transient: true}), nil
}

func TestTransientPiecesDoNotOutstayTheirUse(t *testing.T) {
	writer, keeper, cut := mustOpen(vfs.NewMem()), mustOpen(vfs.NewMem()), new(growingCut)
	commit := func(j *job) {
		j.sweep, j.upkeep, j.effort, j.giveWay = true, true, usualEffort, func() {}
		if j.run(); j.err != nil || !j.entries[0].set {
			t.Fatalf("not saved: %v", j.err)
		}
	}
	for range 50 {
		e, b := &entry{cut: cut, floor: new(Manifest)}, writer.begin()
		if e.encode(b); !b.set(e.manifest) || b.commit() != nil {
			t.Fatal("not saved")
		}
		writer.sweep(nil)
		offered := must(parseManifest(e.manifest.proto(), testCluster))
		var f fetcher
		for copying := (&transfer{missing: keeper.lacking(offered)}); !copying.done(); {
			f.take(copying, must(readPiece(writer, copying.missing[0])))
		}
		commit(&job{store: keeper, pieces: f.staged, entries: []*entry{{manifest: offered}}})
	}
	for name, s := range map[string]*store{"writer": writer, "keeper": keeper} {
		var used int64
		for _, path := range filesOf(s.fs, packSuffix) {
			used += sizeOfFile(s.fs, path)
		}
		if held := sizeOf(s.held()[0].Pieces); used > held*21/20 {
			t.Errorf("the %s has %d bytes on disk for %d held", name, used, held)
		}
	}
}

func TestReadsAtAnyOffset(t *testing.T) {
	s, rng := mustOpen(vfs.NewMem()), rand.New(rand.NewPCG(2, 2))
	for _, size := range []int{0, 1, blockBytes, blockBytes + 1, 2*ioBytes + 5} {
		b, piece := s.begin(), noise(uint64(size), size)
		id := must(b.put(piece))
		if err := b.commit(); err != nil {
			t.Fatal(err)
		}
		for range 30 {
			offset, got := rng.IntN(size+1), make([]byte, rng.IntN(size+2))
			n, err := s.Piece(id).ReadAt(got, int64(offset))
			want := piece[offset:min(size, offset+len(got))]
			if !bytes.Equal(got[:n], want) || (err == io.EOF) != (n < len(got)) {
				t.Fatalf("%d bytes at %d of %d: got %d, %v", len(got), offset, size, n, err)
			}
		}
	}
}

func writeFile(fs vfs.FS, name string, data []byte) {
	_ = fs.MkdirAll(testDir, 0o755)
	file := must(fs.Create(fs.PathJoin(testDir, name), vfs.WriteCategoryUnspecified))
	defer file.Close()
	must(file.Write(slices.Clone(data)))
}

func TestANewerFormatIsLeftAlone(t *testing.T) {
	disk := vfs.NewMem()
	sealed := seal(nil, packMagic)[:8]
	sealed = le.AppendUint32(sealed, formatVersion+1)
	writeFile(disk, "0000000001.pack", le.AppendUint32(sealed, blockSum(window.PieceID{}, 0, sealed)))
	if _, err := openStore(disk, testDir, testCluster, nil); !errors.Is(err, errFormat) || len(filesOf(disk, packSuffix)) != 1 {
		t.Fatalf("got %v", err)
	}
}

// FuzzOpen seals the bytes itself if asked, so that the fuzzer gets past the checksums.
func FuzzOpen(f *testing.F) {
	disk := vfs.NewMem()
	b := mustOpen(disk).begin()
	b.set(&Manifest{At: make(Positions, 2), Pieces: []window.Piece{{ID: must(b.put([]byte("piece"))), Size: 5}}})
	_ = b.commit()
	pack := must(io.ReadAll(must(disk.Open(filesOf(disk, packSuffix)[0]))))
	catalog := must(io.ReadAll(must(disk.Open(filesOf(disk, catalogSuffix)[0]))))
	f.Add(pack, []byte{}, catalog, false)
	f.Add(pack[:9], pack[9:len(pack)-trailerBytes], catalog[:len(catalog)-trailerBytes], true)
	f.Fuzz(func(t *testing.T, pieces, table, catalog []byte, sealed bool) {
		if sealed {
			table, catalog = seal(slices.Clone(table), packMagic), seal(slices.Clone(catalog), catalogMagic)
		}
		disk := vfs.NewMem()
		writeFile(disk, fmt.Sprintf("%010d%s", 1, packSuffix), slices.Concat(pieces, table))
		writeFile(disk, fmt.Sprintf("%010d%s", 1, catalogSuffix), catalog)
		s, err := openStore(disk, testDir, testCluster, func() {})
		if err != nil {
			return
		}
		s.verify()
		for _, m := range s.held() {
			for _, p := range m.Pieces {
				if len(s.lacking(m)) > 0 {
					break
				}
				if _, err := readPiece(s, p); err != nil {
					t.Fatalf("a verified checkpoint can't be read: %v", err)
				}
			}
		}
	})
}

func BenchmarkCommit(b *testing.B) {
	s := must(openStore(vfs.Default, b.TempDir(), testCluster, nil))
	defer s.close()
	piece := noise(1, 256<<10)
	const pieces = 64
	b.SetBytes(pieces * int64(len(piece)))
	for n := uint64(0); b.Loop(); {
		batch := s.begin()
		for range pieces {
			n++
			le.PutUint64(piece, n)
			must(batch.put(piece))
		}
		if err := batch.commit(); err != nil {
			b.Fatal(err)
		}
		s.sweep(nil)
	}
}

func TestAnUnreadableCatalogIsSetAside(t *testing.T) {
	disk := vfs.NewMem()
	if err := saveRound(mustOpen(disk), 1); err != nil {
		t.Fatal(err)
	}
	path := mustOpen(disk).path(mustOpen(disk).catalogs[0], catalogSuffix)
	s, err := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == path {
			return syscall.EIO
		}
		return nil
	})), testDir, testCluster, func() {})
	if err == nil {
		err = saveRound(s, 2)
	}
	if _, missing := disk.Stat(path + damagedSuffix); err != nil || missing != nil {
		t.Fatal(err, missing)
	}
}
