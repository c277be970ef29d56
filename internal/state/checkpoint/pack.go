package checkpoint

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ioBytes is the size of sequential reads and writes: large, because a slow
// disk is short of operations before it is short of bytes.
const ioBytes = 1 << 20

var errGone = errors.New("the checkpoint piece is no longer on this node")

// pack is an immutable file of pieces.
type pack struct {
	number  uint64
	size    int64
	extents []extent

	// Guarded by the store's lock.
	suspect bool // some of it is damaged: move the rest out
	unused  bool // the last sweep found nothing needed in it

	mu     sync.RWMutex             // held to read, so that the file isn't closed or deleted meanwhile
	file   vfs.File                 // nil once released
	reopen func() (vfs.File, error) // nil once closed
}

func openPack(fs vfs.FS, path string, number uint64) (*pack, error) {
	file, size, err := openSized(fs, path)
	if err != nil {
		return nil, err
	}
	extents, err := readTable(file, size)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &pack{number: number, size: size, extents: extents, file: file, reopen: func() (vfs.File, error) { return fs.Open(path) }}, nil
}

func openSized(fs vfs.FS, path string) (vfs.File, int64, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// close ends all reading.
func (p *pack) close() {
	p.release()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reopen = nil
}

// release closes the file, which each read then opens for itself.
func (p *pack) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file != nil {
		_ = p.file.Close() // only ever read
		p.file = nil
	}
}

// ReadAt reads the file's raw bytes.
func (p *pack) ReadAt(into []byte, offset int64) (int, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	switch {
	case p.file != nil:
		return p.file.ReadAt(into, offset)
	case p.reopen == nil:
		return 0, errGone
	}
	file, err := p.reopen()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(into, offset)
}

// outOfFiles reports whether a read failed for a reason that says nothing of the disk.
func outOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

const blocksPerRead = ioBytes / blockBytes

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// read fills into from that offset of a piece, checking each block it touches.
// The stretch must lie within the piece.
func (p *pack) read(e extent, into []byte, offset int64) error {
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	for len(into) > 0 {
		block := offset / blockBytes
		endBlock := min(block+blocksPerRead, (offset+int64(len(into))-1)/blockBytes+1)
		size := int(min(endBlock*storedBlockBytes, storedSize(e.size)) - block*storedBlockBytes)
		*buffer = slices.Grow((*buffer)[:0], size)
		stored := (*buffer)[:size]
		if err := readFull(p, stored, e.offset+block*storedBlockBytes); err != nil {
			return err
		}
		for ; block < endBlock; block++ {
			n := min(len(stored), storedBlockBytes)
			data, err := openBlock(e.id, block, stored[:n])
			if err != nil {
				return err
			}
			copied := copy(into, data[offset%blockBytes:])
			stored, into, offset = stored[n:], into[copied:], offset+int64(copied)
		}
	}
	return nil
}

// check reads the whole pack in order, and says what is wrong with each of its pieces.
func (p *pack) check() (faults []error) {
	faults = make([]error, len(p.extents))
	in := bufio.NewReaderSize(nil, int(min(p.size, ioBytes)))
	resume := true
	for i, e := range p.extents {
		if resume {
			in.Reset(io.NewSectionReader(p, e.offset, p.size-e.offset))
		}
		faults[i] = checkBlocks(in, e)
		resume = faults[i] != nil
	}
	return faults
}

func checkBlocks(in *bufio.Reader, e extent) error {
	for block, left := int64(0), storedSize(e.size); left > 0; block, left = block+1, left-storedBlockBytes {
		stored, err := in.Peek(int(min(left, storedBlockBytes)))
		if err != nil {
			return err
		}
		if _, err := openBlock(e.id, block, stored); err != nil {
			return err
		}
		_, _ = in.Discard(len(stored)) // can't fail after Peek
	}
	return nil
}
