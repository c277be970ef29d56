package arena

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
)

// pair keeps the same words in both containers and in a plain slice.
type pair struct {
	list  List[uint64]
	array Array[uint64]
	want  []uint64
}

func (p *pair) grow(t *testing.T, random *rand.Rand) {
	for range random.IntN(40_000) {
		i, word := uint32(len(p.want)), random.Uint64()
		if p.array.Grow(i + 1); *p.array.At(i) != 0 {
			t.Errorf("new element %d is not zero", i)
			return
		}
		p.list.Append(word)
		*p.array.At(i), p.want = word, append(p.want, word)
	}
}

func (p *pair) checkAndFree(t *testing.T) {
	listed := slices.Concat(slices.Collect(p.list.All)...)
	paged := slices.Concat(slices.Collect(p.array.Pages())...)
	if !slices.Equal(listed, p.want) || !slices.Equal(paged[:len(p.want)], p.want) {
		t.Error("a container's contents changed")
	}
	p.list.Free()
	p.array.Free()
	p.want = nil
}

func TestContainersKeepTheirContentsAndReturnTheirMemory(t *testing.T) {
	var owners sync.WaitGroup
	for seed := range uint64(4) {
		owners.Go(func() {
			random, pairs := rand.New(rand.NewPCG(seed, 0)), make([]pair, 10)
			for range 100 {
				if p := &pairs[random.IntN(len(pairs))]; random.IntN(4) == 0 {
					p.checkAndFree(t)
				} else {
					p.grow(t, random)
				}
			}
			for i := range pairs {
				pairs[i].checkAndFree(t)
			}
		})
	}
	owners.Wait()
	for heap.Lock(); heap.preparing; heap.Lock() {
		heap.Unlock()
		runtime.Gosched()
	}
	heap.Unlock()
	shrink() // spares what was needed lately
	resident := ResidentBytes()
	KeepSpare()
	if shrink(); ResidentBytes() != resident {
		t.Errorf("%d of %d bytes were kept", ResidentBytes(), resident)
	}
	shrink()
	heap.Lock()
	defer heap.Unlock()
	if len(heap.spare)+len(heap.released) != len(heap.slabs) || len(heap.released) == 0 {
		t.Errorf("of %d slabs, %d are spare and %d released", len(heap.slabs), len(heap.spare), len(heap.released))
	}
}
