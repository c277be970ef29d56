package column

import (
	"math/rand/v2"
	"testing"
)

// At is the portable twin of the vector loop that Unpack uses.
func TestUnpackGivesWhatAtDoes(t *testing.T) {
	const n = 203
	random := rand.New(rand.NewPCG(1, 2))
	for width := range 65 {
		for _, shift := range []int{0, min(18, 64-width), 64 - width} {
			values := make([]uint64, n)
			base := random.Uint64() >> 1 >> random.IntN(64) * uint64(min(64-width-shift, 1))
			for i := range values {
				values[i] = base + random.Uint64()>>(64-width)<<shift
			}
			packed := append(Append(nil, values), make([]byte, Overread)...)
			c := (&Reader{Rest: packed[:len(packed)-Overread]}).Next(n)
			from := 8 * random.IntN(4)
			got := make([]uint64, n-from)
			c.Unpack(got, from)
			for i, want := range values[from:] {
				if got[i] != want || c.At(from+i) != want {
					t.Fatalf("width %d, shift %d: value %d is unpacked as %x and read as %x, not %x", width, shift, from+i, got[i], c.At(from+i), want)
				}
			}
		}
	}
}
