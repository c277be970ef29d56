package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const minute, hour event.Millis = 60_000, 3_600_000

// keeper is a log's leader whose entries are committed at once.
type keeper struct {
	*Archivist
	register *Register
	now      event.Millis
}

func newKeeper() *keeper {
	cluster := settings.Default()
	cluster.Ranges = 2
	return &keeper{Archivist: NewArchivist(new(Archive), cluster.ForPolicy()), now: hour}
}

func (k *keeper) become(next *Register, incoming *pb.Records) {
	k.Keep(k.register, incoming, next, k.now)
	k.register = next
	k.archive.Apply(k.TakeChange())
}

func (k *keeper) amend(request *pb.Request) *pb.Reply {
	k.now++
	next, reply := k.register.Amend(request, Stamp{Commit: k.now, Settled: k.now, ArchiveBytes: k.Bytes()})
	k.become(next, nil)
	return reply
}

// sweep takes a census in which each range has that watermark.
func (k *keeper) sweep(present, past *pb.Names, twinSaw event.Millis, watermarks ...event.Millis) {
	answer := &pb.CensusReturn{Id: k.BeginCensus(uint64(k.now)).Id, Watermarks: map[uint32]int64{}, Present: present, Past: past}
	for id, watermark := range watermarks {
		answer.Watermarks[uint32(id)] = int64(watermark)
	}
	k.Count(answer)
	k.Sweep(k.now, twinSaw)
	k.archive.Apply(k.TakeChange())
}

func (k *keeper) sweepLevel(present, past *pb.Names) {
	k.sweep(present, past, k.now, k.now, k.now)
}

// addBulk archives a policy whose rules take so many bytes compressed.
func (k *keeper) addBulk(version uint64, bytes int) {
	record := packPolicy(&apiv1.Policy{Version: version, CommitMs: int64(k.now)}, k.now)
	record.Body = make([]byte, bytes)
	k.archive.Add([]*pb.Archived{record})
}

// densestRules fill a request with cells from all over the world, which compress worst.
func densestRules() (rules []*apiv1.Rule) {
	random := rand.New(rand.NewPCG(1, 1))
	for range maxRules {
		r := &apiv1.Rule{Smoothing: new(random.Float64()), Cushion: new(random.Uint32())}
		for range 5 {
			index := uint64(0x89)<<7 | random.Uint64N(122)
			for range 9 {
				index = index<<3 | random.Uint64N(7)
			}
			r.Areas = append(r.Areas, fmt.Sprintf("%x", index<<18|1<<18-1))
		}
		rules = append(rules, r)
	}
	return rules
}

// The history names a policy for up to two and a quarter hours: its base keeps a price at par for a second hour.
func TestTheLargestPolicyCanBePutEveryMinuteForEver(t *testing.T) {
	k, rules := newKeeper(), densestRules()
	compressed := len(packPolicy(&apiv1.Policy{Rules: rules}, 0).Body)
	t.Logf("%d bytes are compressed to %d", proto.Size(&apiv1.Policy{Rules: rules}), compressed)
	resting, past := &pb.Names{Policies: []uint64{1}}, new(pb.Names)
	for version := uint64(1); version <= 8*60; version++ {
		k.now += minute
		k.addBulk(version, compressed)
		past.Policies = append(past.Policies[max(len(past.Policies)-134, 0):], version)
		if k.sweepLevel(resting, past); k.Bytes() >= fullArchiveBytes || k.Missing(nil) != nil {
			t.Fatalf("after %d policies the archive has %d MiB, and lacks %v", version, k.archive.bytes>>20, k.Missing(nil))
		}
	}
}

func TestAnUnnamedRecordIsDroppedOnlyOnceEveryRangeAndTheTwinHaveGoneOn(t *testing.T) {
	for name, stalled := range map[string]func(k *keeper, then event.Millis){
		"a range doesn't answer":          func(k *keeper, _ event.Millis) { k.sweep(nil, nil, k.now, k.now) },
		"a range lacks the twin's prices": func(k *keeper, then event.Millis) { k.sweep(nil, nil, k.now, k.now, then) },
		"the twin doesn't hear this log":  func(k *keeper, then event.Millis) { k.sweep(nil, nil, then-1, k.now, k.now) },
	} {
		k := newKeeper()
		k.addBulk(1, 10)
		for then := k.now; k.now < then+72*hour; k.now += hour {
			stalled(k, then)
		}
		if len(k.archive.records) != 1 {
			t.Errorf("the policy was dropped while %s", name)
		}
		for range 2 {
			k.now += hour
			k.sweepLevel(nil, nil)
		}
		if len(k.archive.records)+len(k.archive.byName) != 0 {
			t.Errorf("the policy is kept for good after %s", name)
		}
	}
}

