package main

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"
)

// forMessages asks for code that handles some of a file's messages without reflection.
// The plugin takes whole files, so it is shown one that has only those messages.
func forMessages(all *pluginpb.CodeGeneratorRequest, name, features string, messages ...string) *pluginpb.CodeGeneratorRequest {
	at := slices.IndexFunc(all.ProtoFile, func(f *descriptorpb.FileDescriptorProto) bool { return f.GetName() == name })
	file, needed := proto.CloneOf(all.ProtoFile[at]), map[string]bool{}
	var need func(string)
	need = func(name string) {
		i := slices.IndexFunc(file.MessageType, func(m *descriptorpb.DescriptorProto) bool { return m.GetName() == name })
		if i < 0 || needed[name] {
			return
		}
		needed[name] = true
		for _, m := range append(slices.Clone(file.MessageType[i].NestedType), file.MessageType[i]) {
			for _, field := range m.Field {
				need(strings.TrimPrefix(field.GetTypeName(), "."+file.GetPackage()+"."))
			}
		}
	}
	for _, message := range messages {
		need(message)
	}
	file.MessageType = slices.DeleteFunc(file.MessageType, func(m *descriptorpb.DescriptorProto) bool { return !needed[m.GetName()] })
	file.Service = nil
	file.SourceCodeInfo = nil
	return &pluginpb.CodeGeneratorRequest{Parameter: new(all.GetParameter() + ",features=" + features),
		FileToGenerate: []string{name}, ProtoFile: append(all.ProtoFile[:at:at], file)}
}
