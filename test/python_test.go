package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

func TestPythonClient(t *testing.T) { runPythonTests(t, false) }

func TestPythonClientOnStreams(t *testing.T) { runPythonTests(t, true) }

func runPythonTests(t *testing.T, streams bool) {
	long(t)
	python := tool(t, "python3")
	if streams && exec.Command(python, "-c", "import grpc, google.protobuf").Run() != nil {
		lacking(t, "Python's grpcio and protobuf")
	}
	t.Parallel()
	c := startCluster(t, "--products", "xl")
	tests := exec.CommandContext(t.Context(), python, "-B", "-m", "unittest", "-v", "test_cluster")
	tests.Dir, tests.Env = "../clients/python", append(os.Environ(), "TWINSURGE_BINARY="+binary, "TWINSURGE_DIR="+c.dir, fmt.Sprint("TWINSURGE_STREAMS=", streams))
	out, err := tests.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
}

// Nothing is broken. A stream that shows no life for a while is reopened. That is made short here and the gap
// long, and the watchers start all through both, so that without signs of life a fifth of them would be in the gap.
func TestThePythonWatchMissesNoPriceInAQuietZone(t *testing.T) {
	long(t)
	python, c := tool(t, "python3"), newCluster(t)
	const program = `
import sys, threading, time, types
from twinsurge import Client, _client
assert _client._QUIET_STREAM and _client.random
_client._QUIET_STREAM, WATCHERS = 4, 60
_client.random = types.SimpleNamespace(uniform=lambda *_: 1)
zone, cell, client, told = sys.argv[1], sys.argv[2], Client(sys.argv[3:]), set()
def watch(i):
    for _ in client.watch(zone):
        told.add(i)
for i in range(WATCHERS):
    threading.Thread(target=watch, args=(i,), daemon=True).start()
    time.sleep(0.09)
time.sleep(4)
client.send("rider", 0, [dict(time_ms=int(time.time() * 1000), cell=cell, kind="RIDE_REQUEST", actor=1)])
while client.multiplier(cell)["multiplier"] == 1:
    time.sleep(0.1)
time.sleep(3)
print(WATCHERS - len(told))
`
	cmd := exec.CommandContext(c.patiently(), python, append([]string{"-B", "-c", program, zone, cells[0]}, c.URLs(east)...)...)
	cmd.Dir, cmd.Stderr = "../clients/python", t.Output()
	out, err := cmd.Output()
	must(t, err)
	if missed := strings.TrimSpace(string(out)); missed != "0" {
		t.Errorf("%s of 60 watchers were never told of the price", missed)
	}
}

// The node still answers its clients, but hears of no more prices.
func TestThePythonWatchLeavesANodeThatIsCutOffFromItsRegion(t *testing.T) {
	long(t)
	python, c := tool(t, "python3"), newFaultyCluster(t)
	const program = `
import sys
from twinsurge import Client, _client, _nodes
_client._QUIET_STREAM = 4
client, request = Client(sys.argv[2]), _nodes.Node._request
def opened(node, connection, call, *headers):
    response = request(node, connection, call, *headers)
    if ":watch" in call.path:
        _client.by_standing = lambda nodes: [node for node in nodes if node.url != sys.argv[2]]
        print("open", flush=True)
    return response
_nodes.Node._request, _client.by_standing = opened, lambda nodes: [node for node in nodes if node.url == sys.argv[2]]
next(client.watch(sys.argv[1]))
`
	lone := c.Node("east-3")
	cmd := exec.CommandContext(c.patiently(), python, "-B", "-c", program, zone, lone.URL)
	cmd.Dir, cmd.Stderr = "../clients/python", t.Output()
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	c.afflict(lone.Name, faults.Faults{DropTo: []string{c.Node("east-1").Peer, c.Node("east-2").Peer}})
	for _, name := range []string{"east-1", "east-2"} {
		c.afflict(name, faults.Faults{DropTo: []string{lone.Peer}})
	}
	told := make(chan error, 1)
	go func() { told <- cmd.Wait() }()
	for {
		c.gather(cells[0], "RIDE_REQUEST", 5)
		c.gather(cells[0], "DRIVER_AVAILABLE", 2)
		select {
		case err := <-told:
			must(t, unless(err == nil, "the watcher was told of no price: %v", err))
			return
		case <-time.After(time.Second):
		}
	}
}
