package chaos

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// observe runs the load against a cluster that somebody else is breaking. Since
// it can't know when, it asks for right answers throughout and for service only
// at the end, and it takes the nodes' clocks to be right.
func (r *run) observe(ctx context.Context) error {
	if len(r.Remote[0]) == 0 || len(r.Remote[1]) == 0 {
		return errors.New("give the URLs of both regions, or of neither")
	}
	r.MaxAge = cmp.Or(r.MaxAge, defaultMaxAge)
	var given []load.Node
	for region, urls := range r.Remote {
		for _, url := range urls {
			given = append(given, load.Node{Name: url, URL: strings.TrimSuffix(url, "/"), Region: region})
		}
	}
	var known atomic.Pointer[[]load.Node]
	known.Store(&given)
	r.prepare(remoteClockSlack, func() []load.Node { return *known.Load() })
	if err := r.load.CheckUnused(ctx); err != nil {
		return err
	}
	r.recorder.Add(record.Entry{Conditions: &record.Conditions{At: record.Now(), Mode: record.Faulty, Lost: record.Either, Wiped: record.Either, Note: "unknown"}})
	r.say("the load is on")
	r.underLoad(ctx, func(ctx context.Context) {
		everyone := given
		defer func() { known.Store(&everyone) }() // since only a replica's own node is sure to read from it
		for round := 0; load.Sleep(ctx, 2*time.Second); round++ {
			nodes := *known.Load()
			asked := nodes[round%len(nodes)]
			if s, err := r.status(ctx, asked.URL); err == nil && len(s.Nodes) > 0 {
				nodes = learn(nodes, given, asked.Region, s, maxLearned)
				everyone = learn(everyone, given, asked.Region, s, len(s.Nodes))
				known.Store(&nodes)
			}
		}
	})
	return nil
}

// maxLearned bounds the nodes of a region that are called under load. They forward
// to all the rest, so more would only have every node connect to every other.
const maxLearned = 64

// learn replaces a region's nodes by up to limit of those in a status. The given
// ones stay, in case that status was stale.
func learn(known, given []load.Node, region int, s status, limit int) []load.Node {
	nodes := slices.DeleteFunc(slices.Clone(known), func(n load.Node) bool { return n.Region == region && !slices.Contains(given, n) })
	slices.SortFunc(s.Nodes, func(a, b listedNode) int { return cmp.Compare(xxhash.Sum64String(a.URL), xxhash.Sum64String(b.URL)) })
	for _, listed := range s.Nodes[:min(len(s.Nodes), limit)] {
		if listed.URL != "" && !slices.ContainsFunc(nodes, func(n load.Node) bool { return n.URL == listed.URL }) {
			nodes = append(nodes, load.Node{Name: listed.Name, URL: listed.URL, Region: region})
		}
	}
	return nodes
}
