package coordinator

import (
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
)

// sumOf hashes a plan's protobuf encoding, without its stamps, and with the fields in the order of
// their numbers. Sums are stored, and compared between releases. So the bytes are written here, and
// not by proto.Marshal, whose output may change with the library's version.
func sumOf(d *pb.Delta) uint64 {
	var whole, part fields
	for _, m := range d.Members {
		part = part[:0].text(1, m.Name).text(2, m.Url).text(3, m.PeerAddr).text(4, m.WanAddr).text(5, m.Domain).
			flag(6, m.Down).flag(7, m.Draining).flag(8, m.Coordinator).flag(9, m.Warming).
			number(12, uint64(m.SpeedPercent)).flag(13, m.Cold).number(14, uint64(m.Reads)).number(15, uint64(m.Marked)).
			text(16, m.Slow).number(17, uint64(m.SlowSpells))
		whole = whole.message(3, part)
	}
	whole = whole.list(4, d.Departed)
	for _, s := range d.Shards {
		part = part[:0].number(1, uint64(s.Index)).list(2, s.Nodes).list(3, s.Leaving).list(4, s.Founders)
		whole = whole.message(5, part)
	}
	for _, r := range d.Ranges {
		part = part[:0].number(1, uint64(r.Index)).list(2, r.Replicas).list(3, r.Keepers).list(4, r.Goal).number(5, r.Asked)
		whole = whole.message(6, part)
	}
	whole = whole.number(7, uint64(d.RemovedFrom)).list(8, d.Removed).flag(9, d.UnderLoad).number(10, uint64(d.Raised)).
		flag(11, d.Founding).number(20, uint64(d.Adding)).number(21, uint64(d.ShardsDropped))
	return xxhash.Sum64(whole)
}

// fields is a protobuf message that is being written. Each method appends one field, unless it is zero.
type fields []byte

func (f fields) number(n protowire.Number, value uint64) fields {
	if value == 0 {
		return f
	}
	return protowire.AppendVarint(protowire.AppendTag(f, n, protowire.VarintType), value)
}

func (f fields) flag(n protowire.Number, value bool) fields {
	return f.number(n, protowire.EncodeBool(value))
}

func (f fields) text(n protowire.Number, value string) fields {
	if value == "" {
		return f
	}
	return f.list(n, []string{value})
}

func (f fields) list(n protowire.Number, values []string) fields {
	for _, value := range values {
		f = protowire.AppendString(protowire.AppendTag(f, n, protowire.BytesType), value)
	}
	return f
}

// message appends an element of a list, even an empty one.
func (f fields) message(n protowire.Number, value fields) fields {
	return protowire.AppendBytes(protowire.AppendTag(f, n, protowire.BytesType), value)
}
