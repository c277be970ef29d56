package schema

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	maxAreas    = 1000
	maxCircles  = 100 // each takes about a millisecond to draw
	maxRadiusKm = 2000
	// rimShare draws a circle of up to 10 km cell by cell at the default resolution, and any with under 1,000 H3 cells.
	rimShare = 1.0 / 50
	// maxAreaParts bounds the H3 cells that one request's areas are drawn with.
	maxAreaParts = 20_000
)

// Location reads a field that holds a cell of the cluster's resolution: in hex, or as LAT,LNG for the one around that point.
func Location(field, text string, resolution int) (event.Cell, *refusal.Error) {
	lat, lng, isPoint := strings.Cut(text, ",")
	if !isPoint {
		return Cell(field, text, resolution)
	}
	point, refused := position(field, lat, lng)
	if refused != nil {
		return 0, refused
	}
	return Place(point.Lat, point.Lng, resolution)
}

func position(field, lat, lng string) (point h3.LatLng, _ *refusal.Error) {
	var err error
	if point.Lat, err = strconv.ParseFloat(strings.TrimSpace(lat), 64); err != nil || !(point.Lat >= -90 && point.Lat <= 90) {
		return point, Invalid(field, "the latitude %.32q must be degrees from -90 to 90, as in 40.75,-73.99", lat)
	}
	if point.Lng, err = strconv.ParseFloat(strings.TrimSpace(lng), 64); err != nil || !(point.Lng >= -180 && point.Lng <= 180) {
		return point, Invalid(field, "the longitude %.32q must be degrees from -180 to 180, as in 40.75,-73.99", lng)
	}
	return point, nil
}

// Circle reads a field that holds LAT,LNG,RADIUS.
func Circle(field, text string) (c grid.Circle, refused *refusal.Error) {
	parts := strings.SplitN(text, ",", 4)
	if len(parts) != 3 {
		return c, Invalid(field, "a circle is LAT,LNG,RADIUS, such as 40.75,-73.99,5km")
	}
	if c.Centre, refused = position(field, parts[0], parts[1]); refused != nil {
		return c, refused
	}
	number, hasUnit := strings.CutSuffix(strings.ToLower(strings.TrimSpace(parts[2])), "m")
	number, kilo := strings.CutSuffix(number, "k")
	var err error
	if c.Km, err = strconv.ParseFloat(strings.TrimSpace(number), 64); !kilo {
		c.Km /= 1000
	}
	if err != nil || !hasUnit || !(c.Km >= 0 && c.Km <= maxRadiusKm) {
		return c, Invalid(field, "the radius %.32q must be in m or km, such as 500m or 5km, and at most %dkm", parts[2], maxRadiusKm)
	}
	return c, nil
}

// Area reads a repeated field of H3 cells, points and circles. If it is empty, the area is everywhere.
func Area(field string, texts []string, resolution int) (*event.Area, *refusal.Error) {
	if len(texts) > maxAreas {
		return nil, refusal.New(refusal.TooLarge, "%s: a request may name at most %d, and this one has %d: use coarser cells, or split it", field, maxAreas, len(texts))
	}
	var parts []event.Cell
	circles := 0
	for i, text := range texts {
		name := field
		if len(texts) > 1 {
			name = fmt.Sprintf("%s[%d]", field, i)
		}
		if strings.Count(text, ",") > 1 {
			if circles++; circles > maxCircles {
				return nil, refusal.New(refusal.TooLarge, "%s: a request may have at most %d circles: use cells, or split it", name, maxCircles)
			}
		}
		some, refused := areaParts(name, text, resolution)
		if refused != nil {
			return nil, refused
		}
		if parts = append(parts, some...); len(parts) > maxAreaParts {
			return nil, refusal.New(refusal.TooLarge, "%s: the circles up to here take over %d H3 cells to draw: give fewer, or split the request", name, maxAreaParts)
		}
	}
	return event.NewArea(parts, resolution), nil
}

func areaParts(field, text string, resolution int) ([]event.Cell, *refusal.Error) {
	switch strings.Count(text, ",") {
	case 0:
		cell, err := event.ParseCell(text)
		if err != nil {
			return nil, Invalid(field, "%v, nor a circle such as 40.75,-73.99,5km", err)
		} else if cell.Resolution() > resolution {
			return nil, Invalid(field, "%v has resolution %d, which is finer than this cluster's %d: try %v", cell, cell.Resolution(), resolution, cell.Parent(resolution))
		}
		return []event.Cell{cell}, nil
	case 1:
		cell, refused := Location(field, text, resolution)
		return []event.Cell{cell}, refused
	}
	circle, refused := Circle(field, text)
	if refused != nil {
		return nil, refused
	}
	// With its centre the list is never empty, which would stand for everywhere.
	centre, refused := Place(circle.Centre.Lat, circle.Centre.Lng, resolution)
	return append(circle.Cover(resolution, rimShare), centre), refused
}
