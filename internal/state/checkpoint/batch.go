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

	file    vfs.File // nil until the first piece
	out     []byte   // not yet written to file
	extents []extent
	written map[window.PieceID]bool
	size    int64
	err     error // the first failure to write, which fails the whole batch
}

func (s *store) begin() *batch {
	s.last++
	return &batch{store: s, number: s.last, out: s.buffer,
		manifests: map[event.Range]*Manifest{}, written: map[window.PieceID]bool{}}
}

// put adds a piece, unless the store has it.
func (b *batch) put(piece []byte) (window.PieceID, error) {
	if len(piece) > maxPieceBytes {
		return window.PieceID{}, fmt.Errorf("a checkpoint piece of %d bytes is over the limit of %d", len(piece), maxPieceBytes)
	}
	id := idOf(piece)
	if at, ok := b.store.find(id); !ok || at.damaged {
		b.write(id, piece)
	}
	return id, b.err
}

func (b *batch) write(id window.PieceID, piece []byte) {
	if b.err != nil || b.written[id] {
		return
	}
	if b.file == nil {
		if b.file, b.err = b.createAside(); b.err != nil {
			return
		}
	}
	b.written[id] = true
	b.extents = append(b.extents, extent{id, b.size, int64(len(piece))})
	b.size += storedSize(int64(len(piece)))
	var block int64
	for data := range slices.Chunk(piece, blockBytes) {
		b.out = le.AppendUint32(append(b.out, data...), blockSum(id, block, data))
		if block++; len(b.out) >= ioBytes {
			b.flush()
		}
	}
}

func (b *batch) flush() {
	if b.err == nil {
		_, b.err = b.file.Write(b.out)
	}
	b.out = b.out[:0]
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
	p, err := b.finishPack()
	s.buffer = b.out[:0]
	var withCatalog bool
	if err == nil {
		withCatalog, err = b.writeCatalog()
	}
	if err == nil && (p != nil || withCatalog) {
		err = durable.SyncDir(s.fs, s.dir)
	}
	if err != nil {
		if p != nil {
			p.close()
		}
		for _, suffix := range []string{catalogSuffix, packSuffix, asideSuffix} {
			s.remove(b.number, suffix)
		}
		return err
	}
	if p != nil {
		s.add(p)
	}
	if withCatalog {
		for s.catalogs = append(s.catalogs, b.number); len(s.catalogs) > catalogsKept; s.catalogs = s.catalogs[1:] {
			s.remove(s.catalogs[0], catalogSuffix)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.Copy(s.manifests, b.manifests)
	}
	return nil
}

// finishPack returns nil if the batch has no new piece.
func (b *batch) finishPack() (*pack, error) {
	if b.file == nil {
		return nil, b.err
	}
	b.out = append(b.out, encodeTable(b.extents)...)
	b.flush()
	if err := b.publish(b.file, b.err, packSuffix); err != nil {
		return nil, err
	}
	p, err := openPack(b.store.fs, b.store.path(b.number, packSuffix), b.number)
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
	catalog := &pb.Catalog{HasPack: b.file != nil}
	for _, r := range slices.Sorted(maps.Keys(all)) {
		catalog.Manifests = append(catalog.Manifests, all[r].proto())
	}
	body, err := proto.Marshal(catalog)
	if err != nil {
		return false, err
	}
	file, err := b.createAside()
	if err != nil {
		return false, err
	}
	_, err = file.Write(seal(body, catalogMagic))
	if err := b.publish(file, err, catalogSuffix); err != nil {
		return false, err
	}
	return true, s.checkSeal(b.number, catalogSuffix, catalogMagic)
}

func (b *batch) createAside() (vfs.File, error) {
	file, err := b.store.fs.Create(b.store.path(b.number, asideSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// publish closes the file that was written aside, and names it if all went well.
func (b *batch) publish(file vfs.File, err error, suffix string) error {
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return b.store.fs.Rename(b.store.path(b.number, asideSuffix), b.store.path(b.number, suffix))
}
