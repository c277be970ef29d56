package cli

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/spf13/cobra"
	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const zoneResolution = 3

// parseZone is zoneOf, but returns zero for no place.
func parseZone(place string, resolution int) (event.Cell, error) {
	if place == "" {
		return 0, nil
	}
	return zoneOf(place, resolution)
}

// zoneOf needs the cluster's resolution, since H3's cells don't nest exactly: near an edge, a point's zone depends on it.
func zoneOf(place string, resolution int) (event.Cell, error) {
	cell, err := parsePlace(place, resolution)
	if err == nil && cell.Resolution() < zoneResolution {
		err = fmt.Errorf("%s lies in several zones: give a cell of resolution %d or finer", cell, zoneResolution)
	}
	return cell.Zone(), err
}

func newZoneFindCommand() *cobra.Command {
	const maxKm = 100
	cmd := &cobra.Command{
		Use:   "find PLACE",
		Short: "List the zones at or around a place",
		Long: `Prints the zone of PLACE, which is a cell or LAT,LNG. With --km it prints every zone
within that distance, one a line, since a city may lie in several. It needs no cluster.`,
		Example: `  twinsurge zone find 47.6062,-122.3321 --km 40`,
		Args:    cobra.ExactArgs(1),
	}
	km := cmd.Flags().Uint("km", 0, fmt.Sprint("the radius in kilometres, up to ", maxKm))
	resolution := cmd.Flags().Int("resolution", settings.Default().Resolution, "the cluster's, on which the zone of a point near an edge depends")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *km > maxKm {
			return fmt.Errorf("--km may be at most %d", maxKm)
		}
		if *resolution < zoneResolution || *resolution > h3.MaxResolution {
			return fmt.Errorf("--resolution must be from %d to %d", zoneResolution, h3.MaxResolution)
		}
		if _, err := zoneOf(args[0], *resolution); err != nil {
			return err
		}
		place, _ := parsePlace(args[0], *resolution)
		for _, zone := range zonesAround(place, float64(*km), *resolution) {
			fmt.Fprintln(cmd.OutOrStdout(), zone)
		}
		return nil
	}
	return cmd
}

// zonesAround returns the zones of the cells within km of a place. It visits the cells, because
// a zone's cells don't exactly fill its hexagon.
func zonesAround(place event.Cell, km float64, resolution int) []event.Cell {
	if km == 0 {
		return []event.Cell{place.Zone()}
	}
	const finest, finestRingKm = 9, 0.2 // less than the width of any ring of such cells
	resolution = min(resolution, finest)
	ringKm := finestRingKm * math.Pow(7, float64(finest-resolution)/2)
	centre := h3.LatLngToCell(h3.Cell(place).LatLng(), resolution)
	zones := map[event.Cell]bool{place.Zone(): true}
	for _, cell := range centre.GridDisk(int(km / ringKm)) {
		zone := event.Cell(cell).Zone()
		if !zones[zone] && h3.GreatCircleDistanceKm(centre.LatLng(), cell.LatLng()) <= km {
			zones[zone] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}
