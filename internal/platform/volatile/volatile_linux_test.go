package volatile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// REC-7
func TestARestoreLeavesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		step         time.Duration
		copied, kept bool
	}{
		"a crash":                 {kept: true},
		"a leap second":           {step: -time.Second, kept: true},
		"a machine is restored":   {step: 5 * time.Second},
		"a container is restored": {copied: true},
	} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			dir, err := os.MkdirTemp("/dev/shm", "twinsurge-test-")
			must(err)
			defer os.RemoveAll(dir)
			path, booted := filepath.Join(dir, "marks"), time.Now()
			f, err := open(path, nil, 1, booted)
			must(err)
			f.Bytes[0] = 1
			f.Close()
			if c.copied {
				data, err := os.ReadFile(path)
				must(errors.Join(err, os.WriteFile(path+".copy", data, 0o600), os.Rename(path+".copy", path)))
			}
			f, err = open(path, nil, 1, booted.Add(c.step))
			must(err)
			defer f.Close()
			if kept := f.Bytes[0] == 1; kept != c.kept {
				t.Errorf("kept: %t", kept)
			}
		})
	}
}
