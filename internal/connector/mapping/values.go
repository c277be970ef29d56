package mapping

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // the container image has no zone files

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
)

// The errors of this file follow the value that they are about.

var timeFormats = map[string]func(string) (event.Millis, error){
	"unix_s": unixTime(3), "unix_ms": unixTime(0), "unix_us": unixTime(-3), "unix_ns": unixTime(-6),
	"rfc3339": writtenTime(time.RFC3339, "2027-01-31T18:30:00Z", time.UTC),
}

var actorFormats = map[string]func(string) (uint64, error){
	"number": func(text string) (uint64, error) {
		n, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return 0, errors.New("is not a whole number of at most 64 bits")
		}
		return n, nil
	},
	"string": func(text string) (uint64, error) {
		if (text[0] == '{' || text[0] == '[') && json.Valid([]byte(text)) {
			return 0, errors.New("holds more than an ID")
		}
		return digest([]byte(text)), nil
	},
	"uuid": func(text string) (uint64, error) {
		id, err := hex.DecodeString(strings.ReplaceAll(text, "-", ""))
		if err != nil || len(id) != 16 {
			return 0, errors.New("is not a UUID")
		}
		return digest(id), nil
	},
}

var fareUnits = map[string]func(string) (uint32, error){
	"cents": func(text string) (uint32, error) {
		n, err := strconv.ParseUint(strings.TrimSuffix(text, ".0"), 10, 32)
		if err != nil {
			return 0, errors.New("is not a whole number of cents below 2^32")
		}
		return uint32(n), nil
	},
	"decimal": func(text string) (uint32, error) {
		mills, ok := shifted(text, 3)
		if !ok || mills >= math.MaxUint32*10+5 {
			return 0, errors.New("is not an amount from 0 to 42949672.95")
		}
		return uint32((mills + 5) / 10), nil
	},
}

// digest can be worked out in any language, and nobody can choose a name that collides with another's.
func digest(name []byte) uint64 {
	sum := sha256.Sum256(name)
	return binary.BigEndian.Uint64(sum[:])
}

// shifted moves a number's decimal point to the right, and drops the fraction. In
// floating point, 0.29 * 100 would come out as 28.
func shifted(text string, places int) (n uint64, ok bool) {
	if strings.ContainsAny(text, "eE") {
		x, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return 0, false
		}
		text = strconv.FormatFloat(x, 'f', -1, 64)
	}
	whole, fraction, _ := strings.Cut(text, ".")
	if whole+fraction == "" || strings.Trim(whole+fraction, "0123456789") != "" {
		return 0, false
	}
	digits := whole + fraction + strings.Repeat("0", max(places, 0))
	n, err := strconv.ParseUint("0"+digits[:max(len(whole)+places, 0)], 10, 64)
	return n, err == nil
}

const maxTimeMs = 1 << 48

func unixTime(places int) func(string) (event.Millis, error) {
	return func(text string) (event.Millis, error) {
		ms, ok := shifted(text, places)
		if !ok || ms == 0 || ms >= maxTimeMs {
			return 0, errors.New("is not a Unix time in the expected unit")
		}
		return event.Millis(ms), nil
	}
}

func writtenTime(layout, example string, zone *time.Location) func(string) (event.Millis, error) {
	return func(text string) (event.Millis, error) {
		t, err := time.ParseInLocation(layout, text, zone)
		if err != nil || t.UnixMilli() <= 0 {
			return 0, fmt.Errorf("is not a time after 1970 like %s", example)
		}
		return event.Millis(t.UnixMilli()), nil
	}
}

var strftime = strings.NewReplacer("%Y", "2006", "%y", "06", "%m", "01", "%b", "Jan", "%d", "02",
	"%H", "15", "%I", "03", "%p", "PM", "%M", "04", "%S", "05", "%z", "Z0700", "%:z", "Z07:00")

func timeReader(format, zone string) (func(string) (event.Millis, error), error) {
	pattern := strings.Contains(format, "%")
	if local := pattern && !strings.Contains(format, "%z") && !strings.Contains(format, "%:z"); local != (zone != "") || zone == "Local" {
		return nil, errors.New("time.zone, such as UTC or America/New_York, goes with a time.format that is a pattern without %z, and with no other")
	}
	if !pattern {
		return choose("time.format, unless it is a pattern with %Y and so on,", format, timeFormats)
	}
	location, err := time.LoadLocation(zone)
	if err != nil {
		return nil, fmt.Errorf("time.zone: %w", err)
	}
	layout := strftime.Replace(format)
	if strings.Contains(layout, "%") || strings.ContainsAny(format, "0123456789") {
		return nil, errors.New("time.format may have no digits, and only %Y %y %m %b %d %H %I %p %M %S %z %:z")
	}
	return writtenTime(layout, format, location), nil
}

func degrees(limit float64) func(string) (float64, error) {
	return func(text string) (float64, error) {
		x, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if err != nil || !(math.Abs(x) <= limit) {
			return 0, fmt.Errorf("is not degrees within ±%v", limit)
		}
		return x, nil
	}
}

// MayLocate reports whether some mapping could take a field for a cell or a latitude. A record that has no such field makes no event under any.
func MayLocate(field string) bool {
	_, noCell := event.ParseCell(strings.TrimSpace(field))
	_, noLatitude := degrees(90)(field)
	return noCell == nil || noLatitude == nil
}

func cellIn(record Record, place string, resolution int) (event.Cell, error) {
	if record(place) == "" {
		return 0, fmt.Errorf("%s: it is missing", place)
	}
	cell, refused := schema.Cell(place, record(place), resolution)
	if refused != nil {
		return 0, refused
	}
	return cell, nil
}

func cellAt(lat, lng float64, resolution int) event.Cell {
	return event.Cell(h3.LatLngToCell(h3.NewLatLng(lat, lng), resolution))
}

// CellAt returns the cell around a point that is given in degrees.
func CellAt(lat, lng string, resolution int) (event.Cell, error) {
	point := map[string]string{"lat": lat, "lng": lng}
	return (&Mapping{Lat: "lat", Lng: "lng"}).place(func(name string) string { return point[name] }, resolution)
}
