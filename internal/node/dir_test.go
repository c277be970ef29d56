package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinsurge/twinsurge/internal/migrate"
	"github.com/twinsurge/twinsurge/internal/migrate/releases"
	"github.com/twinsurge/twinsurge/internal/settings"
)

var copiedFiles = []string{"log/0/snapshot", "log/0/0000000000000007.wal", "log/0/0000000000000008.wal", "log/3/snapshot",
	"checkpoints/0000000041.pack", "checkpoints/0000000041.catalog", "coordinator/view", "owner.east.a.4-shards.16-ranges"}

func coreAt(dir, name string) *Core {
	return &Core{Name: name, Dir: dir, Cluster: &settings.Cluster{Shards: 4, Ranges: 16}}
}

// plainCopy syncs nothing, as cp does. A file holds its own name, unless it is the owner's mark.
func plainCopy(t testing.TB, disk vfs.FS, dir string, names []string) {
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		if err := disk.MkdirAll(disk.PathDir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = io.WriteString(file, contentOf(name))
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func contentOf(name string) string {
	if strings.HasPrefix(name, "owner.") {
		return ""
	}
	return name
}

func TestACopiedDirectoryOutlivesAPowerCutOnceClaimed(t *testing.T) {
	disk := vfs.NewCrashableMem()
	plainCopy(t, disk, "/data", copiedFiles)
	if _, err := claimDir(disk, coreAt("/data", "a")); err != nil {
		t.Fatal(err)
	}
	after := disk.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range copiedFiles {
		if file, err := after.Open(after.PathJoin("/data", name)); err != nil {
			t.Error(err)
		} else if got, _ := io.ReadAll(file); string(got) != contentOf(name) {
			t.Errorf("%s holds %q", name, got)
		}
	}
}

func TestADirectoryThatCannotBeSyncedIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	plainCopy(t, disk, "/data", copiedFiles)
	failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, ".pack") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	if _, err := claimDir(failing, coreAt("/data", "a")); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("got %v", err)
	}
}

func TestTheLogMayHaveADiskOfItsOwn(t *testing.T) {
	disk := vfs.NewMem()
	plainCopy(t, disk, "/data", append([]string{"log/lost+found/1"}, copiedFiles...))
	rootsOnly := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpStat && strings.Contains(op.Path, "lost+found") {
			return os.ErrPermission
		}
		return nil
	}))
	if _, err := claimDir(rootsOnly, coreAt("/data", "a")); err != nil {
		t.Fatal(err)
	}
}

func TestADirectoryKeepsItsOwnerThroughAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	if _, err := claimDir(disk, coreAt("/data", "a")); err != nil {
		t.Fatal(err)
	}
	if _, err := claimDir(disk.CrashClone(vfs.CrashCloneCfg{}), coreAt("/data", "b")); err == nil {
		t.Fatal("another node took it")
	}
}

// BenchmarkClaimDir is a restart's wait for 1,000 files that are on the disk already.
func BenchmarkClaimDir(b *testing.B) {
	c, names := coreAt(b.TempDir(), "a"), make([]string, 1000)
	for i := range names {
		names[i] = fmt.Sprintf("log/%d/%d.wal", i%4, i)
	}
	plainCopy(b, vfs.Default, c.Dir, names)
	if err := syncFound(vfs.Default, c.Dir); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		lock, err := claimDir(vfs.Default, c)
		if err != nil {
			b.Fatal(err)
		}
		lock.Close()
	}
}

// OP-1456
func TestThePlansOfVersionFourOutlastTheCache(t *testing.T) {
	disk := vfs.NewMem()
	if err := releases.Unpack("4-cut", disk, "/"); err != nil {
		t.Fatal(err)
	}
	for start := range 2 {
		c := coreAt("/data/east-1", "east-1")
		c.Cluster = new(migrate.EarlierDefaults())
		c.Cluster.Shards, c.Cluster.Ranges = 2, 8
		lock, err := claimDir(disk, c)
		if err != nil {
			t.Fatal(err)
		}
		lock.Close()
		if p := c.earlierPlans; p == nil || len(p.Local.Members) == 0 || p.Twin == nil {
			t.Fatalf("start %d has the earlier plans %+v", start, p)
		}
		disk.Remove("/data/east-1/coordinator/view")
	}
}
