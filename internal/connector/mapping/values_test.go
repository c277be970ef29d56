package mapping

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// gives reports whether a result is the wanted value, or an error that has the wanted words.
func gives(value any, err error, want string) bool {
	if err != nil {
		return strings.Contains(want, " ") && strings.Contains(err.Error(), want)
	}
	return fmt.Sprint(value) == want
}

func readerInNewYork(format string) (func(string) (event.Millis, error), error) {
	if strings.HasSuffix(format, "z") || !strings.Contains(format, "%") {
		return textTimeReader(format, "")
	}
	return textTimeReader(format, "America/New_York")
}

func TestATimeIsReadAsStrptimeReadsItOrRefusedWithTheCause(t *testing.T) {
	const us, want = "%m/%d/%Y %H:%M:%S", "2027-01-05T13:07:00Z"
	for _, c := range [][3]string{
		{us, "1/5/2027 8:07:00", want},
		{us, "1/ 5/2027   8:7:0", want},
		{us, "1/5/2027 8:07:00.1239999", "2027-01-05T13:07:00.123Z"},
		{"%D %I:%M %p", "1/5/27 8:07am", want},
		{"%D %r", "1/5/27 12:07:00,5 AM", "2027-01-05T05:07:00.5Z"},
		{"%D %H:%M %p", "1/5/27 1:07 PM", "2027-01-05T18:07:00Z"},
		{"%a, %e %b %Y %R", "Tuesday, 5 JANUARY 2027 08:07", want},
		{"%-d-%B-%y %T", "5-jan-27 08:07:00", want},
		{"%Y/%j %H:%M:00", "2027/5 08:07:00", want},
		{"%Y%m%d%H%M%S", "20270105080700", want},
		{"Month %m, day %d_%Y %R", "Month 1, day 5_2027 8:07", want},
		{"%FT%H:%M:%S.%f%z", "2027-01-05T18:37:00.000000+05:30", want},
		{"%F %T %:z", "2027-01-05 08:07:00-05", want},
		{"rfc3339", "2027-01-05 08:07:00-0500", want},
		{"rfc3339", "2027-01-05 13:07:00+00", want},
		{"unix_ms", "1799154420000.0", want},

		{us, "13/5/2027 8:07:00", "is not a time like"},
		{us, "1/5/2027 8:07:00 PM", "is not a time like"},
		{us, "1/5/2027 8:07:00\x00 PM", "is not a time like"},
		{us, "2/30/2027 8:07:00", "doesn't exist"},
		{us, "1/5/27 8:07:00", "year 27"},
		{us, "11/7/2027 1:30:00", "came twice"},
		{us, "3/14/2027 2:30:00", "never came"},
		{us, "11/7/2027 0:59:59", "2027-11-07T04:59:59Z"},
		{us, "11/7/2027 2:00:00", "2027-11-07T07:00:00Z"},
		{"%Y/%j", "2027/366", "doesn't exist"},
		{"%Y%m%d %H%M%S", "20270105 10700", "is ambiguous"},
		{"rfc3339", "2027-01-05 08:07:00", "zone's offset"},
		{"rfc3339", "1970-01-01T00:00:01.799Z", "year 1970"},
		{"unix_ms", "1799154420", "year 1970 if its unit is milliseconds"},
		{"unix_ns", "1799154420000000", "year 1970 if its unit is nanoseconds"},
		{"unix_ms", "20270105080700", "year 2612 if its unit"},
		{"unix_s", "1799154420000", "unit, seconds"},
		{"unix_ms", "1.79915E+12", "lost digits"},
	} {
		ms, err := must(readerInNewYork(c[0]))(c[1])
		if got := time.UnixMilli(int64(ms)).UTC().Format(time.RFC3339Nano); !gives(got, err, c[2]) {
			t.Errorf("%q: got %s, %v", c, got, err)
		}
	}
}

func TestAPatternThatCannotBeRightIsRefused(t *testing.T) {
	for format, want := range map[string]string{
		"%Y-%m-%d %H:%m:%S": "the month twice", "%Y-%M-%d %H:%M": "the minute twice", "%F %y": "the year twice", "%b %D": "the month twice",
		"%F %H %I %p": "the hour twice", "%Y-%M-%d": "no month", "%m/%d %R": "no year", "%F %H:%S": "no minute",
		"%F %I:%M": "without %p", "%F %T %Z": "has %Z", "%F %": "has %:",
	} {
		if _, err := readerInNewYork(format); !gives(nil, err, want) {
			t.Errorf("%s: got %v, want %s", format, err, want)
		}
	}
}

