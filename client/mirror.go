package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// ErrStale is a Mirror's refusal of a price whose watermark is 2 s old or more.
var ErrStale = &Error{Reason: Unavailable, Message: "the mirror's watermark is 2 s old or more: read the multiplier, or allow partial prices"}

var errMalformedRows = errors.New("a mirror's update is malformed")

// Mirror keeps an area's prices in memory, from a stream that it reopens by itself. It is safe for concurrent use.
//
// It never gives a lower (epoch, version) than its Client has returned, but it may trail another
// client's read. So it is for showing prices. Charge a fare from [Client.Multiplier].
type Mirror struct {
	client  *Client
	options MirrorOptions
	stop    context.CancelFunc
	// area is nil until a node has said which cells it has. Every price that the Client reads is checked against it, so it takes no lock.
	area atomic.Pointer[event.Area]

	mu      sync.RWMutex
	prices  map[Cell]mirrored
	owners  []owner
	numbers map[owner]uint32 // their places
	// unread has the cells that the Client knows of as surging, and that the present stream has not named.
	// Only a read can tell whether such a surge ended before the snapshot.
	unread map[Cell]struct{}
	stream uint32 // counts the streams
	live   bool   // the present one has given its snapshot
	err    error  // why there will be no other

	watermark Millis
	rises     uint32    // how often it has risen
	nodeTime  Millis    // what the node's clock read when it last told the watermark
	toldAt    time.Time // and this one's, which a step of the time of day doesn't move
}

// MirrorOptions describes a Mirror.
type MirrorOptions struct {
	Product Product
	// AllowPartial has the Mirror give its last prices however old they are, marked Partial, in place of ErrStale. Such a price may be above a cap.
	AllowPartial bool
}

// mirrored is a cell's publication. It holds no pointers, so the collector needn't read millions.
type mirrored struct {
	stamp
	demand, supply, policy, cap uint64
	published, watermark        Millis
	value, previous             rule.Hundredths // zero if only the stamp is known
	owner                       uint32
	rises                       uint32 // the Mirror's when it came; a later watermark holds for it too
	stream                      uint32 // the last that is known to bring the cell's changes
}

// owner is who made a publication, and under which label.
type owner struct{ region, node, label string }

// pinned, as mirrored.rises, keeps a price at its own watermark.
const pinned = math.MaxUint32

func newMirror(c *Client, o MirrorOptions) *Mirror {
	return &Mirror{client: c, options: o, prices: map[Cell]mirrored{}, unread: map[Cell]struct{}{}, owners: []owner{{}}, numbers: map[owner]uint32{{}: 0}, toldAt: time.Now()}
}

// Multiplier returns a cell's price without a call. It has no Inputs and no AsOfMs, and its Label is that of its publication. A cell that
// has been at 1.0 for as long as the Mirror has known it has no owner, and its epoch and version are zero.
//
// It fails with ErrStale, or with Invalid for a cell that is outside the area or of another product.
func (m *Mirror) Multiplier(cell Cell) (*apiv1.Multiplier, error) {
	price, err := m.lookUp(cell)
	if err == nil {
		m.handOver(cell, price)
	}
	return price, err
}

// handOver keeps the Client's watches and other mirrors from going back from a price. It takes their locks, so m's must be free.
func (m *Mirror) handOver(cell Cell, price *apiv1.Multiplier) {
	if price.Epoch == 0 {
		return
	}
	m.client.seen.admit(cell, m.client.partitioner(), stamp{price.Epoch, price.Version}, fromRead)
	for _, other := range m.client.mirrors.all() {
		if other != m {
			other.hear(cell, price)
		}
	}
}

func (m *Mirror) lookUp(cell Cell) (*apiv1.Multiplier, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if !m.holds(cell) || !m.client.Grid().Holds(cell) {
		return nil, &Error{Reason: Invalid, Message: fmt.Sprintf("cell: %v is not in the mirror's area, or is of another product or resolution", cell)}
	}
	return m.present(cell, m.now())
}

