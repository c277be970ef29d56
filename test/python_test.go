package test

import (
	"os"
	"os/exec"
	"testing"
)

func TestPythonClient(t *testing.T) {
	long(t)
	python := tool(t, "python3")
	c := newCluster(t)
	tests := exec.CommandContext(t.Context(), python, "-B", "-m", "unittest", "-v", "test_cluster")
	tests.Dir, tests.Env = "../clients/python", append(os.Environ(), "TWINSURGE_BINARY="+binary, "TWINSURGE_DIR="+c.dir)
	out, err := tests.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
}
