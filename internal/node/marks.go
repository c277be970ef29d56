package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/platform/volatile"
)

// DefaultRunDir is in memory on every Linux machine, and in every container.
const DefaultRunDir = "/dev/shm"

// marksFormat is part of what the file is bound to, so a program with another layout finds no marks.
const marksFormat = "twinsurge marks 1"

// Marks is where a node's log replicas prove their disks after a crash: see log/quorum/mark.go. The zero value proves nothing.
type Marks struct {
	Memory    []byte        // quorum.MarkBytes for each shard
	BootedFor time.Duration // how long the machine had been up when Uptime was zero
}

func (m Marks) of(s event.Shard) []byte {
	if m.Memory == nil {
		return nil
	}
	return m.Memory[int(s)*quorum.MarkBytes:][:quorum.MarkBytes]
}

// MarksPath returns the file of a node's marks. It doesn't depend on the data directory,
// so a node that is started on another directory erases the marks of the first.
func MarksPath(runDir, cluster, name string) string {
	return filepath.Join(runDir, fmt.Sprintf("twinsurge.%s.%s.marks", cluster, name))
}

// openMarks sets n.Marks. The actors must have stopped before release is called. A clean stop deletes
// the marks, since a machine is most often saved or cloned with its memory while its services are stopped.
func (n *node) openMarks(start time.Time) (release func(clean bool), err error) {
	if n.RunDir == "" {
		return func(bool) {}, nil
	}
	file, err := n.mapMarks(n.Name)
	if err != nil && n.RunDir != DefaultRunDir {
		return nil, fmt.Errorf("--run-dir: %w", err)
	} else if err != nil {
		n.logger.Warn("no marks are kept, so a crash of this node will count as a power cut; set --run-dir", "error", err)
		return func(bool) {}, nil
	}
	n.Marks = Marks{Memory: file.Bytes, BootedFor: volatile.SinceBoot() - time.Since(start)}
	return func(clean bool) {
		n.Marks = Marks{}
		if clean {
			file.Delete()
		}
		file.Close()
	}, nil
}

func (n *node) mapMarks(name string) (*volatile.File, error) {
	runDir, err := filepath.Abs(n.RunDir)
	dataDir, dataErr := filepath.Abs(n.Dir)
	if err := errors.Join(err, dataErr); err != nil {
		return nil, err
	}
	if within, _ := filepath.Rel(dataDir, runDir); filepath.IsLocal(within) {
		return nil, fmt.Errorf("%s is in the data directory, so an old copy of that would prove itself", n.RunDir)
	}
	if err := os.MkdirAll(runDir, 0o700); err != nil {
		return nil, err
	}
	path := MarksPath(runDir, n.ClusterName.String(), name)
	label := sha256.Sum256(fmt.Appendln(nil, marksFormat, n.ClusterName, n.Region, n.Name, n.faults.Boots()))
	return volatile.Open(path, label[:], event.MaxShards*quorum.MarkBytes)
}
