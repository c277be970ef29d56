// Package format lists the stored formats with the versions that this program
// reads, and tells a version that it doesn't know from damage.
//
// The difference matters because a node discards a damaged file and fetches the
// data from its peers. Every peer of a node that meets an unknown version is
// likely to meet it too. docs/formats/README.md has the rules for changing a format.
package format

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Version numbers the layouts of one Format.
type Version uint32

// Format is a kind of stored data, and the span of its versions that this program reads.
type Format struct {
	Name           string
	Oldest, Newest Version
}

// The stored formats. Directory stands for all that has no version of its own, such
// as the fields of log entries, and its version is the cluster's: see plan.View.Allows.
var (
	Directory  = Format{"data directory", 1, 6}
	Segment    = Format{"log segment", 1, 2}
	Snapshot   = Format{"log snapshot", 1, 1}
	Checkpoint = Format{"checkpoint", 1, 1}
	Piece      = Format{"checkpoint piece", 1, 2}
	Prices     = Format{"checkpointed prices", 1, 1}
	View       = Format{"cached view", 1, 1}
)

// Base is the version of Directory that is written without asking the cluster.
// Package migrate brings an older directory to it, and programs work together only if they have the same Base.
const Base Version = 6

// Knows reports whether this program reads version v.
func (f Format) Knows(v Version) bool { return f.Oldest <= v && v <= f.Newest }

// oneBitFrom reports whether one flipped bit turns a known version into v.
func (f Format) oneBitFrom(v Version) bool {
	for known := f.Oldest; known <= f.Newest; known++ {
		if bits.OnesCount32(uint32(known^v)) == 1 {
			return true
		}
	}
	return false
}

// Label is the version that a file says it has.
type Label struct {
	Path    string
	Format  Format
	Version Version
	Proven  bool // a checksum covers the version and is right, so damage can't explain it
}

// Labels gathers what read finds in each of a directory's files, in order of name.
func Labels(disk vfs.FS, dir string, read func(path string) []Label) (labels []Label) {
	names, _ := disk.List(dir)
	slices.Sort(names)
	for _, name := range names {
		labels = append(labels, read(disk.PathJoin(dir, name))...)
	}
	return labels
}

// UnknownError is the refusal of a file whose version this program doesn't read.
type UnknownError struct{ Label }

func (e *UnknownError) Error() string {
	known := fmt.Sprint("version ", e.Format.Newest)
	if e.Format.Oldest < e.Format.Newest {
		known = fmt.Sprintf("versions %d to %d", e.Format.Oldest, e.Format.Newest)
	}
	return fmt.Sprintf("%s: unknown version %d of the %s format; this twinsurge reads %s, so run the release that wrote it",
		e.Path, e.Version, e.Format.Name, known)
}

// Check returns an *UnknownError for the first of a data directory's files whose
// version is unknown. It excuses one that has every sign of a flipped bit: no checksum
// proves its version, which is one bit from a known one, and no other file has it.
// Whoever opens that file finds it damaged.
func Check(labels []Label) error {
	type kind struct {
		Format
		Version
	}
	files := map[kind]int{}
	for _, l := range labels {
		files[kind{l.Format, l.Version}]++
	}
	for _, l := range labels {
		flipped := !l.Proven && l.Format.oneBitFrom(l.Version) && files[kind{l.Format, l.Version}] == 1
		if !l.Format.Knows(l.Version) && !flipped {
			return &UnknownError{l}
		}
	}
	return nil
}
