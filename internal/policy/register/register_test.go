package register

import (
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const cell = "892a100d2c3ffff"

func setCap(in *apiv1.SetCapRequest) *pb.Request {
	return &pb.Request{Call: &pb.Request_SetCap{SetCap: in}}
}

func liftCap(id string) *pb.Request {
	return &pb.Request{Call: &pb.Request_LiftCap{LiftCap: &apiv1.LiftCapRequest{Id: id}}}
}

func putPolicy(id uint64, ifVersion *uint64, rules ...*apiv1.Rule) *pb.Request {
	return &pb.Request{Call: &pb.Request_PutPolicy{PutPolicy: &apiv1.PutPolicyRequest{RequestId: id, IfVersion: ifVersion, Rules: rules}}}
}

// Two regions make large changes, enough for old ones to be forgotten, and hear
// of each other's late, twice and out of order. A Copy follows east by Updates.
func TestRegionsConvergeAndALiftedCapStaysLifted(t *testing.T) {
	type letter struct {
		to      int
		sent    event.Millis
		records *pb.Records
	}
	bulk := []string{strings.Repeat("x", 30<<10)}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var regions [2]*Register
		var heard [2]event.Millis
		var post []letter
		var follower Copy
		lifted, inForce, forgot := [2]map[string]bool{{}, {}}, map[string]bool{}, false
		for now := event.Millis(1); now < 600; now++ {
			i := random.IntN(2)
			at, reply := Stamp{Region: event.Region(i), Commit: now, Settled: heard[i]}, new(pb.Reply)
			switch caps := regions[i].Caps(now); random.IntN(6) {
			case 0, 1:
				if regions[i], reply = regions[i].Amend(setCap(&apiv1.SetCapRequest{Id: CapID(uint64(now)), Areas: bulk}), at); reply.Cap != nil {
					inForce[reply.Cap.Id] = true
				}
			case 2, 3:
				if len(caps) > 0 {
					id := caps[random.IntN(len(caps))].Id
					regions[i], _ = regions[i].Amend(liftCap(id), at)
					lifted[i][id] = true
					delete(inForce, id)
				}
			case 4:
				regions[i], _ = regions[i].Amend(putPolicy(uint64(now), nil, &apiv1.Rule{Areas: bulk}), at)
			case 5:
				post = append(post, letter{1 - i, now, regions[i].Records()})
			}
			if cut := now/100%2 == 1; !cut && len(post) > 0 {
				l := post[max(random.IntN(len(post)), (len(post)-1)*random.IntN(2))]
				regions[l.to], heard[l.to] = regions[l.to].Merge(l.records), max(heard[l.to], l.sent)
			}
			for _, c := range regions[i].Caps(now) {
				if lifted[i][c.Id] {
					t.Fatalf("seed %d: cap %s came back at %d", seed, c.Id, now)
				}
			}
			if random.IntN(8) == 0 {
				if !follower.Update(regions[0].UpdateFor(follower.Have(), now, 0)) || !proto.Equal(follower.Records(), regions[0].Records()) {
					t.Fatalf("seed %d: the copy differs at %d", seed, now)
				}
			}
			forgot = forgot || regions[i].Records().GetHorizon().GetBefore() > 0
		}
		east, west := regions[0].Merge(regions[1].Records()), regions[1].Merge(regions[0].Records())
		if east.Digest() != west.Digest() || !proto.Equal(east.Records(), west.Records()) || east.Merge(west.Records()) != east {
			t.Fatalf("seed %d: the regions differ", seed)
		}
		for _, c := range east.Caps(600) {
			if !inForce[c.Id] {
				t.Fatalf("seed %d: cap %s was lifted", seed, c.Id)
			}
		}
		if size := proto.Size(east.Records()); east.InForce(600) != len(inForce) || !forgot || size > 6<<20 {
			t.Fatalf("seed %d: %d caps of %d are left, in %d bytes; forgot any: %v", seed, east.InForce(600), len(inForce), size, forgot)
		}
	}
}

