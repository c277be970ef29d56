package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// status is the part of GET /v1/status that an operator would look at before
// going on to the next node.
type status struct {
	Node         string
	Witness      string
	Verdict      string
	Problems     []struct{ What string }
	Partial      bool
	Settled      bool
	Moves        []string
	Clashes      int64 `json:"identity_clashes,string"`
	ComparedMS   int64 `json:"compared_ms,string"`
	Differing    []int `json:"differing_ranges"`
	NeedsRebuild bool  `json:"needs_rebuild"`
	Guard        string
	Nodes        []listedNode
	Shards       []listedShard
	Ranges       []struct {
		Range  int
		Copies []struct {
			CheckpointMS int64 `json:"checkpoint_ms,string"`
		}
	}
}

type listedNode struct {
	Name, URL string
	Roles     []string
}

type listedShard struct {
	Shard      int
	Leader     string
	Voters     []string
	WaitingFor []string `json:"waiting_for"`
	Pairing    string
	Dormant    string
	Resumable  bool
}

func (r *run) status(ctx context.Context, url string) (s status, err error) {
	began := record.Now()
	if err = r.load.Ask(ctx, url+"/v1/status", nil, &s); s.Clashes > 0 {
		r.recorder.Add(record.Entry{Clashes: s.Clashes})
	}
	if len(s.Differing) > 0 {
		r.recorder.Add(record.Entry{Alarm: &record.Alarm{At: began, Node: s.Node, Ranges: s.Differing}})
	}
	return s, err
}

func (s status) healthy() error {
	if s.Verdict != "healthy" || s.Partial || !s.Settled {
		return fmt.Errorf("%s says %s, partial=%t, settled=%t, problems %.600v, moves %.300v",
			s.Node, s.Verdict, s.Partial, s.Settled, fmt.Sprint(s.Problems), fmt.Sprint(s.Moves))
	}
	return nil
}

// checkpointedSince wants every range on three disks, verified since then.
func (s status) checkpointedSince(since record.Time) error {
	for _, r := range s.Ranges {
		disks := 0
		for _, c := range r.Copies {
			if c.CheckpointMS > since.MS() {
				disks++
			}
		}
		if disks < 3 {
			return fmt.Errorf("range %d has checkpoints %v, and not three since %d", r.Range, r.Copies, since.MS())
		}
	}
	return nil
}

// fourWaitFor reports whether a log that waits for node has four voters, each on a node of its own.
func (s status) fourWaitFor(node string) bool {
	return slices.ContainsFunc(s.Shards, func(shard listedShard) bool {
		nodes := slices.Compact(slices.Sorted(slices.Values(shard.Voters)))
		return slices.Contains(shard.WaitingFor, node) && len(shard.Voters) == 4 && len(nodes) == 4
	})
}

func (s status) waitsFor(node string) error {
	for _, shard := range s.Shards {
		if slices.Contains(shard.WaitingFor, node) {
			return nil
		}
	}
	return fmt.Errorf("the status of %s doesn't say that any log waits for %s: %s %.600v", s.Node, node, s.Verdict, fmt.Sprint(s.Problems))
}