// Surges returns every cell that is above 1.0, the highest first. It fails as Multiplier does.
func (m *Mirror) Surges() ([]*apiv1.Multiplier, error) {
	cells, surges, err := m.surging()
	for i, cell := range cells {
		m.handOver(cell, surges[i])
	}
	slices.SortFunc(surges, func(a, b *apiv1.Multiplier) int {
		return cmp.Or(cmp.Compare(b.Multiplier, a.Multiplier), cmp.Compare(a.Cell, b.Cell))
	})
	return surges, err
}

func (m *Mirror) surging() (cells []Cell, surges []*apiv1.Multiplier, _ error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	now := m.now()
	if err := m.refusal(m.watermark, now); err != nil {
		return nil, nil, err
	}
	for cell, p := range m.prices {
		if p.value != rule.Par {
			surge, err := m.present(cell, now)
			if err != nil {
				return nil, nil, err
			}
			cells = append(cells, cell)
			surges = append(surges, surge)
		}
	}
	return cells, surges, nil
}

// Watermark returns that of the inputs for which the area's prices were last found right. It is zero until one is known.
func (m *Mirror) Watermark() Millis {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.watermark
}

func (m *Mirror) holds(cell Cell) bool {
	area := m.area.Load()
	return area != nil && area.Contains(cell) && cell.Product() == m.options.Product
}

// now returns the later of this machine's time and the node's, so that a slow clock here hides no staleness.
func (m *Mirror) now() Millis {
	now := time.Now()
	return max(Millis(now.UnixMilli()), m.nodeTime+Millis(now.Sub(m.toldAt).Milliseconds()))
}

func (m *Mirror) refusal(watermark, now Millis) error {
	if m.err == nil && now-watermark >= timing.Partial && !m.options.AllowPartial {
		return ErrStale
	}
	return m.err
}

func (m *Mirror) watermarkOf(p *mirrored) Millis {
	if p.rises < m.rises {
		return max(p.watermark, m.watermark)
	}
	return p.watermark
}

func (m *Mirror) present(cell Cell, now Millis) (*apiv1.Multiplier, error) {
	p, known := m.prices[cell]
	if !known {
		p = mirrored{value: rule.Par, previous: rule.Par, watermark: m.watermark}
	}
	watermark := m.watermarkOf(&p)
	if err := m.refusal(min(watermark, m.watermark), now); err != nil {
		return nil, err
	} else if p.value == 0 {
		return nil, &Error{Reason: Unavailable, Message: "the mirror has only an older multiplier than this client has seen, and can't read the cell now"}
	}
	price := &apiv1.Multiplier{Cell: cell.String(), Product: m.client.productOf(cell), Multiplier: p.value.Float(), Previous: p.previous.Float(),
		Demand: p.demand, Supply: p.supply, Epoch: p.epoch, Version: p.version, OwnerRegion: m.owners[p.owner].region, OwnerNode: m.owners[p.owner].node,
		PublishedMs: int64(p.published), WatermarkMs: int64(watermark), Partial: now-watermark >= timing.Partial, PolicyVersion: p.policy,
		Label: m.owners[p.owner].label}
	if p.cap != 0 {
		price.Cap = fmt.Sprintf("%016x", p.cap)
	}
	return price, nil
}

func (m *Mirror) number(o owner) uint32 {
	i, known := m.numbers[o]
	if !known {
		i, m.owners = uint32(len(m.owners)), append(m.owners, o)
		m.numbers[o] = i
	}
	return i
}

// keep stores a publication, unless a later one is known. followed says that the present stream will bring whatever comes after it.
func (m *Mirror) keep(cell Cell, p mirrored, followed bool) {
	old, known := m.prices[cell]
	followed = followed || known && old.stream == m.stream
	switch p.rises = m.rises; {
	case p.below(old.stamp):
		p = old
	case p.stamp == old.stamp:
		p.watermark = max(p.watermark, m.watermarkOf(&old))
		p.rises = min(p.rises, old.rises)
	}
	if followed {
		p.stream = m.stream
	}
	m.store(cell, p, p.value == 0 || p.value > rule.Par && !followed)
}

func (m *Mirror) store(cell Cell, p mirrored, unread bool) {
	if unread {
		p.watermark = m.watermarkOf(&p)
		p.rises = pinned
		m.unread[cell] = struct{}{}
	} else if len(m.unread) > 0 {
		p.rises = min(p.rises, m.rises)
		delete(m.unread, cell)
	}
	m.prices[cell] = p
}

