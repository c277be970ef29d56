package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// The slow-hosts scenario gives each node one core, which it shares with a neighbour of higher
// priority. That is how rented machines were measured to behave: slowed for seconds on end, and
// rarely stopped.
const (
	// A neighbour works for one burst and then rests. That takes a third of the core, or 60% on
	// the slowed hosts.
	usualBurst, slowedBurst, meanRest = 10 * time.Millisecond, 30 * time.Millisecond, 20 * time.Millisecond
	// One host in slowedOneIn is slowed at any time, and they are drawn again every slowedFor.
	slowedOneIn, slowedFor = 10, 10 * time.Second
	// leastNeighbourShare is a little under a third, since a rest tends to last longer than asked.
	leastNeighbourShare = 0.3
	// maxCore is the highest number that Linux gives to a core.
	maxCore = 8191
)

// Neighbour is another tenant of one host.
type Neighbour struct {
	Host, Hosts int
	Seed        uint64
}

// slowed reports whether this host is among the slowed ones at t. All neighbours agree on those.
func (n Neighbour) slowed(t time.Time) bool {
	order := rand.New(rand.NewPCG(n.Seed, uint64(t.UnixNano()/int64(slowedFor)))).Perm(max(n.Hosts, 1))
	return slices.Contains(order[:max(1, (n.Hosts+slowedOneIn/2)/slowedOneIn)], n.Host)
}

// Run takes the neighbour's share of a core until ctx or leash ends. The benchmark holds the other
// end of leash, so no neighbour outlives it.
func (n Neighbour) Run(ctx context.Context, leash io.Reader) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, leash)
		cancel()
	}()
	for sleepUntil(ctx, time.Now().Add(meanRest/2+rand.N(meanRest))) {
		began, burst := time.Now(), usualBurst
		if n.slowed(began) {
			burst = slowedBurst
		}
		for time.Since(began) < burst {
		}
	}
}

// parseCores reads a list of cores such as 0-3,8.
func parseCores(list string) (cores []int, _ error) {
	for span := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(span, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || first > last || last > maxCore {
			return nil, fmt.Errorf("--node-cores %q is not like 0-3,8", list)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, core)
		}
	}
	slices.Sort(cores)
	return slices.Compact(cores), nil
}

// chooseHosts finds a core for each node. If Nodes is zero, there are as many as have a core,
// but no fewer than usual.
func (r *run) chooseHosts(ctx context.Context) error {
	cores, err := parseCores(r.NodeCores)
	if err != nil {
		return err
	}
	if r.Nodes = cmp.Or(r.Nodes, max(local.DefaultNodes, len(cores)/2)); len(cores) < 2*r.Nodes {
		r.say("%d nodes share %d cores, though the targets are meant for a core each", 2*r.Nodes, len(cores))
	}
	if out, err := exec.CommandContext(ctx, "chrt", "--fifo", "1", "true").CombinedOutput(); err != nil {
		return fmt.Errorf("slow-hosts needs Linux's chrt, and the right to real-time priority, which root has: %w: %s", err, bytes.TrimSpace(out))
	}
	r.hosts = cores[:min(2*r.Nodes, len(cores))]
	return nil
}

// startNeighbours starts a process on each host. dismiss ends them, and records what they took.
func (r *run) startNeighbours(ctx context.Context) (dismiss func()) {
	self, _ := os.Executable() // the cluster has been started from it
	began := time.Now()
	var neighbours []*exec.Cmd
	var leashes []io.Closer
	for host, core := range r.hosts {
		cmd := exec.Command("taskset", "-c", strconv.Itoa(core), "chrt", "--fifo", "1", cmp.Or(r.Binary, self), "bench", "neighbour",
			fmt.Sprint("--host=", host), fmt.Sprint("--hosts=", len(r.hosts)), fmt.Sprint("--seed=", r.Seed))
		leash, err := cmd.StdinPipe()
		if err == nil {
			err = cmd.Start()
		}
		if err != nil {
			r.fail("a neighbour didn't start: %v", err)
			continue
		}
		neighbours, leashes = append(neighbours, cmd), append(leashes, leash)
	}
	return func() {
		for _, leash := range leashes {
			leash.Close()
		}
		lasted := time.Since(began)
		var shares []float64
		for _, cmd := range neighbours {
			if err := cmd.Wait(); err != nil && ctx.Err() == nil {
				r.fail("a neighbour failed: %v", err)
			}
			shares = append(shares, ratio((cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()).Seconds(), lasted.Seconds()))
		}
		if len(shares) > 0 {
			r.note(func(record *Record) { record.NeighbourShare = slices.Min(shares) })
		}
	}
}

// countRefusedReads records how many reads the nodes refuse from now until the end. It asks the
// nodes, because the Go client retries a refused read without telling its caller.
func (r *run) countRefusedReads(ctx context.Context) {
	before, err1 := r.refusedReads(ctx)
	sleepUntil(ctx, r.end())
	after, err2 := r.refusedReads(ctx)
	if err := errors.Join(err1, err2); err != nil && ctx.Err() == nil {
		r.fail("the refused reads couldn't be counted: %v", err)
	}
	r.note(func(record *Record) { record.ReadsRefused = after - before })
}

// refusedReads returns how many reads all nodes have refused since they started.
func (r *run) refusedReads(ctx context.Context) (refused int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for _, url := range slices.Concat(r.URLs[:]...) {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
		if err != nil {
			return 0, err
		}
		res, err := r.HTTP.Do(req)
		if err != nil {
			return 0, err
		}
		metrics, err := io.ReadAll(res.Body)
		res.Body.Close()
		if err != nil {
			return 0, err
		}
		n, found := refusedIn(metrics)
		if !found {
			return 0, fmt.Errorf("%s/metrics (%s) has no count of reads", url, res.Status)
		}
		refused += n
	}
	return refused, nil
}

var readsByOutcome = regexp.MustCompile(`(?m)^twinsurge_requests_total\{.*method="(?:Get|Read)\w+".*outcome="(\w+)".*\} (\S+)$`)

// refusedIn returns the reads that a node's metrics count as refused for overload, and whether
// the metrics count reads at all.
func refusedIn(metrics []byte) (refused int64, found bool) {
	counts := readsByOutcome.FindAllSubmatch(metrics, -1)
	for _, count := range counts {
		if n, _ := strconv.ParseFloat(string(count[2]), 64); string(count[1]) == "overloaded" {
			refused += int64(n)
		}
	}
	return refused, len(counts) > 0
}

func slowHostGates(r *Report) []Gate {
	return []Gate{happened("hosts_not_slowed", r.NeighbourShare >= leastNeighbourShare), happened("nothing_read", r.ReadsDue > 0),
		under("reads_refused", float64(r.ReadsRefused), 1), under("reads_failed", float64(r.ReadsFailed), 1),
		under("many_read_p99_ms", r.ManyReadP99, 500), under("reads_partial", float64(r.ReadsPartial), 1),
		under("max_watermark_age_ms", max(r.MaxWatermark, r.MaxPriceAge), partialAfterMs)}
}
