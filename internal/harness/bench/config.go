// Package bench puts a cluster under load, times it, and recounts its answers.
//
// Run sends one machine's share of the load and returns a Record of what it
// saw. Merge joins the Records of all machines, recounts, and gives a Report.
// docs/reference/bench.md says how each measure is taken.
package bench

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// The scenarios.
const (
	Steady      = "steady"
	Rush        = "rush"
	Concert     = "concert"
	Stadium     = "stadium"
	LongCut     = "long-cut"
	PausedOwner = "paused-owner"
	KillNode    = "kill-node"
	KillDomain  = "kill-domain"
	FreezeNode  = "freeze-node"
	KillRegion  = "kill-region"
	Overload    = "overload"
	Large       = "large"
	Growth      = "growth"
	Flood       = "flood"
	SlowHosts   = "slow-hosts"
	Stragglers  = "stragglers"
)

// Scenarios lists the scenarios.
var Scenarios = []string{Steady, Rush, Large, Concert, Stadium, Growth, LongCut, PausedOwner, KillNode, KillDomain, FreezeNode, KillRegion, Overload, Flood, SlowHosts, Stragglers}

// The ways in. ViaGRPC uses the schema's streams, and ViaUnary a call for each request.
const (
	ViaGo    = "go"
	ViaGRPC  = "grpc"
	ViaUnary = "grpc-unary"
	ViaHTTP  = "http"
)

// Ways lists the ways in.
var Ways = []string{ViaGo, ViaGRPC, ViaUnary, ViaHTTP}

// Load is what every machine of a run must agree on.
type Load struct {
	Scenario string        `json:"scenario"`
	Shape    string        `json:"shape"`
	Via      string        `json:"via"`                // ViaGo if empty
	ReadVia  string        `json:"read_via,omitempty"` // the readers' way in, if it isn't Via
	ReadPort bool          `json:"read_port"`          // whether the readers used the read port; Run sets it in the record
	Seed     uint64        `json:"seed,string"`
	Scale    float64       `json:"scale"`
	Reads    float64       `json:"reads"`   // as a share of what the scale calls for
	Cells    int           `json:"cells"`   // by the scale, if zero
	Sources  int           `json:"sources"` // over all machines
	Clients  int           `json:"clients"` // that one machine's sources share, in each region that it sends to
	Parts    int           `json:"parts"`
	Fill     time.Duration `json:"fill_ns"`
	Ramp     time.Duration `json:"ramp_ns,omitempty"` // for how long the load steps up, between the fill and the settling
	Duration time.Duration `json:"duration_ns"`       // a scenario that needs longer takes it
	Steps    []float64     `json:"steps,omitempty"`   // multiples of the rate, each for an equal share of Duration
	Join     int           `json:"join,omitempty"`    // the nodes that growth adds
	// Unpinned lets the Go client take the load's reads to the other region. Probes and the recount never go there.
	Unpinned bool `json:"unpinned_reads,omitempty"`
	Streams  int  `json:"streams,omitempty"` // of multipliers, over all parts
	Crowd    bool `json:"crowd,omitempty"`   // the concert's crowd comes, whatever the scenario

	// The cluster's settings of these names. The load is spread over the products, and free drivers are recounted.
	Products []string      `json:"products,omitempty"`
	Signals  float64       `json:"signals,omitempty"` // their share of the events
	PingLife time.Duration `json:"ping_life_ns,omitempty"`

	// FaultAt is when, after the start, the fault or the crowd comes; FaultFor is how long a fault lasts.
	FaultAt  time.Duration `json:"fault_at_ns"`
	FaultFor time.Duration `json:"fault_for_ns"`
	// StopEvery is how often stragglers stops each node outright, on average. Zero means never.
	StopEvery time.Duration `json:"stop_every_ns,omitempty"`
	// HealAt is when a cut made from outside is healed. If zero, it is observed.
	HealAt time.Duration `json:"heal_at_ns,omitempty"`
	// Overload is paused-owner's events a second. If zero, it is a multiple of what the cluster took while filling.
	Overload float64 `json:"overload,omitempty"`
	Excess   Excess  `json:"excess,omitzero"`
}

// Config describes one machine's part in a run.
type Config struct {
	Load
	Part    int
	Rules   []*apiv1.Rule // put as the policy before the start, unless there are none
	StartAt time.Time     // of the measurement; if zero, once the windows are full and the cluster has settled
	Settle  time.Duration // how long the cluster must have been level before that

	// URLs names nodes of each region. Without them, Run starts a cluster of
	// Nodes nodes a region under Dir, causes the faults itself, and removes it.
	URLs      [2][]string
	Nodes     int
	Dir       string
	Binary    string // twinsurge; this executable if empty
	NodeFlags []string
	NodeCores string
	JoinCores string // those of the nodes that a scenario adds; NodeCores if empty
	Keep      bool   // leave the cluster's directory

	// ReadURLs are the read ports of each region, which plain readers use unless SendersPort is set.
	// Run finds those of a cluster of its own.
	ReadURLs    [2][]string
	SendersPort bool

	Token    string
	TLS      *tls.Config
	HTTP     *http.Client // carries the same credentials
	Progress io.Writer
}

