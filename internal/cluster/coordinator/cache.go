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
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// The format is described in docs/formats/view.md.
const (
	cacheFile  = "view"
	cacheMagic = "TSVIEW\x00\x01"
	sumBytes   = 8
)

var errDamaged = errors.New("damaged, or of an unknown format")

func encodeView(owner *pb.Sender, local, twin edition) ([]byte, error) {
	view := &pb.CachedView{Owner: owner, Local: local.since(edition{})}
	if twin.plan != nil {
		view.Twin = twin.since(edition{})
	}
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte(cacheMagic), view)
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)), err
}

func decodeView(data []byte) (*pb.CachedView, error) {
	end := len(data) - sumBytes
	if end < len(cacheMagic) || !bytes.HasPrefix(data, []byte(cacheMagic)) || xxhash.Sum64(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return nil, errDamaged
	}
	view := &pb.CachedView{}
	return view, proto.Unmarshal(data[len(cacheMagic):end], view)
}

// loadCache shelves the cached plans. One that can't be read is as good as
// none; one that is another node's, or another cluster's, is an operator's slip.
func (c *Coordinator) loadCache() error {
	view, err := c.readCache()
	if err == nil {
		if owner := view.GetOwner(); owner.GetName() != c.self.Name || owner.GetRegion() != c.self.Region {
			return fmt.Errorf("%s belongs to node %s of region %s: give this node a data directory of its own",
				c.cfg.Dir, owner.GetName(), event.Region(owner.GetRegion()))
		} else if owner.GetFingerprint() != c.self.Fingerprint {
			return fmt.Errorf("%s was written under other settings: %s", c.cfg.Dir, sameSettings)
		}
		err = errors.Join(c.local.apply(view.GetLocal()), c.twin.apply(view.GetTwin()))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("ignoring the cached plan; it will be fetched again", "error", err)
	}
	return nil
}

func (c *Coordinator) readCache() (*pb.CachedView, error) {
	f, err := c.cfg.FS.Open(c.cfg.FS.PathJoin(c.cfg.Dir, cacheFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxMessageBytes))
	if err != nil {
		return nil, err
	}
	return decodeView(data)
}

func (c *Coordinator) saveCache(local, twin edition) error {
	data, err := encodeView(c.self, local, twin)
	if err != nil {
		return err
	}
	disk, path := c.cfg.FS, c.cfg.FS.PathJoin(c.cfg.Dir, cacheFile)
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
	return durable.SyncDir(disk, c.cfg.Dir)
}
