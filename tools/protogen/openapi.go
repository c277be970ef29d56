package main

import (
	"os"
	"path/filepath"
	"slices"

	openapi "github.com/google/gnostic/openapiv3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/pluginpb"
)

// What the schema can't say: how calls are authorized, and how they are refused.
const openAPIAdditions = `
openapi: 3.0.3
info:
  title: twinsurge
  version: v1
  description: Exact surge-pricing aggregates, active in two regions. Any node answers any call.
paths: {}
security:
  - token: []
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Needed if the nodes were given certificates.}
  responses:
    Refusal:
      description: A refusal. After 429, or 503 with the reason unavailable, send the same request again.
      headers:
        Twinsurge-Reason: {schema: {type: string}}
        Retry-After: {description: With 429. In seconds., schema: {type: integer}}
      content:
        application/json:
          schema:
            type: object
            properties:
              message: {type: string, description: What is wrong and what to do.}
              reason:
                type: string
                enum: [invalid, too_old, too_new, unauthenticated, forbidden, identity_reused, conflict,
                  too_large, overloaded, disk_full, unavailable, not_owner]
`

// generateOpenAPI writes api/openapi.yaml from the public schema.
func generateOpenAPI(all *pluginpb.CodeGeneratorRequest) error {
	request := proto.CloneOf(all)
	request.Parameter = new("naming=proto,enum_type=string,default_response=false")
	request.FileToGenerate = slices.DeleteFunc(request.FileToGenerate, func(path string) bool { return filepath.Dir(path) != "twinsurge/v1" })
	files, err := run("protoc-gen-openapi", request)
	if err != nil {
		return err
	}
	document, err := openapi.ParseDocument([]byte(files[0].GetContent()))
	if err != nil {
		return err
	}
	additions, err := openapi.ParseDocument([]byte(openAPIAdditions))
	if err != nil {
		return err
	}
	proto.Merge(document, additions)
	refusal := &openapi.ResponseOrReference{Oneof: &openapi.ResponseOrReference_Reference{
		Reference: &openapi.Reference{XRef: "#/components/responses/Refusal"}}}
	for _, path := range document.Paths.Path {
		for _, operation := range []*openapi.Operation{path.Value.Get, path.Value.Post, path.Value.Put, path.Value.Patch, path.Value.Delete} {
			if operation != nil {
				operation.Responses.Default = refusal
			}
		}
	}
	text, err := document.YAMLValue(`Generated from proto/twinsurge/v1 by "make generate". Do not edit.`)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(root, "api", "openapi.yaml"), text, 0o644)
}
