package kafka

import (
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestAKeyStaysInItsPartition(t *testing.T) {
	running := homes{}.partitioner(func(*kgo.Record, int32) {}).ForTopic("prices")
	s, p := &Sink{meters: newSinkMeters(nil), homes: homes{}, extent: newExtent(1)}, &position{written: map[string]stamp{}}
	restarted := s.homes.partitioner(func(*kgo.Record, int32) {}).ForTopic("prices")
	used := map[int]bool{}
	for i := range 50 {
		key := strconv.Itoa(i)
		record := &kgo.Record{Key: []byte(key)}
		home := running.Partition(record, 2)
		s.notePlace(p, &apiv1.Multiplier{Cell: key, Version: 2}, &kgo.Record{Partition: int32(home)})
		s.notePlace(p, &apiv1.Multiplier{Cell: key, Version: 1}, &kgo.Record{Partition: int32(1 - home)})
		if a, b := running.Partition(record, 4), restarted.Partition(record, 4); a != home || b != home {
			t.Fatalf("key %s of partition %d goes to %d, and after a restart to %d", key, home, a, b)
		}
		used[running.Partition(&kgo.Record{Key: []byte("new" + key)}, 4)] = true
	}
	if len(used) != 4 {
		t.Errorf("new keys go only to %v", used)
	}
}
