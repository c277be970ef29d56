package migrate

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/migrate/migratepb"
	"github.com/twinsurge/twinsurge/internal/migrate/releases"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

const eastDir, westDir = "/data/east-1", "/data/west-1"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unpack(t *testing.T, name string) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	must(t, releases.Unpack(name, disk, "/"))
	must(t, errors.Join(durable.SyncTrees(disk, "/data"), durable.SyncDir(disk, "/")))
	return disk
}

// hashes returns that of every file under dir, by its path.
func hashes(t *testing.T, disk vfs.FS, dir string) map[string]uint64 {
	files := map[string]uint64{}
	names, err := disk.List(dir)
	must(t, err)
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		if info, _ := disk.Stat(path); info.IsDir() {
			maps.Copy(files, hashes(t, disk, path))
			continue
		}
		file, err := disk.Open(path)
		must(t, err)
		hash := xxhash.New()
		_, err = io.Copy(hash, file)
		must(t, errors.Join(err, file.Close()))
		files[path] = hash.Sum64()
	}
	return files
}

func TestAConversionEndsTheSameAfterACrashAtAnyWrite(t *testing.T) {
	for _, name := range []string{"1-cut", "2-cut", "3-cut", "4-cut", "5-cut"} {
		t.Run(name, func(t *testing.T) {
			disk := unpack(t, name)
			old := hashes(t, disk, eastDir)
			converted := maps.Clone(old)
			delete(converted, eastDir+"/owner.version-"+name[:1])
			converted[eastDir+"/owner.version-6"] = xxhash.Sum64(nil) // which every earlier release refuses
			if name != "1-cut" && name != "5-cut" {
				converted[eastDir+"/"+skippedVersion5] = xxhash.Sum64(nil)
			}
			mayDiffer := func(path string, _ uint64) bool {
				_, existed := old[path]
				return (!existed || strings.HasSuffix(path, ".catalog")) && strings.Contains(path, "/checkpoints/") // a commit deletes outdated catalogs
			}
			others := func(disk vfs.FS) map[string]uint64 { // a crash may use up a checkpoint's file number
				files := hashes(t, disk, eastDir)
				maps.DeleteFunc(files, mayDiffer)
				return files
			}

			maps.DeleteFunc(converted, mayDiffer)
			var crashes []vfs.FS
			random := rand.New(rand.NewPCG(1, 1))
			watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					for _, kept := range []int{0, 50, 100} {
						crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
					}
				}
				return nil
			}))
			must(t, Convert(watched, eastDir))
			const view = eastDir + "/coordinator/view"
			if converted[view] = hashes(t, disk, eastDir)[view]; (converted[view] != old[view]) != (name == "1-cut") {
				t.Error("the cached plans of version 1, and only those, should be rewritten")
			}
			if name != "5-cut" {
				converted[view+".earlier"] = converted[view]
			}
			durably, pieces := disk.CrashClone(vfs.CrashCloneCfg{}), windowPieces(t, disk, 2)
			if len(crashes) == 0 || !maps.Equal(others(durably), converted) || len(pieces) == 0 || !slices.Equal(windowPieces(t, durably, 2), pieces) {
				t.Fatal("the conversion is not durable")
			}
			for i, after := range crashes {
				must(t, Convert(after, eastDir))
				if !slices.Equal(windowPieces(t, after, 2), pieces) {
					t.Errorf("after crash %d and another start, the checkpoints differ", i)
				}
				got := others(after)
				delete(got, eastDir+"/owner.version-"+name[:1]) // half a rename may leave it, and the highest version counts
				if !maps.Equal(got, converted) {
					t.Errorf("after crash %d and another start, the files are\n%v, and not\n%v", i, got, converted)
				}
			}
		})
	}
}