// hear takes a multiplier that the Client is about to return by another way.
func (m *Mirror) hear(cell Cell, given *apiv1.Multiplier) {
	if m.holds(cell) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.keep(cell, m.mirroredOf(given), false)
	}
}

func (m *Mirror) mirroredOf(given *apiv1.Multiplier) mirrored {
	capID, _ := strconv.ParseUint(given.Cap, 16, 64) // zero if there is none
	label := *cmp.Or(given.PublishedLabel, &given.Label)
	return mirrored{stamp: stamp{given.Epoch, given.Version}, demand: given.Demand, supply: given.Supply, policy: given.PolicyVersion, cap: capID,
		published: Millis(given.PublishedMs), watermark: Millis(given.WatermarkMs), owner: m.number(owner{given.OwnerRegion, given.OwnerNode, label}),
		value: rule.Hundredths(math.Round(given.Multiplier * 100)), previous: rule.Hundredths(math.Round(given.Previous * 100))}
}

// begin comes before the first update of each stream.
func (m *Mirror) begin(parts []uint64) error {
	cells, resolution := make([]Cell, len(parts)), m.client.Resolution()
	for i, part := range parts {
		if cells[i] = Cell(part); !cells[i].Valid() || cells[i].Resolution() > resolution {
			return errMalformedRows
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stream++
	m.live = false
	if m.area.Load() != nil {
		return nil
	}
	m.area.Store(event.NewArea(cells, resolution))
	for cell, seen := range m.client.seen.all { // from here on, hear is told
		if m.holds(cell) {
			m.keep(cell, mirrored{stamp: seen}, false)
		}
	}
	return nil
}

// apply takes an update of the present stream, and reports whether the watermark has risen.
func (m *Mirror) apply(u *apiv1.MirrorUpdate) (rose bool, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, step := range u.Steps {
		if err := m.applyStep(step); err != nil {
			return false, err
		}
	}
	if u.SnapshotDone {
		m.live = true
		for cell, p := range m.prices {
			if p.stream != m.stream && p.value != rule.Par {
				m.store(cell, p, true)
			}
		}
	}
	if u.WatermarkMs != 0 {
		m.nodeTime = Millis(u.WatermarkMs + u.AgeMs)
		m.toldAt = time.Now()
	}
	if rose = Millis(u.WatermarkMs) > m.watermark; rose {
		m.watermark = Millis(u.WatermarkMs)
		m.rises++
	}
	return rose, nil
}

// applyStep reads rows as docs/formats/mirror.md has them.
func (m *Mirror) applyStep(step *apiv1.MirrorUpdate_Step) error {
	from := m.number(owner{step.OwnerRegion, step.OwnerNode, step.GetLabel()})
	var row [10]uint64
	for rest := step.Rows; len(rest) > 0; {
		for i := range row {
			var size int
			if row[i], size = binary.Uvarint(rest); size <= 0 {
				return errMalformedRows
			}
			rest = rest[size:]
		}
		m.keep(Cell(row[0]).For(m.options.Product), mirrored{stamp: stamp{row[1]<<32 | uint64(step.RangeTerm), row[2]},
			published: Millis(step.DateMs) - Millis(row[3]), value: rule.Code(row[4]).Price(), previous: rule.Code(row[5]).Price(), demand: row[6], supply: row[7],
			policy: row[8], cap: row[9], watermark: Millis(step.WatermarkMs), owner: from}, true)
	}
	return nil
}

// readUnread reads the cells that the stream has not named. A read that begins after the snapshot leaves no gap before the stream's changes.
func (m *Mirror) readUnread(ctx context.Context) {
	m.mu.RLock()
	cells, stream, live := slices.Collect(maps.Keys(m.unread)), m.stream, m.live
	m.mu.RUnlock()
	if !live || len(cells) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Stuck)
	defer cancel()
	prices, _ := m.client.Multipliers(ctx, cells) // the rest stay unread, and go stale
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, p := range prices {
		if p.Multiplier != nil && p.Err == nil {
			m.keep(cells[i], m.mirroredOf(p.Multiplier), stream == m.stream)
		}
	}
}
