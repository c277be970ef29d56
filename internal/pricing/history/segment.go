package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history/historypb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const anyCell event.Cell = 0

// origin is what the records of one step have in common, as a rule.
type origin struct {
	board.Basis
	epoch                        lease.Epoch
	commit, watermark, published event.Millis
	node                         uint32
	region                       event.Region
	restated, reaffirmed         bool
	receipts                     bool // each row ends with one
}

func packOrigins(origins []origin) (packed []byte) {
	var last origin
	for _, o := range origins {
		who := int64(o.node)<<3 | int64(o.region)<<1
		if o.restated {
			who |= 1
		}
		if o.receipts {
			who |= 4
		}
		for _, v := range [...]int64{who, int64(o.commit - last.commit), int64(o.commit - o.watermark), int64(o.commit - o.published),
			int64(o.epoch - last.epoch), int64(o.Policy - last.Policy), int64(o.Cap - last.Cap)} {
			packed = binary.AppendVarint(packed, v)
		}
		last = o
	}
	return packed
}

// packLabels adds nothing to an index unless some origin has a label.
func packLabels(origins []origin, index *historypb.Index) {
	if !slices.ContainsFunc(origins, func(o origin) bool { return o.Label != "" }) {
		return
	}
	places := map[string]uint32{}
	for _, o := range origins {
		if _, known := places[o.Label]; !known {
			places[o.Label] = uint32(len(index.Labels))
			index.Labels = append(index.Labels, o.Label)
		}
		index.OriginLabels = append(index.OriginLabels, places[o.Label])
	}
}

func unpackOrigins(index *historypb.Index) (origins []origin, _ error) {
	var o origin
	in := reader{rest: index.Origins}
	const usualOriginBytes = 9
	origins = make([]origin, 0, len(in.rest)/usualOriginBytes)
	for len(in.rest) > 0 {
		who := in.signed()
		o.node, o.region, o.restated, o.receipts = uint32(who>>3), event.Region(who>>1&1), who&1 != 0, who&4 != 0
		o.commit += event.Millis(in.signed())
		o.watermark, o.published = o.commit-event.Millis(in.signed()), o.commit-event.Millis(in.signed())
		o.epoch, o.Policy, o.Cap = o.epoch+lease.Epoch(in.signed()), o.Policy+uint64(in.signed()), o.Cap+uint64(in.signed())
		if int(o.node) >= len(index.Nodes) {
			return nil, errMalformed
		}
		if places := index.OriginLabels; len(places) > 0 {
			if len(origins) >= len(places) || int(places[len(origins)]) >= len(index.Labels) {
				return nil, errMalformed
			}
			o.Label = index.Labels[places[len(origins)]]
		}
		_, o.reaffirmed = slices.BinarySearch(index.Reaffirmed, uint32(len(origins)))
		origins = append(origins, o)
	}
	return origins, in.err
}

// each passes fn the records of one cell or of anyCell, which it may not keep. A cell's come in the order in which they were added.
func (s *segment) each(disk window.Disk, only event.Cell, fn func(*Record)) error {
	if s.data != nil {
		return s.eachByCell(bytes.NewReader(s.data), only, fn)
	}
	file := disk.Piece(s.ID)
	if s.level > 0 {
		return s.eachByCell(file, only, fn)
	}
	steps, err := s.steps(file)
	if err != nil {
		return err
	}
	return eachInSteps(steps, only, fn)
}

// steps reads a segment that has yet to be rewritten.
func (s *segment) steps(file io.ReaderAt) ([]*leasepb.Step, error) {
	data, err := s.read(file, 0, s.Size)
	steps := new(historypb.Steps)
	if err != nil || proto.Unmarshal(data, steps) != nil {
		return nil, cmp.Or(err, errMalformed)
	}
	return steps.Steps, nil
}

func eachInSteps(steps []*leasepb.Step, only event.Cell, fn func(*Record)) error {
	var step board.Step
	var r Record
	for _, raw := range steps {
		if err := step.Parse(raw); err != nil {
			return err
		}
		r.Region, r.Node, r.Commit = step.Region, step.Node, step.Commit
		eachClaimed(&step, only, fn)
		for i, list := range [...][]board.Dated{step.Restated, step.Published, step.Reaffirmed} {
			for j := range list {
				if q := &list[j]; only == anyCell || q.Cell == only {
					step.Describe(q, &r.Publication)
					r.Restated, r.Reaffirmed = i != 1, i == 2
					fn(&r)
				}
			}
		}
	}
	return nil
}

// eachClaimed passes fn a step's claim and its Following. A claim that carries quotes or has exceptions is left out, since it covers zones that stay with their owner.
func eachClaimed(step *board.Step, only event.Cell, fn func(*Record)) {
	each := func(terms zone.Table, name func(event.Cell) event.Cell, policy uint64) {
		for _, z := range terms.Zones() {
			if only == anyCell || only == name(z) {
				r := &Record{Region: step.Region, Node: step.Node, Commit: step.Commit, Restated: true}
				r.Cell, r.Epoch, r.Published, r.Watermark, r.Policy = name(z), lease.EpochOf(terms[z], step.Term), step.Commit, step.Watermark, policy
				fn(r)
			}
		}
	}
	if len(step.Claim) > 0 && len(step.Carried) == 0 && step.Claim.OwnedBy(step.Region.Twin()) == nil {
		each(step.Claim, claimOn, 0)
	}
	if step.Follows != nil {
		each(step.Follows.Zones, followingOn, step.Follows.Policy)
	}
}

func (s *segment) read(file io.ReaderAt, from, to int64) ([]byte, error) {
	if from > to || to > s.Size {
		return nil, errMalformed
	}
	data := make([]byte, to-from)
	if n, err := file.ReadAt(data, from); n < len(data) {
		return nil, err
	}
	return data, nil
}

func (s *segment) readIndex(file io.ReaderAt) (index *historypb.Index, end int64, _ error) {
	const lengthBytes = 4
	data, err := s.read(file, 0, lengthBytes)
	if err == nil {
		end = lengthBytes + int64(binary.LittleEndian.Uint32(data))
		data, err = s.read(file, lengthBytes, end)
	}
	if index = new(historypb.Index); err == nil && (proto.Unmarshal(data, index) != nil || len(index.Ends) != len(index.FirstCells)) {
		err = errMalformed
	}
	return index, end, err
}

func (s *segment) eachByCell(file io.ReaderAt, only event.Cell, fn func(*Record)) error {
	index, start, err := s.readIndex(file)
	if err != nil {
		return err
	}
	in := &blockReader{index: index, only: only, fn: fn}
	in.origins, err = unpackOrigins(index)
	from, to := 0, len(index.Ends)
	if only != anyCell {
		to, _ = slices.BinarySearch(index.FirstCells, uint64(only)+1)
		from = max(to-1, 0)
	}
	ends := append([]uint32{0}, index.Ends...)
	for b := from; b < to && err == nil; b++ {
		var block []byte
		if block, err = s.read(file, start+int64(ends[b]), start+int64(ends[b+1])); err == nil {
			err = in.read(block, event.Cell(index.FirstCells[b]))
		}
	}
	return err
}

// reader reads varints. After an error it has nothing left.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) unsigned() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.err = nil, errMalformed
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) signed() int64 { return unzigzag(r.unsigned()) }

func (r *reader) millis() event.Millis { return event.Millis(r.unsigned()) }

func (r *reader) bytes() (b []byte) {
	if n := r.unsigned(); n <= uint64(len(r.rest)) {
		b, r.rest = r.rest[:n], r.rest[n:]
		return b
	}
	r.rest, r.err = nil, errMalformed
	return nil
}