// Releases up to version 3 made a Go layout of the pattern.
func TestATimeThatAnEarlierReleaseReadKeepsItsValue(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for format, layout := range map[string]string{
		"%m/%d/%Y %I:%M:%S %p": "01/02/2006 03:04:05 PM", "%y%m%d%H%M%S": "060102150405", "%d %b %Y %H:%M %p": "02 Jan 2006 15:04 PM",
		"%Y-%m-%d": "2006-01-02", "%d.%m.%Y %H.%M.%S": "02.01.2006 15.04.05", "%Y-%m-%dT%H:%M:%S%z": "2006-01-02T15:04:05Z0700",
	} {
		for _, name := range []string{"America/New_York", "Europe/Berlin", "Australia/Lord_Howe", "America/Santiago"} {
			zone := must(time.LoadLocation(name))
			if strings.HasSuffix(format, "z") {
				name = ""
			}
			read := must(textTimeReader(format, name))
			for at := time.Unix(1798761600, 0); at.Year() < 2028; at = at.Add(time.Duration(r.Int64N(int64(3 * time.Hour)))) {
				text := at.In(time.FixedZone("", -12600)).Format(strings.Replace(layout, "05", "05.999999999", r.IntN(2)))
				want := must(time.ParseInLocation(layout, text, zone)).UnixMilli()
				if got, err := read(text); int64(got) != want || err != nil && !IsDoubt(err) {
					t.Fatalf("%s under %s in %s: got %d, %v, want %d", text, format, name, got, err, want)
				}
			}
		}
	}
}

func TestAWholeNumberIsReadExactlyOrNotAtAll(t *testing.T) {
	for text, want := range map[string]string{
		"1042.0": "1042", "1042.000": "1042", "1042.": "1042", "1.042e3": "1042", "1.042000e+03": "1042", "0.0": "0", "0123": "123", "1.0E7": "10000000",
		"9007199254740991.0": "9007199254740991", "18446744073709551615": "18446744073709551615",
		"9007199254740992.0": "lost digits", "1.2345678901234568e+18": "lost digits", "1.23457E+14": "lost digits",
		"1042.5": "not a whole", "1042.0000000000000001": "not a whole", "1e-3": "not a whole", "-1.0": "not a whole", "NaN": "not a whole",
		"18446744073709551616": "not a whole", "1e999999999": "not a whole", "7.000": "is ambiguous", "1,042": "has a comma",
	} {
		if got, err := actorFormats["number"](text); !gives(got, err, want) {
			t.Errorf("%s: got %d, %v, want %s", text, got, err, want)
		}
	}
	if got, err := fareUnits["cents"]("1250.00"); got != 1250 || err != nil {
		t.Errorf("1250.00 cents are %d, %v", got, err)
	}
	m := must(Parse([]byte(`{time: {from: t, format: unix_s}, cell: c, actor: {from: a}, kind: {from: k, values: {2: RIDE_REQUEST}}, product: {from: p, values: {1: pool, 1.0: xl}}}`)))
	e, err := eventIn(m, `{"t": 1798761600.0, "c": "892a100d67bffff", "a": 7.0, "k": 2.0, "p": 1.0}`)
	if err != nil || e.Kind != event.RideRequest || e.Actor != 7 || testGrid.Products.Name(e.Cell.Product()) != "xl" {
		t.Errorf("got %+v, %v", e, err)
	}
}

func TestAStringActorIsItsTextAndIsDoubtedIfThatIsDamaged(t *testing.T) {
	for text, doubted := range map[string]bool{
		"0123": false, "1e3": false, "12345e67": false, "1042.0": false, "José": false, "10.0.0.0": false, "123456789012345678901": false,
		"Jos\xe9": true, "1.23457E+14": true, "1234567890123456768.0": true,
	} {
		if got, err := stringActor(text); got != digest([]byte(text)) || IsDoubt(err) != doubted || (err != nil) != doubted {
			t.Errorf("%q: got %x, %v", text, got, err)
		}
	}
}

