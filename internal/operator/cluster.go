package operator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/caller"
	"github.com/twinsurge/twinsurge/internal/event"
)

// Cluster is a way to reach both regions, indexed by event.Region. A region
// with no URLs is one that none of the nodes asked has heard of.
type Cluster [2]Region

// Over returns c with a client whose calls name each region, so that no node of the other one, or of another cluster, acts in its place.
func (c Cluster) Over(client *http.Client) Cluster {
	for r := range c {
		c[r].HTTP = caller.InRegion(client, event.Region(r).String())
	}
	return c
}

// Discover finds the nodes of both regions, given some of either.
func Discover(ctx context.Context, seeds []string, client *http.Client) (Cluster, error) {
	client = caller.InRegion(client, "")
	c := Cluster{}.Over(client)
	given := Region{URLs: seeds, HTTP: client}
	for len(seeds) > 0 {
		routes, err := ask(ctx, Region{URLs: seeds, HTTP: client}, node.GetRoutes, &apiv1.GetRoutesRequest{})
		if err != nil && !final(err) {
			routes, err = emptyRegionAt(ctx, Region{URLs: seeds, HTTP: client})
		}
		if err != nil && len(c.URLs()) == 0 {
			return c, fmt.Errorf("no node answers: %w", err)
		}
		if err != nil || !c.learn(routes) || len(c[event.East].URLs) > 0 && len(c[event.West].URLs) > 0 {
			break
		}
		// In a cut a region may not know its twin's nodes, but another seed may be one.
		seeds = slices.DeleteFunc(slices.Clone(seeds), func(url string) bool { return slices.Contains(c.URLs(), url) })
	}
	if twin, _ := ask(ctx, given, node.FindTwin, &apiv1.FindTwinRequest{}); twin.GetUrl() != "" {
		c.learn(&apiv1.Routes{Regions: []*apiv1.Routes_Region{{Name: twin.Region, Nodes: []*apiv1.Routes_Node{{Url: twin.Url}}}}})
	}
	for _, seed := range slices.Backward(given.URLs) {
		c.enterAt(seed)
	}
	return c, nil
}

// enterAt keeps an address that the operator gave as a way into both regions, ahead of any entered before.
func (c *Cluster) enterAt(seed string) {
	for r := range c {
		region, through := &c[r], apiv1.RegionURL(seed, event.Region(r).String())
		switch i := slices.Index(region.URLs, seed); {
		case i >= 0:
			region.URLs = slices.Insert(slices.Delete(region.URLs, i, i+1), 0, seed)
		case slices.Contains(c.URLs(), seed):
			region.detours = slices.Insert(region.detours, 0, through)
		default:
			region.tunnels = slices.Insert(region.tunnels, 0, through)
		}
	}
}

// emptyRegionAt stands in for the routes of nodes that have no plan, and so answer nothing but a status.
func emptyRegionAt(ctx context.Context, seeds Region) (*apiv1.Routes, error) {
	status, err := seeds.Status(ctx)
	if err != nil {
		return nil, err
	}
	region := &apiv1.Routes_Region{Name: status.Region}
	for _, n := range status.Nodes {
		region.Nodes = append(region.Nodes, &apiv1.Routes_Node{Url: n.Url})
	}
	return &apiv1.Routes{Regions: []*apiv1.Routes_Region{region}}, nil
}

// learn reports whether routes named a node that c didn't have.
func (c *Cluster) learn(routes *apiv1.Routes) (news bool) {
	for _, region := range routes.Regions {
		r, err := event.ParseRegion(region.Name)
		if err != nil {
			continue
		}
		for _, n := range region.Nodes {
			if !slices.Contains(c[r].URLs, n.Url) {
				c[r].URLs, news = append(c[r].URLs, n.Url), true
			}
		}
	}
	return news
}

// URLs returns the nodes of both regions.
func (c Cluster) URLs() []string { return slices.Concat(c[event.East].URLs, c[event.West].URLs) }

// The verdicts of a Status, from best to worst.
const (
	Healthy     = "healthy"
	Degraded    = "degraded"
	Unknown     = "unknown" // the region could not be asked, and nothing says that it is down
	Unavailable = "unavailable"
)

// Statuses returns each region's view of itself. One that doesn't answer gets
// a Status that says so, with no Node. It fails only if it is turned away.
func (c Cluster) Statuses(ctx context.Context) (statuses [2]*apiv1.Status, err error) {
	for r := range c {
		if region := &c[r]; len(region.URLs) == 0 { // the regions may not have met when c was discovered
			found, _ := Discover(ctx, c[event.Region(r).Twin()].ways(), region.HTTP)
			region.URLs = found[r].URLs
		}
	}
	var errs [2]error
	var calls sync.WaitGroup
	for r, region := range c {
		status := &statuses[r]
		calls.Go(func() { *status, errs[r] = region.Status(ctx) })
	}
	calls.Wait()
	for r, err := range errs {
		if final(err) {
			return statuses, err
		} else if err != nil {
			statuses[r] = c.silence(event.Region(r), err)
		}
	}
	return statuses, nil
}

// silence is the Status of a region that didn't answer. The fault may lie with the operator's machine,
// so the region is unavailable only if its twin can't reach it either, or if it runs on that machine.
func (c Cluster) silence(r event.Region, err error) *apiv1.Status {
	verdict, next := Unknown, "this says nothing of the region itself: check this machine's way to it, or give --addr a node that can be reached"
	if c[r].Local || unreached(err) {
		verdict = Unavailable
		next = "check from its own site whether its nodes run, since a cut can look the same; if the region is lost, see 'twinsurge region takeover --help'"
	}
	return &apiv1.Status{Region: r.String(), Verdict: verdict, Problems: []*apiv1.Problem{{What: "no node answers: " + err.Error(), NextStep: next}}}
}

// Verdict returns the worst of the regions' verdicts.
func Verdict(statuses ...*apiv1.Status) string {
	order, worst := []string{Healthy, Degraded, Unknown, Unavailable}, 0
	for _, s := range statuses {
		rank := slices.Index(order, s.Verdict)
		if rank < 0 {
			return Unavailable
		}
		worst = max(worst, rank)
	}
	return order[worst]
}

// RegionOf finds the region that has a node, or is waiting for it.
func (c Cluster) RegionOf(ctx context.Context, name string) (event.Region, error) {
	statuses, err := c.Statuses(ctx)
	if err != nil {
		return 0, err
	}
	var found []event.Region
	for r, status := range statuses {
		if FindNode(status, name) != nil || len(WaitingFor(status, []string{name}, false)) > 0 {
			found = append(found, event.Region(r))
		}
	}
	switch len(found) {
	case 0:
		return 0, fmt.Errorf("no region that answers has a node called %q; 'twinsurge status' lists them", name)
	case 1:
		return found[0], nil
	}
	return 0, fmt.Errorf("both regions have a node called %q; say which with --region", name)
}
