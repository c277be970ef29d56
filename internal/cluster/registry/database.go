package registry

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/backend"
)

// checkDatabase does to a copy of this member's database what a newcomer would.
//
// A newcomer is sent the leader's database, which has no checksums. If that is
// damaged, every newcomer would crash on it, and the leader would stay alone.
func (m *member) checkDatabase() error {
	path := filepath.Join(m.dir, "check.db")
	defer os.Remove(path)
	if err := m.copyDatabase(path); err != nil {
		return err
	}
	db := backend.NewDefaultBackend(m.log, path)
	_, err := db.Hash(func(_, _ []byte) bool { return false }) // which reads every value
	return errors.Join(err, db.Close())
}

func (m *member) copyDatabase(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	snapshot := m.etcd.Server.Backend().Snapshot()
	defer snapshot.Close()
	_, err = snapshot.WriteTo(f)
	return err
}
