package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// etcd opens its own files, which a node's fault file can't reach, and it writes
// to them only when the plan or its members change. So these faults act from
// outside the process, and then give etcd something to do.

const (
	etcdDatabase = "coordinator/etcd/member/snap/db"
	// Most of the database is free space, and one flip would seldom be read.
	etcdFlips = 200
)

// fullEtcd has the kernel refuse all of a member's writes, until its etcd has given up.
func (n *nemesis) fullEtcd() (func() error, error) {
	member, other, err := n.etcdVictims()
	if err != nil {
		return nothing, err
	}
	undo := func() error {
		// The record of what is unsynced could not be written either.
		return errors.Join(n.cluster.RefuseWrites(member.Name, false), control(member).ForgetUnsynced())
	}
	path := filepath.Join(member.DataDir, etcdDatabase)
	database, err := os.Open(path) // so that no later one gets its inode
	if err != nil {
		return nothing, err
	}
	defer database.Close()
	before, err := database.Stat()
	err = errors.Join(err, n.cluster.RefuseWrites(member.Name, true), n.stop(other), n.starter(other)())
	return undo, errors.Join(err, eventually(confirmWithin, func(context.Context) error {
		if now, err := os.Stat(path); err == nil && os.SameFile(before, now) {
			return fmt.Errorf("the etcd of %s is still running", member.Name)
		}
		return nil
	}))
}

// damagedEtcd flips bits in a member's log, database and any snapshot while it
// runs. Another member then joins, and at last the first restarts on those files.
// Damage may end members, but no node.
func (n *nemesis) damagedEtcd() (func() error, error) {
	member, other, err := n.etcdVictims()
	if err != nil {
		return nothing, err
	}
	err = errors.Join(n.flipEtcdBits(member), n.stop(other), n.starter(other)())
	n.hold += 5 * time.Second
	return func() error {
		if !n.cluster.Node(member.Name).Running {
			n.fail(Crashed, "%s has stopped over the damage to its etcd", member.Name)
		}
		return errors.Join(n.cluster.Kill(member.Name), n.starter(member)())
	}, err
}

func (n *nemesis) flipEtcdBits(member local.Node) (err error) {
	random := n.fork()
	logs, _ := filepath.Glob(filepath.Join(member.DataDir, "coordinator/etcd/member/wal/*.wal"))
	snapshots, _ := filepath.Glob(filepath.Join(member.DataDir, "coordinator/etcd/member/snap/*.snap"))
	if len(logs) == 0 {
		return fmt.Errorf("the etcd of %s has no log", member.Name)
	}
	n.say("  in its database, %d logs and %d snapshots", len(logs), len(snapshots))
	for _, path := range slices.Concat(logs, snapshots, []string{filepath.Join(member.DataDir, etcdDatabase)}) {
		for range etcdFlips {
			err = errors.Join(err, flipBit(random, path))
		}
	}
	return err
}

// etcdVictims picks two of the region's etcd members. The first is its leader half the time.
func (n *nemesis) etcdVictims() (member, other local.Node, err error) {
	var members []local.Node
	leader := n.random.IntN(2) == 0
	err = eventually(confirmWithin, func(ctx context.Context) error {
		s, err := n.status(ctx, n.cluster.URLs(n.region)[0])
		members = nil
		for _, listed := range s.Nodes {
			node := n.cluster.Node(listed.Name)
			if _, err := os.Stat(filepath.Join(node.DataDir, etcdDatabase)); err != nil || !slices.Contains(listed.Roles, "coordinator") {
				continue
			}
			if members = append(members, node); slices.Contains(listed.Roles, "planner") == leader {
				members[0], members[len(members)-1] = node, members[0]
			}
		}
		if len(members) < local.DefaultNodes {
			return errors.Join(err, fmt.Errorf("%s has %d etcd members", n.region, len(members)))
		}
		return nil
	})
	if err != nil {
		return member, other, err
	}
	member, other = members[0], members[1+n.random.IntN(2)]
	n.say("  on %s (the leader: %t), while %s restarts", member.Name, leader, other.Name)
	return member, other, nil
}
