package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// The byte layouts of packs and catalogs. docs/formats/checkpoint.md describes them.

const (
	formatVersion = 1
	packMagic     = "TSPK"
	catalogMagic  = "TSCT"

	blockBytes       = 4096 // of a piece under one checksum: the least that a read costs
	sumBytes         = 4
	storedBlockBytes = blockBytes + sumBytes
	tableEntryBytes  = len(window.PieceID{}) + 4
	trailerBytes     = 16
)

var (
	errDamaged = errors.New("checkpoint data is damaged")
	errFormat  = errors.New("written in a format that this version can't read; run the version that wrote it")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// storedSize returns the room that a piece takes in a pack.
func storedSize(size int64) int64 { return size + (size+blockBytes-1)/blockBytes*sumBytes }

// blockSum is seeded by the block's identity, so that sound bytes in the wrong
// place don't pass.
func blockSum(id window.PieceID, block int64, data []byte) uint32 {
	return crc32.Update(le.Uint32(id[:])+uint32(block), castagnoli, data)
}

// openBlock checks a stored block, and returns its data.
func openBlock(id window.PieceID, block int64, stored []byte) ([]byte, error) {
	data, sum := stored[:len(stored)-sumBytes], stored[len(stored)-sumBytes:]
	if blockSum(id, block, data) != le.Uint32(sum) {
		return nil, errDamaged
	}
	return data, nil
}

// seal appends the trailer that ends both kinds of file.
func seal(body []byte, magic string) []byte {
	sealed := le.AppendUint32(body, uint32(len(body)))
	sealed = le.AppendUint32(append(sealed, magic...), formatVersion)
	return le.AppendUint32(sealed, crc32.Checksum(sealed, castagnoli))
}

type trailer [trailerBytes]byte

func (t trailer) version() format.Version { return format.Version(le.Uint32(t[8:])) }

func readTrailer(file io.ReaderAt, size int64, magic string) (t trailer, err error) {
	if size < trailerBytes {
		return t, errDamaged
	}
	if err = readFull(file, t[:], size-trailerBytes); err == nil && string(t[4:8]) != magic {
		err = errDamaged
	}
	return t, err
}

// unseal returns the sealed body at the end of a file of that size.
func unseal(file io.ReaderAt, size int64, magic string) ([]byte, error) {
	trailer, err := readTrailer(file, size, magic)
	if err != nil {
		return nil, err
	}
	length := int64(le.Uint32(trailer[:]))
	if length > size-trailerBytes {
		return nil, errDamaged
	}
	body := make([]byte, length)
	if err := readFull(file, body, size-trailerBytes-length); err != nil {
		return nil, err
	}
	if crc32.Update(crc32.Checksum(body, castagnoli), castagnoli, trailer[:12]) != le.Uint32(trailer[12:]) {
		return nil, errDamaged
	}
	if !format.Checkpoint.Knows(trailer.version()) {
		return nil, fmt.Errorf("format %d: %w", trailer.version(), errFormat)
	}
	return body, nil
}

// readFull counts a file that ends early, or is unreadable, as damaged.
func readFull(file io.ReaderAt, p []byte, offset int64) error {
	n, err := durable.ReadAt(file, p, offset)
	switch {
	case n == len(p):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return errDamaged
	case durable.Unreadable(err):
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

// extent is a piece's place in a pack.
type extent struct {
	id           window.PieceID
	offset, size int64
}

func encodeTable(extents []extent) []byte {
	var table []byte
	for _, e := range extents {
		table = le.AppendUint32(append(table, e.id[:]...), uint32(e.size))
	}
	return seal(table, packMagic)
}

// readTable returns the pieces of a pack, in the order in which they lie.
func readTable(file io.ReaderAt, size int64) ([]extent, error) {
	table, err := unseal(file, size, packMagic)
	if err != nil {
		return nil, err
	}
	var extents []extent
	var offset int64
	rest := table
	for ; len(rest) >= tableEntryBytes; rest = rest[tableEntryBytes:] {
		e := extent{window.PieceID(rest), offset, int64(le.Uint32(rest[tableEntryBytes-4:]))}
		extents, offset = append(extents, e), offset+storedSize(e.size)
	}
	if len(rest) > 0 || offset+int64(len(table))+trailerBytes != size {
		return nil, errDamaged
	}
	return extents, nil
}
