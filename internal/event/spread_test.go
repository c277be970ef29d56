package event

import "testing"

func TestOnlyASpreadSourceUsesAddedShards(t *testing.T) {
	for source, want := range map[string]int{
		"a": 4, "20": 4, "x#shards=8": 4, "a~8shards": 4, "8" + spreadMark: 4, "a~" + spreadMark: 4, "a~65" + spreadMark: 4, Spread("a", -8): 4, Spread("a", 2): 4,
		"a~5shards-q7xk2vn9plw4": 5, Spread("", 64): 64, Spread("a~7", 20) + "/1": 20, Spread(Spread("a", 8), 20): 8,
		Spread("a", 65): 65, "a~128shards-m3zt8cr5hdj6": 128, Spread("a", 129): 4, Spread(Spread("a", 8), 100): 8,
	} {
		used := map[Shard]bool{}
		for page := range uint64(2000) {
			used[ShardOf(source, page<<PageBits, 4)] = true
		}
		if len(used) != want || !used[Shard(want-1)] {
			t.Errorf("%q uses %d shards, not the first %d", source, len(used), want)
		}
	}
}
