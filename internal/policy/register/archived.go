package register

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// These are about how much memory a rule and an area take once parsed, beside their encoded bytes.
const parsedRuleBytes, parsedAreaBytes = 200, 16

// Neither constructor fails but for a bad option.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// name is what a price calls a cap or a policy.
type name struct {
	isCap  bool
	number uint64
}

func capName(id string) name {
	number, _ := strconv.ParseUint(id, 16, 64) // Check has passed the ID
	return name{true, number}
}

// nameOf returns the name under which a record is dropped.
func nameOf(a *pb.Archived) name {
	if c := a.GetCap(); c != nil {
		return capName(c.Id)
	}
	return name{number: a.GetPolicy().GetVersion()}
}

// namesOf returns every name by which a price may mean a record.
func namesOf(a *pb.Archived) []name {
	if first := a.GetCap().GetFirstId(); first != "" {
		return []name{nameOf(a), capName(first)}
	}
	return []name{nameOf(a)}
}

func decodeNames(in *pb.Names) (names []name) {
	for _, version := range in.GetPolicies() {
		names = append(names, name{false, version})
	}
	for _, id := range in.GetCaps() {
		names = append(names, name{true, id})
	}
	return names
}

// encodeNames returns nil for none.
func encodeNames(names []name) (out *pb.Names) {
	for _, n := range names {
		if out = cmp.Or(out, new(pb.Names)); n.isCap {
			out.Caps = append(out.Caps, n.number)
		} else {
			out.Policies = append(out.Policies, n.number)
		}
	}
	return out
}

func committedAt(a *pb.Archived) event.Millis {
	return event.Millis(cmp.Or(a.GetCap().GetCommitMs(), a.GetPolicy().GetCommitMs()))
}

func packPolicy(p *apiv1.Policy, at event.Millis) *pb.Archived {
	head := &apiv1.Policy{Version: p.Version, CommitMs: p.CommitMs, SetBy: p.SetBy, SetIn: p.SetIn, Replaces: p.Replaces, RequestId: p.RequestId, Reason: p.Reason}
	overhead := 0
	for _, r := range p.Rules {
		overhead += parsedRuleBytes*(1+len(r.GetSwitchback().GetArms())) + parsedAreaBytes*len(r.GetAreas())
	}
	a := pack(&apiv1.Policy{Rules: p.Rules}, overhead, at)
	a.Head = &pb.Archived_Policy{Policy: head}
	return a
}

func packCap(c *apiv1.Cap, at event.Millis) *pb.Archived {
	head := proto.CloneOf(c)
	head.Areas = nil
	a := pack(&apiv1.Cap{Areas: c.Areas}, parsedAreaBytes*len(c.Areas), at)
	a.Head = &pb.Archived_Cap{Cap: head}
	return a
}

func pack(body proto.Message, parsedOverhead int, at event.Millis) *pb.Archived {
	encoded, err := proto.Marshal(body)
	if err != nil {
		panic(err) // Check has marshalled it
	}
	a := &pb.Archived{ParsedBytes: uint32(len(encoded) + parsedOverhead), ArchivedMs: int64(at)}
	if len(encoded) > 0 {
		a.Body = compressor.EncodeAll(encoded, nil)
	}
	return a
}

// unpack returns a record's head with its body, or reports that the body was left out.
func unpack[M proto.Message](head M, a *pb.Archived) (_ M, abridged *bool, _ error) {
	whole := proto.CloneOf(head)
	if len(a.Body) == 0 && a.ParsedBytes != 0 {
		return whole, new(true), nil
	}
	encoded, err := decompressor.DecodeAll(a.Body, nil)
	if err == nil {
		err = proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, whole)
	}
	return whole, nil, err
}

// ParsedBytes returns about how much memory a page takes once it is unpacked.
func ParsedBytes(page *pb.ArchivePage) (bytes int) {
	for _, a := range page.GetRecords() {
		if len(a.Body) > 0 {
			bytes += int(a.ParsedBytes)
		}
		bytes += recordOverhead
	}
	return bytes
}

// maxListingBytes keeps a listing within what a gRPC client takes by default.
const maxListingBytes = 4<<20 - 1<<10

// withPage adds as many of a page's heads as fit in a listing, and then of its bodies. It marks the page if it leaves a head out.
func withPage[M proto.Message](listed []M, page *pb.ArchivePage, headOf func(*pb.Archived) M, abridge func(M)) ([]M, error) {
	const framing = 8
	room, records := maxListingBytes, page.GetRecords()
	for _, m := range listed {
		room -= proto.Size(m) + framing
	}
	for i, a := range records {
		size := proto.Size(headOf(a)) + framing
		if size > room {
			records, page.Truncated = records[:i], true
			break
		}
		room -= size
	}
	listed = slices.Clone(listed)
	for _, a := range records {
		m, abridged, err := unpack(headOf(a), a)
		if err != nil {
			return nil, err
		}
		if body := proto.Size(m) - proto.Size(headOf(a)); abridged == nil && body <= room {
			room -= body
		} else {
			m = proto.CloneOf(headOf(a))
			abridge(m)
		}
		listed = append(listed, m)
	}
	return listed, nil
}

// WithArchivedPolicies adds a page of the Archive to some of the Register's policies. The latest is first.
func WithArchivedPolicies(policies []*apiv1.Policy, page *pb.ArchivePage) ([]*apiv1.Policy, error) {
	policies, err := withPage(policies, page, (*pb.Archived).GetPolicy, func(p *apiv1.Policy) { p.Abridged = new(true) })
	policies = distinctBy(policies, (*apiv1.Policy).GetVersion)
	slices.SortFunc(policies, func(a, b *apiv1.Policy) int { return cmp.Compare(b.Version, a.Version) })
	return policies, err
}

// WithArchivedCaps adds a page of the Archive to some of the Register's caps. The oldest is first.
func WithArchivedCaps(caps []*apiv1.Cap, page *pb.ArchivePage) ([]*apiv1.Cap, error) {
	caps, err := withPage(caps, page, (*pb.Archived).GetCap, func(c *apiv1.Cap) { c.Abridged = new(true) })
	caps = distinctBy(caps, func(c *apiv1.Cap) [2]uint64 { return [2]uint64{capName(c.Id).number, uint64(c.CommitMs)} })
	slices.SortStableFunc(caps, func(a, b *apiv1.Cap) int { return cmp.Compare(a.CommitMs, b.CommitMs) })
	return caps, err
}
