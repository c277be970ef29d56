package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An Area is an H3 cell in hex, of the cluster's resolution or a coarser one, or a [Circle].
// Wherever a list of them is taken, none stands for everywhere.
type Area = string

// Circle returns the cells that lie at least partly within some kilometres of a point.
func Circle(lat, lng, km float64) Area { return position(lat, lng) + "," + decimal(km) + "km" }

func position(lat, lng float64) string { return decimal(lat) + "," + decimal(lng) }

func decimal(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }

// MultiplierAround is Multiplier for the cell around a point. [Client.CellOf] gives that cell, for other reads.
func (c *Client) MultiplierAround(ctx context.Context, lat, lng float64, product Product) (*apiv1.Multiplier, error) {
	req := &apiv1.GetMultiplierRequest{Cell: position(lat, lng), Product: c.Grid().Products.Name(product)}
	m, err := read(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*apiv1.Multiplier, error) {
		return message(n.api().GetMultiplier(ctx, connect.NewRequest(req)))
	})
	if ReasonOf(err) == NotOwner {
		cell, err := c.Locate(ctx, lat, lng)
		if err != nil {
			return nil, err
		}
		return c.Multiplier(ctx, cell.For(product))
	} else if err != nil {
		return nil, err
	}
	cell, err := c.CellOf(m)
	if err != nil || c.admit(cell, m) {
		return m, err
	}
	return c.Multiplier(ctx, cell)
}

// Locate asks a node for the cell around a point. A program that links H3 can spare itself the call.
func (c *Client) Locate(ctx context.Context, lat, lng float64) (Cell, error) {
	reading, err := read(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*apiv1.Cell, error) {
		return message(n.api().GetCell(ctx, connect.NewRequest(&apiv1.GetCellRequest{Cell: position(lat, lng)})))
	})
	if err != nil {
		return 0, err
	}
	return ParseCell(reading.Cell)
}

// AreaOptions says which of an area's cells to read. The zero value asks for all that are above 1.0.
type AreaOptions struct {
	Product Product
	// Above leaves out the cells at or below this multiplier.
	Above float64
	// Top leaves out all but so many of the highest. It may be up to 10,000.
	Top int
}

// ReadArea lists the surging cells of some areas, the highest first, with the guarantee of Multiplier. It
// reads every page. In a cut it asks both regions if it can, and the answer's Refused has the zones that are still missing.
func (c *Client) ReadArea(ctx context.Context, areas []Area, o AreaOptions) (*apiv1.ReadAreaResponse, error) {
	if o.Top < 0 || o.Top != int(uint32(o.Top)) {
		return nil, &Error{Reason: Invalid, Message: "top: it must be from 0 to 10,000"}
	}
	age := beginAgeing()
	var from target
	res, err := c.readPages(areas, o, func(do call[*apiv1.ReadAreaResponse]) (page *apiv1.ReadAreaResponse, err error) {
		err = c.retryRead(ctx, anyRoute, func(targets []target) (err error) {
			page, from, err = race(ctx, c, targets, timing.Failover, do)
			return err
		})
		return page, err
	})
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(res.Refused, func(r *apiv1.Refused) bool { return Reason(r.Reason) == NotOwner }) {
		c.addOtherRegion(ctx, areas, o, from, res)
	}
	if err := c.admitArea(ctx, o, res); err != nil {
		return nil, err
	}
	slices.SortFunc(res.Multipliers, func(a, b *apiv1.Multiplier) int {
		return cmp.Or(cmp.Compare(b.Multiplier, a.Multiplier), cmp.Compare(a.Cell, b.Cell))
	})
	if o.Top > 0 {
		res.Multipliers = res.Multipliers[:min(o.Top, len(res.Multipliers))]
	}
	fresh := age.freshFrom()
	res.Partial = res.Partial || res.WatermarkMs < fresh
	for _, m := range res.Multipliers {
		m.Partial = m.Partial || m.WatermarkMs < fresh
	}
	return res, nil
}

