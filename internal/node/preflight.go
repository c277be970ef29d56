package node

import (
	"fmt"
	"net"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/migrate"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

// checkBeforeConverting makes the refusals that would come once an earlier release's directory is converted, and can no longer go back to that release.
func (n *node) checkBeforeConverting() error {
	if label, _ := migrate.Version(vfs.Default, n.Dir); label.Version >= format.Base || !hasData(n.Dir) {
		return nil
	}
	if err := coordinator.CheckSettings(vfs.Default, filepath.Join(n.Dir, coordinatorDir), n.Cluster); err != nil {
		return err
	}
	for _, address := range []string{n.Listen, n.PeerListen} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	if n.RunDir == "" || n.RunDir == DefaultRunDir {
		return nil
	}
	trial, err := n.mapMarks(n.Name + "+trial")
	if err != nil {
		return fmt.Errorf("--run-dir: %w", err)
	}
	trial.Delete()
	trial.Close()
	return nil
}
