package ledger

import "github.com/twinsurge/twinsurge/internal/platform/impossible"

// The fuzzers make up records.
func init() { impossible.Expect() }
