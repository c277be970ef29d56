package trace

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// paddedPages are those of an INT96 column from fastparquet. It ends each with 8 spare bytes, for which the library refuses them.
type paddedPages struct {
	chunk *bufio.Reader
	codec compress.Codec
}

// paddedPagesOf returns nil for any other column.
func paddedPagesOf(file *parquet.File, group, column int) *paddedPages {
	chunk := &file.Metadata().RowGroups[group].Columns[column].MetaData
	if chunk.Type != format.Int96 || chunk.DictionaryPageOffset != 0 || !strings.HasPrefix(file.Metadata().CreatedBy, "fastparquet") {
		return nil
	}
	open := func() *paddedPages {
		return &paddedPages{bufio.NewReader(io.NewSectionReader(file, chunk.DataPageOffset, chunk.TotalCompressedSize)), parquet.LookupCompressionCodec(chunk.Codec)}
	}
	if _, err := open().header(); err != nil {
		return nil
	}
	return open()
}

func (p *paddedPages) header() (header format.PageHeader, err error) {
	err = thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(p.chunk)).Decode(&header)
	if err == nil && (header.Type != format.DataPage || header.DataPageHeader.V.Encoding != format.Plain) {
		err = errors.New("a column's pages are of several kinds")
	}
	return header, err
}

// turnPaddedPage may panic on a damaged one, as the library does.
func (c *pageCursor) turnPaddedPage() error {
	const int96Bytes = 12
	header, err := c.padded.header()
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(c.padded.chunk, int64(header.CompressedPageSize)))
	if err != nil {
		return err
	} else if data, err = c.padded.codec.Decode(nil, data); err != nil {
		return err
	}
	c.left, c.next = int(uint32(header.DataPageHeader.V.NumValues)), 0
	if c.MaxDefinitionLevel > 0 {
		end := 4 + int(binary.LittleEndian.Uint32(data))
		if c.levels, err = (&rle.Encoding{BitWidth: bits.Len(uint(c.MaxDefinitionLevel))}).DecodeLevels(nil, slices.Clip(data)[4:end]); err != nil {
			return err
		}
		data = data[end:]
	}
	values, err := parquet.Plain.DecodeInt96(nil, data[:len(data)-len(data)%int96Bytes])
	c.valueAt = valuesOf(c.Node.Type(), encoding.Int96Values(values))
	return err
}
