package publisher

import (
	"bytes"
	"crypto/sha256"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

type disk map[window.PieceID][]byte

func (d disk) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader(d[id]) }

func (d disk) put(data []byte) (window.PieceID, error) {
	sum := sha256.Sum256(data)
	d[window.PieceID(sum[:])] = data
	return window.PieceID(sum[:]), nil
}

// randomStep publishes a few cells or none, and now and then claims their zone for either region.
func randomStep(random *rand.Rand, r *priced, now event.Millis) *leasepb.Step {
	const first = event.Cell(0x892a1000003ffff)
	step, term := &board.Step{}, r.ZoneTerm(first.Zone())
	if random.IntN(150) == 0 {
		step.Claim = r.Zones().Seize(event.Region(random.IntN(2)), max(r.Zones().Top(), zone.TermAt(now)))
		term = step.Claim.Term(first.Zone(), event.East)
	}
	for _, i := range random.Perm(100)[:random.IntN(4)] {
		q := r.Quote(first + event.Cell(i)<<18)
		q.Version, q.Previous, q.Value, q.Published = q.Version+1, q.Value, rule.Par+rule.Hundredths(random.IntN(3)), now
		step.Published = append(step.Published, board.Dated{Quote: q, ZoneTerm: term, Receipt: rule.Receipt("why"[:i%4])})
	}
	return &leasepb.Step{Term: random.Uint64(), Region: uint32(term.Owner()), CommitMs: int64(now), Body: step.Body()}
}

func TestEveryCheckpointRestoresTheBoardOfItsCut(t *testing.T) {
	var headings, checkpoints int
	for seed := range uint64(20) {
		random, stored, now := rand.New(rand.NewPCG(seed, 0)), disk{}, event.Millis(1_800_000_000_000)
		cluster := &settings.Cluster{PriceHistory: []time.Duration{time.Minute, time.Hour}[seed%2]}
		load := func(pieces []window.Piece) *priced {
			loaded, err := Loader(cluster, event.East, new(history.Share), slog.Default())(pieces, stored)
			if err != nil {
				t.Fatal(err)
			}
			return loaded.(*priced)
		}
		r := load(nil)
		run := func() {
			for range random.IntN(8) {
				now += board.Tick
				r.Apply(randomStep(random, r, now))
			}
			if random.IntN(30) == 0 {
				r.Forget(now - 10_000)
			}
		}
		for round := range 200 {
			run()
			c, want, fresh := r.Cut(now), r.Snapshot()(), disk{}
			run()
			pieces, err := c.Encode(fresh.put)
			saved := random.IntN(5) > 0
			if c.End(saved); err != nil {
				t.Fatal(err)
			} else if !saved {
				continue
			}
			maps.Copy(stored, fresh)
			maps.DeleteFunc(stored, func(id window.PieceID, _ []byte) bool {
				return !slices.ContainsFunc(pieces, func(p window.Piece) bool { return p.ID == id })
			})
			loaded := load(pieces)
			if !bytes.Equal(loaded.Snapshot()(), want) {
				t.Fatalf("seed %d, round %d: the board that was loaded is not the one that was cut", seed, round)
			}
			if random.IntN(20) == 0 {
				r = loaded
			}
			headings, checkpoints = headings+len(slices.DeleteFunc(pieces, history.Owns))-1, checkpoints+1
		}
	}
	if headings < checkpoints/2 {
		t.Errorf("only %d of %d checkpoints did without a snapshot", headings, checkpoints)
	}
}
