package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/node"
)

// layout is what a cluster keeps in DIR/cluster.json, to come back the same
// after Down. The nodes' data is in DIR/data/NAME and their logs in DIR/logs.
type layout struct {
	Cluster   string        `json:"cluster,omitempty"`   // its name
	Unfounded bool          `json:"unfounded,omitempty"` // the directory is new, and init has yet to succeed
	RTT       time.Duration `json:"rtt_ns"`
	Founders  int           `json:"founders"` // the nodes that each region began with
	Domains   int           `json:"domains,omitempty"`
	NodeFlags []string      `json:"node_flags"`
	Faults    bool          `json:"faults"`
	Named     [2]int        `json:"named"` // names given out in each region; none is used twice
	Members   []*member     `json:"members"`
	Witness   *member       `json:"witness,omitempty"`

	dir        string
	trialFlags []string // in place of NodeFlags, which they become once the nodes are ready with them
}

// member is a node's place in the layout.
type member struct {
	Name   string       `json:"name"`
	Region event.Region `json:"region"`
	Domain string       `json:"domain,omitempty"`
	Ports  portBlock    `json:"first_port"`
	PID    int          `json:"pid"` // of its latest process

	joined  bool      // it was added after the launch
	process *process  // nil until it is started
	flags   *[]string // in place of NodeFlags, unless nil
}

func layoutPath(dir string) string { return filepath.Join(dir, "cluster.json") }

func loadLayout(dir string) (*layout, error) {
	data, err := os.ReadFile(layoutPath(dir))
	if err != nil {
		return nil, err
	}
	l := &layout{dir: dir}
	if err := json.Unmarshal(data, l); err != nil {
		return nil, fmt.Errorf("%s: %w", layoutPath(dir), err)
	}
	return l, nil
}

func (l *layout) save() error { return writeJSON(layoutPath(l.dir), l) }

// writeJSON replaces a file in one step, so that a reader never sees half of it.
func writeJSON(path string, v any) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	out := json.NewEncoder(f)
	out.SetIndent("", "  ")
	if err := errors.Join(out.Encode(v), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

// everyone returns the nodes, and the witness if there is one.
func (l *layout) everyone() []*member {
	if l.Witness == nil {
		return l.Members
	}
	return append(slices.Clip(l.Members), l.Witness)
}

// emptiestDomain returns the failure domain for a region's next node, counting some that are not yet members.
func (l *layout) emptiestDomain(region event.Region, joining []*member) (emptiest string) {
	sizes := map[string]int{}
	for _, m := range slices.Concat(l.Members, joining) {
		if m.Region == region {
			sizes[m.Domain]++
		}
	}
	for i := range l.Domains {
		if domain := fmt.Sprint("domain-", i+1); i == 0 || sizes[domain] < sizes[emptiest] {
			emptiest = domain
		}
	}
	return emptiest
}

func (l *layout) find(name string) (*member, error) {
	var names []string
	for _, m := range l.everyone() {
		if m.Name == name {
			return m, nil
		}
		names = append(names, m.Name)
	}
	return nil, fmt.Errorf("no node is called %q; there are %s", name, strings.Join(names, ", "))
}

func (l *layout) describe(m *member) Node {
	n := Node{
		Name: m.Name, Region: m.Region.String(), Domain: m.Domain, URL: "http://" + m.Ports.client(), ReadURL: "http://" + m.Ports.read(),
		Peer: m.Ports.peer(), WAN: m.Ports.wan(), PID: m.PID, Running: m.process.running(), Retired: m.process.succeeded(),
		DataDir: filepath.Join(l.dir, "data", m.Name),
		Log:     filepath.Join(l.dir, "logs", m.Name+".log"),
	}
	if m == l.Witness {
		n.Region, n.ReadURL, n.WAN, n.DataDir = "", "", "", ""
	} else if l.Faults {
		n.FaultsFile = filepath.Join(l.dir, "faults", m.Name+".json")
	}
	return n
}

func (l *layout) status() (s Status) {
	for _, m := range l.Members {
		s.Nodes = append(s.Nodes, l.describe(m))
	}
	if l.Witness != nil {
		s.Witness = new(l.describe(l.Witness))
	}
	return s
}

// arguments returns the command line of a node. It learns of the other region
// only by the ports of the link.
func (l *layout) arguments(m *member) []string {
	if m == l.Witness {
		return l.witnessArguments()
	}
	var join, twin []string
	for _, other := range l.Members {
		if other.Region == m.Region {
			join = append(join, other.Ports.peer())
		} else {
			twin = append(twin, other.Ports.wan())
		}
	}
	n := l.describe(m)
	args := []string{"node", "--name", n.Name, "--region", n.Region, "--data-dir", n.DataDir,
		"--listen", m.Ports.client(), "--peer-listen", n.Peer, "--etcd-listen", m.Ports.etcd(),
		"--advertise-wan", n.WAN, "--join", strings.Join(join, ","), "--twin", strings.Join(twin, ","),
		"--expect", fmt.Sprint(min(l.Founders, len(join)))}
	if l.Witness != nil {
		args = append(args, "--witness", l.Witness.Ports.witnessFrom(m.Region))
	}
	if m.Domain != "" {
		args = append(args, "--domain", m.Domain)
	}
	if l.Faults {
		args = append(args, "--faults", n.FaultsFile)
	}
	if m.flags != nil {
		return append(args, *m.flags...)
	}
	return append(args, l.nodeFlags()...)
}

func (l *layout) nodeFlags() []string {
	if len(l.trialFlags) > 0 {
		return l.trialFlags
	}
	return l.NodeFlags
}

// removeMarks deletes what nodes that were killed have left in memory. They must not be running.
func (l *layout) removeMarks(members ...*member) {
	for _, m := range members {
		os.Remove(node.MarksPath(node.DefaultRunDir, l.Cluster, m.Name))
	}
}
