package test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
)

func TestStrangersCannotUseUpANode(t *testing.T) {
	c := newSecuredCluster(t)
	writer := c.token("--scope", "write", "--any-source")
	sends := 0
	send := func(t *testing.T, over *http.Client, node string) error {
		sends++
		response, err := over.Post(c.url(node)+"/v1/events", "application/json", strings.NewReader(oneEventFrom(fmt.Sprint(sends))))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return unless(response.StatusCode == http.StatusOK, "%d %s", response.StatusCode, text)
	}
	newSender := func(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
		return &http.Client{Timeout: 5 * time.Second, Transport: bearer{&http.Transport{TLSClientConfig: c.trust.Clone(), DialContext: dial}, writer}}
	}
	process := func(t *testing.T, node string) procfs.Proc {
		p, err := procfs.NewProc(c.Node(node).PID)
		must(t, err)
		return p
	}

	t.Run("idle sockets", func(t *testing.T) {
		const node, files = "east-1", 1024
		dials := 0
		regular := newSender(func(_ context.Context, network, address string) (net.Conn, error) {
			dials++
			return net.Dial(network, address)
		})
		eventually(t, "a write is taken", func() error { return send(t, regular, node) })
		dialsBefore := dials
		must(t, unix.Prlimit(c.Node(node).PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
		for _, port := range listeningPorts(t, c.Node(node).PID) {
			for range files + 100 {
				conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
				must(t, err)
				defer conn.Close()
			}
		}
		must(t, send(t, newSender(nil), node))
		must(t, send(t, regular, node))
		open, err := process(t, node).FileDescriptorsLen()
		must(t, err)
		must(t, unless(open < files-50 && dials == dialsBefore, "the node has %d files open, and a sender dialled %d times more", open, dials-dialsBefore))
	})

	for node, attack := range map[string]struct {
		name, method, path, token string
		window                    uint32
		grpc                      bool
	}{
		"east-2": {"bodies that never come", "POST", "/v1/events", "", 65535, false},
		"east-3": {"answers that are never taken", "GET", "/healthz", "", 0, false},
		"west-1": {"the same, with a token", "GET", "/v1/routes", c.token("--scope", "read"), 0, false},
		"west-2": {"gRPC requests that never come", "POST", "/twinsurge.v1.Surge/Send", "", 65535, true},
	} {
		t.Run(attack.name, func(t *testing.T) {
			const connections, streams = 20, 1000
			headers := []string{":method", attack.method, ":scheme", "https", ":authority", "x", ":path", attack.path, "authorization", "Bearer " + attack.token}
			if attack.grpc {
				headers = append(headers, "content-type", "application/grpc", "user-agent", "grpc-go/1")
			}
			for range connections {
				conn := openStreams(t, c.trust, strings.TrimPrefix(c.url(node), "https://"), streams, attack.window, attack.method == "GET", headers...)
				defer conn.Close()
			}
			// Each stream that is kept has a goroutine. They would all last 30 s or more.
			deadline := time.Now().Add(20 * time.Second)
			for {
				_, text, err := c.ask(node, c.token("--scope", "read"), "/metrics", "")
				must(t, err)
				var goroutines float64
				_, line, _ := strings.Cut(text, "\ngo_goroutines")
				fmt.Sscan(line[strings.Index(line, " "):], &goroutines)
				if 0 < goroutines && goroutines < connections*streams/2 {
					break
				}
				must(t, unless(time.Now().Before(deadline), "the node keeps %v goroutines", goroutines))
				time.Sleep(200 * time.Millisecond)
			}
			eventually(t, "a sender is served", func() error { return send(t, newSender(nil), node) })
		})
	}
}

// openStreams makes many like requests on one HTTP/2 connection, and returns once the server has read them all, or hung up.
// Each has 24 KB of cookies, in a few bytes. window is how much of each answer may be sent.
func openStreams(t *testing.T, trust *tls.Config, address string, streams, window uint32, ended bool, headers ...string) net.Conn {
	config := trust.Clone()
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", address, config)
	must(t, err)
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	frames, fields := http2.NewFramer(&out, conn), hpack.NewEncoder(&block)
	frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	for stream := range streams {
		block.Reset()
		for i := 0; i < len(headers); i += 2 {
			fields.WriteField(hpack.HeaderField{Name: headers[i], Value: headers[i+1]})
		}
		for range 8 {
			fields.WriteField(hpack.HeaderField{Name: "cookie", Value: strings.Repeat("x", 3000)})
		}
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*stream + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: ended})
	}
	frames.WritePing(false, [8]byte{})
	go conn.Write(out.Bytes())
	for {
		frame, err := frames.ReadFrame()
		if _, ok := frame.(*http2.PingFrame); ok || err != nil {
			go io.Copy(io.Discard, conn)
			return conn
		}
	}
}

// The stranger asks for /healthz once on each of many connections, and keeps them.
func TestAStrangerCannotUseUpTheWitnesssFiles(t *testing.T) {
	t.Parallel()
	const files = 256
	clients, peers := freeAddress(t), freeAddress(t)
	daemon(t, "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, files), binary, "witness", "--listen", clients, "--peer-listen", peers)
	ask := func(address string) error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(3 * time.Second))
		fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: %s\r\n\r\n", address)
		_, err = http.ReadResponse(bufio.NewReader(conn), nil)
		return err
	}
	eventually(t, "the witness is up", func() error { return errors.Join(ask(clients), ask(peers)) })
	for i, failures := 0, 0; i < 2*files && failures < 2; i++ {
		if ask(clients) != nil {
			failures++
		}
	}
	if err := ask(peers); err != nil {
		t.Errorf("a node can't reach the witness: %v", err)
	}
}
