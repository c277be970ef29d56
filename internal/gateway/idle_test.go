package gateway

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

type tlsServer struct{ *fastpath.Server }

func (s tlsServer) Serve(l net.Listener) error { return s.ServeTLS(l, "", "") }

func TestAConnectionThatWasNeverUsedMayIdleAsLongAsAnyOther(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		authority, err := security.EnsureAuthority(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		dir, _ := authority.IssueNode("east-1", []string{"localhost"}, time.Hour)
		credentials, err := security.Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		w := newWorld(t)
		n := w.nodes[0][1]
		secured := tlsServer{n.Server()}
		secured.TLSConfig = credentials.ForClients()
		w.serve(t, "secured", secured)

		answered := func(addr, path string, idle time.Duration) bool {
			conn, err := w.dial(t.Context(), "tcp", addr)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if addr == "secured" {
				wrapped := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
				if err := wrapped.Handshake(); err != nil {
					t.Fatal(err)
				}
				conn = wrapped
			}
			body := fmt.Sprintf(`{"cells":["%v"]}`, testCell)
			go func() {
				time.Sleep(idle)
				fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", path, len(body))
				time.Sleep(time.Second)
				fmt.Fprint(conn, body)
			}()
			res, err := http.ReadResponse(bufio.NewReader(conn), nil)
			return err == nil && res.StatusCode == http.StatusOK
		}
		for _, addr := range []string{n.Node + clientPort, "secured"} {
			for _, path := range []string{"/v1/cells:read", apiv1connect.SurgeReadCellsProcedure} {
				for idle, want := range map[time.Duration]bool{transport.IdleClientLimit * 3 / 4: true, transport.IdleClientLimit * 5 / 4: false} {
					if got := answered(addr, path, idle); got != want {
						t.Errorf("%s%s after %v: answered is %v", addr, path, idle, got)
					}
				}
			}
		}
	})
}
