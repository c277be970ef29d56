package event

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event/column"
)

func TestABlockCarriesEverySignalAndValue(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var events []Event
	for signal := Signal(1); signal <= MaxSignals; signal++ {
		for _, value := range []int32{0, -1, 1, math.MinInt32, math.MaxInt32} {
			e := Event{Time: 5, Cell: randomCell(r), Kind: signal.Kind(), Origin: Origin(r.IntN(4))}
			if e.SetValue(value); e.Value() != value || e.Kind.Signal() != signal {
				t.Fatalf("signal %d with %d reads as signal %d with %d", signal, value, e.Kind.Signal(), e.Value())
			}
			events = append(events, e, Event{Time: 6, Cell: e.Cell, Kind: Kind(r.IntN(Kinds))})
		}
	}
	block := AppendBlock(nil, events)
	if got, err := DecodeBlock(nil, block); err != nil || CheckBlock(block) != nil || !slices.Equal(got, events) {
		t.Fatalf("the events came back changed: %v", err)
	}
	checkScatter(t, block, events)
}

func TestATagThatIsNeitherAKindNorASignalIsMalformed(t *testing.T) {
	for _, tag := range []uint64{(MaxSignals + 1) << tagSignalShift, 1<<tagSignalShift | 1, 257 << tagSignalShift, 1 << 63} {
		block := binary.AppendUvarint(nil, 1)
		for _, value := range []uint64{1, 1, tag, 1} {
			block = column.Append(block, []uint64{value})
		}
		if _, err := DecodeBlock(nil, block); err == nil || CheckBlock(block) == nil {
			t.Errorf("tag %#x was taken", tag)
		}
	}
}

func TestADigestTellsASignalFromAFare(t *testing.T) {
	seen := map[uint32]bool{}
	for kind := range Kind(Kinds + MaxSignals) {
		for fare := range uint32(16) {
			seen[Summarize(0, []Event{{Kind: kind, FareCents: fare}}).Digest] = true
		}
	}
	if want := (Kinds + MaxSignals) * 16; len(seen) != want {
		t.Errorf("%d events have %d digests", want, len(seen))
	}
}

func TestOnlyADeclaredSignalPassesTheCheck(t *testing.T) {
	grid := Grid{Resolution: 9, Signals: Signals{{"eta", KeepSum}}}
	e := Event{Time: 1, Cell: 0x892a100d2c3ffff, Kind: Signal(1).Kind()}
	if err := e.Check(grid); err != nil {
		t.Error(err)
	}
	if e.Kind++; !errors.Is(e.Check(grid), ErrUndeclared) {
		t.Errorf("signal 2: %v", e.Check(grid))
	}
}
