package trace

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/schema"
)

var kindNames = []string{
	event.DriverAvailable: "DRIVER_AVAILABLE", event.DriverBusy: "DRIVER_BUSY",
	event.RideRequest: "RIDE_REQUEST", event.TripCompleted: "TRIP_COMPLETED",
}

var fieldNames = []string{"time_ms", "time", "cell", "lat", "lng", "kind", "actor", "fare_cents"}

func checkNames(names iter.Seq[string]) error {
	for name := range names {
		if !slices.Contains(fieldNames, name) {
			return fmt.Errorf("%.64s: unknown field: the fields are %s", name, strings.Join(fieldNames, ", "))
		}
	}
	return nil
}

func parse(get fields, resolution int) (e event.Event, err error) {
	if e.Time, err = parseTime(get); err != nil {
		return e, err
	}
	if e.Cell, err = parsePlace(get, resolution); err != nil {
		return e, err
	}
	kind := slices.Index(kindNames, strings.ToUpper(get("kind")))
	if kind < 0 {
		return e, fmt.Errorf("kind is %.32q, not one of %s", get("kind"), strings.Join(kindNames, ", "))
	}
	e.Kind = event.Kind(kind)
	if e.Actor, err = parseWhole(get, "actor", 64); err != nil || get("fare_cents") == "" {
		return e, err
	}
	fare, err := parseWhole(get, "fare_cents", 32)
	e.FareCents = uint32(fare)
	return e, err
}

func parseWhole(get fields, name string, bits int) (uint64, error) {
	if get(name) == "" {
		return 0, fmt.Errorf("%s is missing", name)
	}
	n, err := strconv.ParseUint(get(name), 10, bits)
	if err != nil {
		return 0, fmt.Errorf("%s is %.32q, not a whole number of at most %d bits", name, get(name), bits)
	}
	return n, nil
}

func parseTime(get fields) (event.Millis, error) {
	if get("time_ms") == "" && get("time") != "" {
		t, err := time.Parse(time.RFC3339, get("time"))
		if err != nil {
			return 0, fmt.Errorf("time is %.40q, not like 2027-01-31T18:30:00Z", get("time"))
		}
		return event.Millis(t.UnixMilli()), nil
	}
	ms, err := parseWhole(get, "time_ms", 48)
	return event.Millis(ms), err
}

func parsePlace(get fields, resolution int) (event.Cell, error) {
	if hex := get("cell"); hex != "" {
		cell, refused := schema.Cell("cell", hex, resolution)
		if refused != nil {
			return 0, refused
		}
		return cell, nil
	}
	if get("lat") == "" || get("lng") == "" {
		return 0, errors.New("there is neither a cell, nor a lat and a lng")
	}
	return CellAt(get("lat"), get("lng"), resolution)
}

// CellAt returns the cell around a point that is given in degrees.
func CellAt(lat, lng string, resolution int) (event.Cell, error) {
	y, latErr := strconv.ParseFloat(strings.TrimSpace(lat), 64)
	x, lngErr := strconv.ParseFloat(strings.TrimSpace(lng), 64)
	if latErr != nil || lngErr != nil || !(math.Abs(y) <= 90 && math.Abs(x) <= 180) {
		return 0, fmt.Errorf("lat %.32q and lng %.32q are not degrees within ±90 and ±180", lat, lng)
	}
	cell := event.Cell(h3.LatLngToCell(h3.NewLatLng(y, x), resolution))
	if !cell.Valid() {
		return 0, fmt.Errorf("H3 has no resolution %d: use 0 to 15", resolution)
	}
	return cell, nil
}
