package trace

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const (
	tripSettings = `
time: {from: ended, format: "%m/%d/%Y %H:%M:%S", zone: America/New_York}
lat: lat
lng: lng
kind: {always: TRIP_COMPLETED}
actor: {from: cab}
fare: {from: total, unit: decimal}
`
	tripHeadings = "ended,cab,lat,lng,total,note"
	tripRow      = "01/31/2027 13:30:00,7,40.758,-73.9855,12.50,café"
	trips        = tripHeadings + "\n" + tripRow + "\n"
)

var trip = event.Event{Time: 1801420200000, Cell: 0x892a100d67bffff, Kind: event.TripCompleted, Actor: 7, FareCents: 1250}

func gzipped(text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	w.Write([]byte(text))
	w.Close()
	return b.String()
}

func utf16(order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	return must(unicode.UTF16(order, mark).NewEncoder().String(text))
}

// The places are those that version 3 gave, under a mapping with columns if under no other.
func TestAFileAsPeopleSaveItReadsLikeACleanOne(t *testing.T) {
	quoted := `"` + strings.NewReplacer(",", `","`, "\n", "\"\r\n\"").Replace(tripHeadings+"\n"+tripRow) + "\"\r\n"
	for name, c := range map[string]struct {
		file  string
		place uint64
	}{
		"tabs":                  {strings.ReplaceAll(trips, ",", "\t"), 0},
		"semicolons":            {strings.ReplaceAll(trips, ",", ";"), 0},
		"bars":                  {strings.ReplaceAll(trips, ",", "|"), 0},
		"commas in a heading":   {strings.NewReplacer(",", "\t", "note", "a,b,c,d,e,f,g,h").Replace(trips), 0},
		"spaces before quotes":  {strings.ReplaceAll(quoted, ",", ", "), 0},
		"Excel's sep line":      {"\ufeffsep=;\r\n" + strings.ReplaceAll(trips, ",", ";"), 1},
		"PowerShell":            {utf16(unicode.LittleEndian, unicode.UseBOM, "#TYPE System.Management.Automation.PSCustomObject\r\n"+quoted), 1},
		"big-endian UTF-16":     {utf16(unicode.BigEndian, unicode.UseBOM, trips), 0},
		"Latin-1 elsewhere":     {"\ufeff" + strings.NewReplacer("é", "\xe9", "note", "r\xe9sum\xe9").Replace(trips), 0},
		"gzip":                  {gzipped(trips), 0},
		"commas after headings": {tripHeadings + ",,\n" + tripRow + "\n", 0},
		"a heading twice":       {tripHeadings + ",Note\n" + tripRow + ",x\n", 0},
		"a number as a heading": {tripHeadings + ",0\n" + tripRow + ",x\n", 1},
		"empty rows":            {tripHeadings + "\n,,,,,\n  \n" + tripRow + "\n,,,,,\n", 2},
	} {
		got, err := readBy(must(mapping.Parse([]byte(tripSettings))), c.file)
		if err != nil || len(got) != 1 || got[0].Event != trip || got[0].Place != c.place {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
	const trailing = tripSettings + "trailing_separators: true\n"
	if got, err := readBy(must(mapping.Parse([]byte(trailing))), tripHeadings+"\n\n"+tripRow+",,\n"); err != nil || got[0].Event != trip || got[0].Place != 0 {
		t.Errorf("commas after a row: got %+v, %v", got, err)
	}
	withColumns := must(mapping.Parse([]byte(trailing + "columns: [" + tripHeadings + "]")))
	if got, err := readBy(withColumns, strings.ReplaceAll(tripRow+",,", ",", "\t")); err != nil || got[0].Event != trip {
		t.Errorf("tabs without headings: got %+v, %v", got, err)
	}
	const pandas = ",time,lat,lng,kind,actor,fare_cents\n0,2027-01-31 13:30:00-05:00,40.758,-73.9855,TRIP_COMPLETED,7.0,1250.0\n"
	if got, err := readAll(pandas); err != nil || got[0].Event != trip {
		t.Errorf("pandas: got %+v, %v", got, err)
	}
}

func TestAFileThatCannotBeReadIsRefusedWithTheCause(t *testing.T) {
	zipped := gzipped(trips)
	for file, cause := range map[string]string{
		zipped[:len(zipped)-12]: "gzip file is damaged",
		"PK\x03\x04\x14\x00":    "Excel workbook",
		"PAR1\x15\x04":          "Parquet",
		utf16(unicode.LittleEndian, unicode.IgnoreBOM, trips):      "without a byte order mark",
		strings.ReplaceAll(trips, "\n", "\r"):                      "carriage returns",
		strings.ReplaceAll(trips, ",", "~"):                        "separated by",
		"January's trips\n" + trips:                                "no title above",
		strings.Replace(trips, "total", "co\xfbt", 1):              "not UTF-8",
		strings.Replace(trips, "note", "Total", 1):                 "two columns",
		strings.Replace(trips, "12.50", "12,50", 1):                "7 under 6 headings",
		strings.Replace(trips, ",7,", ",", 1):                      "5 under 6 headings",
		strings.NewReplacer(",", ";", ".", ",").Replace(trips):     "decimal comma",
		strings.NewReplacer(",", ";", "lng", "lon").Replace(trips): "lng: the mapping names it",
		"[\n  {\"cab\": 7}\n]":                                     "JSON array",
		"{\r\n  \"cab\": 7\r\n}":                                   "one object a line",
	} {
		if _, err := readBy(must(mapping.Parse([]byte(tripSettings))), file); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %s", file, err, cause)
		}
	}
}

func TestAFileHasOneIdentityWithGzipAndWithout(t *testing.T) {
	l := Load{Mapping: must(mapping.Parse([]byte(tripSettings))), Grid: event.Grid{Resolution: 9}, Speed: 1}
	const file = "\ufeff" + trips
	for _, content := range []string{file, gzipped(file)} {
		if got := l.identity(must(l.Check(t.Context(), fileOf(content)))); got != "file-27c206f44f023cf7c93bca2b" { // as version 3 named it
			t.Errorf("the source is %s", got)
		}
	}
}

func TestARowWithAStraySeparatorIsRefusedThoughItEndsInEmptyFields(t *testing.T) {
	const sound = "01/31/2027 13:30:00,7,40.758,-73.9855,12.50,"
	stray := strings.Replace(sound, "12.50", "1,250.00", 1)
	lost := "01/31/2027 13:30:00,7,-73.9855,12.50,3,,"
	for name, c := range map[string]struct {
		rows    []string
		misfits int
	}{
		"an empty last column":     {[]string{tripHeadings, sound, stray}, 1},
		"in the first row":         {[]string{tripHeadings, stray, sound}, 1},
		"in most rows":             {[]string{tripHeadings, stray, stray, sound}, 2},
		"rows that end in commas":  {[]string{tripHeadings, sound + ",,", stray + ",,"}, 1},
		"in most of such rows":     {[]string{tripHeadings, sound + ",,", stray + ",,", stray + ",,"}, 3},
		"headings that end so":     {[]string{tripHeadings + ",,", sound, stray}, 1},
		"a lost field, and commas": {[]string{tripHeadings, sound + ",,", sound + ",,", lost}, 3},
	} {
		misfits := 0
		for record, err := range Read(strings.NewReader(strings.Join(c.rows, "\n")), must(mapping.Parse([]byte(tripSettings+"trailing_separators: true"))), event.Grid{Resolution: 9}) {
			if err != nil && strings.Contains(err.Error(), "wrong number of fields") {
				misfits++
			} else if err != nil || record.Event != trip {
				t.Errorf("%s: got %+v, %v", name, record, err)
			}
		}
		if misfits != c.misfits {
			t.Errorf("%s: %d rows are refused", name, misfits)
		}
	}
}
