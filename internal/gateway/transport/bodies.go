package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/grpcserver"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// payer is a client, and the budget that its streams count against.
type payer struct {
	budget *admission.Budget
	client admission.Client
}

// heldStream is what an HTTP/2 stream is charged for: itself, and as much of its body as may be waiting to be read.
type heldStream struct {
	payer
	conn *connection
	size int
	// ownWindow says that its unread bytes don't count against a limit of the connection's.
	ownWindow bool

	// conn.mu guards these.
	unread int  // its part of conn.unread
	ended  bool // nothing more of the body will be kept
	body   int  // how much could be
}

// holdStream charges an HTTP/2 stream to its client, until it is released. With oneMessage, it first waits for a small gRPC
// request to end: otherwise each of many quick calls with windows of their own would be charged for a whole one.
func (h holdings) holdStream(conn *connection, client admission.Client, stranger bool, r *http.Request, oneMessage bool) (*heldStream, *refusal.Error) {
	s := &heldStream{payer: payer{h.streams, client}, conn: conn, size: streamBytes(r), ownWindow: grpcserver.Carries(r.Context())}
	if stranger {
		s.budget = h.strangers
	}
	if takesBody(r) {
		s.body = int(min(uint64(r.ContentLength), unreadBytes)) // it is -1 if unknown
	}
	if refused := s.budget.Take(client, s.size); refused != nil {
		return nil, refused
	}
	if oneMessage && readAhead(r) {
		s.body = 0
	} else if refused := s.expect(s.body); refused != nil {
		s.release()
		return nil, refused
	}
	return s, nil
}

// maxAheadBytes is within what every stream is charged.
const maxAheadBytes = bytesPerStream / 2

// readAhead reports whether a gRPC request has ended, or failed, within one small message. It leaves the body to be read from the start.
func readAhead(r *http.Request) (ended bool) {
	ahead := make([]byte, envelopeBytes, 64)
	n, err := io.ReadFull(r.Body, ahead)
	if size := int(binary.BigEndian.Uint32(ahead[1:])); err == nil && size <= maxAheadBytes {
		ahead = append(ahead, make([]byte, size+1)...)
		var more int
		more, err = io.ReadFull(r.Body, ahead[envelopeBytes:])
		n += more
	}
	r.Body = &rereadBody{*bytes.NewReader(ahead[:n]), r.Body}
	return err != nil
}

// rereadBody gives the bytes that were read ahead, and then the rest of a body, whose end or failure is given again at each read.
type rereadBody struct {
	ahead bytes.Reader
	io.ReadCloser
}

func (b *rereadBody) Read(p []byte) (int, error) {
	if b.ahead.Len() > 0 {
		return b.ahead.Read(p)
	}
	return b.ReadCloser.Read(p)
}

// expect charges the stream for so many unread bytes, in place of what it was. Only a rise can be refused.
func (s *heldStream) expect(unread int) *refusal.Error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.ended {
		unread = 0
	}
	before := s.conn.unread[s.payer]
	if s.ownWindow {
		before = s.unread
	}
	after := before - s.unread + unread
	if more := min(after, unreadBytes) - min(before, unreadBytes); more < 0 {
		s.budget.Give(s.client, -more)
	} else if refused := s.budget.Take(s.client, more); refused != nil {
		return refused
	}
	if s.unread = unread; after == 0 || s.ownWindow {
		delete(s.conn.unread, s.payer)
	} else {
		s.conn.unread[s.payer] = after
	}
	return nil
}

func (s *heldStream) endBody() {
	s.conn.mu.Lock()
	s.ended = true
	s.conn.mu.Unlock()
	s.expect(0)
}

func (s *heldStream) release() {
	s.endBody()
	s.budget.Give(s.client, s.size)
}

// chargedBody charges for a body only while it can pile up: not once it has ended, nor while
// its handler waits for more. So a watch costs nothing for its request, nor an idle stream of sends.
type chargedBody struct {
	io.ReadCloser
	held  *heldStream
	reset func(why *refusal.Error)
}

func (b *chargedBody) Read(p []byte) (int, error) {
	b.held.expect(0)
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF || err != nil && !b.held.ownWindow {
		b.ReadCloser.Close() // a read that has timed out leaves the rest
		b.held.endBody()
	} else if refused := b.held.expect(b.held.body); refused != nil {
		b.reset(refused)
		b.Close()
		return 0, refused
	}
	return n, err
}

// Close has net/http drop the rest. grpc-go keeps that until the call has ended.
func (b *chargedBody) Close() error {
	if !b.held.ownWindow {
		defer b.held.endBody()
	}
	return b.ReadCloser.Close()
}
