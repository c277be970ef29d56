package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// A mirror exists only in a client library, so this file alone uses one.

const lookEvery = 200 * time.Millisecond

// mirror keeps a client in a region, which opens a mirror of another area every so often and reads some cells as well.
func (l *Load) mirror(ctx context.Context, region int, random *rand.Rand) {
	var urls []string
	for _, node := range l.Nodes() {
		urls = append(urls, node.URL)
	}
	c, err := client.Dial(ctx, client.Config{URLs: urls, Region: record.Regions[region], Pinned: random.IntN(2) == 0})
	if err != nil {
		return // it tries until the run is over
	}
	defer c.Close()
	user := mirrorUser{caller: l.caller, client: c, region: region, id: l.streams.Add(1)}
	for lenient := region == 0; Sleep(ctx, retryPause); lenient = !lenient {
		using, cancel := context.WithTimeout(ctx, 20*time.Second+upTo(random, time.Minute))
		user.use(using, l.drawArea(random), lenient, random)
		cancel()
	}
}

// mirrorUser does one thing at a time, so the record has the order in which its client answered.
type mirrorUser struct {
	caller
	client *client.Client
	region int
	id     int64
}

func (u mirrorUser) use(ctx context.Context, a area, lenient bool, random *rand.Rand) {
	product, _ := u.client.Product(a.product)
	m, err := u.client.Mirror(ctx, a.names, client.MirrorOptions{Product: product, AllowPartial: lenient})
	if err != nil {
		return
	}
	defer m.Close()
	cellOf := func(name string) client.Cell {
		hex, _ := record.Split(name)
		cell, _ := client.ParseCell(hex)
		return cell.For(product)
	}
	part := record.Look
	if lenient {
		part = record.LenientLook
	}
	for Sleep(ctx, lookEvery) {
		cells := pick(random, a.zones).Cells
		u.record(record.OwnRead, func() ([]*apiv1.Multiplier, error) {
			reading, cancel := context.WithTimeout(ctx, lookEvery)
			defer cancel()
			given, err := u.client.Multiplier(reading, cellOf(pick(random, cells)))
			return []*apiv1.Multiplier{given}, err
		})
		u.record(part, func() (all []*apiv1.Multiplier, _ error) {
			for _, name := range cells {
				given, err := m.Multiplier(cellOf(name))
				if err != nil {
					return nil, err
				}
				all = append(all, given)
			}
			return all, nil
		})
	}
}

func (u mirrorUser) record(part record.Part, do func() ([]*apiv1.Multiplier, error)) {
	price := &record.Price{Stream: u.id, Part: part}
	call := &record.Call{Node: "the client in " + record.Regions[u.region], Region: u.region, Status: http.StatusOK, Price: price}
	u.recorder.Begin(call)
	defer u.recorder.End(call)
	given, err := do()
	if err != nil {
		if call.Message = err.Error(); part != record.OwnRead && client.ReasonOf(err) != client.Unavailable && !errors.Is(err, client.ErrClosed) {
			call.Malformed = call.Message
		}
		return
	}
	for _, m := range given {
		price.Answers = append(price.Answers, record.Multiplier{Cell: record.Join(m.Cell, m.Product), Multiplier: m.Multiplier, Previous: m.Previous,
			Demand: int64(m.Demand), Supply: int64(m.Supply), Epoch: m.Epoch, Version: m.Version, OwnerRegion: m.OwnerRegion, OwnerNode: m.OwnerNode,
			PublishedMS: m.PublishedMs, WatermarkMS: m.WatermarkMs, Partial: m.Partial, PolicyVersion: m.PolicyVersion, Cap: m.Cap,
			Label: m.Label, PublishedLabel: m.PublishedLabel})
	}
}
