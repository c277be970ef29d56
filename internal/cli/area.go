package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/uber/h3-go/v4"
)

const (
	// A circle is drawn with cells that are at least this share of its radius, so that it takes a few hundred at most.
	finestShare = 1.0 / 24
	maxRadiusKm = 2000
)

func areaFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("area", nil, "an H3 cell, or a circle as LAT,LNG,RADIUS in m or km; repeat for more; left out, everywhere")
}

// parseAreas returns the cells of an areaFlag in hex.
func parseAreas(given []string, resolution int) (areas []string, _ error) {
	for _, text := range given {
		if !strings.Contains(text, ",") {
			areas = append(areas, strings.TrimSpace(text)) // the cluster checks it
			continue
		}
		centre, km, err := parseCircle(text)
		if err != nil {
			return nil, fmt.Errorf("--area %s: %w", text, err)
		}
		for _, cell := range cover(centre, km, resolution) {
			areas = append(areas, cell.String())
		}
	}
	return areas, nil
}

func parseCircle(text string) (centre h3.LatLng, km float64, err error) {
	parts := splitList(text)
	if len(parts) != 3 {
		return centre, 0, errors.New("a circle is LAT,LNG,RADIUS, such as 40.75,-73.99,5km")
	}
	point, err := parsePlace(parts[0]+","+parts[1], h3.MaxResolution)
	if err != nil {
		return centre, 0, err
	}
	number, hasUnit := strings.CutSuffix(strings.ToLower(parts[2]), "m")
	number, kilo := strings.CutSuffix(number, "k")
	if km, err = strconv.ParseFloat(strings.TrimSpace(number), 64); !kilo {
		km /= 1000
	}
	if err != nil || !hasUnit || !(km >= 0 && km <= maxRadiusKm) {
		return centre, 0, fmt.Errorf("the radius must be such as 500m or 5km, and at most %dkm", maxRadiusKm)
	}
	return h3.Cell(point).LatLng(), km, nil
}

// cover returns areas that hold every cell which a circle touches. It errs on the
// wide side: a cap that the law asks for must not miss the rim.
func cover(centre h3.LatLng, km float64, resolution int) []h3.Cell {
	reach := 1.0 // of a cell's descendants, against its corners
	for resolution > 0 && h3.HexagonEdgeLengthAvgKm(resolution) < km*finestShare {
		resolution, reach = resolution-1, 1.25
	}
	cells := []h3.Cell{h3.LatLngToCell(centre, resolution)}
	seen := map[h3.Cell]bool{cells[0]: true}
	for i := 0; i < len(cells); i++ {
		for _, next := range cells[i].GridDisk(1) {
			if next != 0 && !seen[next] && h3.GreatCircleDistanceKm(centre, next.LatLng()) <= km+reach*cornerKm(next) {
				cells = append(cells, next)
			}
			seen[next] = true
		}
	}
	cells = h3.CompactCells(cells)
	slices.Sort(cells)
	return cells
}

// cornerKm returns how far a cell's furthest corner is from its centre.
func cornerKm(cell h3.Cell) (km float64) {
	for _, corner := range cell.Boundary() {
		km = max(km, h3.GreatCircleDistanceKm(cell.LatLng(), corner))
	}
	return km
}

func describeAreas(areas []string) string {
	switch len(areas) {
	case 0:
		return "everywhere"
	case 1:
		return areas[0]
	}
	return fmt.Sprintf("%s and %d more", areas[0], len(areas)-1)
}

func coveredProductFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("product", "", "one of the cluster's --products, or default; left out, all")
}

// describeScope says what a cap or a rule covers.
func describeScope(areas []string, product string) string {
	return describeAreas(areas) + either(product == "", "", ", for "+product)
}
