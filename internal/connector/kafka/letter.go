package kafka

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
)

// letter is a record that makes no event, and why.
type letter struct {
	of      *kgo.Record
	reason  client.Reason
	message string
}

// record fits the dead letter to its topic, so that the broker can't refuse it and stop the source.
// log names the life of the partition, in which alone the offset means this record.
func (l letter) record(log string) draft {
	return func(limits limits) *kgo.Record {
		record := &kgo.Record{Headers: []kgo.RecordHeader{
			{Key: "reason", Value: []byte(l.reason)},
			{Key: "message"},
			{Key: "topic", Value: []byte(l.of.Topic)},
			{Key: "partition", Value: strconv.AppendInt(nil, int64(l.of.Partition), 10)},
			{Key: "offset", Value: strconv.AppendInt(nil, l.of.Offset, 10)},
			{Key: "log", Value: []byte(log)},
			{Key: "value_bytes", Value: strconv.AppendInt(nil, int64(len(l.of.Value)), 10)},
		}}
		room := max(0, limits.batchBytes-batchBytesOf(record))
		clip := func(b []byte, most int) []byte {
			b = b[:min(len(b), most, maxValueBytes)]
			room -= len(b)
			return b
		}
		if l.of.Key == nil && limits.needsKey { // the offset comes first, so that a clipped key is still unique
			record.Key = clip(fmt.Appendf(nil, "%d@%s", l.of.Offset, log), room)
		} else {
			record.Key = clip(l.of.Key, room/2)
		}
		record.Headers[1].Value = []byte(strings.ToValidUTF8(string(clip([]byte(l.message), room/2)), ""))
		record.Value = clip(l.of.Value, room)
		if record.Value == nil && limits.needsKey { // or it would be a tombstone
			record.Value = []byte{}
		}
		return record
	}
}
