package test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// balancer returns the URL of a load balancer that speaks only HTTP/1.1, and gives each request to the next node.
func balancer(t *testing.T, nodes ...string) string {
	var turn atomic.Int64
	server := httptest.NewServer(&httputil.ReverseProxy{
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: nodes[int(turn.Add(1))%len(nodes)]})
			r.Out.Header.Del("Upgrade")
		}})
	t.Cleanup(func() { server.Config.Close() })
	return server.URL
}

// hide restarts the nodes at addresses that they don't advertise, and returns those by name.
// East's advertised addresses then refuse connections, and west's stay silent, as behind a firewall.
func (c *cluster) hide(clusterName string) map[string]string {
	c.kill(slices.Concat(c.names(east), c.names(west))...)
	hidden := map[string]string{}
	for _, n := range c.Nodes() {
		advertised := strings.TrimPrefix(n.URL, "http://")
		hidden[n.Name] = strings.Replace(advertised, "127.0.0.1", "127.0.0.2", 1)
		if n.Region == west {
			silent, err := net.Listen("tcp", advertised)
			must(c.t, err)
			c.t.Cleanup(func() { silent.Close() })
		}
		c.startHidden(n.Name, clusterName, hidden[n.Name])
	}
	return hidden
}

func TestEveryCommandWorksThroughOneAddress(t *testing.T) {
	long(t)
	c, name := unfounded(t)
	hidden := c.hide(name)
	tunnel := balancer(t, hidden["east-1"])
	through := func(args ...string) string {
		t.Helper()
		return run(t, append(args, "--addr", tunnel)...)
	}
	eventually(t, "status shows both regions", func() error {
		o := execute("", "status", "--addr", tunnel)
		return unless(strings.Contains(o.stdout, "EAST, as east-1") && strings.Contains(o.stdout, "WEST, as west-"), "%v", o)
	})
	through("init", "--cluster", name, "--timeout", patience.String())
	contains(t, through("status", "--wait", "--timeout", patience.String()), "east is healthy", "west is healthy")

	watch := exec.CommandContext(c.patiently(), binary, "watch", "--json", "--region", west, "--addr", tunnel)
	prices, err := watch.StdoutPipe()
	must(t, err)
	must(t, watch.Start())
	told := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(prices).ReadString('\n')
		told <- line
		watch.Wait()
	}()
	riders := 0
	eventually(t, "the watch shows a price", func() error {
		riders++
		line := fmt.Sprintf(`{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": %d}`, time.Now().UnixMilli(), cells[riders%len(cells)], riders)
		o := execute(line, "send", "-", "--addr", tunnel)
		must(t, unless(o.err == nil, "%v", o))
		return unless(len(told) > 0, "it is silent")
	})
	contains(t, <-told, "multiplier")

	for _, region := range regions {
		contains(t, through("cap", "set", "3", "--json", "--region", region), `"`+region+`"`)
	}
	through("policy", "set", "--max", "2.5")
	contains(t, through("get", cells[1]), cells[1])
	through("history", cells[1])
	through("export", filepath.Join(t.TempDir(), "prices.parquet"))
	contains(t, through("compare"), "The regions agree")
	through("zone", "move", zone, "--to", west)
	through("zone", "move", zone, "--to", east)
	fails(t, "west is NOT dead", "region", "takeover", "--by", east, "--addr", tunnel)
	t.Run("kafka", func(t *testing.T) { connectorsWorkThrough(t, tunnel) })
	t.Run("python", func(t *testing.T) { pythonWorksThrough(t, tunnel) })

	both := balancer(t, hidden["east-2"], hidden["west-2"], hidden["west-3"])
	for range 3 {
		contains(t, run(t, "status", "--addr", both), "EAST, as east-", "WEST, as west-")
		contains(t, run(t, "cap", "set", "3", "--json", "--region", east, "--addr", both), `"east"`)
	}

	c.Cut()
	fails(t, "needs west, which east-1 can't reach", "zone", "move", west, "--to", east, "--addr", tunnel, "--timeout", "20s")
	fails(t, "needs an answer from west", "cap", "set", "1", "--region", west, "--addr", tunnel, "--timeout", "15s")
	through("cap", "set", "1")
	c.Heal()
	through("status", "--wait", "--timeout", patience.String())
}

