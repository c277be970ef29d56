package mapping

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Identity says where a record carries its own identity, which every copy of the record then has too.
type Identity struct {
	// Name starts every source. A topic's name can't, since its mirror has another; and without one,
	// two streams that number their records alike would take each other's identities.
	Name string
	// Either Source names a producer, and Seq is its counter, or ID is a record's alone.
	Source Parts
	Seq    Place
	ID     Parts
	// Unchecked saves the cluster 4 bytes of disk for each event under Seq. It is off because a reused seq can then pass
	// for a duplicate. Turn it on if disk is short, and no two producers can share a name. See journal/identity.md.
	Unchecked bool
	// AsWritten takes a number such as 7.50 for a name of its own. Without it, such a record doesn't fit.
	AsWritten bool `yaml:"as_written"`

	keeps func(source []byte, seq uint64) bool // see Mapping.Keeping
}

// Vouches reports whether the cluster need keep no digest of each event. The Identity may be nil.
func (id *Identity) Vouches() bool { return id != nil && id.Unchecked }

// Parts are places whose values make up one name together.
type Parts []Place

// UnmarshalYAML takes one place or a list.
func (p *Parts) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.SequenceNode {
		return node.Decode((*[]Place)(p))
	}
	*p = make(Parts, 1)
	return node.Decode(&(*p)[0])
}

const maxIdentityNameBytes = 64

func (id *Identity) check() error {
	switch {
	case id.Name == "" || len(id.Name) > maxIdentityNameBytes || strings.Contains(id.Name, "#"):
		return fmt.Errorf("give identity.name, of up to %d bytes and without #: the same for a topic and its mirrors, and another for any other records", maxIdentityNameBytes)
	case (len(id.Source) > 0) != id.Seq.given() || (len(id.ID) > 0) == id.Seq.given():
		return errors.New("give either identity.source and identity.seq, or identity.id")
	}
	for _, part := range id.parts() {
		if !part.given() {
			return errors.New("a place under identity is empty")
		}
	}
	return nil
}

func (id *Identity) parts() Parts {
	if len(id.ID) > 0 {
		return id.ID
	}
	return id.Source
}

func (id *Identity) places() []*Place {
	places := []*Place{&id.Seq}
	for i := range id.parts() {
		places = append(places, &id.parts()[i])
	}
	return places
}

// Of returns a record's identity, to whose source each shape adds its Suffix. It appends the source to a buffer.
func (id *Identity) Of(record Record, buffer []byte) (source []byte, seq uint64, err error) {
	if id.keeps != nil {
		if source, seq, err = id.spelt(record, buffer, version4Spelling); err != nil || id.keeps(source, seq) {
			return source, seq, err
		}
	}
	return id.spelt(record, buffer, spelling)
}

// SpeltAlike reports whether both readings spell each part of a record's name alike. It is far quicker than to compare OtherSource.
func (id *Identity) SpeltAlike(record Record) bool {
	parts := id.parts()
	for i := range parts {
		if value := parts[i].in(record); value.kind != wholeKind {
			if text := value.String(); spelling(value, text) != version4Spelling(value, text) {
				return false
			}
		}
	}
	return true
}

// OtherSource returns the source that a record, for which Of has succeeded, has under the other reading: see Mapping.AsVersion4.
func (id *Identity) OtherSource(record Record, buffer []byte) []byte {
	spell := version4Spelling
	if id.keeps != nil {
		spell = spelling
	}
	source, _, _ := id.spelt(record, buffer, spell)
	return source
}

// SharesFormerName reports whether the name that version 4 gave a record is now another record's, as where it dropped a time's microseconds.
func (id *Identity) SharesFormerName(record Record) bool {
	former, _, _ := id.spelt(record, nil, version4Spelling)
	respelt, _, _ := id.spelt(record, nil, func(value *Value, text string) string {
		text = version4Spelling(value, text)
		return spelling(new(Text(text)), text)
	})
	return string(former) == string(respelt)
}

