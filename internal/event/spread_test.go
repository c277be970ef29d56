package event

import "testing"

func TestOnlyASpreadSourceUsesAddedShards(t *testing.T) {
	for source, want := range map[string]int{
		"a": 4, "20": 4, "a#20": 4, "a#shards=": 4, "a#shards=020": 4, "a#shards=65": 4, "a#shards=99999999999999999999": 4, "a#shards=20 ": 4, "a#shards=2": 4,
		"a#shards=5": 5, "#shards=64": 64, Spread(Spread("a", 8), 20): 20,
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
