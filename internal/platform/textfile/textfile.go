// Package textfile turns the files that users save into UTF-8 text. It goes only by
// the marks that a file carries, and never guesses at an encoding.
package textfile

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const gzipSignature = "\x1f\x8b"

// otherFormats lets an error say what a file is, by its first bytes.
var otherFormats = map[string]string{
	"PK\x03\x04":       "a ZIP archive or an Excel workbook",
	"\xd0\xcf\x11\xe0": "an Excel workbook",
	"PAR1\x15":         "Parquet",
	"\x28\xb5\x2f\xfd": "compressed with zstd",
	"\xfd7zXZ":         "compressed with xz",
	"BZh91AY":          "compressed with bzip2",
	"\x04\x22\x4d\x18": "compressed with LZ4",
	"\xff\xfe\x00\x00": "encoded in UTF-32",
}

// Unpack returns a file's content, without gzip. It refuses content that Decode can't read.
func Unpack(file io.Reader) (io.Reader, error) {
	content := bufio.NewReaderSize(file, 64<<10)
	if start, _ := content.Peek(len(gzipSignature)); string(start) == gzipSignature {
		unzipped, err := gzip.NewReader(content)
		if err != nil {
			return nil, damaged(err)
		}
		content = bufio.NewReader(gzipReader{unzipped})
	}
	start, err := content.Peek(8)
	if err != nil && err != io.EOF {
		return nil, err
	}
	for signature, format := range otherFormats {
		if bytes.HasPrefix(start, []byte(signature)) {
			return nil, fmt.Errorf("the file is %s: unpack or export it as UTF-8 text", format)
		}
	}
	if i := bytes.IndexByte(start, 0); i == 0 || i == 1 {
		return nil, errors.New("the file is binary, or UTF-16 or UTF-32 without a byte order mark: save it as UTF-8 text")
	}
	return content, nil
}

// gzipReader names gzip in its errors, since "unexpected EOF" would not.
type gzipReader struct{ *gzip.Reader }

func (r gzipReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		err = damaged(err)
	}
	return n, err
}

func damaged(err error) error { return fmt.Errorf("the gzip file is damaged or cut short: %w", err) }

// Decode drops a byte order mark, and converts the UTF-16 that one announces. Other bytes
// pass unchanged, so that Latin-1 in a column that nobody reads does no harm.
func Decode(content io.Reader) io.Reader {
	return transform.NewReader(content, unicode.BOMOverride(transform.Nop))
}

// ReadAll returns a file's text, all of which must be valid.
func ReadAll(file io.Reader) ([]byte, error) {
	content, err := Unpack(file)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(Decode(content))
	if err != nil {
		return nil, err
	}
	for i, line := range bytes.Split(text, []byte("\n")) {
		if !utf8.Valid(line) {
			return nil, fmt.Errorf("line %d %w", i+1, ErrEncoding)
		}
	}
	return text, nil
}

// ErrEncoding follows the name of some text that is not valid UTF-8.
var ErrEncoding = errors.New("is not UTF-8, and may be Latin-1 or another encoding: save it as UTF-8")

// ReadFile is ReadAll for a path, which its errors name.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := ReadAll(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}
