// Package local runs a two-region cluster on one machine, without root.
//
// Each node is a process of its own, and a child of the process that called Up,
// the supervisor. The supervisor also carries the link between the regions. It
// restarts nothing by itself, and no node outlives it.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/link"
	"github.com/twinsurge/twinsurge/internal/operator"
)

// Config describes a cluster. If Dir holds one already, that one is resumed:
// it keeps its nodes, and whatever else is left zero here.
type Config struct {
	Name      identity.Name // of a new cluster, or zero for a random one
	Dir       string
	Binary    string            // twinsurge; this executable if empty
	Nodes     int               // in each region; DefaultNodes if zero
	Domains   int               // failure domains that each region's nodes are spread over; none are named if zero
	RTT       time.Duration     // between the regions; DefaultRTT if zero, none if negative
	NodeFlags []string          // added to every node's command line
	NodeEnv   []string          // added to every node's environment, as KEY=value
	NodeCores string            // those that every node keeps to from its start, as Linux's taskset lists them; any if empty
	OwnCores  []int             // in place of NodeCores: each node takes the next of these, and keeps to that one core
	JoinCores string            // in place of NodeCores, for nodes that were added after the launch
	Witness   bool              // also run a witness, at a third site
	Faults    bool              // give each node a FaultsFile to obey
	NoInit    bool              // the caller runs "twinsurge init", as it must if the nodes have certificates
	Progress  operator.Progress // told how Add and Remove are going; may be nil
}

// The shape of a cluster, unless Config says otherwise.
const (
	DefaultNodes = 3
	DefaultRTT   = 80 * time.Millisecond
)

// Node is one node as it is now.
type Node struct {
	Name       string `json:"name"`
	Region     string `json:"region"`
	Domain     string `json:"domain,omitempty"`
	URL        string `json:"url"`
	ReadURL    string `json:"read_url,omitempty"` // of its read port, if it has one
	PID        int    `json:"pid"`                // of its last process, if it isn't running
	DataDir    string `json:"data_dir"`
	Running    bool   `json:"running"` // also while it is frozen
	Retired    bool   `json:"-"`       // it exited without an error, as one that has been drained does
	Log        string `json:"log"`
	Peer       string `json:"peer"` // the address that its own region dials
	WAN        string `json:"wan"`  // the address that the other region dials
	FaultsFile string `json:"faults_file,omitempty"`
}

// Status is the cluster as its supervisor sees it.
type Status struct {
	Nodes   []Node   `json:"nodes"`
	CutFrom []string `json:"cut_from,omitempty"` // the regions whose traffic isn't getting through
	Witness *Node    `json:"witness,omitempty"`
	// CutFromWitness are the regions that can't reach it.
	CutFromWitness []string `json:"cut_from_witness,omitempty"`
}

// Processes returns the nodes, and the witness if there is one.
func (s Status) Processes() []Node {
	if s.Witness == nil {
		return s.Nodes
	}
	return append(slices.Clip(s.Nodes), *s.Witness)
}

// URLs returns the addresses of a region's nodes, running or not.
func (s Status) URLs(region string) []string {
	var urls []string
	for _, n := range s.Nodes {
		if n.Region == region {
			urls = append(urls, n.URL)
		}
	}
	return urls
}

// Operator returns an operator's way into these nodes.
func (s Status) Operator() operator.Cluster {
	return operator.Cluster{{URLs: s.URLs(event.East.String()), Local: true}, {URLs: s.URLs(event.West.String()), Local: true}}
}

// Cluster is a running cluster. Its methods may be called concurrently.
type Cluster struct {
	config    Config
	link      *link.Link
	toWitness [2]*link.Link // from each region
	lock      io.Closer
	control   *http.Server
	down      func()
	ended     chan struct{}

	founding     sync.WaitGroup
	stopFounding context.CancelFunc

	mu       sync.Mutex
	layout   *layout
	stopping bool
}

// Up launches a cluster and waits until every node is ready.
func Up(ctx context.Context, config Config) (*Cluster, error) {
	c, err := Launch(config)
	if err != nil {
		return nil, err
	}
	if err := c.WaitReady(ctx); err != nil {
		c.Down()
		return nil, err
	}
	return c, nil
}

// Launch starts every node, and founds the cluster if its directory is new. It waits for neither.
func Launch(config Config) (c *Cluster, err error) {
	if config, err = config.prepared(); err != nil {
		return nil, err
	}
	lock, err := lockDir(config.Dir)
	if err != nil {
		return nil, err
	}
	l, err := config.layout()
	if err != nil {
		lock.Close()
		return nil, err
	}
	c = &Cluster{config: config, layout: l, lock: lock, link: link.New(max(l.RTT, 0)), ended: make(chan struct{})}
	c.toWitness = [2]*link.Link{link.New(max(l.RTT, 0)), link.New(max(l.RTT, 0))}
	c.down = sync.OnceFunc(c.shutDown)
	ctx, cancel := context.WithCancel(context.Background())
	c.stopFounding = cancel
	if err := c.launch(ctx); err != nil {
		c.Down()
		return nil, err
	}
	return c, nil
}

// prepared makes the paths absolute and the directories exist.
func (config Config) prepared() (_ Config, err error) {
	if config.Dir == "" || config.Nodes < 0 {
		return config, errors.New("a cluster needs a directory, and at least one node in each region")
	}
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return config, err
	}
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return config, err
		}
	}
	if config.Faults {
		err = os.MkdirAll(filepath.Join(config.Dir, "faults"), 0o755)
	}
	return config, errors.Join(err, os.MkdirAll(filepath.Join(config.Dir, "logs"), 0o755))
}

