//go:build deps

// Package deps pins libraries that are chosen but not imported yet.
package deps

import (
	_ "connectrpc.com/connect"
	_ "github.com/cockroachdb/pebble/v2"
	_ "github.com/klauspost/compress/zstd"
	_ "github.com/prometheus/client_golang/prometheus/promhttp"
	_ "github.com/spf13/cobra"
	_ "github.com/twmb/franz-go/pkg/kgo"
	_ "github.com/uber/h3-go/v4"
	_ "go.etcd.io/etcd/client/v3"
	_ "go.etcd.io/etcd/server/v3/embed"
	_ "go.etcd.io/raft/v3"
	_ "golang.org/x/sync/errgroup"
)
