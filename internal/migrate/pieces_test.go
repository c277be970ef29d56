package migrate

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// eachPiece passes fn the windows' pieces of the checkpoints in force, range by range. It commits them again as they are.
func eachPiece(t *testing.T, disk vfs.FS, fn func(data, note []byte)) {
	t.Helper()
	must(t, checkpoint.Rewrite(disk, eastDir+"/checkpoints", func(p window.Piece) bool { return !p.Prices }, func(data, note []byte) ([]byte, []byte, error) {
		fn(data, note)
		return data, note, nil
	}))
}

// windowPieces returns the pieces' hashes. All must have that version.
func windowPieces(t *testing.T, disk vfs.FS, version format.Version) (hashes []uint64) {
	t.Helper()
	eachPiece(t, disk, func(data, note []byte) {
		if hashes = append(hashes, xxhash.Sum64(data)); piece.VersionOf(note) != version {
			t.Fatalf("a piece has version %d", piece.VersionOf(note))
		}
	})
	return hashes
}

type pieceList [][]byte

func (l pieceList) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader(l[id[0]]) }

// The file has a checkpoint that the last writer of version 1 made, with a base, pings, echoes, 64-bit actors, the largest fares,
// and a crowd. Its readings were counted from the events by brute force.
func TestAConvertedCheckpointAnswersAsItsEventsWould(t *testing.T) {
	var old struct {
		Pieces, Notes [][]byte
		Digest        digest.Sum
		Reads         []struct {
			Cell event.Cell
			End  event.Second
			Want window.Reading
		}
	}
	file, err := os.Open("testdata/pieces1.json.gz")
	must(t, err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	must(t, err)
	must(t, json.NewDecoder(text).Decode(&old))

	var disk pieceList
	var pieces []window.Piece
	for i := range old.Pieces {
		data, note, err := convertPiece(old.Pieces[i], old.Notes[i])
		must(t, err)
		disk = append(disk, data)
		pieces = append(pieces, window.Piece{ID: window.PieceID{byte(i)}, Size: int64(len(data)), Meta: note})
	}
	r, err := window.Load(pieces, disk, window.Spans{History: 900, PingLife: 120}, func() {})
	must(t, err)
	defer r.Close()
	if r.Loaded() != old.Digest || len(old.Reads) == 0 {
		t.Errorf("the digest is %x, not %x", r.Loaded(), old.Digest)
	}
	for _, read := range old.Reads {
		var got window.Reading
		if finish := r.Read(read.Cell, read.End, &got); finish != nil {
			must(t, finish())
		}
		if got != read.Want {
			t.Errorf("cell %v at %d:\n got %+v\nwant %+v", read.Cell, read.End, got, read.Want)
		}
	}
}

func TestADamagedPieceIsLeftToBeFetchedAndTheRestAreConverted(t *testing.T) {
	const dir = eastDir + "/checkpoints"
	disk := unpack(t, "3-cut")
	var largest []byte
	all := len(windowPieces(t, disk, 1))
	eachPiece(t, disk, func(data, _ []byte) {
		if len(data) > len(largest) {
			largest = data
		}
	})
	for path := range hashes(t, disk, dir) {
		stored, err := disk.UnsafeGetFileDataBuffer(path)
		must(t, err)
		if at := bytes.Index(stored, largest[:min(len(largest), 4096)]); at >= 0 {
			stored[at] ^= 1
		}
	}
	must(t, Convert(disk, eastDir))
	isOld := func(l format.Label) bool { return l.Format == format.Piece && l.Version == 1 }
	labels := checkpoint.Labels(disk, dir)
	inForce := slices.DeleteFunc(slices.Clone(labels), func(l format.Label) bool { return l.Path != lastCatalog(labels) })
	if converted := len(windowPieces(t, disk, 2)); converted != all-1 || !slices.ContainsFunc(inForce, isOld) {
		t.Errorf("%d of %d pieces were converted, and the catalog has %v", converted, all, inForce)
	}
}

func lastCatalog(labels []format.Label) (path string) {
	for _, l := range labels {
		if l.Format == format.Piece {
			path = max(path, l.Path)
		}
	}
	return path
}