func TestOfTwoConcurrentPoliciesTheLaterWinsAndTheOtherIsReported(t *testing.T) {
	east, first := (*Register)(nil).Amend(putPolicy(1, new(uint64)), Stamp{Region: event.East, Commit: 100})
	west, second := (*Register)(nil).Amend(putPolicy(2, new(uint64)), Stamp{Region: event.West, Commit: 100})
	both := east.Merge(west.Records())
	if first.Policy.Version >= second.Policy.Version || both.Policy() != second.Policy || len(both.Policies()) != 2 || both.Conflict() == "" {
		t.Fatalf("got %v, and the conflict %q", both.Policies(), both.Conflict())
	}
	behind := Stamp{Region: event.East, Commit: 50}
	if same, reply := both.Amend(putPolicy(3, &first.Policy.Version), behind); same != both || reply.Reason != string(refusal.Conflict) {
		t.Fatalf("a stale version got %v", reply)
	}
	if same, reply := both.Amend(putPolicy(1, new(uint64)), behind); same != both || reply.Policy != first.Policy {
		t.Fatalf("a repeated request got %v", reply)
	}
	if next, _ := both.Amend(putPolicy(3, &second.Policy.Version), behind); next.Policy().RequestId != 3 || next.Conflict() != "" {
		t.Fatalf("the next is %v, with the conflict %q", next.Policy(), next.Conflict())
	}
}

func TestABadRequestIsRefusedByItsField(t *testing.T) {
	id := CapID(1)
	for field, request := range map[string]*pb.Request{
		"max: it is needed":                    setCap(&apiv1.SetCapRequest{Id: id}),
		"max: 1.255":                           setCap(&apiv1.SetCapRequest{Id: id, Max: 1.255}),
		"rules[0].tick is 0.0":                 putPolicy(1, nil, &apiv1.Rule{Tick: new(0.0)}),
		"rules[0].tick is 1.01":                putPolicy(1, nil, &apiv1.Rule{Tick: new(1.01)}),
		"rules[0].tick: 0.005":                 putPolicy(1, nil, &apiv1.Rule{Tick: new(0.005)}),
		"areas[1]: 8a":                         setCap(&apiv1.SetCapRequest{Id: id, Max: 1, Areas: []string{cell, "8a2a100d2c07fff"}}),
		"reason":                               setCap(&apiv1.SetCapRequest{Id: id, Max: 1, Reason: strings.Repeat("x", 1001)}),
		"id":                                   liftCap("12"),
		"rules[1].step":                        putPolicy(1, nil, &apiv1.Rule{}, &apiv1.Rule{Step: new(0.0)}),
		"rules[0].max":                         putPolicy(1, nil, &apiv1.Rule{Max: new(0.9)}),
		"rules[0].min is 0.9":                  putPolicy(1, nil, &apiv1.Rule{Areas: []string{cell}, Min: new(0.9)}),
		"rules[0].min is 5.01":                 putPolicy(1, nil, &apiv1.Rule{Areas: []string{cell}, Min: new(5.01)}),
		"rules[0].min: a floor needs":          putPolicy(1, nil, &apiv1.Rule{Min: new(1.2)}),
		"rules: the areas of those with a min": putPolicy(1, nil, &apiv1.Rule{Areas: []string{"832a10fffffffff"}, Min: new(1.2)}),
		"rules[0].cushion":                     putPolicy(1, nil, &apiv1.Rule{Cushion: new(uint32)}),
		"rules[0].weights:":                    putPolicy(1, nil, &apiv1.Rule{Weights: []uint32{1}}),
		"rules[0].weights ":                    putPolicy(1, nil, &apiv1.Rule{Weights: []uint32{0, 0, 0}}),
		"rules[0].areas[0]":                    putPolicy(1, nil, &apiv1.Rule{Areas: []string{"downtown"}}),
	} {
		if err := Check(request, new(settings.Default()).ForPolicy()); refusal.ReasonOf(err) != refusal.Invalid || !strings.HasPrefix(err.Error(), field) {
			t.Errorf("want %q, got %v", field, err)
		}
	}
}

