package event

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASingleEventIsPackedAndReadAsInAnyBlock(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	number := func() uint64 { return r.Uint64() >> r.IntN(65) }
	for range 20_000 {
		e := Event{Time: Millis(number()), Cell: Cell(number()), Actor: number(), FareCents: uint32(number() * r.Uint64N(2)), Kind: Kind(r.IntN(int(Kinds))), Origin: Origin(r.IntN(4))}
		if r.IntN(4) == 0 {
			e.Kind = kindOfSignal[1+r.IntN(MaxSignals)]
		}
		block := appendSingle(nil, &e)
		var got Event
		if want := appendColumns(nil, []Event{e}); !bytes.Equal(block, want) || !readSingle(block, &got) || got != e {
			t.Fatalf("%+v is packed as %x, not %x, and read as %+v", e, block, want, got)
		}
		block = append(block, 0)[:len(block)-1+r.IntN(3)]
		if block[r.IntN(len(block))] ^= 1 << r.IntN(8); readSingle(block, &got) {
			if want, err := decodeColumns(nil, block); err != nil || !slices.Equal(want, []Event{got}) {
				t.Fatalf("%x is read as %+v, and not as %+v, %v", block, got, want, err)
			}
		}
	}
}

func TestUvarintAgreesWithTheLibrary(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 100_000 {
		buf := make([]byte, r.IntN(13))
		continued := r.IntN(12)
		for i := range buf {
			if buf[i] = byte(r.Uint32()); i < continued {
				buf[i] |= 0x80
			}
		}
		want, wantSize := binary.Uvarint(buf)
		if got, size := Uvarint(buf); got != want || size != wantSize {
			t.Fatalf("%x: got %d in %d bytes, want %d in %d", buf, got, size, want, wantSize)
		}
	}
}
