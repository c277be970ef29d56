package serde

import (
	"encoding/base64"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"github.com/bufbuild/protocompile/options"
	"github.com/bufbuild/protocompile/parser"
	"github.com/bufbuild/protocompile/reporter"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// builtIn declares the types that Confluent's registry lets a schema import without a reference, as far as an event can use them.
var builtIn = map[string]string{
	"google/type/latlng.proto":     `syntax = "proto3"; package google.type; message LatLng { double latitude = 1; double longitude = 2; }`,
	"google/type/money.proto":      `syntax = "proto3"; package google.type; message Money { string currency_code = 1; int64 units = 2; int32 nanos = 3; }`,
	"confluent/type/decimal.proto": `syntax = "proto3"; package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }`,
}

var standardImports = protocompile.WithStandardImports(protocompile.CompositeResolver{})

// protoLinker compiles .proto files. An import that can't be found is no error, since most of those only declare options,
// which reading doesn't need. Its types stay placeholders, and a mapping can't look into those.
type protoLinker struct {
	source func(path string) (text string, found bool)
	files  protoregistry.Files
	begun  []string

	dropDefaults bool // of enums, as version 4 did
	keptDefaults bool // some enum has one
}

func (l *protoLinker) compile(path, text string) (protoreflect.FileDescriptor, error) {
	l.begun = append(l.begun, path)
	parsed, err := parseProto(path, text)
	if err != nil {
		return nil, err
	}
	if !l.dropDefaults {
		l.keepEnumDefaults(parsed.MessageType)
	}
	for _, imported := range parsed.Dependency {
		if err := l.link(imported); err != nil {
			return nil, err
		}
	}
	file, err := protodesc.FileOptions{AllowUnresolvable: true}.New(parsed, &l.files)
	if err != nil {
		return nil, err
	}
	return file, l.files.RegisterFile(file)
}

func (l *protoLinker) link(path string) error {
	if slices.Contains(l.begun, path) {
		return nil
	}
	l.begun = append(l.begun, path)
	if standard, err := standardImports.FindFileByPath(path); err == nil {
		return l.files.RegisterFile(standard.Desc)
	}
	text, found := l.source(path)
	if !found {
		text, found = builtIn[path]
	}
	if !found {
		return nil
	}
	_, err := l.compile(path, text)
	return err
}

// parseProto also takes a descriptor in base64, which some serializers register and some registries give back as it came.
func parseProto(path, text string) (*descriptorpb.FileDescriptorProto, error) {
	if serialized, err := base64.StdEncoding.DecodeString(text); err == nil {
		file := new(descriptorpb.FileDescriptorProto)
		err := proto.Unmarshal(serialized, file)
		file.Name = &path
		return file, err
	}
	handler := reporter.NewHandler(nil)
	tree, err := parser.Parse(path, strings.NewReader(text), handler)
	if err != nil {
		return nil, err
	}
	validate := !strings.Contains(text, "map_entry") // which only a compiler may write, but a registry does
	parsed, err := parser.ResultFromAST(tree, validate, handler)
	if err != nil {
		return nil, err
	}
	_, err = options.InterpretUnlinkedOptions(parsed)
	return parsed.FileDescriptorProto(), err
}

// keepEnumDefaults sets the defaults that can't be interpreted before a field is known to be an enum.
func (l *protoLinker) keepEnumDefaults(messages []*descriptorpb.DescriptorProto) {
	for _, message := range messages {
		for _, field := range message.Field {
			for _, option := range field.GetOptions().GetUninterpretedOption() {
				if name := option.Name[0]; name.GetNamePart() == "default" && !name.GetIsExtension() {
					field.DefaultValue, l.keptDefaults = option.IdentifierValue, true
				}
			}
		}
		l.keepEnumDefaults(message.NestedType)
	}
}

// declares returns a test of whether a schema spells a message out. The compiler adds one for each map in a text, but a descriptor has those already.
func declares(text string) func(protoreflect.MessageDescriptor) bool {
	_, notBase64 := base64.StdEncoding.DecodeString(text)
	return func(message protoreflect.MessageDescriptor) bool {
		return !message.IsMapEntry() || notBase64 == nil || regexp.MustCompile(`\bmessage\s+`+string(message.Name())+`\s*\{`).MatchString(text)
	}
}

// loadProtobuf looks for imports in the file's folder, and in each above it.
func loadProtobuf(path, text, message string, want Selection) (Reader, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	source := func(imported string) (string, bool) {
		for dir := path; dir != filepath.Dir(dir); {
			dir = filepath.Dir(dir)
			if text, err := textfile.ReadFile(filepath.Join(dir, imported)); err == nil {
				return string(text), true
			}
		}
		return "", false
	}
	return withEnumDefaults(want, source, func(linker *protoLinker) (Reader, error) {
		return linker.messageReader(filepath.Base(path), text, message, want)
	})
}

func (l *protoLinker) messageReader(path, text, message string, want Selection) (Reader, error) {
	file, err := l.compile(path, text)
	if err != nil {
		return nil, err
	}
	if message == "" && file.Messages().Len() == 1 {
		return newMessageReader(file.Messages().Get(0), want)
	}
	for _, name := range []string{message, string(file.Package()) + "." + message} {
		found, _ := l.files.FindDescriptorByName(protoreflect.FullName(name))
		if descriptor, ok := found.(protoreflect.MessageDescriptor); ok {
			return newMessageReader(descriptor, want)
		}
	}
	var names []string
	for i := range file.Messages().Len() {
		names = append(names, string(file.Messages().Get(i).Name()))
	}
	return nil, fmt.Errorf("give --message as one of its messages: %s", strings.Join(names, ", "))
}
