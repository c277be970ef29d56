package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// noBreakSpace comes with text that is copied from a web page.
const noBreakSpace = "\u00a0"

var errNoBreakSpace = errors.New("has a no-break space, which YAML doesn't take for a space")

var tabOrFence = regexp.MustCompile("(?m)^ *(\t|```)")

// DecodeYAML reads the one document in text into v, and leaves v alone if there is none.
// It refuses whatever the YAML library would pass over in silence: an unknown
// field, a second document, a tag of the writer's own, and a null key or list item.
func DecodeYAML(text []byte, v any) error {
	// Only a decoder can refuse unknown fields, so a second one follows the first.
	nodes := yaml.NewDecoder(bytes.NewReader(text))
	values := yaml.NewDecoder(bytes.NewReader(text))
	values.KnownFields(true)
	for found := false; ; {
		var document yaml.Node
		err := nodes.Decode(&document)
		switch {
		case err == io.EOF:
			return nil
		case err != nil && bytes.Contains(text, []byte(noBreakSpace)):
			err = fmt.Errorf("%w; the file %w", err, errNoBreakSpace)
		case err != nil && tabOrFence.Match(text):
			err = fmt.Errorf("%w; a line starts with a tab or with Markdown's ```: indent with spaces, and leave fences out", err)
		case err != nil:
		case IsNull(document.Content[0]):
			err = values.Decode(&document)
		case found:
			err = fmt.Errorf("line %d: a second YAML document begins, and the file may have only one", document.Line)
		default:
			found = true
			if err = checkYAML(&document); err == nil {
				err = values.Decode(v)
			}
		}
		if err != nil {
			return err
		}
	}
}

// IsNull reports whether a value is null, ~ or nothing at all, or an alias of one.
func IsNull(value *yaml.Node) bool { return value.ShortTag() == "!!null" }

func checkYAML(parent *yaml.Node) error {
	for i, child := range parent.Content {
		isKey := parent.Kind == yaml.MappingNode && i%2 == 0
		switch {
		case IsNull(child) && (isKey || parent.Kind == yaml.SequenceNode):
			return fmt.Errorf("line %d: YAML reads the key or list item %q as null: remove it, or put it in quotes", child.Line, child.Value)
		case !strings.HasPrefix(child.ShortTag(), "!!"):
			return fmt.Errorf("line %d: the tag %s is unknown: write the value itself, in quotes if the ! is part of it", child.Line, child.ShortTag())
		case child.Style == 0 && strings.Contains(child.Value, noBreakSpace):
			return fmt.Errorf("line %d %w", child.Line, errNoBreakSpace)
		}
		if err := checkYAML(child); err != nil {
			return err
		}
	}
	return nil
}
