package coordinator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// The format is described in docs/formats/view.md.
const (
	cacheFile   = "view"
	earlierFile = "view.earlier"
	cacheMagic  = "TSVIEW\x00\x01"
	sumBytes    = 8
)

var errDamaged = errors.New("damaged, or of an unknown format")

func encodeView(owner *pb.Sender, local, twin edition) ([]byte, error) {
	view := &pb.CachedView{Owner: owner, Local: local.since(edition{})}
	if twin.plan != nil {
		view.Twin = twin.since(edition{})
	}
	return sealView(view)
}

func sealView(view *pb.CachedView) ([]byte, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte(cacheMagic), view)
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)), err
}

func decodeView(data []byte) (*pb.CachedView, error) {
	if !sound(data) || !bytes.HasPrefix(data, []byte(cacheMagic)) {
		return nil, errDamaged
	}
	view := &pb.CachedView{}
	return view, proto.Unmarshal(data[len(cacheMagic):len(data)-sumBytes], view)
}

func sound(view []byte) bool {
	end := len(view) - sumBytes
	return end >= len(cacheMagic) && xxhash.Sum64(view[:end]) == binary.LittleEndian.Uint64(view[end:])
}

// Labels returns the version of the view cached in dir, if there is one and it has one.
func Labels(disk vfs.FS, dir string) []format.Label {
	const versionAt = len(cacheMagic) - 2
	path := disk.PathJoin(dir, cacheFile)
	data, _ := readFile(disk, path)
	if len(data) < len(cacheMagic) || string(data[:versionAt]) != cacheMagic[:versionAt] {
		return nil
	}
	return []format.Label{{Path: path, Format: format.View, Version: format.Version(binary.BigEndian.Uint16(data[versionAt:])), Proven: sound(data)}}
}

// EastLineage returns that of the east's plan in the view cached in dir, or zero.
func EastLineage(disk vfs.FS, dir string) uint64 {
	data, _ := readFile(disk, disk.PathJoin(dir, cacheFile))
	view, _ := decodeView(data)
	east := view.GetLocal()
	if event.Region(view.GetOwner().GetRegion()) != event.East {
		east = view.GetTwin()
	}
	return east.GetResult().GetLineage()
}

// loadCache reads the cached plans. One that can't be read is as good as
// none; one that is another node's, or another cluster's, is an operator's slip.
func (c *Coordinator) loadCache() error {
	view, err := c.readCache()
	if err == nil {
		if owner := view.GetOwner(); owner.GetName() != c.self.Name || owner.GetRegion() != c.self.Region {
			return fmt.Errorf("%s belongs to node %s of region %s: give this node a data directory of its own",
				c.cfg.Dir, owner.GetName(), event.Region(owner.GetRegion()))
		} else if err := checkSettings(view, c.cfg.Dir, c.cfg.Cluster); err != nil {
			return err
		}
		err = errors.Join(c.local.apply(view.GetLocal()), c.twin.apply(view.GetTwin()))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("ignoring the cached plan; it will be fetched again", "error", err)
	}
	return nil
}

// CheckSettings returns the refusal that New would give for a cache that was written under other settings. It changes nothing.
func CheckSettings(disk vfs.FS, dir string, cluster *settings.Cluster) error {
	data, _ := readFile(disk, disk.PathJoin(dir, cacheFile))
	if view, err := decodeView(data); err == nil {
		return checkSettings(view, dir, cluster)
	}
	return nil
}

func checkSettings(view *pb.CachedView, dir string, cluster *settings.Cluster) error {
	if view.GetOwner().GetFingerprint() != cluster.DataFingerprint() {
		return fmt.Errorf("%s was written under other settings: start the node once with the --shards, --ranges, --max-age, --max-ahead, --history, --lease, --zone-home and --ping-life that it had", dir)
	}
	return nil
}

func (c *Coordinator) readCache() (*pb.CachedView, error) {
	data, err := readFile(c.cfg.FS, c.cfg.FS.PathJoin(c.cfg.Dir, cacheFile))
	if err != nil {
		return nil, err
	}
	return decodeView(data)
}

func readFile(disk vfs.FS, path string) ([]byte, error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxMessageBytes))
}

func (c *Coordinator) saveCache(local, twin edition) error {
	data, err := encodeView(&pb.Sender{Name: c.self.Name, Region: c.self.Region, Fingerprint: c.cfg.Cluster.DataFingerprint()}, local, twin)
	if err != nil {
		return err
	}
	return writeCache(c.cfg.FS, c.cfg.Dir, data)
}

// RewriteCache changes every member of the plans cached in dir, in one durable step. It leaves a missing or damaged cache alone.
func RewriteCache(disk vfs.FS, dir string, change func(*pb.Member)) error {
	data, _ := readFile(disk, disk.PathJoin(dir, cacheFile))
	view, err := decodeView(data)
	if err != nil {
		return nil
	}
	for _, whole := range []*pb.Delta{view.Local, view.Twin} {
		stamp := whole.GetResult()
		if stamp == nil {
			continue
		}
		for _, m := range whole.Members {
			change(m)
		}
		whole.Result = nil
		stamp.Sum = sumOf(whole)
		whole.Result = stamp
	}
	if data, err = sealView(view); err != nil {
		return err
	}
	return writeCache(disk, dir, data)
}

// KeepEarlierPlans durably copies the plans cached in dir, which new ones will replace. It leaves a missing or damaged cache alone.
func KeepEarlierPlans(disk vfs.FS, dir string) error {
	data, err := readFile(disk, disk.PathJoin(dir, cacheFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !durable.Unreadable(err) {
		return err
	} else if !sound(data) {
		return nil
	}
	_, err = durable.Publish(disk, disk.PathJoin(dir, earlierFile), func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
	return err
}

// EarlierPlans returns the plans that KeepEarlierPlans copied, or nil if there is no sound copy.
func EarlierPlans(disk vfs.FS, dir string, cluster *settings.Cluster) *plan.View {
	data, _ := readFile(disk, disk.PathJoin(dir, earlierFile))
	cached, err := decodeView(data)
	if err != nil || cached.Local == nil {
		return nil
	}
	view := new(plan.View)
	if view.Local, err = patch(nil, cached.Local, cluster); err != nil {
		return nil
	}
	if cached.Twin != nil {
		view.Twin, _ = patch(nil, cached.Twin, cluster) // as in loadCache, one plan is of use without the other
	}
	return view
}

func writeCache(disk vfs.FS, dir string, data []byte) error {
	path := disk.PathJoin(dir, cacheFile)
	f, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}
