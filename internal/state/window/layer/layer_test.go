package layer

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomTallies(random *rand.Rand, n int, places uint32) (tallies []Tally) {
	for range n {
		amount := []int64{1, 1, 1, 2, 3, 4, 15, 16, -1, random.Int64() >> random.IntN(63), -random.Int64()}[random.IntN(1+random.IntN(11))]
		tallies = append(tallies, Tally{random.Uint32N(places), amount})
	}
	return tallies
}

func plainSum(tallies []Tally) (sorted []Tally) {
	sums := map[uint32]int64{}
	for _, t := range tallies {
		sums[t.Place] += t.Amount
	}
	for _, place := range slices.Sorted(maps.Keys(sums)) {
		if sums[place] != 0 {
			sorted = append(sorted, Tally{place, sums[place]})
		}
	}
	return sorted
}

func TestTalliesAddUpAndReadBackInAnyRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var adder Adder
	for range 500 {
		places := 1 + random.Uint32N(1<<random.IntN(28))
		tallies := randomTallies(random, random.IntN(1<<random.IntN(11)), places)
		want := plainSum(tallies)
		if got := adder.Sum(tallies, int(places)); !slices.Equal(got, want) {
			t.Fatalf("the sum is %v, not %v", got, want)
		}
		if got, sound := Decode(nil, Append(nil, want, 0), 0); !sound || !slices.Equal(got, want) {
			t.Fatalf("%v came back as %v", want, got)
		}
		for rest := want; len(rest) > 0; {
			room := MinRoom + random.IntN(240)
			bytes, n := AppendStretch(nil, rest, rest[0].Place, room)
			if got, sound := Decode(nil, bytes, rest[0].Place); n == 0 || len(bytes) > room || !sound || !slices.Equal(got, rest[:n]) {
				t.Fatalf("in a room of %d, %d tallies took %d bytes and came back as %v", room, n, len(bytes), got)
			}
			var found [2]uint64
			sought := rest[random.IntN(n)]
			if Find(found[:1], sought.Place, bytes, rest[0].Place); found != [2]uint64{uint64(sought.Amount)} {
				t.Fatalf("%+v was found as %v", sought, found)
			}
			rest = rest[n:]
		}
	}
}

func TestAHistogramCountsAsASumDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var h Histogram[uint16]
	for range 100 {
		places := 1 + random.Uint32N(1<<random.IntN(16))
		var events []uint32
		var tallies []Tally
		for range random.IntN(2000) {
			events = append(events, random.Uint32N(places))
			tallies = append(tallies, Tally{events[len(events)-1], 1})
		}
		h.Begin(int(places))
		h.Count(events)
		if got, want := h.Drain(nil, len(events)), plainSum(tallies); !slices.Equal(got, want) {
			t.Fatalf("the counts are %v, not %v", got, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, plainSum(randomTallies(rand.New(rand.NewPCG(5, 6)), 20, 5000)), 0))
	f.Fuzz(func(t *testing.T, bytes []byte) {
		tallies, sound := Decode(nil, bytes, 0)
		if !sound {
			return
		}
		if again, sound := Decode(nil, Append(nil, tallies, 0), 0); !sound || !slices.Equal(again, tallies) {
			t.Fatalf("%v came back as %v", tallies, again)
		}
	})
}
