package checkpoint

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// maxPieceBytes bounds a piece, which is held in memory while it is copied.
const maxPieceBytes = 1 << 30

// Manifest is one range's checkpoint. It is never changed once shared.
type Manifest struct {
	Range  event.Range
	At     Positions
	Pieces []window.Piece
	Names  *registerpb.Numbers // of the signals and products, in case log 0 loses them; may be nil
}

// Positions says how much of each shard's log a checkpoint holds. It holds nothing of the logs that were added after those.
type Positions []feed.Position

// covers reports whether p is at or past q in every shard. Commit times are
// compared across incarnations too: a rebuilt log starts later than the lost one.
func (p Positions) covers(q Positions) bool {
	// Log 0 counts the logs. So if p is past q there and has fewer, q is of a history that was given up.
	if len(p) < len(q) && p[0].Closed <= q[0].Closed {
		return false
	}
	for s := range min(len(p), len(q)) {
		if p[s].Closed < q[s].Closed {
			return false
		}
	}
	return true
}

// foreseen returns how far the prices go, if that is past the positions, and otherwise zero.
func (p Positions) foreseen() (latest event.Millis) {
	for _, at := range p {
		latest = max(latest, at.Foreseen)
	}
	return latest
}

// after returns the positions that are d later in every shard.
func (p Positions) after(d time.Duration) Positions {
	later := slices.Clone(p)
	for s := range later {
		later[s].Closed += event.Millis(d.Milliseconds())
	}
	return later
}

// sameLogs reports whether p and q are positions in the same incarnations.
func (p Positions) sameLogs(q Positions) bool {
	shared := min(len(p), len(q))
	return slices.EqualFunc(p[:shared], q[:shared], func(a, b feed.Position) bool { return a.Incarnation == b.Incarnation })
}

func (p Positions) strayed() bool {
	return slices.ContainsFunc(p, func(at feed.Position) bool { return at.Strayed != 0 })
}

// Least returns the closed time of the shard that is furthest behind.
func (p Positions) Least() event.Millis {
	least := p[0].Closed
	for _, at := range p[1:] {
		least = min(least, at.Closed)
	}
	return least
}

func idOf(piece []byte) window.PieceID {
	sum := sha256.Sum256(piece)
	return window.PieceID(sum[:])
}

func sizeOf(pieces []window.Piece) (bytes int64) {
	for _, p := range pieces {
		bytes += p.Size
	}
	return bytes
}

// summary is the manifest without its pieces.
func (m *Manifest) summary() *pb.Manifest {
	out := &pb.Manifest{Range: uint32(m.Range)}
	for _, at := range m.At {
		out.Positions = append(out.Positions, &pb.Manifest_Position{
			Incarnation: at.Incarnation, ClosedMs: int64(at.Closed), TwinClosedMs: int64(at.TwinClosed), StrayedMs: int64(at.Strayed), PastHole: at.PastHole, Missed: at.Missed,
			OverriddenMs: int64(at.Overridden), ForeseenMs: int64(at.Foreseen), CountedEastMs: int64(at.Counted[event.East]), CountedWestMs: int64(at.Counted[event.West])})
	}
	return out
}

func (m *Manifest) proto() *pb.Manifest {
	out := m.summary()
	out.Names = m.Names
	out.Pieces = make([]*pb.Manifest_Piece, len(m.Pieces))
	for i := range m.Pieces {
		p := &m.Pieces[i]
		out.Pieces[i] = &pb.Manifest_Piece{Id: p.ID[:], Size: p.Size, Meta: p.Meta, Prices: p.Prices, Transient: p.Transient}
	}
	return out
}

// parseManifest checks a manifest that came from a disk or a peer. Without a cluster, it may be of any.
func parseManifest(in *pb.Manifest, cluster *settings.Cluster) (*Manifest, error) {
	if cluster != nil && (int64(in.GetRange()) >= int64(cluster.Ranges) || len(in.GetPositions()) < cluster.Shards || len(in.GetPositions()) > event.MaxShards) {
		return nil, fmt.Errorf("a checkpoint of range %d over %d shards doesn't fit a cluster of %d ranges and %d shards",
			in.GetRange(), len(in.GetPositions()), cluster.Ranges, cluster.Shards)
	}
	m := &Manifest{Range: event.Range(in.Range), Pieces: make([]window.Piece, len(in.Pieces)), Names: in.Names}
	for _, at := range in.Positions {
		m.At = append(m.At, feed.Position{Incarnation: at.GetIncarnation(),
			Closed: event.Millis(at.GetClosedMs()), TwinClosed: event.Millis(at.GetTwinClosedMs()), Strayed: event.Millis(at.GetStrayedMs()), PastHole: at.GetPastHole(), Missed: at.GetMissed(),
			Overridden: event.Millis(at.GetOverriddenMs()), Foreseen: event.Millis(at.GetForeseenMs()),
			Counted: [2]event.Millis{event.Millis(at.GetCountedEastMs()), event.Millis(at.GetCountedWestMs())}})
	}
	for i, p := range in.Pieces {
		if len(p.GetId()) != len(window.PieceID{}) || p.Size < 0 || p.Size > maxPieceBytes {
			return nil, fmt.Errorf("piece %d of range %d's checkpoint is malformed", i, m.Range)
		}
		m.Pieces[i] = window.Piece{ID: window.PieceID(p.Id), Size: p.Size, Meta: p.Meta, Prices: p.Prices, Transient: p.Transient}
	}
	return m, nil
}
