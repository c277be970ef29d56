package mapping

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Condition is what a record must meet to make an event.
type Condition struct {
	From     Place
	In       []Listed
	NotIn    []Listed `yaml:"not_in"`
	Min, Max *float64
	// Missing is "keep" or "skip". If it is neither, a record without the value doesn't fit:
	// otherwise a misspelt place would keep or skip every record without a word.
	Missing string

	ofBooleans bool
}

// Listed is a value that a condition names.
type Listed struct {
	text   string
	quoted bool
}

// UnmarshalYAML notes the quotes that tell the version "1.1" from the number.
func (l *Listed) UnmarshalYAML(node *yaml.Node) error {
	l.quoted = node.Style != 0
	return node.Decode(&l.text)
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
	case value.marked && c.Missing != "" && !c.lists(value.text):
		return blame(&c.From, value.text, errNullMark)
	case !value.Missing() && c.ofBooleans && asBool(value.String()) == "":
		return blame(&c.From, value.String(), errors.New("is neither true nor false"))
	case c.mayBeListed(value):
		return Doubt{blame(&c.From, value.String(), errors.New("may be a listed number, or other text: list it as it is written if it is that number, or else put that number in quotes"))}
	case value.Missing(), c.In != nil && !among(c.In, value), c.NotIn != nil && among(c.NotIn, value):
		return ErrSkipped
	case c.Min == nil && c.Max == nil:
		return nil
	}
	x, err := numberOf(&c.From, value)
	at := func(bound float64) bool { return value.mayBeFloat32() && float32(bound) == float32(x) }
	if err == nil && (c.Min != nil && x < *c.Min && !at(*c.Min) || c.Max != nil && x > *c.Max && !at(*c.Max)) {
		return ErrSkipped
	}
	return err
}

func (c *Condition) lists(text string) bool {
	return slices.ContainsFunc(slices.Concat(c.In, c.NotIn), func(l Listed) bool { return l.text == text })
}

// mayBeListed reports whether the value is a listed number only by a guess: 2.000 may be 2 or 2000, and 1.10 a version.
func (c *Condition) mayBeListed(value *Value) bool {
	if value.kind > bytesKind || countDigits(strings.TrimLeft(value.text, "-.")) == 0 || among(c.In, value) || among(c.NotIn, value) {
		return false
	}
	whole, thousands := strings.CutSuffix(value.text, ".000")
	near := func(l Listed) bool {
		return !l.quoted && (sameNumber(l.text, value.text) || thousands && l.text == whole+"000")
	}
	return slices.ContainsFunc(c.In, near) || slices.ContainsFunc(c.NotIn, near)
}

// among compares text as it is, but a number or a Boolean however it is spelt, since each tool that exports records has its own way.
func among(listed []Listed, value *Value) bool {
	text := value.String()
	return slices.ContainsFunc(listed, func(l Listed) bool {
		item := l.text
		switch {
		case item == text, value.kind == compoundKind && slices.Contains(value.otherSpellings(), item):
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
	isOther := func(item Listed) bool { return !isBoolWord(item.text) }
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
