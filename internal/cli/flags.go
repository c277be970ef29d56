package cli

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// splitList cuts text at its commas, and drops the spaces around them.
func splitList(text string) []string {
	items := strings.Split(text, ",")
	for i := range items {
		items[i] = strings.TrimSpace(items[i])
	}
	return items
}

// spacedList is a list flag that reads "a, b" as "a,b".
type spacedList struct{ pflag.Value }

func (l spacedList) Set(text string) error { return l.Value.Set(strings.Join(splitList(text), ",")) }

// allowSpacesInLists makes a spacedList of every list flag of a command and its subcommands.
func allowSpacesInLists(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if strings.HasSuffix(f.Value.Type(), "Slice") {
			f.Value = spacedList{f.Value}
			f.DefValue = strings.Trim(f.DefValue, "[]") // or the help would show an empty default
		}
	})
	for _, sub := range cmd.Commands() {
		allowSpacesInLists(sub)
	}
}

// anchorPrefix starts a key that only holds an anchor, as in Docker Compose's files.
const anchorPrefix = "x-"

// readFlagFile sets, from a YAML file, the flags that the command line left alone. A null sets nothing.
func readFlagFile(flags *pflag.FlagSet, path string) error {
	if path == "" {
		return nil
	}
	text, err := textfile.ReadFile(path)
	if err != nil {
		return err
	}
	var values map[string]yaml.Node
	if err := textfile.DecodeYAML(text, &values); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		value := values[name]
		if err := setFlag(flags, name, &value); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, value.Line, err)
		}
	}
	return nil
}

func setFlag(flags *pflag.FlagSet, name string, value *yaml.Node) error {
	flag := flags.Lookup(name)
	switch {
	case strings.HasPrefix(name, anchorPrefix):
		return nil
	case flag == nil:
		return fmt.Errorf("no such flag: %q%s", name, either(value.Anchor == "", "", "; a key that only holds an anchor must start with "+anchorPrefix))
	case name == "config":
		return errors.New("config: one file can't name another")
	case flag.Changed || textfile.IsNull(value):
		return nil
	}
	text, err := flagText(value, flag.Value.Type())
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return flags.Set(name, text)
}

// flagText returns a value as the command line would have it: a list as a,b and a mapping as k=v,k=v.
func flagText(value *yaml.Node, flagType string) (string, error) {
	var items []string
	var err error
	switch value.Kind {
	case yaml.AliasNode:
		return flagText(value.Alias, flagType)
	case yaml.ScalarNode:
		return scalarText(value, flagType)
	case yaml.SequenceNode:
		err = value.Decode(&items)
	case yaml.MappingNode:
		if strings.HasPrefix(flagType, "string") {
			return "", errors.New("YAML reads this as a mapping: put it in quotes if it is text")
		}
		var pairs map[string]string
		err = value.Decode(&pairs)
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			items = append(items, key+"="+pairs[key])
		}
	}
	if flagType == "string" && len(items) > 1 {
		return "", errors.New("the flag takes one value, not a list")
	}
	return strings.Join(items, ","), err
}

var leadingZero = regexp.MustCompile(`^[-+]?0[0-9]`)

// scalarText goes by the flag's type and not by the value's looks, so the name 0123 or 1e3 stays text.
func scalarText(value *yaml.Node, flagType string) (string, error) {
	isInteger := strings.HasPrefix(strings.TrimPrefix(flagType, "u"), "int")
	switch {
	case flagType == "bool" && value.Style == 0 && value.ShortTag() == "!!str": // yes, no, on or off
		var on bool
		err := value.Decode(&on)
		return strconv.FormatBool(on), err
	case isInteger && leadingZero.MatchString(value.Value):
		return "", fmt.Errorf("%s is octal in YAML 1.1 and decimal in 1.2: leave out the leading zero", value.Value)
	case isInteger && value.ShortTag() == "!!float":
		var number float64
		err := value.Decode(&number)
		return strconv.FormatFloat(number, 'f', -1, 64), err
	}
	var text string
	err := value.Decode(&text)
	return strings.TrimRight(text, "\n"), err // which ends a block that | or > began
}
