package window

import (
	"errors"
	"math/rand/v2"
	"testing"
)

func TestAnExtendedRangeEqualsBruteForce(t *testing.T) {
	reached := map[string]int{}
	takeOver := func(m *model) {
		if m.passive = true; m.random.IntN(2) == 0 {
			m.restart()
		}
	}
	for seed := range uint64(*modelSeeds / 4) {
		runModel(t, seed, reached, takeOver, (*model).repeat, (*model).checkSignals)
		runModel(t, seed, reached, takeOver, (*model).pingSteadily)
	}
	for _, what := range []string{"eviction", "returning cell"} {
		if reached["standby's "+what] == 0 {
			t.Errorf("no standby had a %s", what)
		}
	}
}

func TestOnlyALaterCheckpointOfTheSameReplicaExtendsARange(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), newMemoryDisk()
	save := func(r *Range) []Piece {
		r.Advance(testStart, testStart)
		r.Apply(crowdAt(random, testStart, 20, 5, 5))
		cut := r.Cut()
		checkpoint, _ := cut.Encode(disk.put)
		r.Saved(cut)
		return checkpoint
	}
	shared := save(mustLoad(t, nil, disk))
	ours, other := mustLoad(t, shared, disk), mustLoad(t, shared, disk)
	loaded := save(ours)
	later := save(ours)
	for i, checkpoint := range [][]Piece{nil, shared, save(other), save(other), later[1:], {later[0], later[2]}} {
		if err := mustLoad(t, loaded, disk).Extend(checkpoint, func() {}); !errors.Is(err, ErrUnrelated) {
			t.Errorf("checkpoint %d: %v", i, err)
		}
	}
	r := mustLoad(t, loaded, disk)
	disk.keepOnly(later[len(loaded):])
	if err := r.Extend(later, func() {}); err != nil || mustRead(t, r, testCell(0), testStart+1) != mustRead(t, ours, testCell(0), testStart+1) {
		t.Errorf("the new piece alone didn't bring the range level: %v", err)
	}
}
