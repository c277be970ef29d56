package city

import (
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

const (
	panel, caption = 260, 26 // in pixels
	metresPerPixel = 30
	intoConcert    = 45_000
)

// Maps draws an SVG with a column for each policy. The rows are the prices before the concert and during it, and how often each was reversed.
func (o *Outcome) Maps() []byte {
	rows := []struct {
		title string
		shade func(Prices, event.Cell) rule.Hundredths
	}{
		{"before the concert", func(p Prices, cell event.Cell) rule.Hundredths { return p.At(cell, o.night.Concert) }},
		{"45 s into it", func(p Prices, cell event.Cell) rule.Hundredths { return p.At(cell, o.night.Concert+intoConcert) }},
		{"reversals", func(p Prices, cell event.Cell) rule.Hundredths {
			_, reversed := p.count(cell, o.night)
			return rule.Par + rule.Tenth*rule.Hundredths(reversed)
		}},
	}
	svg := new(strings.Builder)
	width, height := panel*len(o.prices), (panel+caption)*len(rows)+2*caption
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="14" text-anchor="middle" fill="#dde">`+
		`<rect width="100%%" height="100%%" fill="#0f1522"/>`+"\n", width, height)
	for y, row := range rows {
		for x, prices := range o.prices {
			fmt.Fprintf(svg, `<g transform="translate(%d %d)"><text y="%d">%s: %s</text>`+"\n", x*panel+panel/2, y*(panel+caption)+caption+panel/2,
				-panel/2, html.EscapeString(o.Qualities[x].Policy), row.title)
			outlines := map[rule.Hundredths]string{}
			for _, cell := range o.city.Cells {
				outlines[row.shade(prices, cell)] += outline(cell)
			}
			for _, shade := range slices.Sorted(maps.Keys(outlines)) {
				fmt.Fprintf(svg, `<path fill="%s" stroke="#0f1522" stroke-width=".5" d="%s"/>`, colour(shade), outlines[shade])
			}
			svg.WriteString("</g>\n")
		}
	}
	for i := range 5 {
		x, shade := width/2+(i-2)*100, rule.Par+rule.Hundredths(100*i)
		fmt.Fprintf(svg, `<path fill="%s" d="M%d %dh100v8h-100z"/><text x="%d" y="%d">×%d, or %d</text>`, colour(shade), x-50, height-45, x, height-18, i+1, 10*i)
	}
	return []byte(svg.String() + "</svg>\n")
}

func outline(cell event.Cell) (path string) {
	pen, last := "M", point{}
	for _, corner := range h3.Cell(cell).Boundary() {
		at := point{math.Round((corner.Lng - longitude) * metresEast / metresPerPixel), math.Round((latitude - corner.Lat) * metresNorth / metresPerPixel)}
		path, pen, last = path+fmt.Sprintf("%s%g %g", pen, at.x-last.x, at.y-last.y), "l", at
	}
	return path + "z"
}

// colour is the console's.
func colour(price rule.Hundredths) string {
	stops := [...][4]int{{10, 30, 58, 110}, {15, 98, 62, 168}, {20, 178, 54, 150}, {30, 240, 86, 84}, {40, 252, 160, 48}, {50, 253, 240, 138}}
	at, i := min(int(price/rule.Tenth), 50), 1
	for stops[i][0] < at {
		i++
	}
	low, high := stops[i-1], stops[i]
	mix := func(channel int) int { return low[channel] + (high[channel]-low[channel])*(at-low[0])/(high[0]-low[0]) }
	return fmt.Sprintf("#%02x%02x%02x", mix(1), mix(2), mix(3))
}
