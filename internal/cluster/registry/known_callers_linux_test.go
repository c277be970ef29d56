package registry

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

func TestACertificateMustNameTheAddressThatItCallsFrom(t *testing.T) {
	bug := known.Bug(t, "SEC-12")
	h := newHost(t)
	authority, err := security.EnsureAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir, _ := authority.IssueNode("a", []string{strings.Split(h.Listen, ":")[0], "127.0.0.7"}, time.Hour)
	credentials, err := security.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	h.TLS.Cert, h.TLS.Key, h.TLS.CA = credentials.Files()
	listener, err := h.listen()
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for from, named := range map[string]bool{"127.0.0.7": true, "127.0.0.8": false} {
		plain, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", h.Listen)
		if err != nil {
			t.Fatal(err)
		}
		config := credentials.ForPeers()
		config.ServerName = "localhost"
		go io.Copy(io.Discard, tls.Client(plain, config))
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if err := conn.(*tls.Conn).Handshake(); named && err != nil {
			t.Errorf("from %s: %v", from, err)
		} else if !named && err == nil {
			bug.Errorf("the certificate was taken from %s", from)
		}
		conn.Close()
		plain.Close()
	}
}
