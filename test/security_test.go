package test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
	"github.com/twinsurge/twinsurge/internal/platform/children"
	reasons "github.com/twinsurge/twinsurge/internal/refusal"
)

// securedCluster is a cluster whose nodes were given certificates.
type securedCluster struct {
	*cluster
	certs string
	trust *tls.Config
}

func newSecuredCluster(t *testing.T, nodeFlags ...string) *securedCluster {
	return secure(&cluster{t: t}, nodeFlags...)
}

func secure(plain *cluster, nodeFlags ...string) *securedCluster {
	t := plain.t
	t.Parallel()
	plain.dir = clusterDir(t)
	c := &securedCluster{cluster: plain, certs: t.TempDir(), trust: &tls.Config{RootCAs: x509.NewCertPool()}}
	run(t, "certs", "--out", c.certs, "nodes") // all are on loopback, so they can share
	ca, err := os.ReadFile(filepath.Join(c.certs, "ca.pem"))
	must(t, err)
	c.trust.RootCAs.AppendCertsFromPEM(ca)
	name := strings.TrimSpace(run(t, "init", "--new-name"))
	c.Cluster, err = local.Launch(local.Config{Dir: c.dir, Binary: binary, NoInit: true, Witness: c.witness,
		NodeFlags: append(nodeFlags, "--cluster", name, "--zone-home", zone+"=east", "--certs", filepath.Join(c.certs, "nodes"))})
	must(t, err)
	t.Cleanup(func() { c.Down() })
	run(t, c.as(c.token("--scope", "admin"), "west-2", "init", "--cluster", name, "--timeout", patience.String())...)
	for _, n := range c.Nodes() {
		eventually(t, n.Name+" is ready", func() error {
			status, body, _ := c.ask(n.Name, "", "/readyz", "")
			return unless(status == http.StatusOK, "%d %s", status, body)
		})
	}
	return c
}

func (c *securedCluster) url(node string) string {
	return strings.Replace(c.Node(node).URL, "http:", "https:", 1)
}

func (c *securedCluster) token(args ...string) string {
	return strings.TrimSpace(run(c.t, append([]string{"token", "--certs", c.certs, "test"}, args...)...))
}

// as returns the flags with which a command reaches a node.
func (c *securedCluster) as(token, node string, args ...string) []string {
	return append(args, "--addr", c.url(node), "--ca", filepath.Join(c.certs, "ca.pem"), "--token", token)
}

func (c *securedCluster) ask(node, token, path, body string) (status int, answer string, err error) {
	return knock(c.trust, c.url(node)+path, token, body)
}

func knock(config *tls.Config, url, token, body string) (status int, answer string, err error) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	client := http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// listeningPorts asks the kernel, so that a port that nobody thought of is tried too.
func listeningPorts(t *testing.T, pid int) (ports []int) {
	const listening = 0x0a
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		t.Skip("needs /proc")
	}
	process, err := fs.Proc(pid)
	must(t, err)
	files, err := process.FileDescriptorTargets()
	must(t, err)
	//lint:ignore SA1019 netlink would be faster, which doesn't matter here
	sockets, err := fs.NetTCP()
	must(t, err)
	//lint:ignore SA1019 likewise
	sockets6, _ := fs.NetTCP6()
	for _, s := range append(sockets, sockets6...) {
		if s.St == listening && strings.Contains(strings.Join(files, ""), fmt.Sprintf("socket:[%d]", s.Inode)) {
			ports = append(ports, int(s.LocalPort))
		}
	}
	for _, child := range children.Of(pid) {
		ports = append(ports, listeningPorts(t, child)...)
	}
	return ports
}

type bearer struct {
	http.RoundTripper
	token string
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.RoundTripper.RoundTrip(r)
}

func oneEventFrom(source string) string {
	return fmt.Sprintf(`{"batches":[{"source":%q,"events":[{"time_ms":%d,"cell":%q,"kind":"RIDE_REQUEST","actor":0}]}]}`, source, time.Now().UnixMilli(), cells[0])
}

