package mesh

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// A frame is: length (4), checksum (4), the sender's clock (7) and whether it
// vouches for that (1), the sending and receiving service (1 each) and shard (1 each),
// the length of the message's type name (1), that name, and the message. TCP's own
// checksum is too weak for data that is copied from replica to replica for ever.
const (
	prefixBytes   = 8
	headBytes     = 13
	vouchedBit    = 1 << 56
	frameOverhead = 128 // what a queued frame is reckoned to hold besides its message
)

var (
	le          = binary.LittleEndian
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("malformed frame")

	// errUnknownMessage is a sound frame from a newer program. The next one can still be read.
	errUnknownMessage = errors.New("a message of an unknown type")
)

type frame struct {
	from, to actor.Addr
	wall     time.Time
	vouched  bool // see clock.Steady.Wall
	msg      proto.Message
}

func (f frame) appendTo(buf []byte) ([]byte, error) {
	start, name := len(buf), proto.MessageName(f.msg)
	clock := uint64(f.wall.UnixMilli()) & (vouchedBit - 1)
	if f.vouched {
		clock |= vouchedBit
	}
	buf = le.AppendUint64(le.AppendUint64(buf, 0), clock)
	buf = append(buf, byte(f.from.Service), byte(f.from.Shard), byte(f.to.Service), byte(f.to.Shard), byte(len(name)))
	buf, err := proto.MarshalOptions{}.MarshalAppend(append(buf, name...), f.msg)
	if err != nil {
		return nil, err
	}
	body := buf[start+prefixBytes:]
	le.PutUint32(buf[start:], uint32(len(body)))
	le.PutUint32(buf[start+4:], crc32.Checksum(body, castagnoli))
	return buf, nil
}

type frameReader struct {
	in   *bufio.Reader
	body bytes.Buffer // grows with what arrives, not with what a length claims
}

func newFrameReader(r io.Reader) *frameReader {
	return &frameReader{in: bufio.NewReaderSize(r, 32<<10)}
}

func (r *frameReader) next() (f frame, size int, err error) {
	var prefix [prefixBytes]byte
	if _, err := io.ReadFull(r.in, prefix[:]); err != nil {
		return f, 0, err
	}
	if r.body.Reset(); r.body.Cap() > bulkBytes {
		r.body = bytes.Buffer{}
	}
	if _, err := io.CopyN(&r.body, r.in, int64(le.Uint32(prefix[:]))); err != nil {
		return f, 0, err
	}
	body := r.body.Bytes()
	if len(body) < headBytes || crc32.Checksum(body, castagnoli) != le.Uint32(prefix[4:]) || len(body) < headBytes+int(body[12]) {
		return f, 0, errBadFrame
	}
	f.wall, f.vouched = time.UnixMilli(int64(le.Uint64(body)&(vouchedBit-1))), le.Uint64(body)&vouchedBit != 0
	f.from.Service, f.from.Shard = actor.Service(body[8]), event.Shard(body[9])
	f.to.Service, f.to.Shard = actor.Service(body[10]), event.Shard(body[11])
	name, data := body[headBytes:][:body[12]], body[headBytes+int(body[12]):]
	kind, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName(name))
	if err != nil {
		return f, 0, errUnknownMessage
	}
	f.msg = kind.New().Interface()
	return f, len(body), proto.Unmarshal(data, f.msg)
}
