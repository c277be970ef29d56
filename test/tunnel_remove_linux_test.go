package test

import (
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

func TestNodeRemoveEndsThroughAPortForwardToThatNode(t *testing.T) {
	onRequest(t) // a command that is starved for 2 s misses the node's last answer
	t.Parallel()
	c, name := &cluster{t: t, dir: clusterDir(t)}, strings.TrimSpace(run(t, "init", "--new-name"))
	var err error
	c.Cluster, err = local.Launch(local.Config{Dir: c.dir, Binary: binary, Nodes: 4, NoInit: true, NodeFlags: []string{"--cluster", name}})
	must(t, err)
	t.Cleanup(c.Down)
	flags := []string{"--addr", balancer(t, c.hide(name)["east-4"]), "--timeout", patience.String()}
	run(t, append([]string{"init", "--cluster", name}, flags...)...)
	contains(t, run(t, append([]string{"node", "remove", "east-4"}, flags...)...), "east-4 is drained")
}
