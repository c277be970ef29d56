package world

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestThingsHappenInOrderOfTimeThenOfAsking(t *testing.T) {
	w := New(1)
	var got, want []int
	for i := range 1000 {
		at := w.Rand.IntN(50)
		want = append(want, at*1000+i)
		w.After(time.Duration(at), func() { got = append(got, at*1000+i) })
	}
	w.Run(time.Second)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Fatal(got)
	}
}

// survivors returns all that the file "f" may hold after write and a power cut.
func survivors(write func(d *Disk, file, dir vfs.File)) map[string]bool {
	found := map[string]bool{}
	for seed := range uint64(300) {
		m := New(seed).AddMachine("m", 0, 0)
		fs := m.Start().FS()
		file, _ := fs.Create("/f", "")
		dir, _ := fs.OpenDir("/")
		write(m.Disk, file, dir)
		m.LosePower()
		content := "(no file)"
		if file, err := m.Start().FS().Open("/f"); err == nil {
			data, _ := io.ReadAll(file)
			content = strings.ReplaceAll(string(data), "\x00", "_")
		}
		found[content] = true
	}
	return found
}

func TestPowerLoss(t *testing.T) {
	for name, c := range map[string]struct {
		write func(d *Disk, file, dir vfs.File)
		want  []string
	}{
		"tears what wasn't synced": {func(_ *Disk, file, dir vfs.File) {
			dir.Sync()
			file.Write([]byte("a"))
			file.Sync()
			file.Write([]byte("bc"))
		}, []string{"a", "ab", "abc", "a_", "a_c", "ab_", "a__"}},
		"may take a file whose directory wasn't synced": {func(_ *Disk, file, _ vfs.File) {
			file.Write([]byte("a"))
			file.Sync()
		}, []string{"a", "(no file)"}},
		"shows that a second sync proved nothing": {func(d *Disk, file, dir vfs.File) {
			dir.Sync()
			d.FailSyncs = 1
			for _, data := range []string{"a", "b"} {
				file.Write([]byte(data))
				file.Sync()
			}
		}, []string{"_b"}},
	} {
		got := survivors(c.write)
		if len(got) != len(c.want) || slices.ContainsFunc(c.want, func(content string) bool { return !got[content] }) {
			t.Errorf("power loss %s: got %v, want %q", name, got, c.want)
		}
	}
}
