package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
	"github.com/twinsurge/twinsurge/internal/settings"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const (
	packSuffix    = ".pack"
	catalogSuffix = ".catalog"
	asideSuffix   = ".tmp"
	damagedSuffix = ".damaged"

	// Only the latest packs, which are the ones that are read often, stay open. A long history has tens of thousands.
	packsKeptOpen = 256
)

// store is a node's checkpoints on disk: pieces, named by their content and
// gathered in packs, and a catalog with one manifest for each range.
//
// A commit writes at most two packs and one catalog however many ranges it holds, so
// its cost in syncs is fixed. Files are never changed once they have their names.
//
// Batches and sweeps must run one at a time. Everything else may be called from
// any goroutine, and no lock is held while the disk is waited for.
type store struct {
	fs       vfs.FS
	dir      string
	onDamage func()        // called when a read finds a piece damaged
	passes   *scrub.Reader // is told of all damage that is found; may be nil

	// Used only by batches and sweeps.
	last          uint64    // the highest file number used
	catalogs      []uint64  // on disk; the one in force is last
	transientPack uint64    // of the catalog in force, or zero
	buffers       [2][]byte // for packWriter.out

	scrubbed uint64 // the pack that was scrubbed last; scrubs too run one at a time

	mu        sync.RWMutex
	packs     []*pack // by number
	pieces    map[window.PieceID]place
	manifests map[event.Range]*Manifest
	dropped   bool // the catalog on disk lists a range that is no longer held
}

// place is where a piece lies. A damaged piece keeps its place until a sound
// copy replaces it, because the fault may have been in the reading.
type place struct {
	pack *pack
	extent
	damaged bool
}

