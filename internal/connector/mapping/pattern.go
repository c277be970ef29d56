package mapping

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The fields of a time, from the coarsest. A pattern that names one must name all before it.
var timeFields = []string{"year", "month", "day", "hour", "minute", "second"}

// directives says what each one names, and how many digits a number has when it is padded.
var directives = map[string]struct {
	fields []string
	width  int
}{
	"%Y": {[]string{"year"}, 4}, "%y": {[]string{"year"}, 2},
	"%m": {[]string{"month"}, 2}, "%b": {[]string{"month"}, 0},
	"%d": {[]string{"day"}, 2}, "%j": {[]string{"month", "day"}, 3}, "%a": {[]string{"weekday"}, 0},
	"%H": {[]string{"hour"}, 2}, "%I": {[]string{"hour"}, 2}, "%p": {[]string{"half of the day"}, 0},
	"%M": {[]string{"minute"}, 2}, "%S": {[]string{"second"}, 2}, "%z": {[]string{"offset"}, 0},
}

// synonyms spells the other directives with those. Any seconds may have a fraction, so Python's %f adds nothing.
var synonyms = strings.NewReplacer("%S.%f", "%S", "%S,%f", "%S", "%T.%f", "%H:%M:%S",
	"%F", "%Y-%m-%d", "%D", "%m/%d/%y", "%T", "%H:%M:%S", "%R", "%H:%M", "%r", "%I:%M:%S %p",
	"%B", "%b", "%h", "%b", "%A", "%a", "%e", "%d", "%k", "%H", "%l", "%I", "%P", "%p", "%:z", "%z", "%-", "%", "%n", " ", "%t", " ")

var (
	anyDirective  = regexp.MustCompile(`(?s)%.?`)
	joinedNumbers = regexp.MustCompile(`(%[YymdjHIMS]){2,}`)
)

// pattern reads times as strptime does, but for those at which strptime would guess.
type pattern struct {
	written   string         // as the mapping has it
	format    string         // for strptime
	toSeconds string         // the format up to where a fraction may follow, if anywhere
	padded    *regexp.Regexp // if some numbers have nothing between them, as in %Y%m%d: 2027111 could be either of two days
	halves    bool           // %p goes with %H, where strptime would ignore it
	ordinal   bool           // it has %j, of which strptime makes no date if there is a weekday too
	hasOffset bool
	joined    []joinedRun
}

func newPattern(written string) (*pattern, error) {
	p := &pattern{written: written, format: synonyms.Replace(written)}
	named, err := fieldsOf(p.format)
	if err != nil {
		return nil, err
	}
	p.hasOffset = named["offset"] != ""
	p.ordinal = named["day"] == "%j"
	p.halves = named["hour"] == "%H" && named["half of the day"] != ""
	if before, after, ok := strings.Cut(p.format, "%S"); ok && !regexp.MustCompile(`^[.,][%0-9]`).MatchString(after) {
		p.toSeconds = before + "%S"
	}
	var runs []string
	for _, at := range joinedNumbers.FindAllStringIndex(p.format, -1) {
		joined, width := p.format[at[0]:at[1]], 0
		for _, name := range anyDirective.FindAllString(joined, -1) {
			width += directives[name].width
		}
		p.joined = append(p.joined, joinedRun{p.format[:at[0]], width})
		runs = append(runs, fmt.Sprintf("[0-9]{%d}", width))
	}
	if runs != nil {
		p.padded = regexp.MustCompile(strings.Join(runs, ".*"))
	}
	return p, nil
}

// fieldsOf returns the directive by which a format names each field.
func fieldsOf(format string) (map[string]string, error) {
	named := map[string]string{}
	for _, name := range anyDirective.FindAllString(format, -1) {
		directive, known := directives[name]
		if !known {
			return nil, fmt.Errorf("has %s: use %s", name, strings.Join(slices.Sorted(maps.Keys(directives)), " "))
		}
		for _, field := range directive.fields {
			if named[field] != "" {
				return nil, fmt.Errorf("names the %s twice, by %s and %s; %%m is the month, and %%M the minute", field, named[field], name)
			}
			named[field] = name
		}
	}
	if gap := slices.IndexFunc(timeFields, func(field string) bool { return named[field] == "" }); gap == 0 ||
		gap > 0 && slices.ContainsFunc(timeFields[gap:], func(field string) bool { return named[field] != "" }) {
		return nil, fmt.Errorf("names no %s", timeFields[gap])
	}
	if named["hour"] == "%I" && named["half of the day"] == "" {
		return nil, errors.New("has the 12-hour %I without %p for AM or PM; %H is the 24-hour clock")
	}
	return named, nil
}

// parse takes a time without an offset to be in UTC.
func (p *pattern) parse(text string) (time.Time, error) {
	var ms uint64
	tm, taken := strptime(text, p.format)
	if taken != len(text) && p.toSeconds != "" {
		text, ms = p.cutFraction(text)
		tm, taken = strptime(text, p.format)
	}
	if taken != len(text) {
		return time.Time{}, fmt.Errorf("is not a time like %s", p.written)
	}
	var doubt error
	if p.padded != nil && !p.isPadded(text) {
		doubt = fmt.Errorf("is ambiguous under %s: numbers with nothing between them need their leading zeros", p.written)
		if !p.padded.MatchString(text) { // so no release has read it
			return time.Time{}, doubt
		}
		doubt = Doubt{doubt}
	}
	if p.halves && tm.hour <= 12 {
		if tm.hour %= 12; strings.Contains(strings.ToUpper(text), "PM") {
			tm.hour += 12
		}
	}
	if p.ordinal {
		date := time.Date(tm.year, time.January, tm.yearDay, 0, 0, 0, 0, time.UTC)
		tm.month = int(date.Month())
		tm.day = date.Day()
	}
	t := time.Date(tm.year, time.Month(tm.month), tm.day, tm.hour, tm.minute, 0, 0, time.UTC)
	if _, month, day := t.Date(); int(month) != tm.month || day != tm.day || p.ordinal && t.YearDay() != tm.yearDay {
		return time.Time{}, fmt.Errorf("is on a day that doesn't exist, under %s", p.written)
	}
	return t.Add(time.Duration(tm.second-tm.offset)*time.Second + time.Duration(ms)*time.Millisecond), doubt
}

// joinedRun is some numbers of a pattern with nothing between them.
type joinedRun struct {
	before string // the format up to them
	width  int
}

func (p *pattern) isPadded(text string) bool {
	return !slices.ContainsFunc(p.joined, func(run joinedRun) bool {
		_, start := strptime(text, run.before)
		return countDigits(strings.TrimSpace(text[max(start, 0):])) < run.width
	})
}

// cutFraction takes out the fraction of a second, which strptime doesn't know.
func (p *pattern) cutFraction(text string) (rest string, ms uint64) {
	_, point := strptime(text, p.toSeconds)
	if point < 0 || point == len(text) || text[point] != '.' && text[point] != ',' {
		return text, 0
	}
	end := point + 1 + countDigits(text[point+1:])
	if end == point+1 {
		return text, 0
	}
	ms, _ = decimal{digits: text[point+1 : end]}.shifted(3)
	return text[:point] + text[end:], ms
}
