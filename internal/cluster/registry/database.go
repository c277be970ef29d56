package registry

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// checkDatabase does to a copy of this member's database what a newcomer would.
//
// A newcomer is sent the leader's database, which has no checksums, and opens it on
// a goroutine whose panic nothing can catch. So one damaged disk would end another
// node's process, again at every restart. Here it ends the member that has it or,
// as bbolt checks on a goroutine too, at worst that member's process.
func (e *Embedded) checkDatabase() error {
	path := filepath.Join(e.dir, "check.db")
	defer os.Remove(path)
	return contain(func() error {
		debug.SetPanicOnFault(true) // a damaged length leads outside the mapped file
		if err := e.copyDatabase(path); err != nil {
			return err
		}
		db := backend.NewDefaultBackend(zap.NewNop().WithOptions(zap.WithFatalHook(zapcore.WriteThenPanic)), path)
		_, err := db.Hash(func(_, _ []byte) bool { return false }) // which reads every value
		return errors.Join(err, db.Close())
	})
}

func (e *Embedded) copyDatabase(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	snapshot := e.etcd.Server.Backend().Snapshot()
	defer snapshot.Close()
	_, err = snapshot.WriteTo(f)
	return err
}