func connectorsWorkThrough(t *testing.T, tunnel string) {
	b, _ := fakeBroker(t)
	b.create(1, "rides", "rides.dead", "prices")
	const cell = "892a100d67bffff"
	ride := jsonRecord(event{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: "RIDE_REQUEST"})
	must(t, b.client().ProduceSync(t.Context(), ride).FirstErr())
	daemon(t, binary, "kafka", "source", "rides", "--brokers", b.address, "--addr", tunnel)
	daemon(t, binary, "kafka", "sink", "prices", "--brokers", b.address, "--addr", tunnel)
	written := b.follow("prices")
	eventually(t, "the ride has made a price", func() error {
		return unless(slices.ContainsFunc(written(), func(r *kgo.Record) bool { return string(r.Key) == cell }), "the sink has written none")
	})
}

func pythonWorksThrough(t *testing.T, tunnel string) {
	const program = `
import sys, time
from twinsurge import Client
url, cell = sys.argv[1:]
for region in (None, "west"):
    client = Client(url, region=region, pinned=bool(region))
    ack = client.send(f"python/{region}", 0, [dict(time_ms=int(time.time() * 1000), cell=cell, kind="TRIP_COMPLETED", actor=1, fare_cents=100)])
    while (read := client.cell(cell, min_watermark_ms=ack))["watermark_ms"] < ack:
        pass
    print(read["totals"]["fare_cents"], client.set_cap(4)["set_in"], client.multiplier(cell)["cell"])
`
	cmd := exec.CommandContext(t.Context(), tool(t, "python3"), "-B", "-c", program, tunnel, cells[0])
	cmd.Dir = "../clients/python"
	out, _ := cmd.CombinedOutput()
	contains(t, string(out), fmt.Sprintf("100 east %s\n200 west %[1]s\n", cells[0]))
}

func TestAnEmptyRegionIsRebuiltThroughOneAddressInItsTwin(t *testing.T) {
	long(t)
	c, name := unfounded(t)
	hidden := c.hide(name)
	tunnel := balancer(t, hidden["east-1"])
	run(t, "init", "--cluster", name, "--addr", tunnel, "--timeout", patience.String())
	run(t, "status", "--wait", "--addr", tunnel, "--timeout", patience.String())
	run(t, "cap", "set", "2", "--reason", "storm", "--addr", tunnel)
	c.kill(c.names(west)...)
	contains(t, run(t, "status", "--addr", tunnel), "west is unavailable", "east-1 can't reach")
	c.wipe(c.names(west)...)
	for _, n := range c.names(west) {
		c.startHidden(n, name, hidden[n])
	}
	run(t, "region", "rebuild", west, "--addr", tunnel, "--timeout", patience.String())
	contains(t, run(t, "cap", "list", "--region", west, "--addr", tunnel), "storm")
}

func (c *cluster) startHidden(node, clusterName, address string) {
	must(c.t, c.StartWith(node, "--cluster", clusterName, "--zone-home", zone+"=east", "--listen", address, "--advertise", "127.0.0.1"))
}

func TestACallThatIsPassedToTheOtherRegionNeedsItsScope(t *testing.T) {
	t.Parallel()
	certs, name := t.TempDir(), strings.TrimSpace(run(t, "init", "--new-name"))
	run(t, "certs", "--out", certs, "all")
	c, err := local.Launch(local.Config{Dir: clusterDir(t), Binary: binary, NoInit: true, NodeFlags: []string{"--cluster", name, "--certs", certs + "/all"}})
	must(t, err)
	t.Cleanup(c.Down)
	token := func(scope string) string {
		return strings.TrimSpace(run(t, "token", "--certs", certs, "--scope", scope, "alex"))
	}
	eastern := strings.Replace(c.URLs(east)[0], "http:", "https:", 1)
	flags := []string{"--addr", eastern, "--ca", certs + "/ca.pem", "--timeout", patience.String()}
	run(t, append([]string{"init", "--cluster", name, "--token", token("admin")}, flags...)...)
	run(t, append([]string{"status", "--wait", "--token", token("read")}, flags...)...)
	setCap := func(token string) string {
		out, err := exec.Command(tool(t, "curl"), "-s", "--noproxy", "*", "--cacert", certs+"/ca.pem", "-H", "Authorization: Bearer "+token,
			"-d", `{"max": 2}`, eastern+"/regions/west/v1/caps").Output()
		must(t, err)
		return strings.ReplaceAll(string(out), " ", "")
	}
	contains(t, setCap("none"), "unauthenticated")
	contains(t, setCap(token("read")), "forbidden")
	contains(t, setCap(token("admin")), `"set_in":"west"`, "alex")
}
