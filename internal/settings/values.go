package settings

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// Flags is the one list of the settings, bound to c's fields. A setting that is
// added to it is stored, compared between nodes and shown in status.
func (c *Cluster) Flags() *flag.FlagSet {
	f := flag.NewFlagSet("", flag.ContinueOnError)
	f.IntVar(&c.Shards, "shards", c.Shards, "replicated logs in each region")
	f.Var((*optionalInt)(&c.TotalShards), "total-shards", "add logs for events, for good, until each region has this `number`")
	f.IntVar(&c.Ranges, "ranges", c.Ranges, "parts that cells are hashed into; at least the most nodes a region will have")
	f.Var((*optionalInt)(&c.RangeResolution), "range-resolution", "cells with one parent of this H3 `resolution` share a range; 0 hashes each by itself")
	f.IntVar(&c.Resolution, "resolution", c.Resolution, "H3 resolution of the cells")
	f.Var((*products)(&c.Products), "products", "`names` such as pool,xl: each has its own windows and multiplier in every cell")
	f.DurationVar(&c.MaxAge, "max-age", c.MaxAge, "older events are refused")
	f.DurationVar(&c.MaxAhead, "max-ahead", c.MaxAhead, "events further in the future are refused")
	f.DurationVar(&c.History, "history", c.History, "how far back a window may end")
	f.Var((*optionalDuration)(&c.PingLife), "ping-life", "count free_drivers: a ping shows a driver as free for this `duration`, such as 30s")
	f.DurationVar(&c.Lease, "lease", c.Lease, "how long a dead publisher is waited for")
	f.Var((*homes)(&c.ZoneHomes), "zone-home", "`ZONE=REGION`, for zones that shouldn't go by hash")
	f.DurationVar(&c.PriceHistory, "price-history", c.PriceHistory, "how long every publication of a multiplier is kept, up to 168h")
	f.Var((*weights)(&c.Price.Weights), "price-weights", "default `weights` of the 1, 5 and 15 minute windows")
	f.Uint64Var(&c.Price.Cushion, "price-cushion", c.Price.Cushion, "by default, added to demand and to supply")
	f.Var((*hundredths)(&c.Price.Max), "price-max", "by default, the highest `multiplier`")
	f.Var((*hundredths)(&c.Price.Step), "price-step", "by default, the largest `change` of a multiplier in a second")
	return f
}

// Values are settings in text, by the names of their flags. Equal settings have equal text.
type Values map[string]string

// Values returns every setting.
func (c Cluster) Values() Values {
	v := Values{}
	c.Flags().VisitAll(func(f *flag.Flag) { v[f.Name] = f.Value.String() })
	return v
}

// With returns c with some settings replaced.
func (c Cluster) With(v Values) (*Cluster, error) {
	if _, replaced := v["zone-home"]; replaced {
		c.ZoneHomes = nil // the flag adds to them
	}
	flags := c.Flags()
	for name, text := range v {
		if unknown := flags.Lookup(name) == nil; unknown && text == "" {
			continue // as in Fingerprint
		} else if unknown {
			return nil, fmt.Errorf("this release has no setting %.64q", name)
		}
		if err := flags.Set(name, text); err != nil {
			return nil, fmt.Errorf("--%s: %w", name, err)
		}
	}
	return &c, c.Validate()
}

// Fingerprint differs whenever the values do. It leaves out empty ones, so that
// a later release can add a setting and still talk to this one while that is unused.
func (v Values) Fingerprint() uint64 {
	h := xxhash.New()
	for _, name := range slices.Sorted(maps.Keys(v)) {
		if v[name] != "" {
			fmt.Fprintln(h, name, v[name])
		}
	}
	return h.Sum64()
}

// Conflicts names both values of each setting that v and other both have, and
// differ in. It returns "" if there is none.
func (v Values) Conflicts(where string, other Values, otherWhere string) string {
	var conflicts []string
	for _, name := range slices.Sorted(maps.Keys(v)) {
		if theirs, ok := other[name]; ok && theirs != v[name] {
			conflicts = append(conflicts, fmt.Sprintf("--%s is %s %s but %s %s", name, shown(v[name]), where, shown(theirs), otherWhere))
		}
	}
	return strings.Join(conflicts, "; ")
}

func shown(text string) string {
	if text == "" {
		return "empty"
	}
	return text
}

// optionalInt has no text while it is zero, and so stays out of the Fingerprint.
type optionalInt int

func (i *optionalInt) String() string {
	if *i == 0 {
		return ""
	}
	return strconv.Itoa(int(*i))
}

func (i *optionalInt) Set(text string) (err error) {
	if *(*int)(i), err = strconv.Atoi(cmp.Or(text, "0")); err != nil {
		return errors.New("give a whole number")
	}
	return nil
}

// optionalDuration has no text while it is zero, and so stays out of the Fingerprint.
type optionalDuration time.Duration

func (d *optionalDuration) String() string {
	if *d == 0 {
		return ""
	}
	return time.Duration(*d).String()
}

func (d *optionalDuration) Set(text string) (err error) {
	*(*time.Duration)(d), err = time.ParseDuration(cmp.Or(text, "0"))
	return err
}

type hundredths rule.Hundredths

func (t *hundredths) String() string { return rule.Hundredths(*t).String() }

func (t *hundredths) Set(text string) error {
	multiplier, err := strconv.ParseFloat(text, 64)
	if err == nil {
		*(*rule.Hundredths)(t), err = rule.HundredthsOf(multiplier)
	}
	return err
}

type weights [3]uint64

func (w *weights) String() string { return fmt.Sprintf("%d,%d,%d", w[0], w[1], w[2]) }

func (w *weights) Set(text string) (err error) {
	numbers := strings.Split(text, ",")
	if len(numbers) != len(w) {
		return errors.New("give three numbers, as in 3,2,1")
	}
	for i := 0; i < len(w) && err == nil; i++ {
		w[i], err = strconv.ParseUint(strings.TrimSpace(numbers[i]), 10, 64)
	}
	return err
}

type products event.Products

var productName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,31}$`)

// CheckProductName refuses a name that a product can't have.
func CheckProductName(name string) error {
	if !productName.MatchString(name) || name == event.DefaultProductName {
		return fmt.Errorf("%.64q can't name a product: use up to 32 letters, digits and _.- and leave out %q, which is always there", name, event.DefaultProductName)
	}
	return nil
}

func (p *products) String() string { return strings.Join(*p, ",") }

// Set sorts the names, so that their order in the flag means nothing.
func (p *products) Set(text string) error {
	names := strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' })
	for _, name := range names {
		if err := CheckProductName(name); err != nil {
			return err
		}
	}
	*p = slices.Compact(slices.Sorted(slices.Values(names)))
	return nil
}

type homes map[event.Cell]event.Region

func (h *homes) String() string {
	var pairs []string
	for _, zone := range slices.Sorted(maps.Keys(*h)) {
		pairs = append(pairs, fmt.Sprintf("%v=%v", zone, (*h)[zone]))
	}
	return strings.Join(pairs, ",")
}

// Set adds to the homes, so that the flag may be repeated.
func (h *homes) Set(text string) error {
	if *h == nil {
		*h = homes{}
	}
	for pair := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		name, region, _ := strings.Cut(pair, "=")
		zone, err := event.ParseCell(strings.TrimSpace(name))
		if err != nil || zone.Zone() != zone {
			return fmt.Errorf("%q is not an H3 cell of resolution 3", name)
		}
		if (*h)[zone], err = event.ParseRegion(strings.TrimSpace(region)); err != nil {
			return err
		}
	}
	return nil
}
