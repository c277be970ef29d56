package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// otherCluster kills a node, and gives its addresses to a node of a second cluster. Clients, peers and the twin go on dialling them.
// Whatever that node acknowledged would be missed in the record's reads, and whatever it answered would lack events.
func (n *nemesis) otherCluster() (func() error, error) {
	node, dir := n.victim(), filepath.Join(n.Dir, "other-cluster")
	starting, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	other, err := local.Up(starting, local.Config{Dir: dir, Binary: n.Binary})
	if err != nil {
		return nothing, err
	}
	heir, start := node.Region+"-1", n.starter(node)
	undo := func() error {
		other.Down()
		return errors.Join(os.RemoveAll(dir), start())
	}
	n.declare(func(c *record.Conditions) { c.Usurped = node.Name })
	err = errors.Join(n.stop(node), other.Kill(heir), other.StartWith(heir, "--listen", strings.TrimPrefix(node.URL, "http://"), "--peer-listen", node.Peer))
	if err != nil {
		return undo, err
	}
	return undo, eventually(confirmWithin, func(ctx context.Context) error {
		if _, err := n.status(ctx, node.URL); err == nil || !strings.Contains(err.Error(), "misdirected") {
			return fmt.Errorf("the other cluster doesn't turn away a call for this one: %v", err)
		}
		return nil
	})
}
