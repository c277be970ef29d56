package mesh

import (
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
	"github.com/twinsurge/twinsurge/internal/platform/clock"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A frame is: length (4), checksum (4), the sender's clock (7) and whether it
// vouches for that and keeps it (1), the sending and receiving service (1 each) and shard (1 each),
// the length of the message's type name (1), that name, and the message. TCP's own
// checksum is too weak for data that is copied from replica to replica for ever.
const (
	prefixBytes   = 8
	headBytes     = 13
	vouchedBit    = 1 << 56
	keptBit       = 1 << 57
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
	time     clock.Word
	msg      proto.Message
}

func (f frame) appendTo(buf []byte) ([]byte, error) {
	start, name := len(buf), proto.MessageName(f.msg)
	word := uint64(f.time.Wall.UnixMilli()) & (vouchedBit - 1)
	if f.time.Vouched {
		word |= vouchedBit
	}
	if f.time.Kept {
		word |= keptBit
	}
	buf = le.AppendUint64(le.AppendUint64(buf, 0), word)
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

// frameReader parses frames where the socket has put them, so a message's bulk is copied once.
type frameReader struct {
	in     io.Reader
	buf    []byte // grows with what arrives, not with what a length claims
	unread []byte // a part of buf
	types  map[string]protoreflect.MessageType
	// arriving, if set, is told in each timing.Heartbeat in which more of a frame has come. The address is not yet checked.
	arriving func(to actor.Addr)
}

func newFrameReader(r io.Reader) *frameReader {
	return &frameReader{in: r, types: map[string]protoreflect.MessageType{}}
}

// take returns the next n bytes, which are valid until the next call.
func (r *frameReader) take(n int) ([]byte, error) {
	const leastBytes = 16 << 10
	if len(r.unread) < n {
		if len(r.buf) > bulkBytes && n <= leastBytes {
			r.buf = make([]byte, leastBytes)
		}
		r.unread = r.buf[:copy(r.buf, r.unread)]
	}
	var told time.Time
	for have := len(r.unread); have < n; have = len(r.unread) {
		if r.arriving != nil && have >= headBytes && time.Since(told) >= timing.Heartbeat {
			if !told.IsZero() {
				r.arriving(addressee(r.unread))
			}
			told = time.Now()
		}
		if have == len(r.buf) {
			r.buf = append(r.buf, make([]byte, max(min(have, n-have), leastBytes))...)
		}
		got, err := io.ReadAtLeast(r.in, r.buf[have:min(len(r.buf), n+leastBytes)], 1) // what is read ahead may have to be moved
		if err != nil {
			return nil, err
		}
		r.unread = r.buf[:have+got]
	}
	taken := r.unread[:n]
	r.unread = r.unread[n:]
	return taken, nil
}

func addressee(body []byte) actor.Addr {
	return actor.Addr{Service: actor.Service(body[10]), Shard: event.Shard(body[11])}
}

func (r *frameReader) newMessage(name []byte) (proto.Message, error) {
	kind := r.types[string(name)]
	if kind == nil {
		var err error
		if kind, err = protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName(name)); err != nil {
			return nil, errUnknownMessage
		}
		r.types[string(name)] = kind
	}
	return kind.New().Interface(), nil
}

func (r *frameReader) next() (f frame, size int, err error) {
	prefix, err := r.take(prefixBytes)
	if err != nil {
		return f, 0, err
	}
	length, checksum := le.Uint32(prefix), le.Uint32(prefix[4:])
	body, err := r.take(int(length))
	if err != nil {
		return f, 0, err
	}
	if len(body) < headBytes || crc32.Checksum(body, castagnoli) != checksum || len(body) < headBytes+int(body[12]) {
		return f, 0, errBadFrame
	}
	word := le.Uint64(body)
	f.time = clock.Word{Wall: time.UnixMilli(int64(word & (vouchedBit - 1))), Vouched: word&vouchedBit != 0, Kept: word&keptBit != 0}
	f.from.Service, f.from.Shard = actor.Service(body[8]), event.Shard(body[9])
	f.to = addressee(body)
	name, data := body[headBytes:][:body[12]], body[headBytes+int(body[12]):]
	if f.msg, err = r.newMessage(name); err != nil {
		return f, 0, err
	}
	return f, len(body), proto.Unmarshal(data, f.msg)
}
