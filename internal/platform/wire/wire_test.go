package wire_test

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/platform/wire"
)

func sample() []byte {
	data, _ := proto.Marshal(&raftpb.Message{Term: new(uint64(7)), Commit: new(uint64(9)),
		Entries: []*raftpb.Entry{
			{Index: new(uint64(1)), Data: []byte("small")},
			{Index: new(uint64(2)), Data: bytes.Repeat([]byte{2}, 5000)},
			{Index: new(uint64(3))}},
		Snapshot: &raftpb.Snapshot{Data: bytes.Repeat([]byte{3}, 3000)}})
	return data
}

func TestOnlyLargeFieldsAreShared(t *testing.T) {
	data, m := sample(), new(raftpb.Message)
	if err := wire.Unmarshal(data, m); err != nil {
		t.Fatal(err)
	}
	clear(data)
	if string(m.Entries[0].Data) != "small" {
		t.Error("a small field keeps the whole message in memory")
	}
	if large := m.Entries[1].Data; large[0] != 0 || cap(large) != len(large) {
		t.Error("a large field was copied, or an append to it would overwrite what follows")
	}
}

func FuzzAgreesWithProto(f *testing.F) {
	f.Add(sample())
	f.Add(append(sample(), sample()...))
	f.Add(sample()[:6000])
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(raftpb.Message), new(raftpb.Message)
		err, wantErr := wire.Unmarshal(data, got), proto.Unmarshal(data, want)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Fatalf("got %v (%v), want %v (%v)", got, err, want, wantErr)
		}
	})
}

func TestBulkyFieldsAreSharedHoweverManyThereAre(t *testing.T) {
	m := new(raftpb.Message)
	for range 50 {
		m.Entries = append(m.Entries, &raftpb.Entry{Data: bytes.Repeat([]byte{1}, 20_000)})
	}
	data, _ := proto.Marshal(m)
	if err := wire.Unmarshal(data, m); err != nil {
		t.Fatal(err)
	}
	if clear(data); m.Entries[25].Data[0] != 0 {
		t.Error("a bulky field was copied")
	}
}
