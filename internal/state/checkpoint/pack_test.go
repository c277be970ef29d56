package checkpoint

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// openCounter counts the files that are open for reading.
type openCounter struct {
	vfs.FS
	open int
	err  error // of every Open
}

type countedFile struct {
	vfs.File
	of *openCounter
}

func (c *openCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if c.err != nil {
		return nil, c.err
	}
	f, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	c.open++
	return countedFile{f, c}, nil
}

func (f countedFile) Close() error {
	f.of.open--
	return f.File.Close()
}

// Each round adds a piece that the history needs. These rounds are 5 hours of one source; --history may be 7 days.
func TestOpenFilesDoNotGrowWithTheHistory(t *testing.T) {
	const rounds, mostOpen = 1200, 1000
	disk := &openCounter{FS: vfs.NewMem()}
	s := mustOpen(disk)
	defer s.close()
	var pieces []window.Piece
	for round := range rounds {
		b := s.begin()
		id := must(b.put(noise(uint64(round), 100)))
		pieces = append(slices.Clip(pieces), window.Piece{ID: id, Size: 100, Meta: []byte{1}})
		b.set(&Manifest{At: Positions{{Closed: event.Millis(round)}, {}}, Pieces: pieces})
		b.relocate(nil, usualEffort)
		if err := b.commit(); err != nil {
			t.Fatal(err)
		}
		s.sweep(nil)
	}
	for round, p := range pieces {
		if got, err := readPiece(s, p); !bytes.Equal(got, noise(uint64(round), 100)) {
			t.Fatalf("the piece of round %d is wrong (%v)", round, err)
		}
	}
	if disk.open > mostOpen {
		t.Errorf("after %d rounds the store holds %d files open", rounds, disk.open)
	}
}

// A flood of connections can use up the files of every node at once, and the scrub may take hours to come round again.
func TestAPackThatCannotBeOpenedForWantOfFilesIsNotDamaged(t *testing.T) {
	disk := &openCounter{FS: vfs.NewMem()}
	s := mustOpen(disk)
	defer s.close()
	b := s.begin()
	m := &Manifest{At: Positions{{}, {}}, Pieces: []window.Piece{{ID: must(b.put(noise(1, 100))), Size: 100, Meta: []byte{1}}}}
	b.set(m)
	if err := b.commit(); err != nil {
		t.Fatal(err)
	}
	s.packs[0].release()
	disk.err = syscall.EMFILE
	if _, err := readPiece(s, m.Pieces[0]); err == nil || s.lacking(m) != nil {
		t.Errorf("after a read that gave %v, the store lacks %d pieces", err, len(s.lacking(m)))
	}
	if s.scrub(); s.lacking(m) != nil {
		t.Error("the scrub took the piece for damaged")
	}
	disk.err = syscall.EIO
	if s.scrub(); s.lacking(m) == nil {
		t.Error("the scrub passed a pack that the disk won't give up")
	}
}
