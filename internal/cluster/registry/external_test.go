package registry

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

func startOwnEtcd(t *testing.T) (members [3]*embed.Etcd) {
	var configs [3]*embed.Config
	var peers []string
	for i := range configs {
		c := embed.NewConfig()
		c.Name, c.Dir, c.UnsafeNoFsync, c.ZapLoggerBuilder = fmt.Sprint("m", i), t.TempDir(), true, embed.NewZapLoggerBuilder(zap.NewNop())
		c.ListenClientUrls, c.ListenPeerUrls = []url.URL{{Scheme: "http", Host: newHost(t).Listen}}, []url.URL{{Scheme: "http", Host: newHost(t).Listen}}
		c.AdvertiseClientUrls, c.AdvertisePeerUrls = c.ListenClientUrls, c.ListenPeerUrls
		configs[i], peers = c, append(peers, c.InitialClusterFromName(c.Name))
	}
	for i, c := range configs {
		c.InitialCluster = strings.Join(peers, ",")
		member, err := embed.StartEtcd(c)
		if err != nil {
			t.Fatal(err)
		}
		members[i] = member
		t.Cleanup(member.Close)
	}
	for _, m := range members {
		<-m.Server.ReadyNotify()
	}
	return members
}

// REV-102. The candidate's lease lives on at one member, while its watch is at another that has lost its peers.
func TestACandidateThatWatchesACutOffMemberGivesUp(t *testing.T) {
	t.Parallel()
	members := startOwnEtcd(t)
	cut, sound := members[0], members[2]
	if cut.Server.Lead() == uint64(cut.Server.MemberID()) {
		cut = members[1]
	}
	connect := func(m *embed.Etcd) *External {
		e, err := Connect([]string{m.Config().ListenClientUrls[0].String()}, TLSFiles{}, "/")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(e.Close)
		return e
	}
	candidate, watching := connect(sound), make(chan struct{})
	candidate.client.Watcher = announcedWatcher{connect(cut).client.Watcher, sync.OnceFunc(func() { close(watching) })}
	if _, err := candidate.client.Put(t.Context(), "/election/planner", ""); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	for waiting := false; !waiting; { // on busy cores the lease can run out first
		go func() { ended <- candidate.Lead(t.Context(), func(context.Context, *Term) {}) }()
		select {
		case <-watching:
			waiting = true
		case <-ended:
		}
	}
	for _, m := range members {
		if m != cut {
			m.Server.CutPeer(cut.Server.MemberID())
			cut.Server.CutPeer(m.Server.MemberID())
		}
	}
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("the candidate stays in line, where it will never hear that its turn has come")
	}
}

type announcedWatcher struct {
	clientv3.Watcher
	announce func()
}

func (w announcedWatcher) Watch(ctx context.Context, key string, opts ...clientv3.OpOption) clientv3.WatchChan {
	defer w.announce()
	return w.Watcher.Watch(ctx, key, opts...)
}
