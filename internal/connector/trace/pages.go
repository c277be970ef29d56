package trace

import (
	"cmp"
	"strconv"
	"unsafe"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/format"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// pageCursor reads one column of a Parquet row group, straight from the pages that the library has decoded.
type pageCursor struct {
	parquetColumn
	pages  parquet.Pages
	padded *paddedPages // in their place, or nil

	page    parquet.Page
	left    int                     // of the page's rows
	levels  []byte                  // the definition levels of those; empty if none is null
	next    int                     // counts the page's values that have been read, nulls apart
	indexes []int32                 // of the values in the dictionary, or nil if the page has the values themselves
	valueAt func(int) mapping.Value // of the page, or of the dictionary
}

// readRows stops short at the end of any column's page, since the values point into the pages.
func readRows(cursors []pageCursor, rows int, into []mapping.Value, width int) (_ int, err error) {
	defer asDamage(&err)
	for i := range cursors {
		for cursors[i].left == 0 {
			if err := cursors[i].turnPage(); err != nil {
				return 0, err
			}
		}
		rows = min(rows, cursors[i].left)
	}
	for i := range cursors {
		cursors[i].read(rows, into[cursors[i].slot:], width)
	}
	return rows, nil
}

func (c *pageCursor) turnPage() error {
	if c.padded != nil {
		return c.turnPaddedPage()
	}
	page, err := c.pages.ReadPage()
	if err != nil {
		return err
	}
	parquet.Release(c.page)
	*c = pageCursor{parquetColumn: c.parquetColumn, pages: c.pages, page: page, left: int(page.NumValues())}
	if page.NumNulls() > 0 {
		c.levels = page.DefinitionLevels()
	}
	if page.NumNulls() == page.NumValues() {
		return nil
	}
	data := page.Data()
	if dictionary := page.Dictionary(); dictionary != nil {
		c.indexes = data.Int32()
		data = dictionary.Page().Data()
	}
	c.valueAt = valuesOf(c.Node.Type(), data)
	return nil
}

func (c *pageCursor) read(rows int, into []mapping.Value, stride int) {
	for row := range rows {
		if c.valueAt == nil || len(c.levels) > 0 && int(c.levels[row]) < c.MaxDefinitionLevel {
			into[row*stride] = mapping.Value{}
			continue
		}
		index := c.next
		if c.next++; c.indexes != nil {
			index = int(c.indexes[index])
		}
		into[row*stride] = c.valueAt(index)
	}
	c.levels = c.levels[min(rows, len(c.levels)):]
	c.left -= rows
}

func (c *pageCursor) close() {
	parquet.Release(c.page)
	c.pages.Close()
}

// valuesOf returns how to read some values of a type by their index.
func valuesOf(t parquet.Type, data encoding.Values) func(int) mapping.Value {
	logical := cmp.Or(t.LogicalType(), new(format.LogicalType)).Value
	switch t.Kind() {
	case parquet.Boolean:
		bits := data.Boolean()
		return func(i int) mapping.Value { return mapping.Bool(bits[i/8]>>(i%8)&1 != 0) }
	case parquet.Int32:
		return integers[int32, uint32](logical, data.Int32())
	case parquet.Int64:
		return integers[int64, uint64](logical, data.Int64())
	case parquet.Int96: // Spark's and Hive's timestamps: nanoseconds, and then a Julian day
		const unixEpoch, msADay = 2440588, 86_400_000
		values := data.Int96()
		return func(i int) mapping.Value {
			return mapping.Timestamp((int64(values[i][2])-unixEpoch)*msADay+values[i].Int64()/1e6, false).PlusNanos(values[i].Int64() % 1e6)
		}
	case parquet.Float:
		values := data.Float()
		return func(i int) mapping.Value { return mapping.Float32(values[i]) }
	case parquet.Double:
		values := data.Double()
		return func(i int) mapping.Value { return mapping.Float(values[i]) }
	case parquet.FixedLenByteArray:
		all, size := data.FixedLenByteArray()
		return func(i int) mapping.Value { return byteArray(logical, all[i*size:][:size]) }
	}
	all, offsets := data.ByteArray()
	return func(i int) mapping.Value { return byteArray(logical, all[offsets[i]:offsets[i+1]]) }
}

func integers[Signed int32 | int64, Unsigned uint32 | uint64](logical format.LogicalTypeValue, values []Signed) func(int) mapping.Value {
	switch t := logical.(type) {
	case *format.TimestampType:
		units := int64(1)
		switch t.Unit.Value.(type) {
		case *format.MicroSeconds:
			units = 1e3
		case *format.NanoSeconds:
			units = 1e6
		}
		return func(i int) mapping.Value { return mapping.FineTimestamp(int64(values[i]), units, !t.IsAdjustedToUTC) }
	case *format.DecimalType:
		return func(i int) mapping.Value {
			return mapping.Decimal(strconv.FormatInt(int64(values[i]), 10), int(t.Scale))
		}
	case *format.IntType:
		if !t.IsSigned {
			return func(i int) mapping.Value { return mapping.Uint(uint64(Unsigned(values[i]))) }
		}
	}
	return func(i int) mapping.Value { return mapping.Int(int64(values[i])) }
}

func byteArray(logical format.LogicalTypeValue, bytes []byte) mapping.Value {
	text := unsafe.String(unsafe.SliceData(bytes), len(bytes))
	switch t := logical.(type) {
	case *format.StringType:
		return mapping.Text(text)
	case *format.DecimalType:
		return mapping.DecimalBytes(bytes, int(t.Scale))
	case *format.UUIDType:
		return mapping.UUID(bytes)
	}
	return mapping.Bytes(text)
}
