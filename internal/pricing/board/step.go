package board

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board/boardpb"
)

// Step is what a range's holder publishes at one tick.
type Step struct {
	Region event.Region
	Node   string
	Term   uint64       // the range's
	Commit event.Millis // in Region's log; zero until it is committed
	// Watermark is that of the inputs for which, with this step, every price that the node owned was right.
	Watermark event.Millis
	// Whole says that those are all the zones that the region has claimed: none is changing hands.
	Whole     bool
	Published Quotes
	// PolicyWatermark, unless it is zero, is a later one for the quotes that name Policy.
	// Watermark is then held back by cells that still go by an earlier policy.
	PolicyWatermark event.Millis
	Policy          uint64

	// Claim has the terms under which Region publishes from this step on. Restated has the quotes
	// of the zones whose terms it raises, or if Afresh of all Region's zones, less those in Published.
	Claim    zone.Table
	Afresh   bool
	Restated Quotes
	// Carried takes the place of Restated for a zone that is leaving, or that Claim covers only as one of a
	// home's though it is the twin's. Watermark says nothing of those, so they are never given out.
	Carried Quotes
	// Reaffirmed has the quotes in force of cells that were Contradicted. They change no price, and are for the history alone.
	Reaffirmed Quotes

	Follows *Following // nil unless it is news

	markedLong bool // see MayHaveBeenPassedOver
}

// Dated is a quote with the term that its zone had, and its receipt.
type Dated struct {
	Quote
	ZoneTerm zone.Term
	Receipt  rule.Receipt
}

// Claims reports whether the step is a claim.
func (s *Step) Claims() bool { return s.Afresh || len(s.Claim) > 0 }

// Vouch updates, by region, the watermarks for which steps have shown all the prices of the region's claimed zones to be right.
func (s *Step) Vouch(watermarks *[2]event.Millis) {
	if s.Claims() {
		clear(watermarks[:])
	} else if s.Whole {
		watermarks[s.Region] = s.Watermark
	}
}

// Date returns when the last of the step's publications comes into force, or zero if it has none.
func (s *Step) Date() (latest event.Millis) {
	for i := range s.Published {
		latest = max(latest, s.Published[i].Published)
	}
	return latest
}

// Publication returns one of the step's quotes as it was given out.
func (s *Step) Publication(q *Dated) (p Publication) {
	s.Describe(q, &p)
	return p
}

// Describe is Publication in place. It leaves alone the fields that only a read's answer has.
func (s *Step) Describe(q *Dated, p *Publication) {
	p.Quote = q.Quote
	p.Epoch = lease.EpochOf(q.ZoneTerm, s.Term)
	p.Receipt = q.Receipt
	if p.Watermark = s.Watermark; q.Policy == s.Policy {
		p.Watermark = max(s.Watermark, s.PolicyWatermark)
	}
}

// Body returns the step as the log holds it. It is shortest if the quotes are in order of cell.
func (s *Step) Body() []byte {
	pb := &boardpb.Step{Node: s.Node, WatermarkMs: int64(s.Watermark), Whole: s.Whole, Afresh: s.Afresh, PolicyVersion: s.Policy, PolicyWatermarkMs: int64(s.PolicyWatermark),
		Published: packList(s.Published), Restated: packList(s.Restated), Carried: packList(s.Carried), Reaffirmed: packList(s.Reaffirmed),
		LongReceipts: s.hasLongReceipt()}
	if len(s.Claim) > 0 {
		pb.Claim = lease.EncodeZones(s.Claim)
	}
	if s.Follows != nil {
		pb.Follows = &boardpb.Following{PolicyVersion: s.Follows.Policy, Zones: lease.EncodeZones(s.Follows.Zones)}
	}
	return extended(nil, pb)
}

// DateAfter returns a step's body with its publications postponed past the time at which the log accepts it.
// So whoever has read a log up to some time has every publication that is dated by then.
func DateAfter(body []byte, commit event.Millis) []byte {
	return extended(body, &boardpb.Step{DatedAfterMs: int64(commit)})
}

// extended returns a copy of a body, followed by more fields.
func extended(body []byte, pb *boardpb.Step) []byte {
	size := pb.SizeVT()
	out := slices.Grow(slices.Clip(body), size)[:len(body)+size]
	if _, err := pb.MarshalToSizedBufferVT(out); err != nil {
		panic(err)
	}
	return out
}

func packList(list []Dated) []*boardpb.Quotes {
	return pack(len(list), func(i int) (*numbers, group) {
		return &list[i].numbers, group{list[i].ZoneTerm, list[i].Basis, list[i].Receipt != ""}
	}, func(row []byte, i int) []byte { return appendReceipt(row, list[i].Receipt) })
}

// Parse fills s from a step in the log, and uses the memory of its lists again.
func (s *Step) Parse(in *leasepb.Step) error {
	pb := new(boardpb.Step)
	if err := pb.UnmarshalVTUnsafe(in.Body); err != nil || in.Region > uint32(event.West) {
		return errMalformed
	}
	if s.Node != pb.Node {
		if !utf8.ValidString(pb.Node) { // the generated decoder doesn't check, and a snapshot's encoder does
			return errMalformed
		}
		s.Node = strings.Clone(pb.Node) // pb points into the body
	}
	*s = Step{Region: event.Region(in.Region), Node: s.Node, Term: in.Term, Commit: event.Millis(in.CommitMs),
		Watermark: event.Millis(pb.WatermarkMs), Whole: pb.Whole, Afresh: pb.Afresh, Published: s.Published[:0],
		Policy: pb.PolicyVersion, PolicyWatermark: event.Millis(pb.PolicyWatermarkMs), markedLong: pb.LongReceipts}
	if pb.Claim != nil {
		s.Claim = lease.DecodeZones(pb.Claim)
	}
	if pb.Follows != nil {
		s.Follows = &Following{pb.Follows.PolicyVersion, lease.DecodeZones(pb.Follows.Zones)}
	}
	err := errors.Join(unpackList(pb.Published, &s.Published), unpackList(pb.Restated, &s.Restated),
		unpackList(pb.Carried, &s.Carried), unpackList(pb.Reaffirmed, &s.Reaffirmed))
	if pb.DatedAfterMs != 0 {
		date := NextTick(event.Millis(pb.DatedAfterMs))
		for i := range s.Published {
			s.Published[i].postpone(date)
		}
	}
	return err
}

// MayHaveBeenPassedOver reports whether a parsed step has a receipt that was too long for version 4
// to read, and was written before version 6. Version 4 committed such steps and never applied them.
// Version 5 wrote the same bytes and did apply them, so the caller must know which of the two ran.
func (s *Step) MayHaveBeenPassedOver() bool { return !s.markedLong && s.hasLongReceipt() }

func (s *Step) hasLongReceipt() bool {
	const longestOfVersion4 = 240
	for _, list := range [...]Quotes{s.Published, s.Restated, s.Carried, s.Reaffirmed} {
		for i := range list {
			if len(list[i].Receipt) > longestOfVersion4 {
				return true
			}
		}
	}
	return false
}

// Quoteless reports whether a step in the log is sound, and holds no quote of any kind.
func Quoteless(in *leasepb.Step) bool {
	var s Step
	return s.Parse(in) == nil && len(s.Published)+len(s.Restated)+len(s.Carried)+len(s.Reaffirmed) == 0
}
