package grpcserver

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
)

// prefix precedes each message: a flag for compression, and the message's length.
type prefix [5]byte

func (p *prefix) length() int { return int(binary.BigEndian.Uint32(p[1:])) }

// maxPiece is the most that one read waits for, and so the most that has come without the handler's knowing.
const maxPiece = 16 << 10

// body is a call's request as it was sent. grpc-go's reads wait until they are full, so it never asks for more than the current message has.
type body struct {
	from interface{ ReadMessageHeader([]byte) error }
	ctx  context.Context // ends when reading is stopped
	stop context.CancelCauseFunc

	prefix prefix
	unread []byte // of prefix
	left   int    // of its message
}

func (b *body) Read(p []byte) (int, error) {
	if len(p) == 0 || b.ctx.Err() != nil {
		return 0, context.Cause(b.ctx)
	}
	if len(b.unread) == 0 && b.left == 0 {
		if err := b.fill(b.prefix[:1], io.EOF); err != nil {
			return 0, err
		}
		if err := b.fill(b.prefix[1:], io.ErrUnexpectedEOF); err != nil {
			return 0, err
		}
		b.unread, b.left = b.prefix[:], b.prefix.length()
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	piece := p[n:][:min(len(p)-n, b.left, maxPiece)]
	if len(piece) == 0 {
		return n, nil
	} else if err := b.fill(piece, io.ErrUnexpectedEOF); err != nil {
		return n, err
	}
	b.left -= len(piece)
	return n + len(piece), nil
}

// fill returns atEnd if the request ends first.
func (b *body) fill(p []byte, atEnd error) error {
	switch err := b.from.ReadMessageHeader(p); {
	case err == nil:
		return nil
	case err == io.EOF || err == io.ErrUnexpectedEOF:
		b.stop(atEnd)
	default:
		b.stop(err)
	}
	return context.Cause(b.ctx)
}

func (b *body) Close() error {
	b.stop(http.ErrBodyReadAfterClose)
	return nil
}
