package load

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// An area is some zones of the run, as a request names them.
type area struct {
	names   []string
	product string
	zones   []Zone // with only the cells of the product
}

// drawArea names each of some zones by itself, by a circle around its cells, or by a parent.
func (l *Load) drawArea(random *rand.Rand) (a area) {
	if l.Products {
		a.product = pick(random, append([]string{"", ""}, record.Products...))
	}
	for _, i := range random.Perm(len(l.city.zones))[:1+random.IntN(len(l.city.zones))] {
		z := l.city.zones[i]
		cell := h3.Cell(h3.IndexFromString(z.Name))
		centre := cell.LatLng()
		a.names = append(a.names, pick(random, []string{z.Name, fmt.Sprintf("%f,%f,3km", centre.Lat, centre.Lng), cell.CenterChild(5).String()}))
		z.Cells = slices.DeleteFunc(slices.Clone(z.Cells), func(name string) bool { _, product := record.Split(name); return product != a.product })
		a.zones = append(a.zones, z)
	}
	return a
}

func (a area) query() url.Values { return url.Values{"area": a.names, "product": {a.product}} }

func (a area) cells() (cells []string) {
	for _, z := range a.zones {
		cells = append(cells, z.Cells...)
	}
	return cells
}

// startAreas has areas read, watched from a snapshot, and mirrored, until working ends.
func (l *Load) startAreas(ctx, working context.Context) {
	for region := range record.Regions {
		l.work.Go(func() { l.follow(working, rand.New(rand.NewPCG(l.Seed, 400+uint64(region)))) })
		l.work.Go(func() { l.mirror(working, region, rand.New(rand.NewPCG(l.Seed, 410+uint64(region)))) })
	}
	l.work.Go(func() {
		for random := rand.New(rand.NewPCG(l.Seed, 420)); Sleep(working, upTo(random, 500*time.Millisecond)); {
			a, above := l.drawArea(random), pick(random, []float64{1, 1, 1, 1.5, 3})
			l.start(l.reads, random, func(own *rand.Rand) {
				l.ask(ctx, own, func(node Node, since record.Time) *record.Call { return l.readArea(ctx, node, since, a, above) })
			})
		}
	})
}

// areaAnswer records an area's answer as a read of the cells that it lists or refuses.
type areaAnswer struct {
	area
	*record.Price
}

func (a areaAnswer) UnmarshalJSON(data []byte) error {
	var got struct {
		Multipliers []record.Multiplier
		Refused     []record.Refused
		WatermarkMS int64 `json:"watermark_ms,string"`
		Partial     bool
	}
	err := json.Unmarshal(data, &got)
	a.Area.Lacking = len(got.Refused) > 0
	a.Area.WatermarkMS = got.WatermarkMS
	a.Area.Partial = got.Partial
	for _, m := range got.Multipliers {
		if slices.Contains(a.cells(), record.Join(m.Cell, m.Product)) { // the rest are neighbours that smoothing has raised
			a.Answers = append(a.Answers, m)
			a.Cells = append(a.Cells, record.Join(m.Cell, m.Product))
		}
	}
	for _, z := range a.zones {
		refusal := slices.IndexFunc(got.Refused, func(r record.Refused) bool { return r.Cell == z.Name })
		for _, name := range z.Cells {
			switch cell, product := record.Split(name); {
			case slices.Contains(a.Cells, name) || slices.Contains(a.Area.Absent, name):
			case refusal >= 0:
				a.Refused = append(a.Refused, record.Refused{Cell: cell, Product: product, Reason: got.Refused[refusal].Reason})
				a.Cells = append(a.Cells, name)
			default:
				a.Area.Absent = append(a.Area.Absent, name)
			}
		}
	}
	return err
}

func (c caller) readArea(ctx context.Context, node Node, since record.Time, a area, above float64) *record.Call {
	call, query := &record.Call{Since: since, Price: &record.Price{Area: &record.Area{Above: above}}}, a.query()
	query.Set("above", fmt.Sprint(above))
	c.call(ctx, node, call, "/v1/multipliers?"+query.Encode(), nil, &areaAnswer{a, call.Price})
	return call
}

// follow keeps one stream with a snapshot open, to a new node and area every so often.
func (l *Load) follow(ctx context.Context, random *rand.Rand) {
	for Sleep(ctx, retryPause) {
		streaming, cancel := context.WithTimeout(ctx, time.Second+upTo(random, 30*time.Second))
		l.streamArea(streaming, l.pickNode(random, anyRegion), l.drawArea(random))
		cancel()
	}
}

func (c caller) streamArea(ctx context.Context, node Node, a area) {
	response, err := c.open(ctx, node.URL+"/v1/multipliers:watch?snapshot=true&"+a.query().Encode(), nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	id, phase, ours := c.streams.Add(1), record.InSnapshot, a.cells()
	for lines := bufio.NewReader(response.Body); response.StatusCode == http.StatusOK; {
		line, err := lines.ReadSlice('\n')
		if err != nil {
			return
		}
		var got struct {
			record.Multiplier
			SnapshotDone bool `json:"snapshot_done"`
		}
		err = json.Unmarshal(line, &got)
		price := &record.Price{Stream: id, Part: phase, Answers: []record.Multiplier{got.Multiplier}}
		call := &record.Call{Node: node.Name, Region: node.Region, Status: http.StatusOK, Price: price}
		switch joinProducts(call); {
		case err != nil:
			call.Malformed = fmt.Sprintf("%v in %.300q", err, line)
		case got.SnapshotDone:
			*price = record.Price{Stream: id, Part: record.SnapshotDone, Cells: ours}
			phase = record.Change
		case got.Cell == "":
			price.Part = record.Watermark
		case got.Product != a.product:
			call.Malformed = fmt.Sprintf("a watch of product %q has %.300q", a.product, line)
		case !slices.Contains(ours, price.Answers[0].Cell):
			continue
		}
		c.recorder.Begin(call)
		c.recorder.End(call)
	}
}
