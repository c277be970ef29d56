// Protogen compiles proto/ into Go, so that changing the schema needs nothing
// but the Go toolchain. Run it with "make generate".
package main

import (
	"bytes"
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/bufbuild/protocompile"
	_ "google.golang.org/genproto/googleapis/api/annotations" // resolves google/api imports
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/pluginpb"
)

const (
	root   = ".."
	module = "github.com/twinsurge/twinsurge"
)

func main() {
	request, err := compile(filepath.Join(root, "proto"))
	if err != nil {
		log.Fatal(err)
	}
	for _, plugin := range []string{"protoc-gen-go", "protoc-gen-connect-go"} {
		if err := generate(plugin, request); err != nil {
			log.Fatalf("%s: %v", plugin, err)
		}
	}
	for _, hot := range []*pluginpb.CodeGeneratorRequest{
		forMessages(request, "twinsurge/v1/surge.proto", "marshal+unmarshal+size", "ReadCellsResponse", "ReadMultipliersResponse"),
		forMessages(request, "twinsurge/board/board.proto", "marshal+unmarshal_unsafe+size", "Step"),
	} {
		if err := generate("protoc-gen-go-vtproto", hot); err != nil {
			log.Fatalf("vtproto: %v", err)
		}
	}
	if err := generateOpenAPI(request); err != nil {
		log.Fatalf("OpenAPI: %v", err)
	}
}

func compile(dir string) (*pluginpb.CodeGeneratorRequest, error) {
	request := &pluginpb.CodeGeneratorRequest{Parameter: new("module=" + module)}
	paths, _ := filepath.Glob(dir + "/*/*/*.proto")
	for _, path := range paths {
		request.FileToGenerate = append(request.FileToGenerate, strings.TrimPrefix(path, dir+"/"))
	}
	linked := protocompile.ResolverFunc(func(path string) (protocompile.SearchResult, error) {
		file, err := protoregistry.GlobalFiles.FindFileByPath(path)
		return protocompile.SearchResult{Desc: file}, err
	})
	compiler := protocompile.Compiler{
		Resolver:       protocompile.CompositeResolver{&protocompile.SourceResolver{ImportPaths: []string{dir}}, linked},
		SourceInfoMode: protocompile.SourceInfoStandard,
	}
	files, err := compiler.Compile(context.Background(), request.FileToGenerate...)
	if err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	var add func(protoreflect.FileDescriptor)
	add = func(file protoreflect.FileDescriptor) {
		if seen[file.Path()] {
			return
		}
		seen[file.Path()] = true
		for i := range file.Imports().Len() {
			add(file.Imports().Get(i))
		}
		request.ProtoFile = append(request.ProtoFile, protodesc.ToFileDescriptorProto(file))
	}
	for _, file := range files {
		add(file)
	}
	return request, nil
}

func run(plugin string, request *pluginpb.CodeGeneratorRequest) ([]*pluginpb.CodeGeneratorResponse_File, error) {
	in, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("go", "tool", plugin)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(in), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, err
	}
	var response pluginpb.CodeGeneratorResponse
	if err := proto.Unmarshal(out, &response); err != nil {
		return nil, err
	}
	if response.Error != nil {
		return nil, errors.New(response.GetError())
	}
	return response.File, nil
}

func generate(plugin string, request *pluginpb.CodeGeneratorRequest) error {
	files, err := run(plugin, request)
	if err != nil {
		return err
	}
	for _, file := range files {
		path := filepath.Join(root, file.GetName())
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(file.GetContent()), 0o644)); err != nil {
			return err
		}
	}
	return nil
}