// Events' identities depend on this function: it may never change.
func (id *Identity) spelt(record Record, buffer []byte, spell func(*Value, string) string) (source []byte, seq uint64, err error) {
	source = append(buffer[:0], id.Name...)
	parts := id.parts()
	for i := range parts {
		value := parts[i].in(record)
		if value.kind == wholeKind {
			source = strconv.AppendUint(append(source, '/'), value.number, 10)
			continue
		} else if value.kind == compoundKind {
			return source, 0, blame(&parts[i], value.text, errCompound)
		} else if value.marked {
			return source, 0, blame(&parts[i], value.text, errNullMark.error)
		} else if value.lostDigits() {
			return source, 0, blame(&parts[i], value.String(), errRounded)
		}
		text, err := parse(&parts[i], value, func(text string) (string, error) { return text, checkID(text) })
		if err != nil {
			return source, 0, errors.New(err.Error()) // no Doubt: an earlier release had no such identities
		}
		if text = spell(value, text); !id.AsWritten && hasPlainerSpelling(text) {
			return source, 0, blame(&parts[i], text, ErrOtherSpelling)
		}
		source = append(append(source, '/'), url.PathEscape(text)...)
	}
	if len(source) > event.MaxSourceBytes-len("#")-MaxShapeNameBytes {
		sum := sha256.Sum256(source)
		source = fmt.Appendf(source[:len(id.Name)], "/%%%%%x", sum[:16]) // nothing that is escaped has %%
	}
	if value := id.Seq.in(record); value.kind == wholeKind {
		seq = value.number
	} else if value.lostDigits() {
		err = blame(&id.Seq, value.String(), errRounded)
	} else if id.Seq.given() {
		seq, err = parse(&id.Seq, value, func(text string) (uint64, error) { return wholeNumber(text, math.MaxUint64, errNotWhole) })
	}
	return source, seq, err
}

// ErrOtherSpelling marks a sound record whose identity needs the user's choice.
var ErrOtherSpelling = errors.New("is a number that a copy of the record could spell otherwise, and then count again: " +
	"write it with no exponent and no needless sign or zero, or if every copy spells it so, give the identity as_written: true")

// hasPlainerSpelling reports whether text is a number such as 7.50, 7.000, .5, 5e-01, +7, 07.5 or -0. To respell
// it would rename the events that are stored under it, and they would count again.
func hasPlainerSpelling(text string) bool {
	if unsigned, plus := strings.CutPrefix(text, "+"); plus {
		_, isNumber := parseDecimal(unsigned)
		return isNumber && !isPhoneNumber(unsigned)
	}
	unsigned := strings.TrimPrefix(text, "-")
	if !strings.ContainsAny(unsigned, ".+-") {
		return text == "-0" // 12e345 may be hex, and 007 is a code
	}
	_, isNumber := parseDecimal(unsigned)
	padded := unsigned[0] == '0' && countDigits(unsigned) > 1
	return isNumber && (padded || strings.ContainsAny(unsigned, "eE") || unsigned[0] == '.' || strings.TrimRight(unsigned, "0.") != unsigned)
}

// isPhoneNumber is for what follows a plus sign. E.164 numbers have 7 to 15 digits.
func isPhoneNumber(digits string) bool {
	return countDigits(digits) == len(digits) && len(digits) >= 7 && len(digits) <= 15
}

const uuidBytes = 36

// isUUID is for one in capitals.
func isUUID(text string) bool {
	return len(text) == uuidBytes && strings.Count(text, "-") == 4 && strings.Trim(text, "0123456789ABCDEF-") == ""
}

// version4Spelling undoes only a point after a whole number, and a UUID in capitals.
func version4Spelling(_ *Value, text string) string {
	if isUUID(text) {
		return strings.ToLower(text)
	}
	return asInteger(text)
}

// Digest differs between identities that may name a record otherwise. A place's later alternatives are no part of it.
func (id *Identity) Digest() string {
	text := fmt.Appendf(nil, "%q", id.Name)
	for _, place := range id.places() {
		text = fmt.Appendf(text, "%q", place.paths[:min(1, len(place.paths))])
	}
	return fmt.Sprintf("%.4x", sha256.Sum256(text))
}

// Alternatives returns the paths of each of the identity's places.
func (id *Identity) Alternatives() (paths [][]string) {
	for _, place := range id.places() {
		paths = append(paths, place.paths)
	}
	return paths
}
