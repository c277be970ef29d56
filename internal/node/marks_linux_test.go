package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

func nodeWithRunDir(t *testing.T) *node {
	dir, err := os.MkdirTemp(DefaultRunDir, "twinsurge-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	n := &node{Config: DefaultConfig(), logger: slog.New(slog.DiscardHandler)}
	n.Name = "east-1"
	n.ClusterName = 7
	n.Dir = filepath.Join(dir, "data")
	n.RunDir = filepath.Join(dir, "run")
	return n
}

func TestMarksOutliveOnlyACrash(t *testing.T) {
	for name, c := range map[string]struct {
		clean, kept bool
		meanwhile   func(*testing.T, *node)
	}{
		"a crash":                {kept: true},
		"another data directory": {kept: true, meanwhile: func(_ *testing.T, n *node) { n.Dir += "-old" }},
		"a clean stop":           {clean: true},
		"another cluster":        {meanwhile: func(_ *testing.T, n *node) { n.ClusterName++ }},
		"another region":         {meanwhile: func(_ *testing.T, n *node) { n.Region++ }},
		"a reboot": {meanwhile: func(t *testing.T, n *node) {
			path := filepath.Join(t.TempDir(), "faults")
			err := faults.Control(path).Reboot()
			if err == nil {
				n.faults, err = faults.Open(path)
			}
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(n.faults.Close)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRunDir(t)
			release, err := n.openMarks(time.Now())
			if err != nil {
				t.Fatal(err)
			}
			n.Marks.of(1)[0] = 1
			release(c.clean)
			if c.meanwhile != nil {
				c.meanwhile(t, n)
			}
			if release, err = n.openMarks(time.Now()); err != nil {
				t.Fatal(err)
			}
			defer release(true)
			if kept := n.Marks.of(1)[0] == 1; kept != c.kept {
				t.Errorf("the mark is kept: %t", kept)
			}
		})
	}
}

func TestARunDirThatCouldProveAnOldDiskIsRefused(t *testing.T) {
	for words, spoil := range map[string]func(n *node, release func(bool)){
		"in use by another process": func(_ *node, release func(bool)) { t.Cleanup(func() { release(true) }) },
		"in the data directory":     func(n *node, release func(bool)) { release(true); n.RunDir = filepath.Join(n.Dir, "run") },
		"not a directory on tmpfs":  func(n *node, release func(bool)) { release(true); n.RunDir = "/proc" },
		"another user could have written it": func(n *node, release func(bool)) {
			release(false)
			os.Chmod(MarksPath(n.RunDir, n.ClusterName.String(), n.Name), 0o666)
		},
	} {
		n := nodeWithRunDir(t)
		release, err := n.openMarks(time.Now())
		if err != nil {
			t.Fatal(err)
		}
		spoil(n, release)
		if _, err := n.openMarks(time.Now()); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, and not %q", err, words)
		}
	}
}
