package trace

import (
	"context"
	"crypto/sha256"
	"io"
	"os"
	"regexp"
	"slices"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// ofWholeFile matches a source that was given to a file which was sent to its end.
var ofWholeFile = regexp.MustCompile("^" + DigestSource + "[0-9a-f]{24}$")

// IsWhole reports whether the file still ends where it did when its digest became the Source:
// it is unchanged, or the cluster has its last record. Any other may have grown by half a line.
// It comes before Check, and leaves the file's errors for that to report.
func (l Load) IsWhole(ctx context.Context, c *client.Client, file *io.SectionReader) (bool, error) {
	if !ofWholeFile.MatchString(l.Source) {
		return false, nil
	}
	l.Whole = true
	digest := sha256.New()
	text, err := l.text(file, digest)
	if err != nil {
		return false, nil
	}
	var last uint64 // the last record's first place
	shapes := uint64(len(l.Mapping.Shapes))
	for record := range readEach(text, l.Mapping.Checking(), l.Grid) {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		last = max(last, record.Place-record.Place%shapes)
	}
	if l.Source == l.identity(Survey{Digest: digest.Sum(nil)}) {
		return true, nil
	}
	found, err := storedBatches(ctx, &stored.Lister{Client: c}, l.Source, last+shapes)
	if client.ReasonOf(err) == client.Conflict { // see chooseNumbering
		return false, nil
	}
	return slices.ContainsFunc(found, func(b storedBatch) bool { return b.FirstSeq < last+shapes && last < b.FirstSeq+uint64(b.Count) }), err
}

// BeingWritten reports whether a file is known to be open for writing, or has changed from the size that it had.
func BeingWritten(file *os.File, size int64) bool {
	if hasWriter(file) {
		return true
	}
	info, err := file.Stat()
	return err == nil && info.Size() != size
}
