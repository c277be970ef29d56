package test

import (
	"crypto/sha256"
	endian "encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// crashAll kills every node at one instant, and takes the cluster down.
func (c *cluster) crashAll() {
	c.kill(slices.Concat(c.names(east), c.names(west))...)
	c.Down()
}

// disks returns a hash of every file of every node, by its path.
func (c *cluster) disks() map[string][sha256.Size]byte {
	return hashFiles(c.t, filepath.Join(c.dir, "data"))
}

func hashFiles(t *testing.T, dir string) map[string][sha256.Size]byte {
	files := map[string][sha256.Size]byte{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = sha256.Sum256(data)
		return err
	}))
	return files
}

// refusesToStart requires every node of a cluster that is down to exit, say those words, and change no file.
func (c *cluster) refusesToStart(program string, words ...string) {
	c.t.Helper()
	before := c.disks()
	must(c.t, os.RemoveAll(filepath.Join(c.dir, "logs")))
	launched, err := local.Launch(local.Config{Dir: c.dir, Binary: program})
	must(c.t, err)
	defer launched.Down()
	for _, n := range launched.Nodes() {
		eventually(c.t, n.Name+" exits", func() error {
			if get(n.URL+"/v1/status", new(status)) == nil {
				c.t.Fatalf("%s has started", n.Name)
			}
			return unless(!launched.Node(n.Name).Running, "it runs")
		})
		log, err := os.ReadFile(n.Log)
		must(c.t, errors.Join(err, unless(!launched.Node(n.Name).Retired, "%s exited with success", n.Name)))
		contains(c.t, string(log), append(words, n.DataDir)...)
	}
	must(c.t, unless(maps.Equal(before, c.disks()), "the nodes changed their disks"))
}

// edit changes the files that match a pattern, in every node's data directory.
func (c *cluster) edit(pattern string, change func(data []byte)) {
	c.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(c.dir, "data", "*", pattern))
	must(c.t, unless(len(paths) > 0, "no file matches %s", pattern))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(c.t, err)
		change(data)
		must(c.t, os.WriteFile(path, data, 0o644))
	}
}

// fillUntilTrimmed sends more than a segment to each of two log shards, and waits for their snapshots.
func (c *cluster) fillUntilTrimmed(l *ledger) {
	for range 26 {
		batches := make([]batch, 5000)
		for i := range batches {
			batches[i] = randomBatch(1, cells...)
			batches[i].Source += strings.Repeat(".", 100)
		}
		c.send(l, east, batches...)
	}
	eventually(c.t, "the logs are trimmed", func() error {
		snapshots, _ := filepath.Glob(filepath.Join(c.dir, "data", "*", "log", "*", "snapshot"))
		return unless(len(snapshots) == 2*len(c.Nodes()), "there are %d snapshots", len(snapshots))
	})
}

func TestAnUnknownVersionIsRefusedAndNothingChanges(t *testing.T) {
	t.Parallel()
	c, l := startCluster(t, "--checkpoint-every", "1s"), new(ledger)
	c.send(l, east, randomBatch(2000, cells...))
	c.waitForStatus(east, "every range has a checkpoint", status.checkpointed)
	c.waitForStatus(west, "every range has a checkpoint", status.checkpointed)
	c.crashAll()

	for _, file := range []struct {
		pattern, refusal, known string
		versionAt               func(data []byte) int
	}{
		{"log/*/*.wal", "version 7 of the log segment", "versions 1 to 2", func([]byte) int { return 7 }},
		{"checkpoints/*.catalog", "version 4 of the checkpoint", "version 1", func(data []byte) int { return len(data) - 8 }},
		{"coordinator/view", "version 4 of the cached view", "version 1", func([]byte) int { return 7 }},
	} {
		flipTwoBits := func(data []byte) { data[file.versionAt(data)] ^= 5 }
		c.edit(file.pattern, flipTwoBits)
		c.refusesToStart(binary, filepath.Ext(file.pattern), "unknown "+file.refusal, "reads "+file.known)
		c.edit(file.pattern, flipTwoBits)
	}
	c.launch()
	c.verify(l)
}

// flipEarly damages a log's third entry, so that nearly all of it lies beyond. See docs/formats/log.md.
func flipEarly(segment []byte) {
	const magic, head = 8, 9
	for record := segment[magic:]; len(record) > head+16 && record[head-1] != 0; record = record[min(head+int(endian.LittleEndian.Uint32(record)), len(record)):] {
		if record[head-1] <= 2 && endian.LittleEndian.Uint64(record[head+8:]) == 3 {
			record[head] ^= 1
		}
	}
}

// Once the logs are trimmed, snapshots and checkpoints are all there is of the older events.
func TestNothingStartsAfreshOverUnreadableSnapshotsOrCheckpoints(t *testing.T) {
	long(t)
	t.Parallel()
	c, l := startCluster(t, "--shards", "2", "--checkpoint-every", "1s"), new(ledger)
	c.fillUntilTrimmed(l)
	events, commit := l.byCell()
	c.crashAll()

	swapOneAndTwo := func(data []byte) { data[7] ^= 3 }
	c.edit("log/*/snapshot", swapOneAndTwo)
	c.refusesToStart(binary, "snapshot: unknown version 2 of the log snapshot")
	c.edit("log/*/snapshot", swapOneAndTwo)

	c.edit("checkpoints/*", func(data []byte) { clear(data) })
	c.begin()
	c.waitForStatus(east, "the logs run", func(s status) bool {
		return len(s.Shards) > 0 && !slices.ContainsFunc(s.Shards, func(s shardStatus) bool { return s.Leader == "" })
	})
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		var got reading
		if get(c.any(east)+"/v1/cells/"+cells[0], &got) == nil && got.Watermarks.East >= commit {
			must(t, got.check(events[cells[0]]))
		}
	}
	contains(t, c.run("status"), "east is unavailable", "no replica is serving")
}

func TestDamageBetweenEntriesEverywhereLosesNothing(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	c.send(l, east, randomBatch(2000, cells...))
	c.crashAll()
	c.edit("log/*/*.wal", func(segment []byte) { segment[100] ^= 1 }) // in the state of the first write
	c.launch()
	c.verify(l)
}

func TestALogThatIsDamagedEverywhereWaitsAndSaysSo(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	events := randomBatch(2000, cells...)
	c.send(l, east, events)
	c.verify(l)
	c.crashAll()
	sound := t.TempDir()
	must(t, os.CopyFS(sound, os.DirFS(filepath.Join(c.dir, "data"))))
	c.edit("log/*/*.wal", flipEarly)

	for range 2 { // a restart must not make it forget
		c.begin()
		for _, region := range regions {
			c.waitForStatus(region, "every log waits", func(s status) bool {
				if slices.ContainsFunc(s.Shards, func(s shardStatus) bool { return s.Leader != "" }) {
					t.Fatalf("%s went on without its events", region)
				}
				return s.Verdict == "unavailable" && len(s.Shards) > 0 && !slices.ContainsFunc(s.Shards, func(s shardStatus) bool { return !s.LostEntries })
			})
		}
		contains(t, c.run("status"), "the log is damaged on east-1, east-2, east-3")
		c.awaitDrasticAdvice("--lost-entries")
		c.crashAll()
	}

	// Any two of three copies hold every committed entry between them.
	for _, name := range []string{"east-1", "east-2", "west-2", "west-3"} {
		c.wipe(name)
		must(t, os.CopyFS(c.Node(name).DataDir, os.DirFS(filepath.Join(sound, name))))
	}
	c.launch()
	c.resend(east, events)
	c.verify(l)
}