func wantRefusal(t *testing.T, disk vfs.FS, dir, words string) {
	t.Helper()
	before := hashes(t, disk, dir)
	err := Convert(disk, dir)
	if _, ok := errors.AsType[*UnfinishedError](err); !ok || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, and not %q", err, words)
	}
	if !maps.Equal(before, hashes(t, disk, dir)) {
		t.Error("the directory was changed")
	}
}

func TestNeitherRegionIsConvertedBeforeARebuildThatIsDue(t *testing.T) {
	disk := unpack(t, "3-unfinished")
	wantRefusal(t, disk, eastDir, "this region has lost entries")
	wantRefusal(t, disk, westDir, "the other region has lost entries")
}

// Only log 0 has been trimmed, and its pairing has not changed since.
func TestThePairingIsReadFromASnapshot(t *testing.T) {
	state, err := lastState(unpack(t, "2-cut"), westDir+"/log/0")
	if err != nil || state.GetPairing().GetPhase() != migratepb.Phase_PHASE_OPEN {
		t.Errorf("got %v, %v", state, err)
	}
}

func appendEntry(t *testing.T, disk vfs.FS, entry *migratepb.Entry) {
	log, _, err := wal.Open(disk, eastDir+"/log/1", wal.Limits{SegmentBytes: 8 << 20})
	must(t, err)
	defer log.Close()
	data, err := proto.Marshal(entry)
	must(t, err)
	log.Append(0, wal.Entry{ID: wal.ID{Term: log.Last().Term, Index: log.Last().Index + 1}, Data: data})
	must(t, log.Flush()())
}

func TestEachRepairIsRefusedUntilItHasEnded(t *testing.T) {
	type pairing = migratepb.Pairing
	cleared := &migratepb.Entry{Pairing: &pairing{Phase: migratepb.Phase_PHASE_OPEN}}
	calm := unpack(t, "3-calm")
	for _, c := range []struct {
		begins *pairing
		words  string
		ends   *migratepb.Entry
	}{
		{&pairing{Unconfirmed: true}, "has yet to say", cleared},
		{&pairing{Contested: []byte{}}, "went on running", cleared},
		{&pairing{Phase: migratepb.Phase_PHASE_SEEDING}, "being rebuilt", cleared},
		{&pairing{Phase: migratepb.Phase_PHASE_SHADOWING}, "being rebuilt", cleared},
		{&pairing{RepeatsUntil: 1 << 50}, "passed over", &migratepb.Entry{TwinSaw: 1 << 50}},
		{&pairing{TwinRepeatsUntil: 1 << 50}, "passed over", &migratepb.Entry{TwinClosed: 1 << 50}},
	} {
		disk := calm.CrashClone(vfs.CrashCloneCfg{})
		appendEntry(t, disk, &migratepb.Entry{Pairing: c.begins})
		appendEntry(t, disk, &migratepb.Entry{TwinClosed: 1, TwinSaw: 1})
		wantRefusal(t, disk, eastDir, c.words)
		appendEntry(t, disk, c.ends)
		must(t, Convert(disk, eastDir))
	}
}

// Version 5 applied steps that version 4 passed over, so no directory that it has used may be marked.
func TestOnlyADirectoryThatSkippedVersion5IsMarked(t *testing.T) {
	for _, ranVersion5 := range []bool{false, true} {
		disk := unpack(t, "4-cut")
		if ranVersion5 {
			must(t, Raise(disk, eastDir, 5))
		}
		must(t, Convert(disk, eastDir))
		if marked := SkippedVersion5(disk, eastDir); marked == ranVersion5 {
			t.Errorf("ran version 5: %v, and marked: %v", ranVersion5, marked)
		}
	}
}

// Today's logs use some of the same fields, for repairs that this release does finish.
func TestAConvertedDirectoryIsNotCheckedAgain(t *testing.T) {
	disk := unpack(t, "3-calm")
	must(t, Convert(disk, eastDir))
	appendEntry(t, disk, &migratepb.Entry{Pairing: &migratepb.Pairing{Forgot: 2}})
	must(t, Convert(disk, eastDir))
}