func (c *Client) readPages(areas []Area, o AreaOptions, get func(call[*apiv1.ReadAreaResponse]) (*apiv1.ReadAreaResponse, error)) (all *apiv1.ReadAreaResponse, _ error) {
	for all == nil || all.Next != "" {
		req := &apiv1.ReadAreaRequest{Area: areas, Top: uint32(o.Top), Product: c.Grid().Products.Name(o.Product), After: all.GetNext()}
		if o.Above != 0 {
			req.Above = &o.Above
		}
		page, err := get(func(ctx context.Context, n *node) (*apiv1.ReadAreaResponse, error) {
			return message(n.api().ReadArea(ctx, connect.NewRequest(req)))
		})
		if err != nil {
			return nil, err
		} else if all == nil {
			all = page
			continue
		}
		all.Multipliers = append(all.Multipliers, page.Multipliers...)
		all.Refused = append(all.Refused, slices.DeleteFunc(page.Refused, func(r *apiv1.Refused) bool {
			return slices.ContainsFunc(all.Refused, func(earlier *apiv1.Refused) bool {
				return earlier.Cell == r.Cell && bytes.Equal(earlier.Zones, r.Zones)
			})
		})...)
		all.WatermarkMs = min(all.WatermarkMs, page.WatermarkMs)
		all.Partial = all.Partial || page.Partial
		all.Next = page.Next
	}
	return all, nil
}

func names(refused []*apiv1.Refused, cell string) bool {
	return slices.ContainsFunc(refused, func(r *apiv1.Refused) bool { return r.Cell == cell })
}

// addOtherRegion fills in the zones that the first region to answer refused, as far as the other can be reached. The answer stays partial.
func (c *Client) addOtherRegion(ctx context.Context, areas []Area, o AreaOptions, first target, res *apiv1.ReadAreaResponse) {
	t := c.table.Load()
	other := t.twin
	if first.region != t.own.name {
		other = t.own
	}
	if other == nil || !c.best(other, anyRoute).trusted() {
		return
	}
	theirs, err := c.readPages(areas, o, func(do call[*apiv1.ReadAreaResponse]) (*apiv1.ReadAreaResponse, error) {
		limited, cancel := context.WithTimeout(ctx, timing.Failover)
		defer cancel()
		page, _, err := race(limited, c, c.targets(anyRoute, other), timing.Failover, do)
		return page, err
	})
	if err != nil {
		return
	}
	res.Multipliers = append(res.Multipliers, theirs.Multipliers...)
	slices.SortFunc(res.Multipliers, func(a, b *apiv1.Multiplier) int {
		return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Version, a.Version))
	})
	res.Multipliers = slices.CompactFunc(res.Multipliers, func(a, b *apiv1.Multiplier) bool { return a.Cell == b.Cell })
	res.Refused = slices.DeleteFunc(res.Refused, func(r *apiv1.Refused) bool {
		return r.OwnerRegion == other.name && !slices.ContainsFunc(theirs.Refused, func(their *apiv1.Refused) bool { return overlap(r, their) })
	})
}

// overlap reports whether two refusals share a zone.
func overlap(a, b *apiv1.Refused) bool {
	p, ours := zonesOf(a)
	q, theirs := zonesOf(b)
	return p == q && ours.Meets(&theirs)
}

func zonesOf(r *apiv1.Refused) (parent Cell, zones event.ZoneSet) {
	cell, _ := ParseCell(r.Cell)
	if cell.Resolution() > 0 {
		zones.Add(cell)
	} else if copy(zones[:], r.Zones) == 0 { // any of them
		copy(zones[:], bytes.Repeat([]byte{0xff}, len(zones)))
	}
	return cell.Parent(0), zones
}

// admitArea reads again the cells that are older than ones already seen, as after a forced takeover.
func (c *Client) admitArea(ctx context.Context, o AreaOptions, res *apiv1.ReadAreaResponse) error {
	var outdated []Cell
	res.Multipliers = slices.DeleteFunc(res.Multipliers, func(m *apiv1.Multiplier) bool {
		cell, _ := c.CellOf(m)
		admitted := c.admit(cell, m)
		if !admitted {
			outdated = append(outdated, cell)
		}
		return !admitted
	})
	if outdated == nil {
		return nil
	}
	prices, err := c.Multipliers(ctx, outdated)
	for i, p := range prices {
		if zone := outdated[i].Zone().String(); p.Err != nil && !names(res.Refused, zone) {
			res.Refused = append(res.Refused, &apiv1.Refused{Cell: zone, Product: c.productOf(outdated[i]), Reason: string(p.Err.Reason)})
			res.WatermarkMs = 0
			res.Partial = true
		} else if p.Err == nil && p.Multiplier.Multiplier > max(o.Above, 1) {
			res.Multipliers = append(res.Multipliers, p.Multiplier)
		}
	}
	return err
}