func TestSecuredCluster(t *testing.T) {
	c := newSecuredCluster(t)
	writer, reader, admin := c.token("--scope", "write", "--source-prefix", "app/"), c.token("--scope", "read"), c.token("--scope", "admin")
	elsewhere := t.TempDir()
	run(t, "certs", "--out", elsewhere, "stranger")
	expect := func(t *testing.T, want int, node, token, path, body string) string {
		t.Helper()
		status, answer, err := c.ask(node, token, path, body)
		if status != want {
			t.Errorf("%s at %s: got %d %s %v, want %d", path, node, status, answer, err, want)
		}
		return answer
	}

	t.Run("works end to end", func(t *testing.T) {
		for i, n := range c.Nodes() {
			expect(t, 200, n.Name, writer, "/v1/events", oneEventFrom(fmt.Sprint("app/", i)))
		}
		line := fmt.Sprintf(`{"time_ms":%d,"cell":%q,"kind":"RIDE_REQUEST","actor":1}`, time.Now().UnixMilli(), cells[0])
		if o := execute(line, c.as(writer, "west-1", "send", "--source", "app/command", "-")...); o.err != nil {
			t.Fatal(o)
		}
		for _, n := range c.Nodes() {
			eventually(t, n.Name+" counts every event", func() error {
				_, answer, _ := c.ask(n.Name, reader, "/v1/cells/"+cells[0], "")
				return unless(strings.Contains(answer, `"totals":{"driver_available":"0","driver_busy":"0","ride_request":"7"`), "%s", answer)
			})
			contains(t, expect(t, 200, n.Name, reader, "/v1/cells/"+cells[0]+"/multiplier", ""), `"owner_region":"east"`)
		}
		run(t, c.as(reader, "west-2", "get", cells[0])...)
		run(t, c.as(admin, "east-1", "status", "--wait", "--timeout", patience.String())...)
	})

	t.Run("every port refuses a stranger", func(t *testing.T) {
		certificate := func(dir, node string) *tls.Config {
			pair, err := tls.LoadX509KeyPair(filepath.Join(dir, node, "node.pem"), filepath.Join(dir, node, "node.key"))
			must(t, err)
			return &tls.Config{RootCAs: c.trust.RootCAs, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }}
		}
		tried := 0
		for _, n := range c.Nodes() {
			for _, port := range listeningPorts(t, n.PID) {
				address := "127.0.0.1:" + strconv.Itoa(port)
				if status, answer, _ := knock(nil, "http://"+address+"/version", admin, ""); status != 0 && !strings.Contains(answer, "HTTPS server") {
					t.Errorf("%s answers in plain text: %d %s", address, status, answer)
				}
				if strings.HasSuffix(n.ReadURL, address) {
					status, answer, _ := knock(c.trust, "https://"+address+"/v1/cells/"+cells[0], "", "")
					must(t, unless(status == http.StatusUnauthorized, "the read port answers without a token: %d %s", status, answer))
					continue
				}
				if strings.HasSuffix(n.URL, address) {
					continue
				}
				for _, stranger := range []*tls.Config{c.trust, certificate(elsewhere, "stranger")} {
					if status, answer, _ := knock(stranger, "https://"+address+"/version", admin, ""); status != 0 {
						t.Errorf("%s answers a stranger: %d %s", address, status, answer)
					}
				}
				if _, _, err := knock(certificate(c.certs, "nodes"), "https://"+address+"/version", "", ""); err != nil {
					t.Errorf("%s refuses a member too, which proves nothing: %v", address, err)
				}
				tried++
			}
		}
		if tried <= len(c.Nodes()) {
			t.Errorf("found only %d ports beside the clients': etcd's are missing", tried)
		}
	})

	t.Run("every call needs its scope", func(t *testing.T) {
		foreign := strings.TrimSpace(run(t, "token", "--certs", elsewhere, "--scope", "write,read,admin", "--any-source", "stranger"))
		for _, call := range []struct{ path, body, wrongToken string }{
			{"/v1/events", oneEventFrom("app/x"), admin},
			{"/v1/events", oneEventFrom("other/x"), writer},
			{"/twinsurge.v1.Surge/Send", oneEventFrom("other/x"), writer},
			{"/v1/batches?source=app/x", "", reader},
			{"/v1/batches?source=other/x", "", writer},
			{"/v1/cells/" + cells[0], "", writer},
			{"/v1/cells/" + cells[0] + "/multiplier", "", writer},
			{"/v1/cells:read", "{}", writer},
			{"/v1/multipliers:read", "{}", writer},
			{"/v1/multipliers:watch", "", writer},
			{"/v1/ranges/0/cells", "", writer},
			{"/v1/status", "", writer},
			{"/metrics", "", writer},
			{"/v1/nodes/east-1:remove", "{}", reader},
			{"/v1/zones:move", "{}", reader},
			{"/v1/region:takeover", "{}", reader},
			{"/v1/caps", `{"max": 1}`, reader},
			{"/twinsurge.v1.Admin/TakeOver", "{}", reader},
			{"/v1/cluster:init", "{}", reader},
			{"/v1/region:resume", "{}", reader},
			{"/v1/region:start-over", "{}", reader},
			{"/v1/region:rebuild-twin", "{}", reader},
			{"/v1/region:abandon", "{}", reader},
			{"/v1/region:take-back", "{}", reader},
			{"/debug/pprof/heap", "", reader},
			{"/debug/pprof/profile", "", reader},
			{"/v1/routes", "", ""},
			{express.Path, "", ""},
			{"/openapi.yaml", "", ""},
			{"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "{}", ""},
		} {
			expect(t, 401, "east-1", "", call.path, call.body)
			expect(t, 401, "east-1", foreign, call.path, call.body)
			if call.wrongToken != "" {
				expect(t, 403, "east-1", call.wrongToken, call.path, call.body)
			}
		}
		expect(t, 200, "east-1", admin, "/debug/pprof/heap", "")
		file := fmt.Sprintf("time_ms,cell,kind,actor\n%d,892a1072893ffff,RIDE_REQUEST,0\n", time.Now().UnixMilli())
		if sent := execute(file, c.as(writer, "east-1", "send", "-", "--source", "app/file")...); sent.err != nil {
			t.Errorf("a token that can only write can't send a file:\n%s", sent)
		}
		expect(t, 404, "east-1", admin, "/east/twinsurge.relay.Relay/Ping", "{}")
	})

	t.Run("a revoked token stops working, also in mid-stream", func(t *testing.T) {
		made := execute("", "token", "--certs", c.certs, "--scope", "read", "leaver")
		token, id := strings.TrimSpace(made.stdout), regexp.MustCompile(`ID (\w+)`).FindStringSubmatch(made.stderr)[1]
		time.AfterFunc(time.Second, func() { os.WriteFile(filepath.Join(c.certs, "nodes", "revoked"), []byte(id), 0o600) })
		if status, _, err := c.ask("west-1", token, "/v1/multipliers:watch", ""); err != nil || status != 200 {
			t.Errorf("the stream didn't start and end: %d, %v", status, err)
		}
		expect(t, 401, "west-1", token, "/v1/status", "")
	})

	t.Run("status names a mistake in the file of revocations, whose IDs are obeyed", func(t *testing.T) {
		made := execute("", "token", "--certs", c.certs, "--scope", "read", "leaver")
		path := filepath.Join(c.certs, "nodes", "revoked")
		must(t, os.WriteFile(path, []byte("\ufeffleaver\r\n"+regexp.MustCompile(`ID (\w+)`).FindStringSubmatch(made.stderr)[1]), 0o600))
		for _, named := range []bool{true, false} {
			eventually(t, "status follows the file", func() error {
				code, _, _ := c.ask("west-1", strings.TrimSpace(made.stdout), "/v1/status", "")
				said := execute("", c.as(admin, "west-1", "status")...)
				return unless((code == 401) == named && strings.Contains(said.stdout, "revoked, line 1") == named && (!named || strings.Contains(said.stdout, "west is degraded")), "%d; %v", code, said)
			})
			must(t, os.WriteFile(path, nil, 0o600))
		}
	})

	t.Run("a revoked token's stream of reads ends, though nothing is asked on it", func(t *testing.T) {
		made := execute("", "token", "--certs", c.certs, "--scope", "read", "quiet")
		must(t, made.err)
		over := &http.Client{Transport: bearer{&http.Transport{TLSClientConfig: c.trust.Clone(), ForceAttemptHTTP2: true}, strings.TrimSpace(made.stdout)}}
		stream := apiv1connect.NewSurgeClient(over, c.url("east-1"), connect.WithGRPC()).ReadStream(t.Context())
		must(t, stream.Send(&apiv1.ReadStreamRequest{Read: &apiv1.ReadStreamRequest_Cell{Cell: &apiv1.GetCellRequest{Cell: cells[1]}}}))
		_, err := stream.Receive()
		must(t, err)
		id := regexp.MustCompile(`ID (\w+)`).FindStringSubmatch(made.stderr)[1]
		must(t, os.WriteFile(filepath.Join(c.certs, "nodes", "revoked"), []byte(id), 0o600))
		_, err = stream.Receive()
		must(t, unless(connect.CodeOf(err) == connect.CodeUnauthenticated, "it ended with %v", err))
	})

	t.Run("an express connection checks its token on every call", func(t *testing.T) {
		made := execute("", "token", "--certs", c.certs, "--scope", "write", "--source-prefix", "app/", "brief")
		must(t, made.err)
		pool := &express.Pool{URL: c.url("east-1"), Life: t.Context(), HTTP: &http.Client{
			Transport: bearer{&http.Transport{TLSClientConfig: c.trust.Clone()}, strings.TrimSpace(made.stdout)}}}
		defer pool.CloseIdle()
		sendAs := func(source string) error {
			return pool.Call(t.Context(), express.Send, &apiv1.SendRequest{Batches: []*apiv1.Batch{{Source: source,
				Events: []*apiv1.Event{{TimeMs: time.Now().UnixMilli(), Cell: cells[1], Kind: apiv1.Kind_RIDE_REQUEST, Actor: new(uint64)}}}}}, new(apiv1.SendResponse))
		}
		eventually(t, "a write is taken", func() error { return sendAs("app/" + seeded.Text()) })
		for _, err := range []error{sendAs("other/x"), pool.Call(t.Context(), express.GetCell, &apiv1.GetCellRequest{Cell: cells[1]}, new(apiv1.Cell))} {
			must(t, unless(reasons.ReasonOf(err) == reasons.Forbidden, "beyond its grant, got %v", err))
		}
		id := regexp.MustCompile(`ID (\w+)`).FindStringSubmatch(made.stderr)[1]
		must(t, os.WriteFile(filepath.Join(c.certs, "nodes", "revoked"), []byte(id), 0o600))
		eventually(t, "the token is revoked", func() error {
			err := sendAs("other/x")
			return unless(reasons.ReasonOf(err) == reasons.Unauthenticated, "got %v", err)
		})
	})

	t.Run("a writer that leaves bodies unfinished is named, and stops no other", func(t *testing.T) {
		const size = 16 << 20
		slow := c.token("--scope", "write", "--any-source")
		for range 6 { // together they would take all of the node's memory for requests
			conn, err := tls.Dial("tcp", strings.TrimPrefix(c.url("east-1"), "https://"), c.trust)
			must(t, err)
			defer conn.Close()
			fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", slow, size, strings.Repeat(" ", size-1))
		}
		eventually(t, "it is named", func() error {
			return unless(strings.Contains(expect(t, 200, "east-1", reader, "/metrics", ""), `resource="request memory"`), "it isn't")
		})
		expect(t, 200, "east-1", writer, "/v1/events", oneEventFrom("app/beside-a-slow-one"))
	})

	t.Run("the dashboard and alerts use metrics that exist", func(t *testing.T) {
		var exported string
		eventually(t, "there is a checkpoint, and a comparison", func() error {
			exported = expect(t, 200, "east-1", reader, "/metrics", "")
			return unless(strings.Contains(exported, "twinsurge_checkpoint_age_seconds") && strings.Contains(exported, "twinsurge_shard_compared_age_seconds"), "there isn't")
		})
		// Only a log's leader has these, and east-1 may lead none: the bodies above can stall it for an election's time.
		var budgets string
		eventually(t, "a leader names who holds a store", func() error {
			budgets = ""
			for _, node := range c.names(east) {
				budgets += strings.Join(regexp.MustCompile(`\ntwinsurge_budget_.*`).FindAllString(expect(t, 200, node, reader, "/metrics", ""), -1), "")
			}
			return unless(strings.Contains(budgets, "twinsurge_budget_held"), "none does")
		})
		exported += budgets
		for _, file := range []string{"../deploy/grafana/dashboard.json", "../deploy/prometheus/alerts.yml"} {
			text, err := os.ReadFile(file)
			must(t, err)
			names := regexp.MustCompile(`\b(twinsurge|process)_\w+`).FindAllString(string(text), -1)
			must(t, unless(len(names) > 10, "%s names only %v", file, names))
			for _, name := range names {
				if !strings.Contains(exported, "\n"+name+"{") {
					t.Errorf("%s uses %s, which a node doesn't export", file, name)
				}
			}
		}
	})
}

