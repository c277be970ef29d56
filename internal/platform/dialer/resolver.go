package dialer

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

// Resolver returns a resolver that takes its answers from the Dialer, and so falls back on earlier
// addresses too. It is for etcd, which lets nobody replace its dialer, and can only be reached
// through net.DefaultResolver. The Dialer's own Lookup must use another resolver.
func (d *Dialer) Resolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		asker, answerer := net.Pipe()
		go d.serveQuery(ctx, answerer)
		return asker, nil
	}}
}

// serveQuery answers one DNS query. On a stream, each message follows its length.
func (d *Dialer) serveQuery(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	var length uint16
	if binary.Read(conn, binary.BigEndian, &length) != nil {
		return
	}
	var query dnsmessage.Message
	packed := make([]byte, length)
	if _, err := io.ReadFull(conn, packed); err != nil || query.Unpack(packed) != nil || len(query.Questions) != 1 {
		return
	}
	answer := d.answer(ctx, query.Questions[0])
	answer.ID = query.ID
	if packed, err := answer.Pack(); err == nil {
		conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
	}
}

func (d *Dialer) answer(ctx context.Context, q dnsmessage.Question) dnsmessage.Message {
	answer := dnsmessage.Message{Header: dnsmessage.Header{Response: true, RecursionAvailable: true}, Questions: []dnsmessage.Question{q}}
	ips, err := d.resolve(ctx, d.hostOf(q.Name.String()))
	if failed, ok := errors.AsType[*net.DNSError](err); ok && failed.IsNotFound {
		answer.RCode = dnsmessage.RCodeNameError
	} else if err != nil {
		answer.RCode = dnsmessage.RCodeServerFailure
	}
	header := dnsmessage.ResourceHeader{Name: q.Name, Class: dnsmessage.ClassINET}
	for _, ip := range ips {
		switch {
		case q.Type == dnsmessage.TypeA && ip.Is4():
			answer.Answers = append(answer.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: ip.As4()}})
		case q.Type == dnsmessage.TypeAAAA && ip.Is6():
			answer.Answers = append(answer.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: ip.As16()}})
		}
	}
	return answer
}

// hostOf returns the longest known host that a queried name begins with, since a resolver may have
// added a search domain to it. Failing that, it returns the name as it was queried.
func (d *Dialer) hostOf(queried string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	for host := strings.TrimSuffix(queried, "."); host != ""; host = host[:max(strings.LastIndexByte(host, '.'), 0)] {
		if d.names[host] != nil {
			return host
		}
	}
	return queried
}
