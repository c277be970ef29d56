package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// OtherSettings is broken by a node that runs with a flag that contradicts its cluster, or won't say why it doesn't.
const OtherSettings check.Rule = "other_settings"

// otherSettings restarts a node, on its own disk or an empty one, with a flag
// that the cluster must refuse. Then it starts it with no settings at all, and the
// checks of ages and prices see whether it follows the cluster's.
func (n *nemesis) otherSettings() (func() error, error) {
	node := n.victimIn(n.region)
	choices := [][3]string{{"--resolution", "8", "9"}, {"--price-max", "2.0", "5.0"}, {"--price-cushion", "1", "30"},
		{"--shards", "2", "4"}, {"--max-age", "7h0m0s", n.MaxAge.String()}}
	if n.products {
		choices = append(choices, [3]string{"--max-ahead", "2m0s", "1m0s"}, [3]string{"--ping-life", "1m0s", n.pingLife.String()})
	}
	choice := choices[n.random.IntN(len(choices))]
	flag, wrong, right := choice[0], choice[1], choice[2]
	err := n.stop(node)
	if n.random.IntN(2) == 0 {
		n.say("  on an empty disk")
		err = errors.Join(err, os.RemoveAll(node.DataDir), control(node).ForgetUnsynced())
	}
	n.say("  with %s %s", flag, wrong)
	if err := errors.Join(err, n.cluster.StartWith(node.Name, flag, wrong)); err != nil {
		return n.starter(node), err
	}
	if err := eventually(confirmWithin, func(context.Context) error { return n.refusedFor(node, flag+" is "+wrong, "but "+right) }); err != nil {
		n.fail(OtherSettings, "started with %s %s, %v", flag, wrong, err)
	}
	return func() error { return errors.Join(n.cluster.Kill(node.Name), n.cluster.StartWith(node.Name)) }, nil
}

// refusedFor returns nil if the node has exited, and its last words include those.
func (n *nemesis) refusedFor(node local.Node, words ...string) error {
	if n.cluster.Node(node.Name).Running {
		return fmt.Errorf("%s goes on running", node.Name)
	}
	for _, want := range words {
		if last := lastWords(node.Log); !strings.Contains(last, want) {
			return fmt.Errorf("%s stopped without saying %q: %s", node.Name, want, last)
		}
	}
	return nil
}
