package history

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// field names a kind of varint in a block. docs/formats/history.md describes each.
type field int

const (
	fieldCellGap field = iota
	fieldRows
	fieldOrigin
	fieldMove
	fieldDemand
	fieldSupply
	fieldFirstDemand
	fieldFirstSupply
	fieldPrevious
	fieldVersion
	fieldTime
	fieldReceiptLength
	fields

	// Each field has two columns: one for its varints' first bytes, and one for their other bytes.
	receiptColumn = 2 * fields
	chunkBytes    = 128 << 10
)

// A row has these flags unless it merely goes on from the last, at its origin's time.
const (
	flagBreak = 1 << iota
	flagTime
	flagBits = iota
)

// columns is a block before compression. The bytes of one column are alike, so each column gets a Huffman code of its own.
type columns [receiptColumn + 1][]byte

func (c *columns) put(f field, v uint64) {
	if v >= 0x80 {
		c[2*f+1] = binary.AppendUvarint(c[2*f+1], v>>7)
		v |= 0x80
	}
	c[2*f] = append(c[2*f], byte(v))
}

// move puts the varint that a row begins with, and returns the rest of the row.
func (c *columns) move(f field, row []byte) []byte {
	c[2*f] = append(c[2*f], row[0])
	for row[0] >= 0x80 {
		row = row[1:]
		c[2*f+1] = append(c[2*f+1], row[0])
	}
	return row[1:]
}

// drain appends the compressed block to out, and empties the columns.
func (c *columns) drain(out []byte, scratch *huff0.Scratch) []byte {
	for i, column := range c {
		out = binary.AppendUvarint(out, uint64(len(column)))
		for chunk := range slices.Chunk(column, chunkBytes) {
			scratch.Reuse = huff0.ReusePolicyNone
			stored, _, err := huff0.Compress1X(chunk, scratch)
			if errors.Is(err, huff0.ErrUseRLE) {
				stored = chunk[:1]
			} else if err != nil || len(stored) >= len(chunk) {
				stored = chunk
			}
			out = append(binary.AppendUvarint(out, uint64(len(stored))), stored...)
		}
		c[i] = column[:0]
	}
	return out
}

// fill replaces the columns with those of a compressed block.
func (c *columns) fill(block []byte, scratch *huff0.Scratch) error {
	in := reader{rest: block}
	for i := range c {
		column := c[i][:0]
		for size := in.unsigned(); uint64(len(column)) < size; {
			n := int(min(size-uint64(len(column)), chunkBytes))
			column = slices.Grow(column, n)[:len(column)+n]
			if !expand(slices.Clip(column[len(column)-n:]), in.bytes(), scratch) {
				return errMalformed
			}
		}
		c[i] = column
	}
	return in.err
}

// expand fills a chunk from its stored form, and reports whether that form is sound.
func expand(chunk, stored []byte, scratch *huff0.Scratch) bool {
	switch len(stored) {
	case len(chunk):
		copy(chunk, stored)
		return true
	case 1:
		for i := range chunk {
			chunk[i] = stored[0]
		}
		return true
	}
	_, codes, err := huff0.ReadTable(stored, scratch)
	if err != nil {
		return false
	}
	decoded, err := scratch.Decoder().Decompress1X(chunk[:0], codes)
	return err == nil && len(decoded) == len(chunk)
}

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }
