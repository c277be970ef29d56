package kafka

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// laggingLeader is a broker with one partition, to which another sink keeps writing.
// Each question for an offset finds one more record, and the last three not replicated yet.
type laggingLeader struct {
	mu  sync.Mutex
	end int64
}

func (l *laggingLeader) answer(key kmsg.Key, version int16, body []byte) kmsg.Response {
	if key == kmsg.Metadata {
		return &kmsg.MetadataResponse{Version: version, Brokers: []kmsg.MetadataResponseBroker{{Host: "leader", Port: 9092}},
			Topics: []kmsg.MetadataResponseTopic{{Topic: new("prices"), Partitions: []kmsg.MetadataResponseTopicPartition{{}}}}}
	}
	req := kmsg.ListOffsetsRequest{Version: version}
	req.ReadFrom(body)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end++
	offset := l.end
	if req.ReplicaID == -1 { // a reader
		offset -= 3
	}
	return &kmsg.ListOffsetsResponse{Version: version,
		Topics: []kmsg.ListOffsetsResponseTopic{{Topic: "prices", Partitions: []kmsg.ListOffsetsResponseTopicPartition{{Offset: offset}}}}}
}

func (l *laggingLeader) dial(context.Context, string, string) (net.Conn, error) {
	theirs, ours := net.Pipe()
	go func() {
		be := binary.BigEndian
		for size := uint32(0); binary.Read(ours, be, &size) == nil; {
			req := make([]byte, size) // its key, version, number and client's name, and then its body
			io.ReadFull(ours, req)
			res := l.answer(kmsg.Key(be.Uint16(req)), int16(be.Uint16(req[2:])), req[10+be.Uint16(req[8:]):]).AppendTo(req[4:8:8])
			ours.Write(append(be.AppendUint32(nil, uint32(len(res))), res...))
		}
	}()
	return theirs, nil
}

func TestASinkReadsWhatALeaderHadAtItsStart(t *testing.T) {
	const had = 10
	versions := new(kversion.Versions) // with no ApiVersions, so that the client asks for none
	versions.SetMaxKeyVersion(kmsg.Metadata.Int16(), 1)
	versions.SetMaxKeyVersion(kmsg.ListOffsets.Int16(), 1)
	kafka, err := kgo.NewClient(kgo.SeedBrokers("leader"), kgo.MaxVersions(versions), kgo.Dialer((&laggingLeader{end: had}).dial))
	if err != nil {
		t.Fatal(err)
	}
	defer kafka.Close()
	if ends, err := settledEnds(t.Context(), kafka, "prices", []int32{0}); err != nil || ends["prices"][0].Offset < had {
		t.Errorf("the leader had %d records, and it would read up to %+v: %v", had, ends, err)
	}
}
