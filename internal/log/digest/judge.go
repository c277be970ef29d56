package digest

import (
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
)

const (
	// replicas is how many copies of a range each region runs, unless its standby is passive.
	replicas = 2
	// keptMarks is how far one copy may trail another and still be compared with it.
	keptMarks = 4
	maxHeard  = 8 * replicas * keptMarks
)

// Judge compares the samples of the ranges whose leases one shard keeps. One pair
// that differs is proof, but a range is cleared only by every copy in both regions.
type Judge struct {
	dockets map[uint32]*docket
	changed bool
}

// docket is what is known of one range.
type docket struct {
	heard    []heard
	latest   int64 // the latest mark that decided anything
	compared int64
	equal    int64 // see Verdict.equal_ms
	differs  bool
	in       [2]bool // what each region took in
	strayed  [2]bool // by region
	// onlyStrayed says that the copies are equal and all have strayed, as when one region was rebuilt from the other's.
	// They may all count an event twice, so they pass for equal only once an operator has accepted that.
	onlyStrayed, accepted bool
}

type heard struct {
	*digestpb.Sample
	region event.Region
	node   string
}

// NewJudge goes on from an earlier verdict, which may be nil.
func NewJudge(shard event.Shard, shards, ranges int, earlier *digestpb.Verdict) *Judge {
	j := &Judge{dockets: map[uint32]*docket{}}
	for r := range uint32(ranges) {
		if event.Range(r).LeaseShard(shards) == shard {
			d := &docket{latest: earlier.GetComparedMs(), compared: earlier.GetComparedMs(), differs: slices.Contains(earlier.GetDiffering(), r)}
			j.dockets[r], d.equal, d.in = d, earlier.GetEqualMs(), [2]bool{earlier.GetInEast(), earlier.GetInWest()}
			d.strayed = [2]bool{earlier.GetStrayedEast(), earlier.GetStrayedWest()}
		}
	}
	return j
}

// Hear takes the samples of one of a region's nodes, less those of marks up to after.
func (j *Judge) Hear(region event.Region, msg *digestpb.Samples, after event.Millis) {
	for _, s := range msg.GetSamples() {
		if d := j.dockets[s.Range]; d != nil && s.MarkMs > int64(after) && s.MarkMs >= d.latest {
			d.add(heard{s, region, msg.Node})
			d.decide(s.MarkMs)
			j.changed = true
		}
	}
}

func (d *docket) add(h heard) {
	d.heard = slices.DeleteFunc(d.heard, func(old heard) bool {
		return old.MarkMs <= h.MarkMs-int64(keptMarks*Period) || old.MarkMs == h.MarkMs && old.region == h.region && old.node == h.node
	})
	d.heard = append(d.heard[max(0, len(d.heard)+1-maxHeard):], h)
}

func (d *docket) decide(mark int64) {
	copies := new([2][]heard)
	var strayed [2]bool
	sound := false
	for _, h := range d.heard {
		if h.MarkMs == mark {
			copies[h.region] = append(copies[h.region], h)
			strayed[h.region] = strayed[h.region] || h.Strayed
			sound = sound || !h.Strayed
		}
	}
	differ, equal, in := false, true, [2]bool{}
	for _, a := range copies[event.East] {
		for _, b := range copies[event.West] {
			in = [2]bool{in[event.East] || a.East != b.East, in[event.West] || a.West != b.West}
			differ = differ || in != [2]bool{} || a.Both != b.Both && a.Settled && b.Settled
			equal = equal && a.Both == b.Both
		}
	}
	if differ || complete(copies[event.East]) && complete(copies[event.West]) {
		// Being settled speaks of the mark before.
		d.latest, d.compared, d.differs = mark, mark-int64(Period), differ || d.differs && !equal
		d.strayed = strayed
		d.accepted = d.accepted && !sound
		d.onlyStrayed = !sound && !d.accepted && !d.differs
		if d.in = in; d.onlyStrayed {
			d.equal = 0
		} else if equal {
			d.equal = d.compared
		} else if differ || d.equal == d.compared { // a further copy has spoken
			d.equal = 0
		}
	}
}

// complete reports whether these are the samples of all the copies that count in a region.
func complete(copies []heard) bool {
	return len(copies) >= replicas || len(copies) == 1 && copies[0].Alone
}

// AcceptStrayed lets the next comparison clear the ranges that have only strayed copies, and reports whether there are any.
func (j *Judge) AcceptStrayed() (found bool) {
	for _, d := range j.dockets {
		d.accepted = d.accepted || d.onlyStrayed
		found = found || d.onlyStrayed
	}
	return found
}

// Verdict returns nil unless samples have come since it was last asked.
func (j *Judge) Verdict() *digestpb.Verdict {
	if !j.changed {
		return nil
	}
	j.changed = false
	v := &digestpb.Verdict{ComparedMs: math.MaxInt64, EqualMs: math.MaxInt64}
	for r, d := range j.dockets {
		v.OnlyStrayed = v.OnlyStrayed || d.onlyStrayed
		if v.ComparedMs, v.EqualMs = min(v.ComparedMs, d.compared), min(v.EqualMs, d.equal); d.differs {
			v.Differing = append(v.Differing, r)
			v.InEast, v.InWest = v.InEast || d.in[event.East], v.InWest || d.in[event.West]
			v.StrayedEast = v.StrayedEast || d.strayed[event.East]
			v.StrayedWest = v.StrayedWest || d.strayed[event.West]
		}
	}
	slices.Sort(v.Differing)
	return v
}
