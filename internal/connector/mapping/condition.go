package mapping

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Condition is what a record must meet to make an event.
type Condition struct {
	From     Place
	In       []string
	NotIn    []string `yaml:"not_in"`
	Min, Max *float64
	// Missing is "keep" or "skip". If it is neither, a record without the value doesn't fit:
	// otherwise a misspelt place would keep or skip every record without a word.
	Missing string

	ofBooleans bool
}

func (c *Condition) compile() error {
	c.ofBooleans = c.isOfBooleans()
	switch {
	case !c.From.given():
		return errors.New("a condition under where has no from")
	case c.In == nil && c.NotIn == nil && c.Min == nil && c.Max == nil && c.Missing != skip:
		return errors.New("a condition under where needs in, not_in, min, max or missing: skip")
	case c.In != nil && len(c.In) == 0, c.Min != nil && c.Max != nil && *c.Min > *c.Max:
		return errors.New("no record can meet a condition under where")
	case c.Missing != "" && c.Missing != "keep" && c.Missing != skip:
		return errors.New("a condition's missing must be keep or skip")
	}
	return nil
}

// meets returns ErrSkipped if any condition rules a record out, whether or not the others can be judged.
func meets(record Record, conditions []Condition) (misfit error) {
	for i := range conditions {
		if err := conditions[i].judge(record); err == ErrSkipped {
			return err
		} else if misfit == nil {
			misfit = err
		}
	}
	return misfit
}

func (c *Condition) judge(record Record) error {
	value := c.From.in(record)
	switch {
	case value.Missing() && c.Missing == "":
		return errMissing(&c.From)
	case value.Missing() && c.Missing != skip:
		return nil
	case !value.Missing() && c.ofBooleans && asBool(value.String()) == "":
		return blame(&c.From, value.String(), errors.New("is neither true nor false"))
	case value.Missing(), c.In != nil && !among(c.In, value), c.NotIn != nil && among(c.NotIn, value):
		return ErrSkipped
	case c.Min == nil && c.Max == nil:
		return nil
	}
	x, err := numberOf(&c.From, value)
	if err == nil && (c.Min != nil && x < *c.Min || c.Max != nil && x > *c.Max) {
		return ErrSkipped
	}
	return err
}

// among compares text as it is, but a number or a Boolean however it is spelt, since each tool that exports records has its own way.
func among(listed []string, value *Value) bool {
	text := value.String()
	return slices.ContainsFunc(listed, func(item string) bool {
		switch {
		case item == text:
			return true
		case isBoolWord(item) || isBoolWord(text):
			return asBool(item) == asBool(text)
		case value.kind == floatKind:
			x, err := strconv.ParseFloat(item, 64)
			return err == nil && (x == value.float() || float64(float32(x)) == value.float() && x != math.Trunc(x))
		}
		return asInteger(item) == asInteger(text)
	})
}

// asInteger is asCode for either sign.
func asInteger(text string) string {
	if digits, negative := strings.CutPrefix(text, "-"); negative {
		return "-" + asCode(digits)
	}
	return asCode(text)
}

func isBoolWord(text string) bool {
	return strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
}

// asBool returns "true", "false", or "" for text that spells neither.
func asBool(text string) string {
	if text == "true" || text == "false" {
		return text
	}
	switch strings.ToLower(asCode(text)) {
	case "true", "t", "yes", "y", "1":
		return "true"
	case "false", "f", "no", "n", "0":
		return "false"
	}
	return ""
}

// isOfBooleans reports whether the condition lists true or false, and nothing else.
func (c *Condition) isOfBooleans() bool {
	isOther := func(item string) bool { return !isBoolWord(item) }
	return len(c.In)+len(c.NotIn) > 0 && !slices.ContainsFunc(c.In, isOther) && !slices.ContainsFunc(c.NotIn, isOther)
}

func numberOf(place *Place, value *Value) (float64, error) {
	if value.kind == floatKind && !math.IsNaN(value.float()) {
		return value.float(), nil
	} else if value.kind == wholeKind {
		return float64(value.number), nil
	}
	return parse(place, value, func(text string) (float64, error) {
		x, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if err != nil || math.IsNaN(x) {
			return 0, notANumber(text, errors.New("is not a number"))
		}
		return x, nil
	})
}
