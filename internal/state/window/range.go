package window

import (
	"io"

	"github.com/twinsurge/twinsurge/internal/event"
)

// PieceID names an immutable run of checkpoint bytes. It is a hash of them.
type PieceID [16]byte

// Piece is one link of a checkpoint. Meta is this package's own short note on
// what the piece holds; a store keeps it and hands it back.
type Piece struct {
	ID   PieceID
	Size int64
	Meta []byte
}

// Disk reads stored pieces. It may be used from any goroutine. It never
// returns damaged bytes: it returns an error.
type Disk interface {
	Piece(PieceID) io.ReaderAt
}

// Range is the state of one range's cells. It is not safe for concurrent use:
// the owner locks it. No method that is called under that lock touches the
// disk; those that need the disk return a function to run without the lock.
type Range struct{}

// Load restores the range that a checkpoint describes; no pieces make an empty
// one. Windows may end up to history before the closed time.
func Load(checkpoint []Piece, disk Disk, history event.Second) (*Range, error) { return &Range{}, nil }

// Apply counts events, of any age. Their order makes no difference.
func (r *Range) Apply(events ...[]event.Event) {}

// Advance moves the present, which says what is kept ready in memory, and the
// closed time, which alone says what may be forgotten. Neither moves back.
func (r *Range) Advance(present, closed event.Second) {}

// Read fills in the cell's windows ending at end. If finish is not nil, the
// reading is whole only once finish, which reads the disk, has returned nil.
// It is as of the call to Read either way.
func (r *Range) Read(cell event.Cell, end event.Second, into *Reading) (finish func() error) {
	return nil
}

// Scan returns, through a function that reads the disk, the totals as of now
// of up to limit cells greater than after, in order.
func (r *Range) Scan(after event.Cell, limit int) func() ([]Row, error) { return nil }

// Distinct is a cell's distinct drivers and riders in each of the windows.
type Distinct struct {
	Drivers, Riders [len(Lengths)]uint32
}

// Changed calls fn for each cell whose Distinct, in the windows that end with
// the present second, may differ from what the last call reported. After Load
// that is every cell with any. The work follows the cells that changed.
func (r *Range) Changed(fn func(event.Cell, Distinct)) {}

// Cut is a checkpoint in the making.
type Cut struct{}

// Cut marks, quickly, everything applied so far for a checkpoint. One Cut is
// open at a time: it ends with Saved, or with Abandon.
func (r *Range) Cut() *Cut { return &Cut{} }

// Encode runs without the lock, and may read the disk. It passes each new
// piece to put, which returns its ID, and returns the whole checkpoint: the new
// pieces, and the old ones that are still needed.
func (c *Cut) Encode(put func([]byte) (PieceID, error)) ([]Piece, error) { return nil, nil }

// Saved says that the Cut's pieces can now be read from the Disk.
func (r *Range) Saved(c *Cut) {}

// Abandon says that the Cut could not be stored. The next one covers it.
func (r *Range) Abandon(c *Cut) {}

// MemoryBytes returns about how much memory the range holds.
func (r *Range) MemoryBytes() int64 { return 0 }

// Close frees the range's memory.
func (r *Range) Close() {}
