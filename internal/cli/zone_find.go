package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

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
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *km > maxKm {
			return fmt.Errorf("--km may be at most %d", maxKm)
		}
		place, err := parsePlace(args[0], usualResolution)
		if err != nil {
			return err
		}
		for _, zone := range zonesAround(place, float64(*km)) {
			fmt.Fprintln(cmd.OutOrStdout(), zone)
		}
		return nil
	}
	return cmd
}

// zonesAround returns the zones of the cells within km of a place. It visits the cells, because
// a zone's cells don't exactly fill its hexagon.
func zonesAround(place event.Cell, km float64) []event.Cell {
	const ringKm = 0.2 // less than the width of any ring of cells at usualResolution
	centre := h3.Cell(place.Parent(usualResolution))
	zones := map[event.Cell]bool{}
	for _, cell := range centre.GridDisk(int(km / ringKm)) {
		zone := event.Cell(cell).Zone()
		if !zones[zone] && h3.GreatCircleDistanceKm(centre.LatLng(), cell.LatLng()) <= km {
			zones[zone] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}