func TestOnlyTwoZerosAreNoPosition(t *testing.T) {
	m := must(Parse([]byte(fromGuide("yaml")[0])))
	for point, fits := range map[[2]string]bool{{"0", "0"}: false, {"-0.0", `"0.000000"`}: false, {"0", "32.58"}: true, {"51.48", "0"}: true} {
		e, err := eventIn(m, strings.NewReplacer("40.758", point[0], "-73.9855", point[1]).Replace(fromGuide("json")[0]))
		if fits != (err == nil) || !fits && (!IsDoubt(err) || e.Cell != 0x89754e64993ffff) {
			t.Errorf("%v: got %+v, %v", point, e, err)
		}
	}
	if cell, err := CellAt("0", "0", 9); cell != 0x89754e64993ffff || err != nil {
		t.Errorf("a command that asks about 0,0 gets %v, %v", cell, err)
	}
}

func TestARecordMayRepeatOnlyAKeyThatTheMappingDoesNotRead(t *testing.T) {
	m := must(Parse([]byte(fromGuide("yaml")[0])))
	for before, want := range map[[2]string]string{
		{`"lon"`, `"lat": 1, `}: "lat: the record has this key twice", {`"rider"`, `"at": 1, `}: "at: the record has this key twice",
		{`"lon"`, `"at": 1, "at": 2, `}: "892a100d67bffff",
	} {
		if e, err := eventIn(m, strings.Replace(fromGuide("json")[0], before[0], before[1]+before[0], 1)); !gives(e.Cell, err, want) {
			t.Errorf("%v: got %+v, %v", before, e, err)
		}
	}
}

func TestTheTimeOfWritingDecidesTheHourThatRepeats(t *testing.T) {
	m := must(Parse([]byte(fromGuide("yaml")[1])))
	m.Shapes[0].Time.Prompt = new(true)
	first := time.UnixMilli(1825565400000)
	for after, want := range map[time.Duration]string{
		-time.Second: "1825565400000", 10 * time.Minute: "1825565400000", time.Hour: "1825569000000", 70 * time.Minute: "1825569000000",
		40 * time.Minute: "came twice", 24 * time.Hour: "came twice",
	} {
		if got, err := m.Shapes[0].time(Record{Text("11/07/2027 01:30:00 AM")}, first.Add(after)); !gives(int64(got), err, want) {
			t.Errorf("written %v after the first: got %d, %v", after, got, err)
		}
	}
}

func TestAMappingMeansWhatItsYAMLMeans(t *testing.T) {
	const base = "time: {from: t, format: unix_s}\ncell: c\nactor: &who {from: 0123}\nkind: {always: RIDE_REQUEST}\n"
	m := must(Parse([]byte("---\n" + base + "lat: ~\nfare: {<<: *who, unit: cents}\nproduct: {from: no, values: {1e3: xl, 007: pool}}\n---\n")))
	if got := fmt.Sprint(m.Shapes[0].Fare, m.Shapes[0].Product); got != "{0123 cents []} {no map[007:pool 1e3:xl]  false}" {
		t.Errorf("got %s", got)
	}
	for more, want := range map[string]string{
		"---\nfare: {from: f, unit: cents}":       "second YAML document",
		"cell: d":                                 "already defined",
		"columns: [t, null, c]":                   "as null",
		"product: {from: p, values: {NULL: xl}}":  "as null",
		"product: {from: p, values: {van: null}}": "empty or null",
		"fare: {from: ~, unit: cents}":            "fare.from is missing",
		"fare: {from: !env FARE, unit: cents}":    "tag !env",
	} {
		if _, err := Parse([]byte(base + more)); !gives(nil, err, want) {
			t.Errorf("%q: got %v, want %s", more, err, want)
		}
	}
}

func TestATimeAtWhichStrptimeWouldGuessIsReadRightlyOrRefused(t *testing.T) {
	for _, c := range []struct{ format, text, want string }{
		{"%a %Y-%j %H:%M", "Mon 2027-032 00:00", "1801440000000"},
		{"%Y-%j %H:%M", "2027-032 00:00", "1801440000000"},
		{"%Y-%j %H:%M", "2027-366 00:00", "doesn't exist"},
		{"%a %Y-%j %H:%M", "Mon 2027-366 00:00", "doesn't exist"},
	} {
		if got, err := must(textTimeReader(c.format, "UTC"))(c.text); !gives(int64(got), err, c.want) {
			t.Errorf("%+v: got %d, %v", c, got, err)
		}
	}
}

func textTimeReader(format, zone string) (func(string) (event.Millis, error), error) {
	read, _, err := timeReader(format, zone)
	return read, err
}