func TestAFullArchiveRefusesOnlyLargePoliciesAndForgetsNothingNamed(t *testing.T) {
	k, named := newKeeper(), new(pb.Names)
	fill := func(bytes int) {
		for version := uint64(len(named.Policies)); k.archive.bytes <= bytes; named.Policies = append(named.Policies, version) {
			version++
			k.addBulk(version, 1<<20)
		}
	}
	large := slices.Repeat([]*apiv1.Rule{{Areas: []string{cell}}}, 1000)
	first := k.amend(putPolicy(1, nil, large...))
	fill(fullArchiveBytes)
	if reply := k.amend(putPolicy(2, nil, large...)); reply.Reason != string(refusal.TooLarge) || !strings.Contains(reply.Message, "kept prices") {
		t.Errorf("a large policy got %q: %s", reply.Reason, reply.Message)
	}
	if reply := k.amend(putPolicy(1, nil, large...)); reply.Policy != first.Policy {
		t.Errorf("a repeated request got %s", reply.Message)
	}
	for _, urgent := range []*pb.Request{putPolicy(3, nil, &apiv1.Rule{Max: new(1.5)}), setCap(&apiv1.SetCapRequest{Id: CapID(1), Max: 1})} {
		if reply := k.amend(urgent); reply.Reason != "" {
			t.Errorf("%v got %s", urgent, reply.Message)
		}
	}
	fill(3 * fullArchiveBytes)
	if reply := k.amend(putPolicy(4, nil, &apiv1.Rule{Max: new(1.4)})); reply.Reason != "" {
		t.Errorf("a small policy got %s", reply.Message)
	}
	for n := range uint64(400) {
		if reply := k.amend(setCap(&apiv1.SetCapRequest{Id: CapID(2 + n), Max: 1, Areas: slices.Repeat([]string{cell}, 1000), UntilMs: int64(k.now + 2)})); reply.Reason != "" {
			t.Fatalf("after %d caps, one got %s", n, reply.Message)
		}
		named.Caps = append(named.Caps, 2+n)
	}
	if reply := k.amend(&pb.Request{Call: &pb.Request_LiftCap{LiftCap: &apiv1.LiftCapRequest{Id: CapID(1)}}}); reply.Reason != "" {
		t.Errorf("lifting a cap got %s", reply.Message)
	}
	k.sweepLevel(&pb.Names{Policies: []uint64{1}}, named)
	if missing := k.Missing(k.register); missing != nil {
		t.Errorf("prices name %v, which were forgotten", missing)
	}
	for range 2 {
		k.now += minute
		k.sweepLevel(nil, nil)
	}
	for _, request := range []*pb.Request{putPolicy(5, nil, large...), setCap(&apiv1.SetCapRequest{Id: CapID(5000), Max: 1})} {
		if reply := k.amend(request); reply.Reason != "" {
			t.Errorf("once no price names the archived policies, a request got %s", reply.Message)
		}
	}
}

func TestALongListingHasEveryVersionAndTheRulesOfAPresentPrice(t *testing.T) {
	k := newKeeper()
	var put []*apiv1.Policy
	for i := range uint32(30) {
		request := putPolicy(uint64(1+i), nil, slices.Repeat([]*apiv1.Rule{{Cushion: &i}}, maxRules)...)
		request.GetPutPolicy().Reason = "a trial"
		put = append(put, k.amend(request).Policy)
	}
	const resting = 15
	k.sweepLevel(&pb.Names{Policies: []uint64{put[resting].Version}}, nil)
	page := k.Search(new(pb.ArchiveQuery))
	listed, err := WithArchivedPolicies(k.register.Policies(), page)
	if err != nil || len(listed) != len(put) || ParsedBytes(page) > 9<<20 || k.archive.bytes > 1<<20 {
		t.Fatalf("%d policies are listed, in %d bytes, from an archive of %d: %v", len(listed), ParsedBytes(page), k.archive.bytes, err)
	}
	slices.Reverse(listed)
	for i, want := range put {
		if got := listed[i]; got.Version != want.Version || got.GetAbridged() != (len(got.Rules) == 0) || i == resting && got.GetAbridged() {
			t.Errorf("policy %d is listed as %d, with %d rules; abridged: %v", want.Version, got.Version, len(got.Rules), got.GetAbridged())
		}
		if k.register.PolicyAt(want.Version) == nil {
			if found, _ := WithArchivedPolicies(nil, k.Search(&pb.ArchiveQuery{Name: want.Version})); len(found) != 1 || !proto.Equal(found[0], want) {
				t.Errorf("policy %d is not found as it was put", want.Version)
			}
		}
	}
}

func TestBothCapsOfOneIDAreKeptWhileAPriceNamesIt(t *testing.T) {
	const id = 0xff
	k := newKeeper()
	k.amend(setCap(&apiv1.SetCapRequest{Id: CapID(id), Max: 3, Areas: []string{cell}}))
	west, _ := (*Register)(nil).Amend(setCap(&apiv1.SetCapRequest{Id: CapID(id), Max: 2}), Stamp{Region: event.West, Commit: k.now + 1})
	k.become(k.register.Merge(west.Records()), west.Records())
	k.amend(liftCap(CapID(id)))
	for i := range uint64(8) {
		k.amend(setCap(&apiv1.SetCapRequest{Id: CapID(1 + i), Max: 1, Areas: slices.Repeat([]string{cell}, 20_000)}))
		k.amend(liftCap(CapID(1 + i)))
	}
	for range 2 {
		k.now += hour
		k.sweepLevel(nil, &pb.Names{Caps: []uint64{id}})
	}
	found, err := WithArchivedCaps(nil, k.Search(&pb.ArchiveQuery{Caps: true, Name: id}))
	if err != nil || len(found) != 2 || len(k.archive.records) != 2 || !slices.Equal(found[0].Areas, []string{cell}) || found[1].Max != 2 || found[1].LiftedMs == 0 {
		t.Fatalf("of %d records, found %v: %v", len(k.archive.records), found, err)
	}
}

func TestAListingFitsADefaultGRPCClient(t *testing.T) {
	k := newKeeper()
	for i := range uint32(12) {
		k.amend(putPolicy(uint64(1+i), nil, &apiv1.Rule{Cushion: &i, Areas: slices.Repeat([]string{cell}, 60_000)}))
	}
	listed, err := WithArchivedPolicies(k.register.Policies(), k.Search(new(pb.ArchiveQuery)))
	if size := proto.Size(&apiv1.ListPoliciesResponse{Policies: listed}); err != nil || len(listed) != 12 || size > 4<<20 {
		t.Errorf("%d policies are listed in %d bytes: %v", len(listed), size, err)
	}
}
