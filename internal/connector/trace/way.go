package trace

import (
	"context"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// way is all that decides which identities a run gives to a file's events. A file that is sent in two ways counts twice.
type way struct {
	Load
	file      string // the source that has its claims
	survey    Survey
	numbering numbering
}

// oddity says how the way differs from the plain one, which gives each row the next seq, as every release does. For that it is empty.
func (w way) oddity() string {
	switch {
	case w.byFields():
		return "the mapping has an identity"
	case len(w.Mapping.Shapes) > 1:
		return "the mapping has several events"
	case w.fromSecondRow():
		return "its first row has no position, and takes no seq until it is mended"
	case w.survey.twoContents && !w.kept:
		return "version 4 reads other fares or values in it"
	}
	return ""
}

func (w way) fromSecondRow() bool {
	return w.survey.firstUnplaced || w.firstMended || w.numbering == firstApart
}

func (w way) name() string {
	if w.byFields() {
		return w.Mapping.Identity.Digest() + w.eventNames()
	}
	_, names := w.openChoice()
	return fmt.Sprint(len(w.Mapping.Shapes), w.fromSecondRow(), w.survey.twoContents && !w.kept) + names
}

func (w way) eventNames() (names string) {
	for _, shape := range w.Mapping.Shapes {
		names += shape.Suffix()
	}
	return names
}

// openChoice returns the part of the way that has too many rivals to ask for each, if any.
func (w way) openChoice() (of, choice string) {
	switch {
	case w.byFields():
		return "identity", w.Mapping.Identity.Digest()
	case len(w.Mapping.Shapes) > 1: // whose seqs go by the order of their names
		return "names of events", w.eventNames()
	}
	return "", ""
}

func fileClaim(source string, schemes ...string) stored.Claim {
	return stored.Claim{Source: source, Content: "file", Schemes: schemes}
}

func spacingClaim(source string, shapes int) stored.Claim {
	return stored.Claim{Source: source, Content: "seqs of a record", Schemes: []string{fmt.Sprint(shapes)}}
}

func firstRowClaim(source string, unplaced bool) stored.Claim {
	return stored.Claim{Source: source, Content: "seqs begin at the second row", Schemes: []string{fmt.Sprint(unplaced)}}
}

// choiceBits spells out a part of the openChoice's hash, or its opposite. Claims can't be listed, but another choice shows in those.
func (w way) choiceBits(opposite int) (claims []stored.Claim) {
	of, choice := w.openChoice()
	for i := 0; of != "" && i < stored.AnnouncedBits; i++ {
		claims = append(claims, stored.Claim{Source: w.file, Content: of, Schemes: []string{fmt.Sprint(i, stored.AnnouncedBit(choice, i)^opposite)}})
	}
	return claims
}

var (
	errOtherIdentity = &client.Error{Reason: client.IdentityReused, Message: "the file has been begun by a mapping with another identity, or other names under events, " +
		"and would count twice; if this mapping makes other events of it, or no run has stored any, give a --source of its own"}
	errOtherSpacing = &client.Error{Reason: client.IdentityReused,
		Message: "the file has been begun under a mapping with more or fewer events, and would count twice; send it with that mapping"}
	errOtherFirstRow = &client.Error{Reason: client.IdentityReused,
		Message: "the file has been begun with another first row, and would count twice; put that row back"}
)

// refusal is for a claim that another way has made.
func (w way) refusal(rival stored.Claim) error {
	switch {
	case rival.Content == spacingClaim("", 0).Content && !w.byFields():
		return errOtherSpacing
	case rival.Content == firstRowClaim("", false).Content:
		return errOtherFirstRow
	}
	return errOtherIdentity
}

// claims returns what to store for the way. It refuses a file that is claimed for another, unless that has lost to this one.
func (w way) claims(ctx context.Context, c stored.Cluster, agreed bool) ([]stored.Claim, error) {
	claims := w.claimsOfPlaces()
	if w.byFields() {
		claims = w.claimsOfFields()
	}
	for _, claim := range claims {
		if state, err := claim.State(ctx, c); err != nil {
			return nil, err
		} else if state == stored.Contested && (w.byFields() || !agreed) {
			return nil, w.refusal(claim)
		}
	}
	switch {
	case !w.byFields() && w.oddity() != "":
		return append(claims, w.choiceBits(0)...), nil
	case !w.byFields():
		return claims[1:], nil
	}
	made, err := stored.WhichMade(ctx, c, claims[0], mendedClaim(w.file))
	if begun, mended := made[0], made[1]; mended || !begun && !w.kept { // it must last for as long as the file's claim
		claims = slices.Insert(claims, 0, mendedClaim(w.file))
	}
	if !agreed {
		claims = append(claims, w.choiceBits(0)...)
	}
	return claims, err
}

// claimsOfPlaces begins with the fileClaim.
func (w way) claimsOfPlaces() []stored.Claim {
	claims := []stored.Claim{fileClaim(w.file, "places"), spacingClaim(w.file, len(w.Mapping.Shapes))}
	if w.Mapping.Columns != nil {
		claims = append(claims, firstRowClaim(w.file, w.fromSecondRow()))
	}
	return claims
}

// claimsOfFields begins with the fileClaim.
func (w way) claimsOfFields() []stored.Claim {
	digest := w.Mapping.Identity.Digest()
	claims := []stored.Claim{fileClaim(w.file, digest, digest+" respelt")}
	add := func(content, shape string) {
		at := slices.IndexFunc(claims, func(c stored.Claim) bool { return c.Content == content })
		if at < 0 {
			at = len(claims)
			claims = append(claims, stored.Claim{Source: w.file, Content: content})
		}
		claims[at].Schemes = append(claims[at].Schemes, digest+shape)
	}
	for _, first := range w.survey.firsts { // an event that is renamed has other identities too
		add(fmt.Sprintf("%d %d %d %x", first.Line, first.Time, uint8(first.Kind), uint64(first.Cell)), first.shapeName())
	}
	for m := range w.survey.makers { // a mended mapping may have other firsts
		add(fmt.Sprint("kind ", uint8(m.kind)), m.shape)
	}
	return claims
}

// refuseRivals fails if another way has been claimed too, as by a run at the same time.
func (w way) refuseRivals(ctx context.Context, c stored.Cluster) error {
	var rivals []stored.Claim
	for shapes := 1; shapes <= mapping.MaxShapes; shapes++ {
		if w.byFields() || shapes != len(w.Mapping.Shapes) {
			rivals = append(rivals, spacingClaim(w.file, shapes))
		}
	}
	rivals = append(rivals, w.choiceBits(1)...)
	if !w.byFields() {
		rivals = append(rivals, stored.Claim{Source: w.file, Content: "identity"})
	}
	if !w.byFields() && w.Mapping.Columns != nil {
		rivals = append(rivals, firstRowClaim(w.file, !w.fromSecondRow()))
	}
	held, err := stored.WhichHeld(ctx, c, rivals...)
	if i := slices.Index(held, true); i >= 0 {
		return w.refusal(rivals[i])
	}
	return err
}