// The log's leader would panic on its entry.
func TestARequestThatCannotBeMarshalledIsRefused(t *testing.T) {
	byNobody := liftCap(CapID(1))
	byNobody.By = "\xff"
	for _, request := range []*pb.Request{setCap(&apiv1.SetCapRequest{Id: CapID(1), Max: 2, Reason: "temp\xeate"}), byNobody} {
		if err := Check(request, new(settings.Default()).ForPolicy()); refusal.ReasonOf(err) != refusal.Invalid {
			t.Errorf("%v: got %v, want a refusal", request, err)
		}
	}
}

func TestAReaderEndsACapByTheLogsTimeAndNeverGoesBack(t *testing.T) {
	r, _ := (*Register)(nil).Amend(setCap(&apiv1.SetCapRequest{Id: CapID(7), Max: 1.5, Areas: []string{cell}, UntilMs: 300}), Stamp{Commit: 100})
	source := new(rule.Source)
	reader, at := NewReader(defaultCluster, source), event.Cell(0x892a100d2c3ffff)
	late := (*Register)(nil).UpdateFor(reader.Have(), 99, 99)
	reader.Update(r.UpdateFor(reader.Have(), 100, 40))
	capped, through := source.Current()
	if terms := capped.For(at); terms.Ceiling != 150 || terms.Cap != 7 || through != 40 {
		t.Fatalf("got %+v through %d", terms, through)
	}
	reader.Update(late)
	reader.Update(r.UpdateFor(reader.Have(), 299, 299))
	if book, through := source.Current(); book != capped || through != 299 {
		t.Fatalf("the book changed, or is through %d", through)
	}
	reader.Update(r.UpdateFor(reader.Have(), 300, 300))
	if book, _ := source.Current(); book.For(at).Cap != 0 {
		t.Fatal("the cap outlasted its time")
	}
}

func TestOnlyAPolicyThatMaySmoothMoreCellsGetsAHeadStart(t *testing.T) {
	const head = timing.HeadStart
	here, everywhere := &apiv1.Rule{Areas: []string{cell}, Smoothing: new(0.5)}, &apiv1.Rule{Smoothing: new(0.5)}
	var r *Register
	var versions []uint64
	for i, c := range []struct {
		stored, commit event.Millis
		rules          []*apiv1.Rule
	}{
		{10_000, 10_000, []*apiv1.Rule{{Max: new(3.0)}}},
		{20_000, 20_000 + head, []*apiv1.Rule{{Areas: here.Areas}, everywhere}},
		{30_000, 30_000 + head, []*apiv1.Rule{everywhere}}, // the rule that shadowed it has gone
		{30_100, 30_000 + head, []*apiv1.Rule{{Max: new(3.0), Smoothing: new(0.2)}}},
		{40_000, 40_000, []*apiv1.Rule{everywhere}},
		{50_000, 50_000 + head, []*apiv1.Rule{here}},
		{50_100, 50_100, nil},
	} {
		r, _ = r.Amend(putPolicy(uint64(i+1), nil, c.rules...), Stamp{Commit: c.stored})
		if versions = append(versions, r.Policy().Version); event.Millis(r.Policy().CommitMs) != c.commit {
			t.Errorf("policy %d has the commit time %d, not %d", i, r.Policy().CommitMs, c.commit)
		}
	}
	for version, want := range map[uint64]event.Millis{0: 9_999, versions[0]: 19_999 + head, versions[4]: 50_099} {
		if got := r.past().Through(version); got != want {
			t.Errorf("policy %d was in force through %d, not %d", version, got, want)
		}
	}
	if got := r.past()[:2].Through(versions[0]); got != 0 {
		t.Errorf("a policy whose successor is forgotten was in force through %d", got)
	}
}

func defaultCluster(*Register) *rule.Cluster { return new(settings.Default()).ForPolicy() }
