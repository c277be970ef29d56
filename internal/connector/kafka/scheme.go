package kafka

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// scheme is how a mapping gives identities to a topic's records. A record that is read under two schemes counts twice,
// and the cluster can't tell. So a topic's first connector stores its scheme in Kafka, and the others are held to that.
type scheme struct {
	By     string   `json:"by"`               // offsets, or a digest of the mapping's identity
	Events []string `json:"events,omitempty"` // the names under the mapping's events, in order
	// Details is what else decides a record's name. Two schemes differ only in a detail that both have,
	// so a place may gain an alternative, and version 4's schemes have none.
	Details map[string]string `json:"details,omitempty"`
}

const byOffsets = "offsets"

var errOtherScheme = errors.New("records that are read both ways would count twice")

func (d *decoder) scheme() scheme {
	s := scheme{By: byOffsets}
	for _, shape := range d.Shapes {
		if shape.Name() != "" {
			s.Events = append(s.Events, shape.Name())
		}
	}
	if d.Identity == nil {
		return s
	}
	s.By, s.Details = "fields-"+d.Identity.Digest(), map[string]string{}
	for place, paths := range d.Identity.Alternatives() {
		for i, path := range paths {
			at := fmt.Sprintf("%d.%d", place, i)
			if i > 0 {
				s.Details["or"+at] = fmt.Sprintf("%.3x", sha256.Sum256([]byte(path)))
			}
			if path == keyPlace { // a key's field reads the same in any format
				s.Details["key"] = d.KeyFormat
			} else if column := slices.IndexFunc(d.Columns, func(name string) bool { return strings.EqualFold(name, path) }); column >= 0 {
				s.Details["csv"+at] = fmt.Sprint(column)
			}
			steps := mapping.Steps(path)
			for depth := range steps {
				if number, found := d.numbers[fmt.Sprintf("%q", steps[:depth+1])]; found {
					s.Details[string(d.format)+at+strings.Repeat(".in", depth)] = fmt.Sprint(number)
				}
			}
		}
	}
	return s
}

func (s scheme) String() string {
	by := s.By
	for _, name := range slices.Sorted(maps.Keys(s.Details)) {
		by += ":" + name + "=" + s.Details[name]
	}
	return strings.Join(append([]string{by}, s.Events...), "+")
}

func parseScheme(text string) scheme {
	by, events, found := strings.Cut(text, "+")
	parts := strings.Split(by, ":")
	s := scheme{By: parts[0], Details: map[string]string{}}
	for _, detail := range parts[1:] {
		name, value, _ := strings.Cut(detail, "=")
		s.Details[name] = value
	}
	if found {
		s.Events = strings.Split(events, "+")
	}
	return s
}

// includes reports whether s makes all the events that another scheme does, under the same identities.
func (s scheme) includes(other scheme) bool {
	for name, value := range s.Details {
		if theirs, given := other.Details[name]; given && theirs != value {
			return false
		}
	}
	return s.By == other.By && (s.Events == nil) == (other.Events == nil) &&
		!slices.ContainsFunc(other.Events, func(name string) bool { return !slices.Contains(s.Events, name) })
}

// with returns s with the details of a scheme that it includes.
func (s scheme) with(other scheme) scheme {
	details := map[string]string{}
	maps.Copy(details, other.Details)
	maps.Copy(details, s.Details)
	s.Details = details
	return s
}
