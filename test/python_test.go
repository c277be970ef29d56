package test

import (
	"fmt"
	"os"
	"os/exec"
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
