package wal

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// A sender chooses many of an entry's bytes, and can make them spell records. So each state is
// written twice, once with a secret after it, and past damage the search goes on only from one
// that has the secret. An older program reads both as states, and deletes the empty file whose
// name holds the secret, so that file never speaks for a segment that such a program has written to.
const sealName = "secret-%016x-%d"

type seal struct {
	secret uint64
	from   uint64 // the first segment that has it throughout
}

type sealedState struct {
	State
	Secret uint64
}

func (s seal) name() string { return fmt.Sprintf(sealName, s.secret, s.from) }

// secretOf returns zero for a segment that is not sealed.
func (s seal) secretOf(segment string) uint64 {
	if segment < segmentName(s.from) {
		return 0
	}
	return s.secret
}

// saltOf returns what the checksums of a new segment start from. No two of a log's segments within 2³² of
// each other have the same salt, so what a reused file still holds fails its checksums. Senders can't know it.
func (s seal) saltOf(number uint64) uint32 { return uint32(s.secret>>32) + uint32(number) }

// findSeal returns the zero seal if there is none.
func findSeal(names []string) seal {
	for _, name := range names {
		var s seal
		if _, err := fmt.Sscanf(name, sealName, &s.secret, &s.from); err == nil {
			return s
		}
	}
	return seal{}
}

func (l *Log) needSeal() error {
	if l.seal.secret != 0 {
		return nil
	}
	var random [8]byte
	rand.Read(random[:])
	l.seal = seal{le.Uint64(random[:]) | 1, l.nextSegment()}
	_, err := durable.Publish(l.fs, l.fs.PathJoin(l.dir, l.seal.name()), func(io.Writer) error { return nil })
	return err
}

// nextState returns the rest of a segment from the next place where a true state record may lie, or nil.
func nextState(broken []byte, secret uint64, salt uint32) []byte {
	size := binary.Size(State{})
	if secret != 0 {
		size = binary.Size(sealedState{})
	}
	length := le.AppendUint32(nil, uint32(size))
	for {
		skip := bytes.Index(broken[1:], length)
		if skip < 0 {
			return nil
		}
		broken = broken[1+skip:]
		if _, body, _ := parseRecord(broken, salt); secret == 0 || bytes.HasSuffix(body, le.AppendUint64(nil, secret)) {
			return broken
		}
	}
}