// openStore reads the catalog and the packs' tables, but checks no piece: see verify.
func openStore(fs vfs.FS, dir string, cluster *settings.Cluster, onDamage func()) (*store, error) {
	s := &store{fs: fs, dir: dir, onDamage: onDamage,
		pieces: map[window.PieceID]place{}, manifests: map[event.Range]*Manifest{}}
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	// The last process may have died between a rename and the sync that follows it.
	if err := errors.Join(durable.SyncDir(fs, fs.PathDir(dir)), durable.SyncDir(fs, dir)); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	for _, number := range s.numbered(names, asideSuffix) {
		s.remove(number, asideSuffix)
	}
	packs := s.numbered(names, packSuffix)
	err = s.openPacks(packs)
	if err == nil {
		err = s.openCatalog(s.numbered(names, catalogSuffix), packs, cluster)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// numbered returns the numbers of the files of one kind, in order, and reserves them.
func (s *store) numbered(names []string, suffix string) (numbers []uint64) {
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 10, 63); ok && err == nil {
			numbers, s.last = append(numbers, number), max(s.last, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// openPacks leaves alone a pack that the disk won't give up, since it may later.
func (s *store) openPacks(numbers []uint64) error {
	for _, number := range numbers {
		path := s.path(number, packSuffix)
		switch p, err := openPack(s.fs, path, number); {
		case err == nil:
			s.add(p)
		case errors.Is(err, errFormat):
			return fmt.Errorf("%s: %w", path, err)
		case errors.Is(err, errDamaged) && !durable.Unreadable(err):
			s.remove(number, packSuffix)
		}
	}
	return nil
}

// openCatalog takes the newest catalog that is sound, and whose commit wasn't
// cut short. Going back to an older one is like starting on an older disk.
func (s *store) openCatalog(numbers, packs []uint64, cluster *settings.Cluster) error {
	for i, number := range slices.Backward(numbers) {
		path := s.path(number, catalogSuffix)
		catalog, err := readCatalog(s.fs, path)
		transient := catalog.GetTransientPack()
		s.last = max(s.last, transient) // or a later pack could pass for one that is missing
		cutShort := catalog.GetHasPack() && !slices.Contains(packs, number) || transient != 0 && !slices.Contains(packs, transient)
		if durable.Unreadable(err) { // the disk may yet give it up to an operator
			_ = s.fs.Rename(path, path+damagedSuffix)
			continue
		}
		if errors.Is(err, errDamaged) || cutShort {
			s.remove(number, catalogSuffix)
			continue
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for _, in := range catalog.Manifests {
			m, err := parseManifest(in, cluster)
			if err != nil {
				return fmt.Errorf("%s: %w; start the node with the settings that it had", path, err)
			}
			s.manifests[m.Range] = m
		}
		s.catalogs = numbers[:i+1]
		s.transientPack = transient
		break
	}
	return nil
}

func readCatalog(fs vfs.FS, path string) (*pb.Catalog, error) {
	file, size, err := openSized(fs, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	body, err := unseal(file, size, catalogMagic)
	if err != nil {
		return nil, err
	}
	catalog := &pb.Catalog{}
	if proto.Unmarshal(body, catalog) != nil {
		return nil, errDamaged
	}
	return catalog, nil
}

func (s *store) path(number uint64, suffix string) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%010d%s", number, suffix))
}

// remove deletes a file that nothing needs. If that fails, the next start finds it.
func (s *store) remove(number uint64, suffix string) { _ = s.fs.Remove(s.path(number, suffix)) }

// add makes a pack's pieces readable, in place of any older copies.
func (s *store) add(p *pack) {
	s.mu.Lock()
	s.packs = append(s.packs, p)
	for _, e := range p.extents {
		s.pieces[e.id] = place{pack: p, extent: e}
	}
	s.mu.Unlock()
	if old := len(s.packs) - 1 - packsKeptOpen; old >= 0 { // only batches and sweeps change the list
		s.packs[old].release()
	}
}

func (s *store) close() {
	for _, p := range s.allPacks() {
		p.close()
	}
}

func (s *store) allPacks() []*pack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.packs)
}

// held returns the manifests in force.
func (s *store) held() map[event.Range]*Manifest {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return maps.Clone(s.manifests)
}

// drop forgets a range. It writes nothing, so that it frees even a full disk;
// until the next commit, a restart may bring the range back.
func (s *store) drop(r event.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped = s.dropped || s.manifests[r] != nil
	delete(s.manifests, r)
}

func (s *store) find(id window.PieceID) (place, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	at, ok := s.pieces[id]
	return at, ok
}

// lacking returns the pieces of m that are absent, or known to be damaged.
func (s *store) lacking(m *Manifest) (pieces []window.Piece) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, p := range m.Pieces {
		if at, ok := s.pieces[p.ID]; !ok || at.damaged || at.size != p.Size {
			pieces = append(pieces, p)
		}
	}
	return pieces
}

// mark records what a reading of a piece found, and reports whether that is news.
func (s *store) mark(p *pack, id window.PieceID, damaged bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.pieces[id]
	if at.pack != p || at.damaged == damaged {
		return false
	}
	at.damaged, p.suspect = damaged, p.suspect || damaged
	s.pieces[id] = at
	if damaged {
		s.noteDamage()
	}
	return true
}

func (s *store) noteDamage() {
	if s.passes != nil {
		s.passes.Found()
	}
}

// Piece implements window.Disk. The reader follows the piece if it is moved or repaired.
func (s *store) Piece(id window.PieceID) io.ReaderAt { return pieceReader{s, id} }

type pieceReader struct {
	store *store
	id    window.PieceID
}

func (r pieceReader) ReadAt(into []byte, offset int64) (int, error) {
	at, ok := r.store.find(r.id)
	if !ok {
		return 0, errGone
	}
	if offset < 0 || offset > at.size {
		return 0, io.EOF
	}
	n := int(min(int64(len(into)), at.size-offset))
	if err := at.pack.read(at.extent, into[:n], offset); err != nil {
		if !errors.Is(err, errGone) && !outOfFiles(err) && r.store.mark(at.pack, r.id, true) {
			r.store.onDamage()
		}
		return 0, fmt.Errorf("%s: %w", r.store.path(at.pack.number, packSuffix), err)
	}
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}
