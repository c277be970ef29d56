package test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/client"
)

type areaAnswer struct {
	Multipliers []multiplier
	Refused     []struct {
		Cell, Reason string
		OwnerRegion  string `json:"owner_region"`
	}
	Partial bool
	Next    string
}

// pricesOf returns a whole answer's multipliers, by cell.
func pricesOf(url, query string) (map[string]float64, error) {
	var answer areaAnswer
	err := get(url+"/v1/multipliers?"+query, &answer)
	prices := map[string]float64{}
	for _, m := range answer.Multipliers {
		prices[m.Cell] = m.Multiplier
	}
	highestFirst := slices.IsSortedFunc(answer.Multipliers, func(a, b multiplier) int { return int(10*b.Multiplier - 10*a.Multiplier) })
	return prices, errors.Join(err, unless(highestFirst && len(answer.Refused) == 0 && !answer.Partial && answer.Next == "", "got %+v", answer))
}

func TestAnAreaIsReadWatchedAndMirrored(t *testing.T) {
	t.Parallel()
	const westZone, westCell, timesSquare, itsCell = "832830fffffffff", "8928308280fffff", "40.758,-73.9855", "892a100d67bffff"
	c := startCluster(t, "--zone-home", westZone+"=west")
	// The caps fix the prices, whatever the windows do meanwhile.
	want := map[string]float64{cells[0]: 1.5, cells[1]: 2, itsCell: 2.5, westCell: 3}
	limit := func(cell string, max float64) {
		must(t, c.steer(east, http.MethodPost, "/v1/caps", fmt.Sprintf(`{"max": %v, "areas": [%q]}`, max, cell), new(priceCap)))
	}
	for cell, max := range want {
		limit(cell, max)
		c.crowd(cell)
	}
	gives := func(region, query string, cells ...string) {
		t.Helper()
		eventually(t, query+" is as wanted", func() error {
			got, err := pricesOf(c.any(region), query)
			right := len(got) == len(cells) && !slices.ContainsFunc(cells, func(cell string) bool { return got[cell] != want[cell] })
			return errors.Join(err, unless(right, "got %v", got))
		})
	}
	for _, region := range regions {
		gives(region, "", cells[0], cells[1], itsCell, westCell)
		gives(region, "top=2", itsCell, westCell)
		gives(region, "area="+zone+"&above=1.5", cells[1], itsCell)
		gives(region, "area="+timesSquare+",100m&area="+westZone, itsCell, westCell)
	}
	if p := c.priceReaches(timesSquare, 2.5); p.Cap == "" {
		t.Errorf("a position gave %+v", p)
	}
	contains(t, c.run("surges", timesSquare+",20km", "--top", "1"), itsCell, "1 cells")

	response, err := http.Get(c.any(west) + "/v1/multipliers:watch?snapshot=true&area=" + zone)
	must(t, err)
	defer response.Body.Close()
	lines, streamed := bufio.NewScanner(response.Body), map[string]float64{}
	readUntil := func(done func(line string) bool) {
		for lines.Scan() {
			var m multiplier
			if must(t, json.Unmarshal(lines.Bytes(), &m)); m.Cell != "" {
				streamed[m.Cell] = m.Multiplier
			}
			if done(lines.Text()) {
				return
			}
		}
		t.Fatalf("the stream ended: %v", lines.Err())
	}
	readUntil(func(line string) bool { return line == `{"snapshot_done":true}` })
	if !maps.Equal(streamed, map[string]float64{cells[0]: 1.5, cells[1]: 2, itsCell: 2.5}) {
		t.Errorf("the snapshot has %v", streamed)
	}

	reader, err := client.Dial(c.patiently(), client.Config{URLs: c.URLs(west), Pinned: true})
	must(t, err)
	defer reader.Close()
	strict, err := reader.Mirror(c.patiently(), []client.Area{client.Circle(40.758, -73.9855, 20)}, client.MirrorOptions{})
	must(t, err)
	lenient, err := reader.Mirror(c.patiently(), nil, client.MirrorOptions{AllowPartial: true})
	must(t, err)
	mirrors := func(m *client.Mirror, hex string, partial bool) {
		t.Helper()
		cell, _ := client.ParseCell(hex)
		eventually(t, "the mirror has the price", func() error {
			got, err := m.Multiplier(cell)
			return unless(err == nil && got.Multiplier == max(want[hex], 1) && got.Partial == partial, "got %v, %v", got, err)
		})
	}
	want[cells[1]] = 1
	limit(cells[1], 1)
	readUntil(func(string) bool { return streamed[cells[1]] == 1 })
	readUntil(func(line string) bool {
		return strings.HasPrefix(line, `{"watermark_ms":"1`) && strings.HasSuffix(line, `"partial":false}`)
	})
	for _, cell := range cells[:3] {
		mirrors(strict, cell, false)
	}

	c.run("cluster", "cut")
	eventually(t, "the mirror refuses", func() error {
		_, err := strict.Surges()
		return unless(errors.Is(err, client.ErrStale), "got %v", err)
	})
	mirrors(lenient, itsCell, true)
	eventually(t, "the other region's zone is refused", func() error {
		var got areaAnswer
		err := get(c.any(west)+"/v1/multipliers?area="+zone+"&area="+westZone, &got)
		return unless(err == nil && got.Partial && len(got.Multipliers) == 1 && fmt.Sprint(got.Refused) == "[{"+zone+" not_owner east}]", "got %+v, %v", got, err)
	})
	eventually(t, "a client that reaches both regions has all", func() error {
		got := execute("", "surges", "--dir", c.dir)
		return unless(got.err == nil && strings.Contains(got.stdout, itsCell) && strings.Contains(got.stdout, westCell), "%v", got)
	})
	want[itsCell] = 1
	limit(itsCell, 1)
	c.run("cluster", "heal")
	c.run("zone", "move", zone, "--to", west)
	mirrors(strict, itsCell, false)
	mirrors(strict, cells[0], false)
	gives(east, "", cells[0], westCell)
}