func TestANodeWithoutCertificatesStaysOnLoopback(t *testing.T) {
	for _, flag := range []string{"--listen", "--read-listen", "--peer-listen", "--etcd-listen"} {
		fails(t, "--insecure", "node", "--name", "a", "--region", east, "--data-dir", t.TempDir(), "--join", "127.0.0.1:1",
			"--advertise", "localhost", flag, "0.0.0.0:1")
	}
}

func TestANodeWithoutCertificatesIsClosedToPagesAndOtherUsers(t *testing.T) {
	c := newCluster(t)
	n := c.Node("east-1")
	c.kill(n.Name)
	must(t, os.Chmod(n.DataDir, 0o755))
	c.start(n.Name)
	for _, path := range []string{"/v1/events", "/v1/nodes/east-3:remove"} {
		eventually(t, "the node is back", func() error { return get(n.URL+"/v1/routes", new(any)) })
		must(t, unless(postAsPage(t, n.URL+path) == http.StatusForbidden, "a page may post to %s", path))
	}
	eventually(t, "etcd listens too", func() error { return unless(len(listeningPorts(t, c.Node(n.Name).PID)) == 4, "it doesn't") })
	for _, port := range listeningPorts(t, c.Node(n.Name).PID) {
		must(t, unless(postAsPage(t, fmt.Sprintf("http://127.0.0.1:%d/", port)) == http.StatusForbidden, "a page may post to port %d", port))
	}
	info, err := os.Stat(n.DataDir)
	must(t, err)
	must(t, unless(info.Mode().Perm() == 0o750, "the data directory has the mode %v", info.Mode()))
}

// postAsPage sends what a browser would, once a page has pointed its own name at the node.
func postAsPage(t *testing.T, url string) (status int) {
	request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(oneEventFrom("page")))
	request.Host = "evil.example:" + request.URL.Port()
	request.Header.Set("Origin", "http://"+request.Host)
	response, err := web.Do(request)
	must(t, err)
	response.Body.Close()
	return response.StatusCode
}