func (config Config) layout() (*layout, error) {
	l, err := loadLayout(config.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		l = &layout{dir: config.Dir, Cluster: cmp.Or(config.Name, identity.NewName()).String(), Unfounded: true, Founders: cmp.Or(config.Nodes, DefaultNodes), Domains: config.Domains}
	} else if err != nil {
		return nil, err
	}
	l.RTT = cmp.Or(config.RTT, l.RTT, DefaultRTT)
	l.Faults = l.Faults || config.Faults
	l.trialFlags = config.NodeFlags
	return l, l.checkData()
}

func (c *Cluster) launch(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.layout.Members {
		wan, err := m.Ports.reclaim()
		if err != nil {
			return fmt.Errorf("%s can't have its ports back: %w", m.Name, err)
		}
		c.link.Forward(wan, m.Region, m.Ports.peer())
	}
	if len(c.layout.Members) == 0 {
		for _, region := range []event.Region{event.East, event.West} {
			if _, err := c.enrol(region, c.layout.Founders); err != nil {
				return err
			}
		}
	}
	if err := c.placeWitness(); err != nil {
		return err
	}
	if err := c.start(c.layout.everyone()...); err != nil {
		return err
	}
	if c.layout.Unfounded && !c.config.NoInit {
		c.founding.Go(func() { c.found(ctx) })
	}
	return c.serveControl()
}

// enrol gives new nodes their names and ports. The caller holds c.mu.
func (c *Cluster) enrol(region event.Region, count int) ([]*member, error) {
	var members []*member
	for range count {
		ports, wan, err := claimFreeBlock(c.layout.dir)
		if err != nil {
			return nil, err
		}
		c.link.Forward(wan, region, ports.peer())
		c.layout.Named[region]++
		members = append(members, &member{Name: fmt.Sprintf("%s-%d", region, c.layout.Named[region]), Region: region, Ports: ports,
			Domain: c.layout.emptiestDomain(region, members)})
	}
	c.layout.Members = append(c.layout.Members, members...)
	slices.SortStableFunc(c.layout.Members, func(a, b *member) int { return cmp.Compare(a.Region, b.Region) })
	return members, nil
}

// start runs nodes that aren't running. The caller holds c.mu.
func (c *Cluster) start(members ...*member) error {
	if c.stopping {
		return errors.New("the cluster is down")
	}
	c.layout.learnName()
	for _, m := range members {
		node := c.layout.describe(m)
		if node.Running {
			return fmt.Errorf("%s is running already, as process %d", m.Name, m.PID)
		}
		if err := os.MkdirAll(node.DataDir, 0o700); err != nil && m != c.layout.Witness {
			return err
		}
		cmd := exec.Command(c.config.Binary, c.layout.arguments(m)...)
		cores := c.config.NodeCores
		if i, own := slices.Index(c.layout.Members, m), c.config.OwnCores; i >= 0 && len(own) > 0 {
			cores = strconv.Itoa(own[i%len(own)])
		}
		if m.joined {
			cores = cmp.Or(c.config.JoinCores, cores)
		}
		if cores != "" {
			cmd = exec.Command("taskset", append([]string{"-c", cores}, cmd.Args...)...)
		}
		cmd.Env, cmd.SysProcAttr = slices.Concat(os.Environ(), c.layout.environment(), c.config.NodeEnv), dependent()
		cmd.Env = append(cmd.Env, m.environment())
		p, err := startProcess(cmd, node.Log)
		if err != nil {
			return fmt.Errorf("starting %s: %w", m.Name, err)
		}
		m.process, m.PID = p, cmd.Process.Pid
	}
	return c.layout.save()
}

// Down stops every node and the link, and keeps the data.
func (c *Cluster) Down() { c.down() }

// Ended is closed once the cluster is down, on whoever's word.
func (c *Cluster) Ended() <-chan struct{} { return c.ended }

func (c *Cluster) shutDown() {
	var nodes sync.WaitGroup
	c.stopFounding()
	c.founding.Wait()
	c.mu.Lock()
	c.stopping = true
	for _, m := range c.layout.everyone() {
		nodes.Go(m.process.interrupt)
	}
	c.mu.Unlock()
	nodes.Wait()
	c.mu.Lock()
	c.layout.removeMarks(c.layout.Members...)
	c.mu.Unlock()
	for _, l := range c.links() {
		l.Close()
	}
	c.stopControl()
	c.lock.Close()
	close(c.ended)
}

// Status returns the nodes, east's first, and the state of the link.
func (c *Cluster) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.layout.status()
	for _, region := range []event.Region{event.East, event.West} {
		if c.link.IsCut(region) {
			s.CutFrom = append(s.CutFrom, region.String())
		}
		if s.Witness != nil && c.toWitness[region].IsCut(region) {
			s.CutFromWitness = append(s.CutFromWitness, region.String())
		}
	}
	return s
}

// Nodes returns every node, east's first.
func (c *Cluster) Nodes() []Node { return c.Status().Nodes }

// Node returns one node, or the zero Node if there is none of that name.
func (c *Cluster) Node(name string) Node {
	node, _ := c.Status().node(name)
	return node
}

func (s Status) node(name string) (Node, error) {
	if name == WitnessName && s.Witness != nil {
		return *s.Witness, nil
	}
	if i := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return s.Nodes[i], nil
	}
	return Node{}, fmt.Errorf("no node is called %q; 'twinsurge cluster status' lists them", name)
}

// URLs returns the addresses of a region's nodes, running or not.
func (c *Cluster) URLs(region string) []string { return c.Status().URLs(region) }

// withMember calls f with the lock held.
func (c *Cluster) withMember(name string, f func(*member) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	m, err := c.layout.find(name)
	if err != nil {
		return err
	}
	return f(m)
}
