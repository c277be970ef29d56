package grpcserver

import "golang.org/x/net/http2"

// frameHead is the fixed start of an HTTP/2 frame.
type frameHead [9]byte

func (h *frameHead) length() int { return int(h[0])<<16 | int(h[1])<<8 | int(h[2]) }

func (h *frameHead) is(kind http2.FrameType, flags http2.Flags) bool {
	return http2.FrameType(h[3]) == kind && http2.Flags(h[4]).Has(flags)
}

// framePosition follows a sequence of frames that is written in pieces of any size.
type framePosition struct {
	head    frameHead
	filled  int  // bytes of head
	left    int  // bytes of the payload that have yet to come
	inBlock bool // a block of headers has yet to end
}

// betweenFrames reports whether another frame may be put in here.
func (p *framePosition) betweenFrames() bool { return p.filled == 0 && p.left == 0 && !p.inBlock }

func (p *framePosition) advance(written []byte) {
	for len(written) > 0 {
		skipped := min(p.left, len(written))
		copied := copy(p.head[p.filled:], written[skipped:])
		p.left -= skipped
		written = written[skipped+copied:]
		if p.filled += copied; p.filled == len(p.head) {
			p.filled, p.left = 0, p.head.length()
			p.inBlock = (p.head.is(http2.FrameHeaders, 0) || p.head.is(http2.FrameContinuation, 0)) && !http2.Flags(p.head[4]).Has(http2.FlagHeadersEndHeaders)
		}
	}
}
