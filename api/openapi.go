// Package api holds the description of the REST API. It and the Go in v1 are
// generated from proto/ by "make generate".
package api

import "embed"

// OpenAPI holds the file openapi.yaml.
//
//go:embed openapi.yaml
var OpenAPI embed.FS
