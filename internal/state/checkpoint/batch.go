package checkpoint

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// batch is one commit in the making. Pieces stream to the disk as they are put.
// Every batch ends with commit, which also cleans up after an error.
type batch struct {
	store     *store
	number    uint64
	manifests map[event.Range]*Manifest

	// Pieces that die at different times go in different packs. Otherwise the price steps, a quarter
	// of all bytes, would stay on the disk for as long as the windows beside them.
	lasting, transient packWriter
	written            map[window.PieceID]bool
	err                error // the first failure to write, which fails the whole batch
}

// packWriter is one pack in the making.
type packWriter struct {
	number  uint64
	file    vfs.File // nil until the first piece
	out     []byte   // not yet written to file
	extents []extent
	size    int64
}

// minTransientBytes is the least that is worth the sync of a second pack.
const minTransientBytes = 4 << 10

func (s *store) begin() *batch {
	s.last++
	return &batch{store: s, number: s.last, manifests: map[event.Range]*Manifest{}, written: map[window.PieceID]bool{},
		lasting: packWriter{number: s.last, out: s.buffers[0]}, transient: packWriter{number: s.last + 1, out: s.buffers[1]}}
}

// put adds a lasting piece, unless the store has it.
func (b *batch) put(piece []byte) (window.PieceID, error) {
	id, err := checkedID(piece)
	if err != nil {
		return id, err
	}
	b.add(id, piece, false)
	return id, b.err
}

func checkedID(piece []byte) (window.PieceID, error) {
	if len(piece) > maxPieceBytes {
		return window.PieceID{}, fmt.Errorf("a checkpoint piece of %d bytes is over the limit of %d", len(piece), maxPieceBytes)
	}
	return idOf(piece), nil
}

// add writes a piece, unless the store has it.
func (b *batch) add(id window.PieceID, piece []byte, transient bool) {
	if at, ok := b.store.find(id); !ok || at.damaged {
		b.write(id, piece, transient)
	}
}

func (b *batch) write(id window.PieceID, piece []byte, transient bool) {
	if b.err != nil || b.written[id] {
		return
	}
	w := &b.lasting
	if transient && len(piece) >= minTransientBytes {
		w = &b.transient
		b.store.last = w.number
	}
	if w.file == nil {
		if w.file, b.err = b.createAside(w.number); b.err != nil {
			return
		}
	}
	b.written[id] = true
	w.extents = append(w.extents, extent{id, w.size, int64(len(piece))})
	w.size += storedSize(int64(len(piece)))
	var block int64
	for data := range slices.Chunk(piece, blockBytes) {
		w.out = le.AppendUint32(append(w.out, data...), blockSum(id, block, data))
		if block++; len(w.out) >= ioBytes {
			b.flush(w)
		}
	}
}

func (b *batch) flush(w *packWriter) {
	if b.err == nil {
		_, b.err = w.file.Write(w.out)
	}
	w.out = w.out[:0]
}

// set makes m its range's manifest, if all its pieces are in the store or the batch.
func (b *batch) set(m *Manifest) bool {
	for _, p := range b.store.lacking(m) {
		if !b.written[p.ID] {
			return false
		}
	}
	b.manifests[m.Range] = m
	return true
}

// commit returns nil only once the batch is durable, and has been read back.
// A file whose sync failed is never trusted or synced again: it is deleted.
func (b *batch) commit() error {
	s := b.store
	var packs []*pack
	for i, w := range [...]*packWriter{&b.lasting, &b.transient} {
		var p *pack
		if p, b.err = b.finishPack(w); p != nil {
			packs = append(packs, p)
		}
		s.buffers[i] = w.out[:0]
	}
	var withCatalog bool
	err := b.err
	if err == nil {
		withCatalog, err = b.writeCatalog()
	}
	if err == nil && (len(packs) > 0 || withCatalog) {
		err = durable.SyncDir(s.fs, s.dir)
	}
	if err != nil {
		for _, p := range packs {
			p.close()
		}
		s.remove(b.number, catalogSuffix)
		for number := b.number; number <= s.last; number++ {
			s.remove(number, packSuffix)
			s.remove(number, asideSuffix)
		}
		return err
	}
	for _, p := range packs {
		s.add(p)
	}
	if withCatalog {
		s.transientPack = b.transientPack()
		for s.catalogs = append(s.catalogs, b.number); len(s.catalogs) > catalogsKept; s.catalogs = s.catalogs[1:] {
			s.remove(s.catalogs[0], catalogSuffix)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.Copy(s.manifests, b.manifests)
	}
	return nil
}

// transientPack returns the number of that pack, or zero if the batch has none.
func (b *batch) transientPack() uint64 {
	if b.transient.file == nil {
		return 0
	}
	return b.transient.number
}

// finishPack returns nil if the pack has no piece.
func (b *batch) finishPack(w *packWriter) (*pack, error) {
	if w.file == nil {
		return nil, b.err
	}
	w.out = append(w.out, encodeTable(w.extents)...)
	b.flush(w)
	if err := b.publish(w.file, b.err, w.number, packSuffix); err != nil {
		return nil, err
	}
	p, err := openPack(b.store.fs, b.store.path(w.number, packSuffix), w.number)
	if err == nil && errors.Join(p.check()...) != nil {
		err = errDamaged
	}
	return p, err
}

// writeCatalog writes nothing if no manifest has changed.
func (b *batch) writeCatalog() (written bool, err error) {
	s := b.store
	s.mu.Lock()
	all, changed := maps.Clone(s.manifests), s.dropped || len(b.manifests) > 0
	s.dropped = false
	s.mu.Unlock()
	if !changed {
		return false, nil
	}
	maps.Copy(all, b.manifests)
	catalog := &pb.Catalog{HasPack: b.lasting.file != nil, TransientPack: b.transientPack()}
	for _, r := range slices.Sorted(maps.Keys(all)) {
		catalog.Manifests = append(catalog.Manifests, all[r].proto())
	}
	body, err := proto.Marshal(catalog)
	if err != nil {
		return false, err
	}
	file, err := b.createAside(b.number)
	if err != nil {
		return false, err
	}
	_, err = file.Write(seal(body, catalogMagic))
	if err := b.publish(file, err, b.number, catalogSuffix); err != nil {
		return false, err
	}
	return true, s.checkSeal(b.number, catalogSuffix, catalogMagic)
}

func (b *batch) createAside(number uint64) (vfs.File, error) {
	file, err := b.store.fs.Create(b.store.path(number, asideSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// publish closes the file that was written aside, and names it if all went well.
func (b *batch) publish(file vfs.File, err error, number uint64, suffix string) error {
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return b.store.fs.Rename(b.store.path(number, asideSuffix), b.store.path(number, suffix))
}
