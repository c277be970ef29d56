package backtest

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The chart's layout, in pixels.
const (
	chartWidth, plotLeft, plotWidth = 960, 64, 700
	panelHeight, plotTop            = 270, 44
	plotHeight                      = 190
)

// lineColours are Okabe and Ito's, which the colour-blind can tell apart.
var lineColours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// Chart returns an SVG of each policy's prices over time.
func (r *Result) Chart() []byte {
	svg := new(bytes.Buffer)
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n", chartWidth, 2*panelHeight)
	fmt.Fprintln(svg, `<rect width="100%" height="100%" fill="white"/>`)
	r.panel(svg, 0, "Mean multiplier that ride requests met", 1, func(s Summary) []float64 { return s.means })
	r.panel(svg, 1, "Cells above 1.0", 0, func(s Summary) []float64 { return s.surging })
	for i, s := range r.Policies {
		x, y := plotLeft+plotWidth+24, plotTop+22*i
		fmt.Fprintf(svg, `<path d="M%d %dh24" %s/><text x="%d" y="%d">%s</text>`+"\n", x, y, stroke(i), x+32, y+4, html.EscapeString(s.Policy))
	}
	fmt.Fprintln(svg, "</svg>")
	return svg.Bytes()
}

func stroke(policy int) string {
	return fmt.Sprintf(`fill="none" stroke="%s" stroke-width="1.6" stroke-linecap="round" stroke-linejoin="round" stroke-dasharray="%d"`,
		lineColours[policy%len(lineColours)], 4*(policy/len(lineColours)))
}

// panel draws a line for each policy, which passes over the values below floor.
func (r *Result) panel(svg *bytes.Buffer, row int, title string, floor float64, lineOf func(Summary) []float64) {
	top := 4 - 2.6*floor // so that the steps are whole cells, or tenths
	for _, s := range r.Policies {
		top = max(top, slices.Max(lineOf(s)))
	}
	step := roundStep((top - floor) / 5)
	steps := math.Ceil((top-floor)/step - 1e-9)
	yOf := func(value float64) float64 { return plotTop + plotHeight*(1-(value-floor)/(steps*step)) }
	xOf := func(at event.Millis) float64 {
		return plotLeft + plotWidth*float64(min(at, r.To)-r.From)/float64(r.To-r.From)
	}

	fmt.Fprintf(svg, `<g transform="translate(0 %d)"><text x="%d" y="26" font-weight="bold">%s</text>`+"\n", row*panelHeight, plotLeft, title)
	for n := range int(steps) + 1 {
		value := floor + float64(n)*step
		fmt.Fprintf(svg, `<path d="M%d %.1fh%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.7g</text>`+"\n", plotLeft, yOf(value), plotWidth, plotLeft-8, yOf(value)+4, value)
	}
	every, layout := timeMarks(r.To - r.From)
	for at := (r.From + every - 1) / every * every; at <= r.To; at += every {
		fmt.Fprintf(svg, `<path d="M%.1f %dv5" stroke="#888"/><text x="%.1[1]f" y="%[3]d" text-anchor="middle">%s</text>`+"\n",
			xOf(at), plotTop+plotHeight, plotTop+plotHeight+20, time.UnixMilli(int64(at)).UTC().Format(layout))
	}
	fmt.Fprintf(svg, `<text x="%d" y="%d">UTC</text>`+"\n", plotLeft+plotWidth+56, plotTop+plotHeight+20)
	for i, s := range r.Policies {
		fmt.Fprintf(svg, `<polyline %s points="`, stroke(i))
		for n, value := range lineOf(s) {
			if value >= floor {
				fmt.Fprintf(svg, "%.1f,%.1f ", xOf(r.From+event.Millis(n+1)*r.width), yOf(value))
			}
		}
		fmt.Fprintln(svg, `"/>`)
	}
	fmt.Fprintln(svg, "</g>")
}

// roundStep returns 1, 2 or 5 times a power of ten, and no less than least.
func roundStep(least float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(least)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= least {
			return factor * power
		}
	}
	return 10 * power
}

// timeMarks returns how far apart to label a span of time, and in what layout.
func timeMarks(span event.Millis) (every event.Millis, layout string) {
	const second, minute, hour, day, marks = 1000, 60_000, 3_600_000, 86_400_000, 8
	for _, every := range []event.Millis{second, 5 * second, 15 * second, minute, 5 * minute, 15 * minute, hour, 3 * hour, 6 * hour, 12 * hour} {
		switch {
		case span > marks*every:
		case every < minute:
			return every, time.TimeOnly
		case span <= day:
			return every, "15:04"
		default:
			return every, "Jan 2 15:04"
		}
	}
	return (span/marks/day + 1) * day, time.DateOnly
}
