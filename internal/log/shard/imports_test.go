package shard

import (
	"go/build"
	"path/filepath"
	"slices"
	"testing"
)

// A stage learns of another only through the values that this package hands it. Packages of messages don't count.
func TestNoStageImportsAnotherOrTheDriver(t *testing.T) {
	const log = "github.com/twinsurge/twinsurge/internal/log/"
	parts := []string{"ingest", "replication", "control", "recovery", "ledger"}
	for _, part := range parts {
		forbidden := map[string]bool{log + "shard": true, log + "quorum": part != "ledger"}
		for _, other := range parts {
			forbidden[log+other] = other != part && other != "ledger"
		}
		pkg, err := build.ImportDir(filepath.Join("..", part), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range slices.Concat(pkg.Imports, pkg.TestImports) {
			if forbidden[path] {
				t.Errorf("%s imports %s", part, path)
			}
		}
	}
}
