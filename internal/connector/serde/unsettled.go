package serde

import (
	"errors"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// ErrUnsettled marks a sound record that can be read in two ways. It needs the user's choice, so it
// must stop the reader and not become a dead letter.
var ErrUnsettled = errors.New("a record can be read in two ways")

var (
	errNumbering = fmt.Errorf("%w: serializers differ in how they number a nested Protobuf message that follows a map. "+
		"Give --count-map-entries if the producers use Confluent's Python serializer, and otherwise --count-map-entries=false", ErrUnsettled)
	errEnumDefault = fmt.Errorf("%w: it leaves out an enum that has a default, and this topic keeps the reading of version 4, which ignored such defaults. "+
		"Stop the topic's sources, and start them all with --enum-defaults", ErrUnsettled)
)

// withEnumDefaults returns the reader that build makes with a linker. In a topic that version 4
// began, the reader fails on a record that an enum's default changes, until the user has chosen.
func withEnumDefaults(want Selection, source func(path string) (string, bool), build func(*protoLinker) (Reader, error)) (Reader, error) {
	linker := &protoLinker{source: source}
	read, err := build(linker)
	if err != nil || !want.Version4 || want.EnumDefaults || !linker.keptDefaults {
		return read, err
	}
	readWithout, err := build(&protoLinker{source: source, dropDefaults: true})
	return func(data []byte, record mapping.Record) error {
		without := slices.Clone(record)
		if err := read(data, record); err != nil {
			return err
		}
		if readWithout(data, without) != nil || !slices.Equal(record, without) {
			return errEnumDefault
		}
		return nil
	}, err
}