func (c *Config) remote() bool { return len(c.URLs[0])+len(c.URLs[1]) > 0 }

func (c *Config) check() error {
	switch {
	case !slices.Contains(Scenarios, c.Scenario):
		return fmt.Errorf("unknown scenario %q: use one of %v", c.Scenario, Scenarios)
	case c.Via != "" && !slices.Contains(Ways, c.Via):
		return fmt.Errorf("unknown way in %q: use one of %v", c.Via, Ways)
	case c.ReadVia != "" && !slices.Contains(Ways, c.ReadVia):
		return fmt.Errorf("unknown way in %q: use one of %v", c.ReadVia, Ways)
	case len(c.ReadURLs[0])+len(c.ReadURLs[1]) > 0 && (!c.remote() || len(c.ReadURLs[0]) == 0 || len(c.ReadURLs[1]) == 0):
		return errors.New("--east-reads and --west-reads go together, and with --east and --west")
	case c.Duration < time.Second || c.Fill < 0 || c.Fill > 30*time.Minute:
		return errors.New("the duration must be at least 1s, and the fill at most 30m")
	case c.Ramp < 0 || c.Ramp > 0 && c.Ramp < rampSteps*time.Second:
		return fmt.Errorf("a ramp must last %ds or more", rampSteps)
	case c.Reads < 0 || c.Clients < 1 || slices.ContainsFunc(c.Steps, func(f float64) bool { return !(f > 0) }):
		return errors.New("reads can't be negative, and clients and steps must be positive")
	case len(c.Steps) > 0 && (!c.calm() || c.Duration%(time.Duration(len(c.Steps))*worstOf) != 0):
		return fmt.Errorf("steps need the scenario steady, rush, large, slow-hosts or stragglers, and a duration that gives each a multiple of %v", worstOf)
	case c.remote() && (len(c.URLs[0]) == 0 || len(c.URLs[1]) == 0):
		return errors.New("give addresses in both regions, with --east and --west")
	case !c.remote() && c.Nodes != 0 && c.Nodes < local.DefaultNodes: // such a cluster would never become ready
		return fmt.Errorf("--nodes must be at least %d", local.DefaultNodes)
	case c.Scenario == KillDomain && (c.remote() || c.Nodes < DomainNodes):
		return fmt.Errorf("kill-domain needs a cluster of its own, with --nodes of %d or more", DomainNodes)
	case c.Scenario == SlowHosts && (c.remote() || c.NodeCores == "" || c.Reads == 0):
		return errors.New("slow-hosts needs reads, and a cluster of its own with --node-cores")
	case c.Scenario == Stragglers && (c.remote() || c.Reads == 0):
		return errors.New("stragglers needs reads, and a cluster of its own")
	case c.StopEvery < 0:
		return errors.New("--stop-every can't be negative")
	case c.Scenario == Growth && !c.remote() && c.Join < 1:
		return errors.New("growth needs a --join of 1 or more")
	case c.Part < 0 || c.Part >= c.Parts:
		return fmt.Errorf("parts are numbered from 0 to %d", c.Parts-1)
	case c.Parts > 1 && (!c.remote() || c.StartAt.IsZero()):
		return errors.New("a run in parts needs --east, --west, and the same --seed and --start-at everywhere")
	case !c.StartAt.IsZero() && time.Until(c.StartAt) < 0:
		return fmt.Errorf("the start time passed %v ago", time.Since(c.StartAt).Round(time.Second))
	case c.Scenario == PausedOwner && c.Overload == 0 && (c.Fill < time.Minute || c.Ramp > 0 || !c.StartAt.IsZero()):
		return errors.New("the cluster's capacity is measured only by a fill of a minute or more without --start-at or --ramp: give --overload")
	}
	return c.checkExcess()
}

// nodeFlags returns the flags of a cluster of the run's own.
func (c *Config) nodeFlags() []string {
	flags := slices.Clone(c.NodeFlags)
	if len(c.Products) > 0 {
		flags = append(flags, "--products="+strings.Join(c.Products, ","))
	}
	if c.PingLife != 0 {
		flags = append(flags, "--ping-life="+c.PingLife.String())
	}
	return flags
}

func (l *Load) rate() float64 { return traffic.StandardRate * l.Scale }

func (l *Load) spec(from time.Time) traffic.Spec {
	return traffic.Spec{Seed: l.Seed, Shape: l.Shape, Rate: l.rate(), PeakRate: l.rate() * slices.Max(append([]float64{1}, l.Steps...)), Sources: l.Sources, Parts: l.Parts, Products: len(l.Products), Signals: l.Signals, Stadium: l.Scenario == Stadium,
		Cells: cmp.Or(l.Cells, int(traffic.StandardCells*l.Scale)), From: traffic.Millis(from)}
}
