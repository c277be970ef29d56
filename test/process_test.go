package test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// anyHost leads to loopback, but Go's rules for proxies take it for any other host name.
const anyHost = "Localhost"

func TestProxyVariablesReachNoTraffic(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the proxy got %s %s", r.Method, r.RequestURI)
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(proxy.Close)
	env := []string{"NO_PROXY=", "no_proxy="}
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"} {
		env = append(env, name+"="+proxy.URL, strings.ToLower(name)+"="+proxy.URL)
	}
	c, err := local.Launch(local.Config{Dir: clusterDir(t), Binary: binary, Witness: true, NodeEnv: env, NodeFlags: []string{"--advertise", anyHost}})
	must(t, err)
	t.Cleanup(c.Down)
	byName := strings.NewReplacer("127.0.0.1", anyHost).Replace

	ownEtcd, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ownEtcd.Close()
	other, err := local.Launch(local.Config{Dir: clusterDir(t), Binary: binary, NodeEnv: env, NodeFlags: []string{"--etcd", byName(ownEtcd.Addr().String())}})
	must(t, err)
	t.Cleanup(other.Down)

	eventually(t, "the cluster is healthy", func() error {
		out, _ := exec.Command("env", append(env, binary, "status", "--addr", byName(c.URLs(east)[0]))...).CombinedOutput()
		return unless(t.Failed() || strings.Count(string(out), "is healthy") == 2, "%s", out)
	})
	if !t.Failed() {
		ownEtcd.(*net.TCPListener).SetDeadline(time.Now().Add(patience))
		dialled, err := ownEtcd.Accept()
		must(t, err)
		dialled.Close()
	}
}

// loneNode returns the arguments of a node that waits for the rest of its cluster.
func loneNode(t *testing.T, listen string) []string {
	peer := freeAddress(t)
	return []string{"node", "--name", "a", "--region", east, "--cluster", "0123456789abcdef", "--data-dir", t.TempDir(), "--run-dir", "",
		"--listen", listen, "--peer-listen", peer, "--etcd-listen", freeAddress(t), "--join", peer}
}

func TestServersOutliveAHangupAndTheirLogsReader(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"node", "witness", "source", "sink"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			listen, firstLine := freeAddress(t), time.Second
			var args []string
			switch kind {
			case "node":
				args = loneNode(t, listen)
			case "witness":
				args = []string{kind, "--listen", listen, "--peer-listen", freeAddress(t)}
			default:
				noCluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
				defer noCluster.Close()
				args = []string{"kafka", kind, "rides", "--metrics-listen", listen, "--addr", noCluster.URL, "--brokers", noCluster.Listener.Addr().String()}
				firstLine = 12 * time.Second // by when it has logged that it waits for the cluster
			}
			reader, log, err := os.Pipe()
			must(t, err)
			defer log.Close()
			reader.Close()
			server := exec.CommandContext(t.Context(), binary, args...)
			server.Stderr = log
			must(t, server.Start())
			ended := make(chan error, 1)
			go func() { ended <- server.Wait() }()
			serves := func() error {
				if len(ended) > 0 {
					t.Fatalf("it has ended: %v", <-ended)
				}
				_, err := metricsText("http://" + listen)
				return err
			}
			eventually(t, "it serves", serves)
			must(t, server.Process.Signal(syscall.SIGHUP))
			time.Sleep(firstLine)
			must(t, serves())
			must(t, server.Process.Signal(syscall.SIGTERM))
			must(t, <-ended)
		})
	}
}

func metricsText(url string) (string, error) {
	response, err := http.Get(url + "/metrics")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

func TestEveryProcessPassesTheLinterOfMetrics(t *testing.T) {
	promtool := tool(t, "promtool")
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), witness: true}
	c.launch()
	b, _ := fakeBroker(t)
	b.create(1, "rides", "rides.dead", "prices")
	ride := event{TimeMs: time.Now().UnixMilli(), Cell: cells[0], Kind: "RIDE_REQUEST"}
	must(t, b.client().ProduceSync(t.Context(), jsonRecord("no event"), jsonRecord(ride)).FirstErr())
	var urls []string
	for kind, topic := range map[string]string{"source": "rides", "sink": "prices"} {
		listen := freeAddress(t)
		daemon(t, binary, "kafka", kind, topic, "--brokers", b.address, "--dir", c.dir, "--metrics-listen", listen)
		urls = append(urls, "http://"+listen)
	}
	for _, process := range c.Status().Processes() {
		urls = append(urls, process.URL)
	}
	written := b.follow("prices")
	eventually(t, "the ride has made a price", func() error { return unless(len(written()) > 0, "the sink has written none") })
	for _, url := range urls {
		text, err := metricsText(url)
		must(t, err)
		contains(t, text, "twinsurge_")
		check := exec.Command(promtool, "check", "metrics")
		check.Stdin = strings.NewReader(text)
		if problems, err := check.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", url, err, problems)
		}
	}
}
