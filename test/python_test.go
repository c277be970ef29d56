package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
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

// Nothing is broken. A stream that shows no life for a while is reopened. That is made short here, and the watchers start all through it.
func TestThePythonWatchMissesNoPriceInAQuietZone(t *testing.T) {
	long(t)
	python, c := tool(t, "python3"), newCluster(t)
	const program = `
import sys, threading, time
from twinsurge import Client, _client
assert _client._QUIET_STREAM
_client._QUIET_STREAM, WATCHERS = 4, 60
zone, cell, client, told = sys.argv[1], sys.argv[2], Client(sys.argv[3:]), set()
def watch(i):
    for _ in client.watch(zone):
        told.add(i)
for i in range(WATCHERS):
    threading.Thread(target=watch, args=(i,), daemon=True).start()
    time.sleep(0.07)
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
