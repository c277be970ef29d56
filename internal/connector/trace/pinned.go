package trace

import (
	"errors"
	"hash/maphash"
	"io"
)

const pinnedBlockBytes = 64 << 10

// ErrChanged ends the reading of a file at the first part that differs from what was checked.
var ErrChanged = errors.New("the file has changed since it was checked")

// pinned reads a file that another program may write over. Each block reads as it did the first time, or not at all.
// It is for one goroutine.
type pinned struct {
	file   *io.SectionReader
	seed   maphash.Seed
	hashes map[int64]uint64 // by a block's offset
	block  []byte           // the last that was read
	offset int64            // of that block
}

func pin(file *io.SectionReader) *io.SectionReader {
	p := &pinned{file: file, seed: maphash.MakeSeed(), hashes: map[int64]uint64{}, block: make([]byte, 0, pinnedBlockBytes)}
	return io.NewSectionReader(p, 0, file.Size())
}

// ReadAt is asked only for bytes within the file's size.
func (p *pinned) ReadAt(into []byte, offset int64) (n int, _ error) {
	for n < len(into) {
		at := offset + int64(n)
		if err := p.load(at - at%pinnedBlockBytes); err != nil {
			return n, err
		}
		n += copy(into[n:], p.block[at-p.offset:])
	}
	return n, nil
}

func (p *pinned) load(offset int64) error {
	if offset == p.offset && len(p.block) > 0 {
		return nil
	}
	block := p.block[:min(pinnedBlockBytes, p.file.Size()-offset)]
	p.block, p.offset = block[:0], offset
	n, err := p.file.ReadAt(block, offset)
	if err != nil && err != io.EOF {
		return err
	}
	hash := maphash.Bytes(p.seed, block)
	if first, seen := p.hashes[offset]; n < len(block) || seen && first != hash {
		return ErrChanged
	}
	p.block, p.hashes[offset] = block, hash
	return nil
}
