package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/gateway/schema"
)

// finestShare has a circle drawn with a few hundred cells at most, since every cap and rule is kept with its areas.
const finestShare = 1.0 / 24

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
		circle, refused := schema.Circle("--area "+text, text)
		if refused != nil {
			return nil, errors.New(refused.Message)
		}
		for _, cell := range circle.Cover(resolution, finestShare) {
			areas = append(areas, cell.String())
		}
	}
	return areas, nil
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
