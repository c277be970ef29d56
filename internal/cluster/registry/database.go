package registry

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/etcdserver/api"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// checkDatabase does to a copy of this member's database what a newcomer would.
//
// A newcomer is sent the leader's database, which has no checksums. If that is
// damaged, every newcomer would crash on it, and the leader would stay alone.
func (m *member) checkDatabase() error {
	path := filepath.Join(m.dir, "check.db")
	defer os.Remove(path)
	before := describe(m.etcd.Server.Cluster())
	if err := m.copyDatabase(path); err != nil {
		return err
	}
	after := describe(m.etcd.Server.Cluster())
	db := backend.NewDefaultBackend(m.log, path)
	stored, err := load(db)
	if err != nil {
		return err // a panic may have left db locked, and the process is about to end
	}
	if before == after && stored != after {
		err = fmt.Errorf("it has the cluster as %s, and not %s", stored, after)
	}
	return errors.Join(err, db.Close())
}

// load reads a database as a member does that has been sent it, and describes the cluster in it.
func load(db backend.Backend) (_ string, err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = fmt.Errorf("%v", reason)
		}
	}()
	if _, err := db.Hash(func(_, _ []byte) bool { return false }); err != nil { // which reads every value
		return "", err
	}
	log := zap.NewNop().WithOptions(zap.WithFatalHook(zapcore.WriteThenPanic))
	cluster := membership.NewCluster(log)
	cluster.SetBackend(schema.NewMembershipBackend(log, db))
	cluster.UnsafeLoad()
	return describe(cluster), mvcc.NewStore(log, db, &lease.FakeLessor{}, mvcc.StoreConfig{}).Close()
}

// describe returns what a newcomer must get right about a cluster to take part in it.
func describe(cluster api.Cluster) string {
	all := fmt.Sprint(cluster.Version())
	for _, p := range cluster.Members() {
		all += fmt.Sprintf(" %v:%s%v", p.ID, p.Name, p.RaftAttributes)
	}
	return all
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
