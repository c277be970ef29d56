package dedupe

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
)

// An annex's file is pages of digests, each followed by its checksum. See docs/formats/log.md.
const (
	filePageBytes   = 4096
	pageDigestBytes = filePageBytes - crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Shelf is the files of one replica's annexes. It may be used from any goroutine.
type Shelf struct {
	fs     vfs.FS
	dir    string
	passes *scrub.Reader

	mu    sync.Mutex
	files map[annexName]bool // false for one that is damaged
}

// OpenShelf finds the files in a log's directory. passes is told of the damage that is found in them.
func OpenShelf(disk vfs.FS, dir string, passes *scrub.Reader) (*Shelf, error) {
	s := &Shelf{fs: disk, dir: dir, passes: passes, files: map[annexName]bool{}}
	names, err := disk.List(dir)
	for _, name := range names {
		digits, ours := strings.CutSuffix(name, wal.DigestsSuffix)
		if id, err := hex.DecodeString(digits); ours && err == nil && len(id) == len(annexName{}) {
			s.files[annexName(id)] = true
		}
	}
	return s, err
}

func (s *Shelf) path(name annexName) string {
	return s.fs.PathJoin(s.dir, hex.EncodeToString(name[:])+wal.DigestsSuffix)
}

func (s *Shelf) has(name annexName) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[name]
}

func (s *Shelf) note(name annexName, sound bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[name] = sound
}

func (s *Shelf) list() map[annexName]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.files)
}

func pageChecksum(name annexName, page int, digests []byte) uint32 {
	return crc32.Update(uint32(name.short())+uint32(page), castagnoli, digests)
}

// save writes the annexes that are in memory, and lets go of them.
func (s *Shelf) save(blocks []*block) error {
	for _, b := range blocks {
		if held := b.annex.held.Load(); held != nil && !s.has(b.annex.name) {
			if err := s.write(b.annex.name, []byte(*held)); err != nil {
				return err
			}
		}
		b.annex.held.Store(nil)
	}
	return nil
}

func (s *Shelf) write(name annexName, digests []byte) error {
	pages := make([]byte, 0, (len(digests)/pageDigestBytes+1)*filePageBytes)
	for page := range slices.Chunk(digests, pageDigestBytes) {
		pages = binary.LittleEndian.AppendUint32(append(pages, page...), pageChecksum(name, len(pages)/filePageBytes, page))
	}
	_, err := durable.Publish(s.fs, s.path(name), func(w io.Writer) error {
		_, err := w.Write(pages)
		return err
	})
	s.note(name, err == nil)
	return err
}

// read notes a file that turns out to be damaged, so that it is fetched again.
func (s *Shelf) read(a *annex, at, size int, options ...vfs.OpenOption) (string, error) {
	if s == nil || !s.has(a.name) {
		return "", ErrLacking
	}
	first, last := at/pageDigestBytes, (at+size-1)/pageDigestBytes
	pages := make([]byte, min((last+1)*pageDigestBytes, a.size)+(last+1)*crc32.Size-first*filePageBytes)
	file, err := s.fs.Open(s.path(a.name), options...)
	if err == nil {
		defer file.Close()
		_, err = durable.ReadAt(file, pages, int64(first*filePageBytes))
	}
	if err != nil && !durable.Unreadable(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		return "", err
	}
	var digests strings.Builder
	digests.Grow(len(pages))
	for page := range slices.Chunk(pages, filePageBytes) {
		end := len(page) - crc32.Size
		if pageChecksum(a.name, first+digests.Len()/pageDigestBytes, page[:end]) != binary.LittleEndian.Uint32(page[end:]) {
			if s.has(a.name) { // or it has just been deleted
				s.passes.Found()
			}
			s.note(a.name, false)
			return "", fmt.Errorf("%s: %w", s.path(a.name), wal.ErrDamaged)
		}
		digests.Write(page[:end])
	}
	return digests.String()[at%pageDigestBytes:][:size], nil
}

// remove leaves to the next process what it fails to delete.
func (s *Shelf) remove(names []annexName) {
	for _, name := range names {
		s.mu.Lock()
		delete(s.files, name)
		s.mu.Unlock()
		s.fs.Remove(s.path(name))
	}
}
